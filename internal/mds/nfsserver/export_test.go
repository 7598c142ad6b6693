package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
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
		newOperation(&nfs4.LayoutCommitArgs{LayoutType: nfs4.LayoutTypeFlexFiles}, new(nfs4.LayoutCommitResult)),
		newLayoutGetOperation(opened.stateID, nfs4.IOModeReadWrite),
	} {
		require.Equal(t, nfs4.ErrROFS, c.call(putFile(file), change), "%T", change.Args)
	}
	var access nfs4.AccessResult
	c.mustCallOnFile(file, &nfs4.AccessArgs{Access: nfs4.AccessRead | writeAccessBits}, &access)
	require.EqualValues(t, nfs4.AccessRead, access.Access)
}
