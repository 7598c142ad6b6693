package fusefs

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

// fakeServer reports the offset of each invalidation.
type fakeServer struct {
	kernelConnection
	offsets chan int64
}

func (s fakeServer) InvalidateInode(_ uint64, offset, _ int64) error {
	s.offsets <- offset
	return nil
}

// The connection reuses the memory of a request once its handler has returned.
func TestInvalidationAfterAnAppendDoesNotReadTheRequest(t *testing.T) {
	server := fakeServer{offsets: make(chan int64, 1)}
	fs, in := &fileSystem{connection: server}, &fuse.WriteIn{Offset: 100}
	require.NoError(t, fs.reconcilePageCache(&openFile{node: new(node)}, in, 1<<20, 1))
	in.Offset = 1 << 30
	require.EqualValues(t, 100, <-server.offsets)
}
