package namespace

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl/acltest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

var sharedWithBob = acltest.MustParse("u::rwx,u:1001:rwx,g::rx,m::rwx,o::-")

func (f *fixture) createDirectoryWithACLs(name string, access, defaults acl.ACL) Inode {
	f.t.Helper()
	inode, _, err := f.Create(alice, RootID, name, CreateRequest{Type: TypeDirectory, Attributes: Attributes{AccessACL: &access, DefaultACL: &defaults}}, nil)
	require.NoError(f.t, err)
	return inode
}

func TestACLChangesFollowLinuxRules(t *testing.T) {
	f := newFixture(t, Config{})
	for name, test := range map[string]struct {
		caller        Credentials
		fileType      FileType
		changes       Attributes
		expectedError error
		expectedMode  uint32
	}{
		"access ACL by a writer":       {bob, TypeRegular, Attributes{AccessACL: &sharedWithBob}, syscall.EPERM, 0o6666},
		"removal by a writer":          {bob, TypeRegular, Attributes{AccessACL: new(acl.ACL)}, syscall.EPERM, 0o6666},
		"default ACL by a writer":      {bob, TypeDirectory, Attributes{DefaultACL: &sharedWithBob}, syscall.EPERM, 0o6666},
		"default ACL of a file":        {alice, TypeRegular, Attributes{DefaultACL: &sharedWithBob}, syscall.EACCES, 0o6666},
		"symbolic link":                {alice, TypeSymlink, Attributes{AccessACL: &sharedWithBob}, syscall.EOPNOTSUPP, 0o6666},
		"access ACL outside the group": {alice, TypeRegular, Attributes{AccessACL: &sharedWithBob}, nil, 0o4770},
		"access ACL by root":           {superuser, TypeRegular, Attributes{AccessACL: &sharedWithBob}, nil, 0o6770},
		"removal outside the group":    {alice, TypeRegular, Attributes{AccessACL: new(acl.ACL), DefaultACL: new(acl.ACL)}, nil, 0o6666},
	} {
		inode := Inode{Type: test.fileType, UID: alice.UID, GID: 300, Mode: 0o6666}
		require.Equal(t, test.expectedError, f.ApplyAttributes(test.caller, &inode, test.changes), name)
		require.Equal(t, test.expectedMode, inode.Mode, name)
	}
}

func TestDefaultACLReplacesUmaskAndSurvivesRestart(t *testing.T) {
	f := newFixture(t, Config{})
	project := f.createDirectoryWithACLs("project", nil, sharedWithBob).ID
	create := func(directory object.FileID, name string, fileType FileType, mode uint32) Inode {
		inode, _, err := f.Create(alice, directory, name, CreateRequest{Type: fileType, Attributes: Attributes{Mode: &mode}, Umask: 0o077, SymlinkTarget: "x"}, nil)
		require.NoError(t, err)
		f.restart()
		return f.requireInode(inode.ID)
	}
	require.EqualValues(t, 0o600, create(RootID, "file", TypeRegular, 0o666).Mode)
	require.True(t, create(project, "link", TypeSymlink, 0o777).ACLs.IsZero())
	directory := create(project, "directory", TypeDirectory, 0o777)
	require.Equal(t, []acl.ACL{sharedWithBob, sharedWithBob}, []acl.ACL{directory.ACLs.GetAccess(directory.Mode), directory.ACLs.GetDefault()})
	file := create(directory.ID, "file", TypeRegular, 0o666)
	require.Equal(t, "user::rw-,user:1001:rwx,group::r-x,mask::rw-,other::---", file.ACLs.GetAccess(file.Mode).String())
	require.Empty(t, file.ACLs.GetDefault())
	require.Equal(t, PermissionRead|PermissionWrite, bob.GetPermissions(&file))

	file, err := f.SetAttributes(alice, file.ID, Attributes{Mode: new(uint32(0o640))}, nil)
	require.NoError(t, err)
	require.Equal(t, PermissionRead, bob.GetPermissions(&file), "chmod sets the mask")
}

func TestChangeOfEntriesNeedsWriteAndSearchFromOneGroup(t *testing.T) {
	f := newFixture(t, Config{})
	member := Credentials{UID: 7, GID: 1, Groups: []uint32{2}}
	directory := f.createDirectoryWithACLs("split", acltest.MustParse("u::rwx,g::-,g:1:rw,g:2:x,m::rwx,o::-"), nil).ID
	f.createFile(alice, directory, "file", TypeRegular, 0o644)
	own := f.createFile(member, RootID, "own", TypeRegular, 0o644).ID
	_, _, createErr := f.Create(member, directory, "new", CreateRequest{Type: TypeRegular}, nil)
	_, linkErr := f.Link(member, own, directory, "new", nil)
	_, renameErr := f.Rename(member, Location{RootID, "own"}, Location{directory, "new"}, nil)
	_, removeErr := f.Remove(member, directory, "file", nil)
	require.Equal(t, slices.Repeat([]error{syscall.EACCES}, 4), []error{createErr, linkErr, renameErr, removeErr})
	_, _, err := f.ReadDirectoryInodes(member, directory, 0, 1)
	require.NoError(t, err, "a listing and a lookup are separate checks")
}

func TestACLChangeInvalidatesCachedRights(t *testing.T) {
	f := newFixture(t, Config{})
	directory := f.createDirectoryWithACLs("project", sharedWithBob, nil)
	var invalidated []coherence.Subject
	f.SetInvalidateFunc(func(_ []object.FileID, subjects []coherence.Subject) { invalidated = slices.Clone(subjects) })
	changed, err := f.SetAttributes(alice, directory.ID, Attributes{AccessACL: new(acl.ACL)}, nil)
	require.NoError(t, err)
	require.Equal(t, directory.Mode, changed.Mode)
	require.Contains(t, invalidated, coherence.NewPermissionsSubject(directory.ID))
}

func TestInheritedACLAddsFewBytesToTheInodeRecord(t *testing.T) {
	inode := Inode{Type: TypeRegular}
	plainLength := len(xdr.Marshal((*inodeRecord)(&inode)))
	require.Equal(t, 92, plainLength)
	inode.ACLs = acl.NewExtension(acltest.MustParse("u::rw,u:5003:r,u:5004:rw,g::r,g:6000:r,m::rw,o::-"), nil)
	require.Len(t, xdr.Marshal((*inodeRecord)(&inode)), plainLength+16)
}

func TestTrashRestoreRefusesADirectoryWithAWiderACL(t *testing.T) {
	const deniesBob, admitsBob, plain = "u::rwx,u:1001:-,g::rx,m::rx,o::rx", "u::rwx,u:1001:rx,g::rx,m::rx,o::-", "u::rwx,g::rx,o::-"
	for _, test := range []struct {
		original, substitute string
		isAccepted           bool
	}{
		{deniesBob, "u::rwx,g::rx,o::rx", false},
		{"u::rwx,u:1001:rx,g::-,m::rx,o::-", plain, false},
		{plain, admitsBob, false},
		{admitsBob, admitsBob, true},
		{admitsBob, plain, true},
		{"u::rwx,g::rx,o::rx", admitsBob, true},
	} {
		f := newFixture(t, Config{})
		require.NoError(t, f.SetRetention(RootID, time.Hour))
		original := f.createDirectoryWithACLs("project", acltest.MustParse(test.original), sharedWithBob).ID
		f.createFile(alice, original, "file", TypeRegular, 0o644)
		for _, location := range []Location{{original, "file"}, {RootID, "project"}} {
			_, err := f.Remove(alice, location.Directory, location.Name, nil)
			require.NoError(t, err)
		}
		substitute := f.createDirectoryWithACLs("project", acltest.MustParse(test.substitute), nil).ID
		entries, err := f.ListTrash("/project", TrashKey{}, 2)
		require.NoError(t, err)
		err = f.RestoreTrashEntry(entries[1].TrashKey, TrashRestoration{Target: Location{substitute, "file"}, RequiresSameOwner: true})
		require.Equal(t, test.isAccepted, err == nil, "%+v: %v", test, err)
		require.Equal(t, test.isAccepted, f.MergeTrashEntry(&entries[0], substitute) == nil, "%+v", test)
		require.Equal(t, test.isAccepted, f.requireInode(substitute).ACLs.GetDefault() != nil, "a merge restores the default ACL")
	}
}

func TestTrashRecordWithLongestACLsFitsABatch(t *testing.T) {
	longest := acltest.MakeLongACL(acl.MaxEntryCount)
	ancestors := slices.Repeat([]TrashAncestor{{File: acl.File{ACLs: acl.NewExtension(longest, longest)}}}, maxAncestorsWithACLs+1)
	record := trashRecord{Inode: Inode{Type: TypeRegular}, Ancestors: ancestors[1:]}
	require.Less(t, len(xdr.Marshal(&record)), metastore.MaxBatchBytes/2)
	err := new(transaction).addTrashEntry(trashDestination{retention: time.Hour, ancestors: ancestors}, nil, alice, 0)
	require.ErrorIs(t, err, syscall.ENAMETOOLONG)
}
