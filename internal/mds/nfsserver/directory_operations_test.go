package nfsserver

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// createInode creates a file of any type as root, without a request.
func (s *testServer) createInode(directory object.FileID, name string, fileType namespace.FileType, mode uint32) object.FileID {
	request := namespace.CreateRequest{Type: fileType, Attributes: namespace.Attributes{Mode: &mode}, SymlinkTarget: "target"}
	inode, _, err := s.namespace.Create(namespace.Credentials{}, directory, name, request, nil)
	require.NoError(s.t, err)
	require.NoError(s.t, s.leader.WaitDurable(s.t.Context()))
	return inode.ID
}

// callOnFile sends one operation with file as both the saved and the current filehandle.
func (c *testClient) callOnFile(file object.FileID, args nfs4.Args, result xdr.Value) nfs4.Status {
	c.t.Helper()
	return c.call(putFile(file), newOperation(&nfs4.SaveFHArgs{}, nil), newOperation(args, result))
}

func (c *testClient) mustCallOnFile(file object.FileID, args nfs4.Args, result xdr.Value) {
	c.t.Helper()
	require.Equal(c.t, nfs4.OK, c.callOnFile(file, args, result))
}

func TestNamespaceOperationsReturnSpecifiedErrors(t *testing.T) {
	const root = namespace.RootID
	server := newTestServer(t)
	client := server.connectUser("client", 1000)
	file := server.createInode(root, "file", namespace.TypeRegular, 0o644)
	symlink := server.createInode(root, "symlink", namespace.TypeSymlink, 0o777)
	public := server.createInode(root, "public", namespace.TypeDirectory, 0o777)
	private := server.createInode(root, "private", namespace.TypeDirectory, 0o700)
	server.createInode(public, "file", namespace.TypeRegular, 0o644)
	server.createInode(public, "empty", namespace.TypeDirectory, 0o777)
	server.createInode(server.createInode(public, "full", namespace.TypeDirectory, 0o777), "child", namespace.TypeFIFO, 0)
	sticky := server.createInode(root, "sticky", namespace.TypeDirectory, 0o1777)
	server.createInode(sticky, "file", namespace.TypeRegular, 0o666)
	sizeAttribute := nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrSize)}

	for name, test := range map[string]struct {
		file     object.FileID
		args     nfs4.Args
		expected nfs4.Status
	}{
		"PUTFH malformed":             {root, &nfs4.PutFHArgs{FileHandle: []byte("abc")}, nfs4.ErrBadHandle},
		"PUTFH absent":                {root, &nfs4.PutFHArgs{FileHandle: testHandles.Encode(2)}, nfs4.ErrStale},
		"LOOKUP absent":               {root, &nfs4.LookupArgs{Name: "\xff"}, nfs4.ErrNoEnt},
		"LOOKUP empty name":           {root, &nfs4.LookupArgs{}, nfs4.ErrInval},
		"LOOKUP dot dot":              {public, &nfs4.LookupArgs{Name: ".."}, nfs4.ErrBadName},
		"LOOKUP slash":                {root, &nfs4.LookupArgs{Name: "public/file"}, nfs4.ErrBadChar},
		"LOOKUP long name":            {root, &nfs4.LookupArgs{Name: strings.Repeat("x", 256)}, nfs4.ErrNameTooLong},
		"LOOKUP in file":              {file, &nfs4.LookupArgs{Name: "x"}, nfs4.ErrNotDir},
		"LOOKUP in symlink":           {symlink, &nfs4.LookupArgs{Name: "x"}, nfs4.ErrSymlink},
		"LOOKUP without search":       {private, &nfs4.LookupArgs{Name: "x"}, nfs4.ErrAccess},
		"LOOKUPP of root":             {root, &nfs4.LookupParentArgs{}, nfs4.ErrNoEnt},
		"LOOKUPP of file":             {file, &nfs4.LookupParentArgs{}, nfs4.ErrNotDir},
		"LOOKUPP of symlink":          {symlink, &nfs4.LookupParentArgs{}, nfs4.ErrSymlink},
		"SECINFO in symlink":          {symlink, &nfs4.SecInfoArgs{Name: "x"}, nfs4.ErrNotDir},
		"SECINFO_NO_NAME above root":  {root, &nfs4.SecInfoNoNameArgs{Parent: true}, nfs4.ErrNoEnt},
		"READLINK of file":            {file, &nfs4.ReadLinkArgs{}, nfs4.ErrWrongType},
		"CREATE regular file":         {root, &nfs4.CreateArgs{Type: nfs4.TypeRegular, Name: "x"}, nfs4.ErrBadType},
		"CREATE existing name":        {root, &nfs4.CreateArgs{Type: nfs4.TypeFIFO, Name: "file"}, nfs4.ErrExist},
		"CREATE empty symlink":        {root, &nfs4.CreateArgs{Type: nfs4.TypeSymlink, Name: "x"}, nfs4.ErrInval},
		"CREATE device":               {root, &nfs4.CreateArgs{Type: nfs4.TypeBlockDevice, Name: "x"}, nfs4.ErrPerm},
		"CREATE in symlink":           {symlink, &nfs4.CreateArgs{Type: nfs4.TypeFIFO, Name: "x"}, nfs4.ErrNotDir},
		"CREATE with size":            {root, &nfs4.CreateArgs{Type: nfs4.TypeFIFO, Name: "x", Attributes: sizeAttribute}, nfs4.ErrInval},
		"LINK to directory":           {public, &nfs4.LinkArgs{Name: "x"}, nfs4.ErrIsDir},
		"REMOVE full directory":       {public, &nfs4.RemoveArgs{Name: "full"}, nfs4.ErrNotEmpty},
		"REMOVE in sticky directory":  {sticky, &nfs4.RemoveArgs{Name: "file"}, nfs4.ErrAccess},
		"RENAME in file":              {file, &nfs4.RenameArgs{OldName: "x", NewName: "y"}, nfs4.ErrNotDir},
		"RENAME from dot":             {public, &nfs4.RenameArgs{OldName: ".", NewName: "y"}, nfs4.ErrBadName},
		"RENAME file onto directory":  {public, &nfs4.RenameArgs{OldName: "file", NewName: "empty"}, nfs4.ErrExist},
		"RENAME directory onto file":  {public, &nfs4.RenameArgs{OldName: "empty", NewName: "file"}, nfs4.ErrExist},
		"RENAME onto full directory":  {public, &nfs4.RenameArgs{OldName: "empty", NewName: "full"}, nfs4.ErrNotEmpty},
		"READDIR of symlink":          {symlink, &nfs4.ReadDirArgs{MaxCount: 4096}, nfs4.ErrNotDir},
		"READDIR without read":        {private, &nfs4.ReadDirArgs{MaxCount: 4096}, nfs4.ErrAccess},
		"READDIR reserved cookie":     {root, &nfs4.ReadDirArgs{Cookie: 2, MaxCount: 4096}, nfs4.ErrBadCookie},
		"READDIR foreign verifier":    {root, &nfs4.ReadDirArgs{Cookie: 3, CookieVerifier: nfs4.Verifier{1}}, nfs4.ErrNotSame},
		"READDIR no space for entry":  {root, &nfs4.ReadDirArgs{MaxCount: 20}, nfs4.ErrTooSmall},
		"READDIR no space for header": {root, &nfs4.ReadDirArgs{}, nfs4.ErrTooSmall},
		"GETATTR write-only":          {root, &nfs4.GetAttrArgs{Mask: nfs4.WriteOnlyAttributes}, nfs4.ErrInval},
		"GETXATTR absent":             {file, &nfs4.GetXattrArgs{Name: "x"}, nfs4.ErrNoXattr},
		"SETXATTR without write":      {file, &nfs4.SetXattrArgs{Name: "x"}, nfs4.ErrAccess},
		"SETXATTR large value":        {public, &nfs4.SetXattrArgs{Name: "x", Value: make([]byte, 65537)}, nfs4.ErrXattr2Big},
	} {
		require.Equal(t, test.expected, client.callOnFile(test.file, test.args, nil), name)
		if _, isPutFH := test.args.(*nfs4.PutFHArgs); !isPutFH {
			require.Equal(t, nfs4.ErrNoFileHandle, client.call(newOperation(test.args, nil)), name)
		}
	}
}

func TestDirectoryChangesReturnConsecutiveChangeInfo(t *testing.T) {
	server := newTestServer(t)
	client := server.connect("client")
	var created nfs4.CreateResult
	var target nfs4.ReadLinkResult
	var linked nfs4.LinkResult
	var renamed nfs4.RenameResult
	var removed nfs4.RemoveResult
	client.mustCall(
		newOperation(&nfs4.PutRootFHArgs{}, nil),
		newOperation(&nfs4.CreateArgs{Type: nfs4.TypeSymlink, Name: "a", LinkTarget: "../x"}, &created),
		newOperation(&nfs4.SaveFHArgs{}, nil),
		newOperation(&nfs4.PutPubFHArgs{}, nil),
		newOperation(&nfs4.LinkArgs{Name: "b"}, &linked),
		newOperation(&nfs4.RestoreFHArgs{}, nil),
		newOperation(&nfs4.ReadLinkArgs{}, &target))
	client.mustCallOnFile(namespace.RootID, &nfs4.RenameArgs{OldName: "b", NewName: "c"}, &renamed)
	client.mustCallOnFile(namespace.RootID, &nfs4.RemoveArgs{Name: "c"}, &removed)

	require.Equal(t, "../x", target.Target)
	require.Equal(t, renamed.Source, renamed.Target)
	previous := created.ChangeInfo
	for _, change := range []nfs4.ChangeInfo{linked.ChangeInfo, renamed.Source, removed.ChangeInfo} {
		require.Equal(t, nfs4.ChangeInfo{Atomic: true, Before: previous.After, After: previous.After + 1}, change)
		previous = change
	}
	require.Equal(t, previous.After, client.readAttributes(namespace.RootID, nfs4.AttrChange).Change)
}

func TestRenameReleasesReplacedFile(t *testing.T) {
	server := newTestServer(t)
	server.createInode(namespace.RootID, "new", namespace.TypeRegular, 0o644)
	replaced := server.createInode(namespace.RootID, "old", namespace.TypeRegular, 0o644)
	server.connect("client").mustCallOnFile(namespace.RootID, &nfs4.RenameArgs{OldName: "new", NewName: "old"}, new(nfs4.RenameResult))
	require.Equal(t, []object.FileID{replaced}, server.fake.getFiles("DeleteFile"))
}

func TestSecInfoConsumesCurrentFileHandle(t *testing.T) {
	server := newTestServer(t)
	client := server.connect("client")
	server.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o644)
	for _, args := range []nfs4.Args{&nfs4.SecInfoArgs{Name: "file"}, &nfs4.SecInfoNoNameArgs{}} {
		var result nfs4.SecInfoResult
		status := client.call(putFile(namespace.RootID), newOperation(args, &result), newOperation(&nfs4.GetFHArgs{}, nil))
		require.Equal(t, nfs4.ErrNoFileHandle, status)
		require.Len(t, result.Flavors, 1)
	}
}

func TestXattrsAreStoredAndListedInPages(t *testing.T) {
	server := newTestServer(t)
	client := server.connect("client")
	file := server.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o644)
	for _, name := range []string{"c", "removed", "a", "bbbbb"} {
		client.mustCallOnFile(file, &nfs4.SetXattrArgs{Name: name, Value: []byte(name)}, new(nfs4.SetXattrResult))
	}
	client.mustCallOnFile(file, &nfs4.RemoveXattrArgs{Name: "removed"}, new(nfs4.RemoveXattrResult))
	var value nfs4.GetXattrResult
	client.mustCallOnFile(file, &nfs4.GetXattrArgs{Name: "bbbbb"}, &value)
	require.Equal(t, "bbbbb", string(value.Value))

	require.Equal(t, nfs4.ErrTooSmall, client.callOnFile(file, &nfs4.ListXattrsArgs{MaxCount: 23}, nil))
	var page nfs4.ListXattrsResult
	client.mustCallOnFile(file, &nfs4.ListXattrsArgs{MaxCount: 36}, &page)
	require.Equal(t, nfs4.ListXattrsResult{Cookie: 2, Names: []string{"a", "bbbbb"}}, page)
	require.Len(t, xdr.Marshal(&page), 36)
	client.mustCallOnFile(file, &nfs4.ListXattrsArgs{Cookie: page.Cookie, MaxCount: 36}, &page)
	require.Equal(t, nfs4.ListXattrsResult{Cookie: 3, Names: []string{"c"}, EOF: true}, page)
}

func TestFileInPrivateDirectoryCannotBeReachedByItsNumber(t *testing.T) {
	server := newTestServer(t)
	private := server.createInode(namespace.RootID, "private", namespace.TypeDirectory, 0o700)
	file := server.createInode(private, "file", namespace.TypeRegular, 0o644)
	guessed := testHandles.Encode(private)
	binary.BigEndian.PutUint64(guessed[1:], uint64(file))
	require.Equal(t, nfs4.ErrStale, server.connectUser("client", 1000).call(newOperation(&nfs4.PutFHArgs{FileHandle: guessed}, nil)))
}

// A RENAME in the compound stands for another client's change between the comparison and the REMOVE.
func TestChangeRemovesOnlyTheVerifiedDirectory(t *testing.T) {
	const root = namespace.RootID
	for name, change := range map[string]nfs4.Operation{
		"remove": newOperation(&nfs4.RemoveArgs{Name: "name"}, new(nfs4.RemoveResult)),
		"rename": newOperation(&nfs4.RenameArgs{OldName: "source", NewName: "name"}, new(nfs4.RenameResult)),
	} {
		t.Run(name, func(t *testing.T) {
			server := newTestServer(t)
			server.createInode(root, "source", namespace.TypeDirectory, 0o777)
			verified := server.createInode(root, "name", namespace.TypeDirectory, 0o777)
			comparison := &nfs4.VerifyArgs{Attributes: nfs4.Attributes{
				Mask: nfs4.NewBitmap(nfs4.AttrType, nfs4.AttrFileID), Type: nfs4.TypeDirectory, FileID: uint64(verified),
			}}
			require.Equal(t, nfs4.ErrDelay, server.connect("client").call(
				putFile(root), newOperation(&nfs4.SaveFHArgs{}, nil),
				newOperation(&nfs4.LookupArgs{Name: "name"}, nil), newOperation(comparison, nil), putFile(root),
				newOperation(&nfs4.RenameArgs{OldName: "name", NewName: "moved"}, new(nfs4.RenameResult)),
				newOperation(&nfs4.CreateArgs{Type: nfs4.TypeDirectory, Name: "name"}, new(nfs4.CreateResult)), putFile(root),
				change))
		})
	}
}

func TestRemoveRequiresTheVerifiedType(t *testing.T) {
	const root = namespace.RootID
	directoryType := nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrType), Type: nfs4.TypeDirectory}
	isDirectory, isNoDirectory := &nfs4.VerifyArgs{Attributes: directoryType}, &nfs4.NVerifyArgs{Attributes: directoryType}
	for name, testCase := range map[string]struct {
		comparison       nfs4.Args
		oldType, newType namespace.FileType
		removedName      string
		expected         nfs4.Status
	}{
		"rmdir keeps a file":         {isDirectory, namespace.TypeDirectory, namespace.TypeRegular, "name", nfs4.ErrDelay},
		"unlink keeps a directory":   {isNoDirectory, namespace.TypeRegular, namespace.TypeDirectory, "name", nfs4.ErrDelay},
		"unlink removes a new file":  {isNoDirectory, namespace.TypeRegular, namespace.TypeRegular, "name", nfs4.OK},
		"another name is not tested": {isDirectory, namespace.TypeDirectory, namespace.TypeRegular, "other", nfs4.OK},
	} {
		t.Run(name, func(t *testing.T) {
			server := newTestServer(t)
			server.createInode(root, "name", testCase.oldType, 0o777)
			server.createInode(root, "new", testCase.newType, 0o777)
			server.createInode(root, "other", testCase.newType, 0o777)
			status := server.connect("client").call(
				putFile(root), newOperation(&nfs4.SaveFHArgs{}, nil),
				newOperation(&nfs4.LookupArgs{Name: "name"}, nil), newOperation(testCase.comparison, nil), putFile(root),
				newOperation(&nfs4.RenameArgs{OldName: "name", NewName: "old"}, new(nfs4.RenameResult)),
				newOperation(&nfs4.RenameArgs{OldName: "new", NewName: "name"}, new(nfs4.RenameResult)),
				newOperation(&nfs4.RemoveArgs{Name: testCase.removedName}, new(nfs4.RemoveResult)))
			require.Equal(t, testCase.expected, status)
			_, err := server.namespace.Lookup(namespace.Credentials{}, root, testCase.removedName)
			require.Equal(t, status == nfs4.OK, err != nil, "lookup after the REMOVE: %v", err)
		})
	}
}
