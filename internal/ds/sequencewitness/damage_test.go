package sequencewitness

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

func TestDamagedRecordGivesNoAnswerUntilItsSubjectReplacesIt(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "sequence-0000000000000001"), make([]byte, 100), 0o600))
	records := NewRecords(vfs.Default, directory)
	_, err := records.MergeSequence(control.SequenceRecord{Subject: 1})
	require.ErrorIs(t, err, control.ErrDamaged)
	_, err = records.MergeSequence(control.SequenceRecord{Subject: 1, Sequence: 7})
	require.NoError(t, err)
	stored, err := records.MergeSequence(control.SequenceRecord{Subject: 1})
	require.NoError(t, err)
	require.EqualValues(t, 7, stored.Sequence)
}
