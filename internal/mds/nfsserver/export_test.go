package nfsserver

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func TestSquashedRootHasNeitherUserNorGroupZero(t *testing.T) {
	s := newTestServer(t)
	file := s.createInode(namespace.RootID, "private", namespace.TypeRegular, 0o660)
	require.Equal(t, nfs4.OK, s.connect("trusted").getOpenStatus(file, nfs4.ClaimFH, nfs4.ShareAccessRead, 0))

	s.access = export.Access{}
	squashed := s.connect("squashed")
	squashed.credential.Groups = []uint32{0}
	require.Equal(t, nfs4.ErrAccess, squashed.getOpenStatus(file, nfs4.ClaimFH, nfs4.ShareAccessRead, 0))
	inode, err := s.namespace.GetInode(squashed.createFile("new").file)
	require.NoError(t, err)
	require.Equal(t, [2]uint32{nobodyID, nobodyID}, [2]uint32{inode.UID, inode.GID})
}

func TestReclaimDoesNotBypassRootSquash(t *testing.T) {
	s := newTestServer(t)
	private := s.createInode(namespace.RootID, "private", namespace.TypeRegular, 0o660)
	public := s.createInode(namespace.RootID, "public", namespace.TypeRegular, 0o666)
	c := s.connect("client")
	s.restart()
	s.access = export.Access{}
	c.reconnect()
	require.Equal(t, nfs4.ErrAccess, c.getReclaimStatus(private))
	require.Equal(t, nfs4.OK, c.getReclaimStatus(public), "a changed export rule must keep the client's identity")
}

func TestReadOnlyExportRefusesEveryChange(t *testing.T) {
	s := newTestServer(t)
	file := s.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o666)
	s.access = export.Access{IsReadOnly: true, TrustsRoot: true}
	c := s.connect("reader")
	opened := c.mustOpen(file, &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessRead})
	c.mustCall(putFile(file), newLayoutGetOperation(opened.stateID, nfs4.IOModeRead))

	for _, change := range []nfs4.Operation{
		newOperation(&nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessWrite}, new(nfs4.OpenResult)),
		newOperation(&nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessRead, ShareDeny: nfs4.ShareDenyBoth}, new(nfs4.OpenResult)),
		newOperation(&nfs4.OpenArgs{ShareAccess: nfs4.ShareAccessRead, Name: "new", Create: true}, new(nfs4.OpenResult)),
		newOperation(&nfs4.WriteArgs{Data: []byte("x")}, new(nfs4.WriteResult)),
		newOperation(&nfs4.SetAttrArgs{}, new(nfs4.SetAttrResult)),
		newOperation(&nfs4.CreateArgs{Type: nfs4.TypeDirectory, Name: "new"}, new(nfs4.CreateResult)),
		newOperation(&nfs4.LinkArgs{}, new(nfs4.LinkResult)),
		newOperation(&nfs4.RemoveArgs{}, new(nfs4.RemoveResult)),
		newOperation(&nfs4.RenameArgs{}, new(nfs4.RenameResult)),
		newOperation(&nfs4.SetXattrArgs{}, xdr.Func(func(*xdr.Codec) {})),
		newOperation(&nfs4.RemoveXattrArgs{}, xdr.Func(func(*xdr.Codec) {})),
		newOperation(&nfs4.AnnounceAppendArgs{Length: 1}, nil),
		newOperation(&nfs4.CommitSupersededArgs{}, nil),
		newOperation(&nfs4.LayoutCommitArgs{LayoutType: nfs4.LayoutTypeFlexFiles}, new(nfs4.LayoutCommitResult)),
		newLayoutGetOperation(opened.stateID, nfs4.IOModeReadWrite),
	} {
		require.Equal(t, nfs4.ErrROFS, c.call(putFile(file), change), "%T", change.Args)
	}
	var access nfs4.AccessResult
	c.mustCallOnFile(file, &nfs4.AccessArgs{Access: nfs4.AccessRead | writeAccessBits}, &access)
	require.EqualValues(t, nfs4.AccessRead, access.Access)
}

func TestGroupsAfterTheSixteenthGrantAndDenyAccess(t *testing.T) {
	const knownUser, unknownUser, lastGroup = 5001, 5002, 7020
	var groups []uint32
	for group := uint32(7001); group <= lastGroup; group++ {
		groups = append(groups, group)
	}
	s := newTestServer(t)
	s.groups.Lookup = func(uid uint32) ([]uint32, error) {
		if uid != knownUser {
			return nil, errors.New("no such user")
		}
		return groups, nil
	}
	createGroupFile := func(name string, mode uint32) object.FileID {
		file := s.createInode(namespace.RootID, name, namespace.TypeRegular, mode)
		_, err := s.namespace.SetAttributes(namespace.Credentials{}, file, namespace.Attributes{GID: new(uint32(lastGroup))}, nil)
		require.NoError(t, err)
		return file
	}
	granted := createGroupFile("granted", 0o640)
	denied := createGroupFile("denied", 0o604)
	public := createGroupFile("public", 0o644)
	c := s.connect("Linux NFSv4.2 client")
	for _, test := range []struct {
		uid            uint32
		groupCount     int
		expectedStatus nfs4.Status
	}{
		{knownUser, rpc.MaxGroupCount, nfs4.OK},
		{unknownUser, rpc.MaxGroupCount, nfs4.ErrAccess},
		{unknownUser, len(groups), nfs4.OK},
	} {
		c.credential = rpc.Credential{Flavor: rpc.AuthSys, UID: test.uid, GID: test.uid, Groups: groups[:test.groupCount]}
		require.Equal(t, test.expectedStatus, c.getOpenStatus(granted, nfs4.ClaimFH, nfs4.ShareAccessRead, 0), "%+v", test)
		require.Equal(t, nfs4.ErrAccess, c.getOpenStatus(denied, nfs4.ClaimFH, nfs4.ShareAccessRead, 0), "%+v", test)
		require.Equal(t, nfs4.OK, c.getOpenStatus(public, nfs4.ClaimFH, nfs4.ShareAccessRead, 0), "%+v", test)
	}

	// A FUSE mount of the first release states 16 groups too, but its kernel has checked the mode with all of them.
	mount := s.connect("mount")
	mount.credential = rpc.Credential{Flavor: rpc.AuthSys, UID: unknownUser, GID: unknownUser, Groups: groups[:rpc.MaxGroupCount]}
	require.Equal(t, nfs4.ErrAccess, mount.getOpenStatus(granted, nfs4.ClaimFH, nfs4.ShareAccessRead, 0))
	require.Equal(t, nfs4.OK, mount.getOpenStatus(denied, nfs4.ClaimFH, nfs4.ShareAccessRead, 0))
	mount.credential.UID = knownUser
	require.Equal(t, nfs4.OK, mount.getOpenStatus(granted, nfs4.ClaimFH, nfs4.ShareAccessRead, 0))
	require.Equal(t, nfs4.ErrAccess, mount.getOpenStatus(denied, nfs4.ClaimFH, nfs4.ShareAccessRead, 0))
}

func TestReportsOfAReadOnlyClientAreNoEvidence(t *testing.T) {
	s := newTestServer(t)
	file := s.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o666)
	s.access = export.Access{IsReadOnly: true}
	unreachable := nfs4.DeviceError{Opcode: nfs4.OpRead, Status: nfs4.ErrNXIO}
	s.connect("reader").mustCallOnFile(file, &nfs4.LayoutErrorArgs{Errors: []nfs4.DeviceError{
		{Opcode: nfs4.OpWrite, Status: nfs4.ErrNXIO}, {Opcode: nfs4.OpRead, Status: nfs4.ErrIO}, unreachable,
	}}, nil)
	require.Equal(t, []nfs4.DeviceError{unreachable}, s.fake.getCalls("ReportLayoutError")[0].deviceErrors)
}

func TestHiddenGroupsGrantOnlyWhatTheKernelHasChecked(t *testing.T) {
	s := newTestServer(t)
	createFile := func(name string, gid, mode uint32) object.FileID {
		file := s.createInode(namespace.RootID, name, namespace.TypeRegular, mode)
		_, err := s.namespace.SetAttributes(namespace.Credentials{}, file, namespace.Attributes{GID: &gid}, nil)
		require.NoError(t, err)
		return file
	}
	shared, private, rootGroup := createFile("shared", 5000, 0o660), createFile("private", 5000, 0o600), createFile("root", 0, 0o660)
	s.access = export.Access{}
	c := s.connectUser("mount", 1000)
	getStatus := func(file object.FileID) nfs4.Status {
		return c.getOpenStatus(file, nfs4.ClaimFH, nfs4.ShareAccessBoth, 0)
	}
	require.Equal(t, nfs4.ErrAccess, getStatus(shared))
	c.credential.Flags = rpc.HasHiddenGroups
	_, status := c.tryOpen(namespace.RootID, newCreateArgs("shared", nfs4.CreateUnchecked, 0o644))
	require.Equal(t, nfs4.ErrAccess, status, "a create that finds a file")
	require.Equal(t, nfs4.OK, getStatus(shared))
	require.Equal(t, nfs4.ErrAccess, getStatus(private))
	require.Equal(t, nfs4.ErrAccess, getStatus(rootGroup), "root squash")
}
