package fusefs

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

// fakeConnection reports the offset of each invalidation.
type fakeConnection struct {
	kernelConnection
	offsets chan int64
}

func (c fakeConnection) InvalidateInode(_ uint64, offset, _ int64) error {
	c.offsets <- offset
	return nil
}

// The connection reuses the memory of a request once its handler has returned.
func TestInvalidationAfterAnAppendDoesNotReadTheRequest(t *testing.T) {
	connection := fakeConnection{offsets: make(chan int64, 1)}
	fs, in := &fileSystem{connection: connection}, &fuse.WriteIn{Offset: 100}
	require.NoError(t, fs.reconcilePageCache(&openFile{node: new(node)}, in, 1<<20, 1))
	in.Offset = 1 << 30
	require.EqualValues(t, 100, <-connection.offsets)
}
