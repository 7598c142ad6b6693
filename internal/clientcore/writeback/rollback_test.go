package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestRolledBackWriteIsRepeatedUnlessAnotherClientHasWritten(t *testing.T) {
	s := newGrantedState(4)
	writeAll(s, 0, []byte("data"))
	s.FinishWrite(requireStart(t, s).Sequence, Written)
	require.True(t, s.RepeatWrittenRecords())
	require.True(t, s.NeedsNextGrant())
	s.EndGrant()
	require.Equal(t, Kept, s.BeginGrant(object.GrantEpochs{Grant: s.epoch}, 0))
	require.Zero(t, s.GetCommittable().Count)
	repeated := requireStart(t, s)
	require.Equal(t, "data", string(repeated.Data))
	s.FinishWrite(repeated.Sequence, Written)

	s.EndGrant()
	require.Equal(t, Kept, s.BeginGrant(grantAfterWriter, 100))
	require.False(t, s.RepeatWrittenRecords())
}
