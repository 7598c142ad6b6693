package nfsserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

func TestOpenForReadingUpdatesOnlyAnOldAccessTime(t *testing.T) {
	s := newTestServer(t)
	c := s.connect("reader")
	file := s.createInode(namespace.RootID, "reference", namespace.TypeRegular, 0o666)
	openAndGetInode := func(access nfs4.ShareAccess) namespace.Inode {
		c.closeFile(c.mustOpen(file, &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: access}))
		inode, err := s.namespace.GetInode(file)
		require.NoError(t, err)
		return inode
	}
	startTime := time.Now()
	expected, err := s.namespace.Update(file, nil, func(inode *namespace.Inode) error {
		inode.AccessTime = startTime.Add(-25 * time.Hour).UnixNano()
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, expected, openAndGetInode(nfs4.ShareAccessWrite))

	actual := openAndGetInode(nfs4.ShareAccessRead)
	require.GreaterOrEqual(t, actual.AccessTime, startTime.UnixNano())
	expected.AccessTime = actual.AccessTime
	require.Equal(t, expected, actual, "the other attributes must not change")
	require.Equal(t, expected, openAndGetInode(nfs4.ShareAccessRead))
}

func TestCloseUpdatesAnAccessTimeThatBecameOldDuringTheOpen(t *testing.T) {
	s := newTestServer(t)
	c := s.connect("reader")
	file := s.createInode(namespace.RootID, "input", namespace.TypeRegular, 0o666)
	for name, test := range map[string]struct {
		access                        nfs4.ShareAccess
		flags                         rpc.CallerFlags
		isSetByCall, isUpdateExpected bool
	}{
		"reader":    {access: nfs4.ShareAccessRead, isUpdateExpected: true},
		"updater":   {access: nfs4.ShareAccessBoth, isUpdateExpected: true},
		"writer":    {access: nfs4.ShareAccessWrite},
		"noatime":   {access: nfs4.ShareAccessRead, flags: rpc.KeepsAccessTime},
		"utimensat": {access: nfs4.ShareAccessBoth, isSetByCall: true},
	} {
		c.credential.Flags = test.flags
		opened := c.mustOpen(file, &nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: test.access})
		_, err := s.namespace.Update(file, nil, func(inode *namespace.Inode) error {
			if inode.AccessTime, inode.ChangeTime = 1, 1; test.isSetByCall {
				inode.ChangeTime = s.namespace.Now()
			}
			return nil
		})
		require.NoError(t, err)
		c.credential.Flags = 0 // Clients send each CLOSE with their own credential.
		c.closeFile(opened)
		inode, err := s.namespace.GetInode(file)
		require.NoError(t, err)
		require.Equal(t, test.isUpdateExpected, inode.AccessTime != 1, name)
	}
}
