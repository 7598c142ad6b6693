package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChainEndsBeforeARecordThatMustWait(t *testing.T) {
	const recordSize, fileSize = 8, 100
	overwrite := func(offsets ...uint64) func(*State) {
		return func(s *State) {
			for _, offset := range offsets {
				writeAll(s, offset, []byte("xy"))
			}
		}
	}
	appendSizes := func(sizes ...int) func(*State) {
		return func(s *State) {
			for _, size := range sizes {
				s.Append(fileSize, make([]byte, size), 1)
			}
		}
	}
	for name, test := range map[string]struct {
		write          func(*State)
		expectedLength int
	}{
		"single overwrite":       {overwrite(0), 0},
		"size of one record":     {overwrite(0, 8, 16, 24, 32), 4},
		"overlap":                {overwrite(0, 8, 1, 16), 2},
		"growth by the head":     {overwrite(99, 0), 0},
		"growth by a successor":  {overwrite(0, 8, 99, 16), 2},
		"whole appends":          {appendSizes(5, 5, 5), 3},
		"announced append":       {appendSizes(5, 5, 9), 2},
		"announced head":         {appendSizes(9, 8), 0},
		"append after overwrite": {func(s *State) { overwrite(0, 8)(s); appendSizes(1)(s) }, 2},
		"overwrite after append": {func(s *State) { appendSizes(5, 5)(s); overwrite(0)(s) }, 2},
		"backlog":                {func(s *State) { appendSizes(5, 5)(s); s.EndGrant(); s.BeginGrant(grantAfterNewLease, fileSize) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := &State{RecordSize: recordSize}
			s.BeginGrant(consecutiveGrant, fileSize)
			test.write(s)
			chain, _ := s.StartChain(requireStart(t, s))
			require.Len(t, chain.Writes, test.expectedLength)
			require.Equal(t, max(test.expectedLength, 1), s.GetInFlightCount())
		})
	}
}
