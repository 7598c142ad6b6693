package writeback

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestRepeatedRecordDoesNotUndoALaterOverwrite(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		s := newGrantedState(0)
		for _, data := range []string{"abcdef", "XY"} {
			writeAll(s, 0, []byte(data))
			s.FinishWrite(requireStart(t, s).Sequence, Written)
			s.RecordSize = 2 // The overwrite is then a whole block, which waits for no commit.
		}
		s.RefuseCommit()
		fileSize := uint64(4)
		if isRolledBack {
			require.True(t, s.RepeatWrittenRecords())
			fileSize = 6
		}
		s.EndGrant()

		require.Equal(t, Kept, s.BeginGrant(consecutiveGrant, fileSize))
		require.Equal(t, Write{Sequence: 1, Data: []byte("XYcdef")}, requireStart(t, s))
	}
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
		require.Equal(t, Prefix{Last: 1, Count: 1, LastWrite: object.WritePosition{Epoch: 10, Count: 1}, SupersededEpoch: 10}, s.GetCommittable())
	}
	require.False(t, s.RepeatWrittenRecords())
}
