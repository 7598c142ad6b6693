package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeaderUpdateWaitsUntilEarlierDataIsVisible(t *testing.T) {
	s := newGrantedState(0)
	writeAll(s, 0, make([]byte, 4*blockSize))
	growth := requireStart(t, s)
	writeAll(s, 0, []byte("header"))
	s.FinishWrite(growth.Sequence, Written)
	s.Flush()
	requireNoStart(t, s)
	require.True(t, s.IsCommitDue())
	s.ApplyCommit(growth.Sequence)
	s.FinishWrite(requireStart(t, s).Sequence, Written)

	var blocks []Write
	for _, offset := range []uint64{3 * blockSize, blockSize} {
		writeAll(s, offset, make([]byte, blockSize))
		blocks = append(blocks, requireStart(t, s))
	}
	writeAll(s, 0, []byte("HEADER"))
	s.Flush()
	for _, block := range blocks {
		requireNoStart(t, s)
		s.FinishWrite(block.Sequence, Written)
	}
	require.False(t, s.IsCommitDue(), "the size has not changed")
	requireStart(t, s)
}
