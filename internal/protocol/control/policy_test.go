package control

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

func TestPolicyIsReassembledOnlyFromConsecutiveChunks(t *testing.T) {
	for _, length := range []int{1, MaxPolicyChunkSize, 2*MaxPolicyChunkSize + 1} {
		sent, received := AccessPolicy{Version: 7, Content: make([]byte, length)}, AccessPolicy{Version: 3, Content: []byte("old")}
		rand.Read(sent.Content)
		for offset, isLast := uint64(0), false; !isLast; offset += MaxPolicyChunkSize {
			chunk := sent.GetChunk(Header{}, offset)
			require.NoError(t, received.AppendChunk(chunk))
			isLast = chunk.IsLast
		}
		require.Equal(t, sent, received)
		require.ErrorIs(t, received.AppendChunk(PolicyChunk{Version: 7, Offset: uint64(length) + 1}), rpc.ErrMalformed)
		require.ErrorIs(t, received.AppendChunk(PolicyChunk{Version: 8, Offset: uint64(length)}), rpc.ErrMalformed)
	}
}
