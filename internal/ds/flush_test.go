package ds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

func TestRetransmittedWriteCountsOnceInAFlush(t *testing.T) {
	var table flushTable
	handle := filehandle.Handle{Object: testObject, Epoch: 1}
	for _, xid := range []uint32{5, 6, 5} {
		request := &rpc.Request{XID: xid, Credential: rpc.Credential{UID: object.FailWritesWithoutSpace.GetUser()}}
		require.NoError(t, table.beginWrite(request, handle, func(object.ID) (objectstore.Info, error) { return objectstore.Info{}, nil }))
		require.NoError(t, table.endWrite(request, handle, 1, false, nil))
	}
	table.updateFlush(flushKey{handle.Object, handle.Epoch}, func(f *flush) {
		require.EqualValues(t, 2, f.state.WriteCount)
		require.Zero(t, f.requestCount)
	})
}
