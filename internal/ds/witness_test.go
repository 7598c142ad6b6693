package ds

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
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
	disk := vfs.NewMem()
	content := xdr.Marshal(&witnessFile{})
	content[len(content)/2] ^= 1
	require.NoError(t, durabledir.ReplaceLockedFile(disk, "/witness-0000000000000000", content))
	_, err := newWitnessStore(Config{FileSystem: disk, Directory: "/"}).mergeRecord(witness.Record{})
	require.ErrorContains(t, err, "checksum")
}
