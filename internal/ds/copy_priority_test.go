package ds

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// startSlowSource returns a source with data, whose throttle admits no second chunk for a long time.
func startSlowSource(t *testing.T, data []byte) *testServer {
	source := startServer(t, Config{MinimumCopyBytesPerSecond: 1})
	source.writeObject(0, data)
	return source
}

func TestCopyResumesAfterItsSourceRefusesChunks(t *testing.T) {
	data := generateData(1, 4*control.ChunkSize)
	source, target := startSlowSource(t, data), startServer(t, Config{MinimumCopyBytesPerSecond: 1 << 40})
	request := prepareCopy(source, target, object.CopyDifferences, 2)
	request.Budget, request.Priority = 50*time.Millisecond, object.CopyInBackground
	reply := target.runCopy(request)
	require.False(t, reply.IsFinished)
	require.NotZero(t, reply.BytesCopied)
	require.Less(t, reply.BytesCopied, uint64(len(data)))

	_, bytesCopied := copyInSteps(source, target, object.CopyDifferences)
	require.EqualValues(t, len(data), reply.BytesCopied+bytesCopied)
	target.requireContent(data)
}

func TestCopyForReadersIgnoresThrottleOfSource(t *testing.T) {
	data := generateData(1, 4*control.ChunkSize)
	source, target := startSlowSource(t, data), startServer(t, Config{})
	request := prepareCopy(source, target, object.CopyDifferences, 2)
	compare := control.CompareRequest{
		Source:         control.CopySource{Header: source.getHeader(), Epoch: request.Epoch, Object: source.object},
		SubrangeLength: object.BlockSize, SubrangeCount: control.MaxSubrangeCount, CanRefuse: true,
	}
	isRefused := func(priority object.CopyPriority) bool {
		compare.Priority = priority
		reply, err := source.control.ReadDifferences(t.Context(), compare, make([]byte, control.ChunkSize))
		require.NoError(t, err)
		return reply.IsRefused
	}
	require.False(t, isRefused(object.CopyInBackground))
	require.False(t, isRefused(object.CopyForReaders))
	require.True(t, isRefused(object.CopyInBackground))
}
