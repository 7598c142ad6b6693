package ds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func (s *testServer) getPrefix() object.CurrentPrefix {
	fences := []object.Fence{{Object: s.object, TruncateLength: object.NoTruncate}}
	reply, err := s.control.Fence(s.t.Context(), control.FenceRequest{Header: s.getHeader(), Fences: fences})
	require.NoError(s.t, err)
	return reply.Histories[0].Prefix
}

// prepareRepairCopy returns a copy from a complete mirror to one whose first currentLength bytes are current.
func prepareRepairCopy(source, target *testServer, epoch object.Epoch, currentLength uint64) control.CopyRequest {
	request := prepareCopy(source, target, object.CopyDifferences, epoch)
	request.Prefix, request.IsSourceCurrent = object.CurrentPrefix{Epoch: epoch, Length: currentLength}, true
	return request
}

func TestKindOfWriteHandleSetsPrefix(t *testing.T) {
	s := startServer(t, Config{})
	s.writeRange(s.signHandle(filehandle.AccessReadWrite, 2), 0, []byte("data"))
	require.Equal(t, object.NewWholePrefix(2), s.getPrefix())
	s.writeRange(s.signHandle(filehandle.AccessPartial, 3), 0, []byte("data"))
	require.Equal(t, object.CurrentPrefix{Epoch: 3}, s.getPrefix())
	s.applyFence(object.Fence{Object: s.object, Epoch: 2, TruncateLength: object.NoTruncate, IsComplete: true})
	require.Equal(t, object.CurrentPrefix{Epoch: 3}, s.getPrefix(), "prefix after a delayed fence")
}

func TestPrefixCoversOnlyCopiedBytes(t *testing.T) {
	source, target := startServerPair(t)
	data := generateData(1, 24*mebibyte+1)
	clear(data[object.BlockSize : 3*mebibyte])
	source.writeObject(0, data)
	target.writeObject(0, generateData(2, len(data)+mebibyte))
	var prefix object.CurrentPrefix
	const firstEpoch = 10
	for epoch := object.Epoch(firstEpoch); !prefix.IsWhole(); epoch++ {
		request := prepareRepairCopy(source, target, epoch, prefix.Length)
		request.Budget = 0
		prefix = target.runCopy(request).TargetPrefix
		require.Equal(t, epoch, prefix.Epoch)
		require.Greater(t, prefix.Length, request.Prefix.Length)
		end := min(prefix.Length, uint64(len(data)))
		for offset := request.Prefix.Length; offset < end; offset += mebibyte {
			count := min(end-offset, mebibyte)
			result, err := target.sendRead(target.signHandle(filehandle.AccessRead, epoch), offset, uint32(count))
			require.NoError(t, err)
			require.Equal(t, data[offset:][:count], result.Data, "offset %d", offset)
		}
	}
	require.Greater(t, prefix.Epoch, object.Epoch(firstEpoch), "the first call has finished the copy")
	target.requireContent(data)
}

func TestPrefixEndsBeforeDamagedBlockOfSource(t *testing.T) {
	source := startDamagedServer(t, filehandle.AccessReadWrite, generateData(1, 3*mebibyte), mebibyte/object.BlockSize+1)
	target := startServer(t, Config{})
	reply := target.runCopy(prepareRepairCopy(source, target, 10, 0))
	require.True(t, reply.IsFinished)
	require.Equal(t, object.CurrentPrefix{Epoch: 10, Length: mebibyte}, reply.TargetPrefix)
}

func TestCopyOfReplacedMirrorLeavesEmptyPrefix(t *testing.T) {
	source, target := startServerPair(t)
	source.writeObject(0, []byte("outdated"))
	target.writeObject(0, []byte("complete"))
	request := prepareRepairCopy(source, target, 10, 0)
	request.IsSourceCurrent = false
	require.Equal(t, object.CurrentPrefix{Epoch: 10}, target.runCopy(request).TargetPrefix)
}
