package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl/acltest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

func (c *testClient) setAccessACL(file object.FileID, text string) {
	c.t.Helper()
	attributes := nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrAccessACL), AccessACL: string(acltest.MustParse(text).EncodeXattr())}
	c.mustCallOnFile(file, &nfs4.SetAttrArgs{Attributes: attributes}, new(nfs4.SetAttrResult))
}

func TestInvalidACLOrUmaskChangesNothing(t *testing.T) {
	s := newTestServer(t)
	file := s.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o644)
	c := s.connect("client")
	before := c.readAttributes(file, nfs4.AttrChange)
	for name, attributes := range map[string]nfs4.Attributes{
		"partial xattr":      {Mask: nfs4.NewBitmap(nfs4.AttrMode, nfs4.AttrDefaultACL), DefaultACL: "x"},
		"oversized ACL":      {Mask: nfs4.NewBitmap(nfs4.AttrAccessACL), AccessACL: string(acltest.MakeLongACL(acl.MaxEntryCount + 1).EncodeXattr())},
		"unknown principal":  {Mask: nfs4.NewBitmap(nfs4.AttrACL), ACL: []acl.ACE{{Who: "NETWORK@"}}},
		"both kinds of ACL":  {Mask: nfs4.NewBitmap(nfs4.AttrACL, nfs4.AttrAccessACL)},
		"both kinds of mode": {Mask: nfs4.NewBitmap(nfs4.AttrMode, nfs4.AttrModeUmask)},
		"umask above 0777":   {Mask: nfs4.NewBitmap(nfs4.AttrModeUmask), ModeUmask: nfs4.ModeUmask{Umask: 0o1000}},
	} {
		require.Equal(t, nfs4.ErrInval, c.call(putFile(file), newOperation(&nfs4.SetAttrArgs{Attributes: attributes}, new(nfs4.SetAttrResult))), name)
		create := newOperation(&nfs4.CreateArgs{Type: nfs4.TypeDirectory, Name: "new", Attributes: attributes}, new(nfs4.CreateResult))
		require.Equal(t, nfs4.ErrInval, c.call(putFile(namespace.RootID), create), name)
	}
	setUmask := &nfs4.SetAttrArgs{Attributes: nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrModeUmask)}}
	require.Equal(t, nfs4.ErrInval, c.call(putFile(file), newOperation(setUmask, new(nfs4.SetAttrResult))))
	require.Equal(t, before, c.readAttributes(file, nfs4.AttrChange))
}

func TestReadWriteOpenNeedsOneGroupWithBothPermissions(t *testing.T) {
	s := newTestServer(t)
	file := s.createInode(namespace.RootID, "file", namespace.TypeRegular, 0o600)
	c := s.connect("client")
	c.setAccessACL(file, "u::rw,g::-,g:1:r,g:2:wx,m::rwx,o::-")
	c.credential = rpc.Credential{Flavor: rpc.AuthSys, UID: 7, GID: 1, Groups: []uint32{2}}
	require.Equal(t, nfs4.ErrAccess, c.getOpenStatus(file, nfs4.ClaimFH, nfs4.ShareAccessBoth, 0))
	require.Equal(t, nfs4.OK, c.getOpenStatus(file, nfs4.ClaimFH, nfs4.ShareAccessRead, 0))
	require.Equal(t, nfs4.OK, c.getOpenStatus(file, nfs4.ClaimFH, nfs4.ShareAccessWrite, 0))
}

func TestOpenByACLEntryIsReclaimedUnderRootSquash(t *testing.T) {
	for _, entry := range []string{"u:7:rw", "g:8:rw,u:65534:-"} {
		s := newTestServer(t)
		owner := s.connect("owner")
		s.access = export.Access{}
		c := s.connect("client")
		c.credential = rpc.Credential{Flavor: rpc.AuthSys, UID: 7, GID: 8}
		var files []object.FileID
		for _, name := range []string{"shared", "revoked"} {
			file := s.createInode(namespace.RootID, name, namespace.TypeRegular, 0o600)
			owner.setAccessACL(file, "u::rw,g::-,m::rw,o::-,"+entry)
			c.mustOpen(file, &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessBoth})
			files = append(files, file)
		}
		owner.setAccessACL(files[1], "u::rw,g::-,m::rw,o::-")
		s.restart()
		c.credential = owner.credential
		c.reconnect()
		for _, file := range files {
			require.Equal(t, nfs4.OK, c.getReclaimStatus(file), entry)
		}
	}
}
