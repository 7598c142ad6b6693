package namespace

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPermissionsComeFromExactlyOneClass(t *testing.T) {
	inode := Inode{Type: TypeRegular, UID: 7, GID: 200, Mode: 0o142}
	require.Equal(t, PermissionExecute, Credentials{UID: 7, GID: 200}.GetPermissions(&inode))
	require.Equal(t, PermissionRead, alice.GetPermissions(&inode), "supplementary group")
	require.Equal(t, PermissionWrite, bob.GetPermissions(&inode))
	require.NoError(t, superuser.CheckPermission(&inode, PermissionExecute))
	inode.Mode = 0
	require.Equal(t, PermissionRead|PermissionWrite, superuser.GetPermissions(&inode))
}

func TestAttributeChangesFollowPOSIXRules(t *testing.T) {
	f := newFixture(t, Config{})
	value := func(v uint32) *uint32 { return &v }
	for name, test := range map[string]struct {
		caller        Credentials
		mode          uint32
		changes       Attributes
		expectedError error
		expectedMode  uint32
	}{
		"chmod by owner":               {alice, 0o644, Attributes{Mode: value(0o4700)}, nil, 0o4700},
		"chmod by other":               {bob, 0o666, Attributes{Mode: value(0o666)}, syscall.EPERM, 0},
		"chmod with invalid bits":      {alice, 0o644, Attributes{Mode: value(0o10644)}, syscall.EINVAL, 0},
		"chmod outside group":          {alice, 0o644, Attributes{Mode: value(0o2755)}, nil, 0o755},
		"writer clears setuid":         {bob, 0o4777, Attributes{Mode: value(0o777)}, nil, 0o777},
		"writer sets setuid":           {bob, 0o777, Attributes{Mode: value(0o4777)}, syscall.EPERM, 0},
		"reader clears setuid":         {bob, 0o4755, Attributes{Mode: value(0o755)}, syscall.EPERM, 0},
		"chown by owner":               {alice, 0o644, Attributes{UID: value(bob.UID)}, syscall.EPERM, 0},
		"chown by other to same owner": {bob, 0o666, Attributes{UID: value(alice.UID)}, syscall.EPERM, 0},
		"chown by root":                {superuser, 0o6755, Attributes{UID: value(5)}, nil, 0o755},
		"chown without group execute":  {superuser, 0o6644, Attributes{UID: value(5)}, nil, 0o2644},
		"chgrp to own group":           {alice, 0o6755, Attributes{GID: value(200)}, nil, 0o755},
		"chgrp to foreign group":       {alice, 0o644, Attributes{GID: value(201)}, syscall.EPERM, 0},
		"explicit time by writer":      {bob, 0o666, Attributes{ModifyTime: &Timestamp{true, 1}}, syscall.EPERM, 0},
		"explicit time by owner":       {alice, 0, Attributes{ModifyTime: &Timestamp{true, 1}}, nil, 0},
		"current time by writer":       {bob, 0o666, Attributes{ModifyTime: &Timestamp{}}, nil, 0o666},
		"current time by reader":       {bob, 0o644, Attributes{AccessTime: &Timestamp{}}, syscall.EACCES, 0},
		"truncate by reader":           {alice, 0o444, Attributes{IsTruncation: true}, syscall.EACCES, 0},
		"truncate with write open":     {bob, 0o6555, Attributes{IsTruncation: true, HasWriteOpen: true}, nil, 0o555},
		"truncate by root":             {superuser, 0o6555, Attributes{IsTruncation: true}, nil, 0o6555},
	} {
		t.Run(name, func(t *testing.T) {
			inode := Inode{Type: TypeRegular, UID: alice.UID, GID: 300, Mode: test.mode}
			require.Equal(t, test.expectedError, f.ApplyAttributes(test.caller, &inode, test.changes))
			if test.expectedError == nil {
				require.Equal(t, test.expectedMode, inode.Mode)
				require.NotZero(t, inode.ChangeTime)
			}
		})
	}
}

func TestWriteClearsSetIDBitsUnlessSuperuser(t *testing.T) {
	f := newFixture(t, Config{})
	file := f.createFile(alice, RootID, "file", TypeRegular, 0o6777)
	require.NoError(t, f.ClearSetIDBits(superuser, file.ID))
	require.Equal(t, file, f.requireInode(file.ID))
	require.NoError(t, f.ClearSetIDBits(bob, file.ID))
	require.EqualValues(t, 0o777, f.requireInode(file.ID).Mode)
}

func TestSetGIDDirectoryPassesOnItsGroup(t *testing.T) {
	f := newFixture(t, Config{})
	shared := f.createFile(alice, RootID, "shared", TypeDirectory, 0o2777)
	directory := f.createFile(bob, shared.ID, "directory", TypeDirectory, 0o755)
	require.Equal(t, []uint32{alice.GID, 0o2755}, []uint32{directory.GID, directory.Mode})
	file := f.createFile(bob, shared.ID, "file", TypeRegular, 0o2755)
	require.Equal(t, []uint32{alice.GID, 0o755}, []uint32{file.GID, file.Mode})
}

func TestDirectoryOperationsCheckPermissions(t *testing.T) {
	f := newFixture(t, Config{})
	private := f.createFile(alice, RootID, "private", TypeDirectory, 0o700).ID
	readOnly := f.createFile(alice, RootID, "read-only", TypeDirectory, 0o755).ID
	public := f.createFile(alice, RootID, "public", TypeDirectory, 0o777).ID
	file := f.createFile(alice, readOnly, "file", TypeRegular, 0o666).ID
	f.createFile(alice, public, "directory", TypeDirectory, 0o755)
	f.createFile(bob, RootID, "own", TypeRegular, 0o644)
	create := func(location Location, request CreateRequest) error {
		_, _, err := f.Create(bob, location.Directory, location.Name, request, nil)
		return err
	}
	rename := func(source, target Location) error {
		_, err := f.Rename(bob, source, target, nil)
		return err
	}
	regular := CreateRequest{Type: TypeRegular}

	_, err := f.Lookup(bob, private, "absent")
	require.ErrorIs(t, err, syscall.EACCES)
	_, _, err = f.ReadDirectory(bob, private, 0, 1)
	require.ErrorIs(t, err, syscall.EACCES)
	_, err = f.Link(bob, file, readOnly, "link", nil)
	require.ErrorIs(t, err, syscall.EACCES)
	_, err = f.Remove(bob, readOnly, "file", nil)
	require.ErrorIs(t, err, syscall.EACCES)
	_, err = f.Remove(bob, RootID, "private", nil)
	require.ErrorIs(t, err, syscall.EPERM, "sticky directory")
	require.ErrorIs(t, create(Location{readOnly, "new"}, regular), syscall.EACCES)
	require.ErrorIs(t, create(Location{readOnly, "file"}, regular), syscall.EEXIST)
	require.ErrorIs(t, create(Location{public, "new"}, CreateRequest{Type: TypeBlockDevice}), syscall.EPERM)
	regular.Attributes.UID = &alice.UID
	require.ErrorIs(t, create(Location{public, "new"}, regular), syscall.EPERM)
	require.ErrorIs(t, rename(Location{RootID, "own"}, Location{readOnly, "new"}), syscall.EACCES)
	require.ErrorIs(t, rename(Location{RootID, "own"}, Location{RootID, "private"}), syscall.EPERM, "sticky target")
	require.ErrorIs(t, rename(Location{RootID, "private"}, Location{RootID, "new"}), syscall.EPERM, "sticky source")
	require.ErrorIs(t, rename(Location{public, "directory"}, Location{RootID, "new"}), syscall.EACCES, "new parent")
	require.NoError(t, rename(Location{public, "directory"}, Location{public, "new"}))
	require.EqualValues(t, 7, f.GetFileCount())
}
