package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestOnlyRemovedBytesAreRepeated(t *testing.T) {
	s := newGrantedState(0)
	for _, data := range []string{"abcdef", "XY"} {
		writeAll(s, 0, []byte(data))
		s.FinishWrite(requireStart(t, s).Sequence, Written)
		s.RecordSize = 2 // The overwrite is then a whole block, which waits for no commit.
	}
	s.RefuseCommit()
	s.EndGrant()

	require.Equal(t, Kept, s.BeginGrant(consecutiveGrant, 4))
	repeated := requireStart(t, s)
	require.Equal(t, Write{Sequence: 1, Offset: 4, Data: []byte("ef")}, repeated)
	requireNoStart(t, s)
	s.FinishWrite(repeated.Sequence, Written)
	require.Equal(t, 2, s.GetCommittable().Count)
	s.ApplyCommit(s.GetLast())
	require.Zero(t, s.GetMemorySize())
}

func TestSupersededPrefixIsCommittedAloneWithItsEpoch(t *testing.T) {
	s := newGrantedState(4)
	s.Append(0, []byte("abc"), 1)
	s.Append(0, []byte("def"), 1)
	s.FinishWrite(requireStart(t, s).Sequence, Written)
	for _, epochs := range []object.GrantEpochs{grantAfterWriter, {Grant: 30, OtherWriter: 21}} {
		s.RefuseCommit()
		s.EndGrant()
		require.Equal(t, Kept, s.BeginGrant(epochs, 100))
		requireNoStart(t, s)
		require.True(t, s.IsCommitDue())
		require.Equal(t, Prefix{Last: 1, Count: 1, SupersededEpoch: 10}, s.GetCommittable())
	}
	require.False(t, s.RepeatWrittenRecords())
}
