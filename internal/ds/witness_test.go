package ds

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/recordfile"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

func TestWitnessRecordSurvivesPowerLossAndDelayedWrites(t *testing.T) {
	disk := vfs.NewCrashableMem()
	expected := witness.Record{LineageID: 1, ElectionTerm: 5, Exclusion: witness.Exclusion{Term: 5, Sequence: 2, MemberID: 3}}
	_, err := newWitnessStore(Config{FileSystem: disk, Directory: "/"}).mergeRecord(expected)
	require.NoError(t, err)

	store := newWitnessStore(Config{FileSystem: disk.CrashClone(vfs.CrashCloneCfg{}), Directory: "/"})
	actual, err := store.mergeRecord(witness.Record{LineageID: 2})
	require.NoError(t, err)
	require.Equal(t, witness.Record{LineageID: 2}, actual)
	actual, err = store.mergeRecord(witness.Record{LineageID: 1, ElectionTerm: 4, Exclusion: witness.Exclusion{Term: 4, Sequence: 9}})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestDamagedWitnessRecordGivesNoAnswer(t *testing.T) {
	directory := t.TempDir()
	store := newWitnessStore(Config{Directory: directory})
	_, err := store.mergeRecord(witness.Record{ElectionTerm: 1})
	require.NoError(t, err)
	path := filepath.Join(directory, "witness-0000000000000000")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	_, err = store.mergeRecord(witness.Record{})
	require.ErrorContains(t, err, "checksum")

	// An election can use the witness at once, but a read needs the exclusion of the new leader.
	_, err = store.mergeRecord(witness.Record{ElectionTerm: 2})
	require.NoError(t, err)
	store = newWitnessStore(Config{Directory: directory})
	_, err = store.mergeRecord(witness.Record{})
	require.ErrorIs(t, err, recordfile.ErrDamaged)
	expected := witness.Record{ElectionTerm: 2, Exclusion: witness.Exclusion{Term: 2, MemberID: 1}}
	_, err = store.mergeRecord(expected)
	require.NoError(t, err)
	actual, err := store.mergeRecord(witness.Record{})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestWitnessRecordOfVersion1HasNoBound(t *testing.T) {
	disk := vfs.NewMem()
	expected := witness.Record{ElectionTerm: 5, Exclusion: witness.Exclusion{Term: 5, Sequence: 1, MemberID: 3}}
	require.NoError(t, recordfile.File{FileSystem: disk, Path: "/witness-0000000000000000", FormatVersion: 1}.ReplaceRecord(&expected))
	store := newWitnessStore(Config{FileSystem: disk, Directory: "/"})
	for range 3 {
		actual, err := store.mergeRecord(witness.Record{})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		expected.Exclusion.Sequence = 2
		expected.Exclusion.MaxIndex++
		_, err = store.mergeRecord(expected)
		require.NoError(t, err)
	}
}
