package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/control"
)

// A metadata server that starts from an old disk can reach the same term and
// index as the history that the disk lacks.
func TestHistoryLacksPositionsOfDivergedLog(t *testing.T) {
	h := &history{terms: []termRecord{{Term: 1, Nonce: 11}, {Term: 2, Nonce: 22, StartIndex: 100}}}
	require.True(t, h.contains(control.HistoryPosition{}), "position of a new data server")
	require.True(t, h.contains(control.HistoryPosition{Term: 1, Nonce: 11, Index: 100}))
	require.True(t, h.contains(control.HistoryPosition{Term: 2, Nonce: 22, Index: 200}))
	require.False(t, h.contains(control.HistoryPosition{Term: 1, Nonce: 11, Index: 101}), "index after the end of its term")
	require.False(t, h.contains(control.HistoryPosition{Term: 2, Nonce: 23, Index: 100}), "same term with another nonce")
	require.False(t, h.contains(control.HistoryPosition{Term: 3, Nonce: 33, Index: 100}), "later term")
}
