package sequencewitness

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

func TestHighestSequenceSurvivesPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	records := NewRecords(disk, "/")
	var expectedSequence uint64
	for _, sequence := range []uint64{0, 5, 9, 7} {
		_, err := records.MergeSequence(control.SequenceRecord{Subject: 1, Sequence: sequence})
		require.NoError(t, err)
		_, err = records.MergeSequence(control.SequenceRecord{Subject: 2, Sequence: 100})
		require.NoError(t, err)
		expectedSequence = max(expectedSequence, sequence)

		actual, err := NewRecords(disk.CrashClone(vfs.CrashCloneCfg{}), "/").MergeSequence(control.SequenceRecord{Subject: 1})
		require.NoError(t, err)
		require.Equal(t, expectedSequence, actual.Sequence)
	}
}
