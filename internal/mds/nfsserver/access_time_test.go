package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

func TestReadOfALongOpenFileUpdatesItsAccessTime(t *testing.T) {
	s := newTestServer(t)
	c := s.connect("client")
	opened := c.createFile("file")
	for flags, isUpdateExpected := range map[rpc.CallerFlags]bool{0: true, rpc.KeepsAccessTime: false} {
		_, err := s.namespace.Update(opened.file, nil, func(inode *namespace.Inode) error {
			inode.AccessTime = 1
			return nil
		})
		require.NoError(t, err)
		c.credential.Flags = flags
		c.mustCall(putFile(opened.file), newReadOperation(opened.stateID, 1))
		inode, err := s.namespace.GetInode(opened.file)
		require.NoError(t, err)
		require.Equal(t, isUpdateExpected, inode.AccessTime != 1, "flags %d", flags)
	}
}
