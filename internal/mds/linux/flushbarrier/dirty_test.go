package flushbarrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func TestMarkWithDirtyPagesLastsUntilTheHostWrites(t *testing.T) {
	var barrier, restarted Barrier
	mark, _ := barrier.AddMark(startTime, writer, nil)
	mark.RecordDirtyPages(startTime)
	checkpoint, _ := mark.UpdateCheckpoint(startTime, false)
	for _, mark := range []*Mark{mark, restarted.RestoreMark(startTime, writer, checkpoint)} {
		mark.AdvanceTimer(startTime, false)
		require.False(t, mark.IsExpired(getTimeAt(1000), nil))
		mark.RecordWriteBack(getTimeAt(1000))
		require.False(t, mark.IsExpired(getTimeAt(2000), nil), "a second pass takes as long as the first")
		require.True(t, mark.IsExpired(getTimeAt(2100), nil))
	}
}

func TestEvidenceFromBeforeAWriteDoesNotProlongAMark(t *testing.T) {
	var barrier Barrier
	mark, _ := barrier.AddMark(startTime, writer, nil)
	barrier.RecordWriteRequest(getTimeAt(1), writer)
	mark.RecordDirtyPages(startTime)
	require.True(t, mark.IsExpired(getTimeAt(80), nil))
}

func TestCheckpointOfEarlierReleaseDecodes(t *testing.T) {
	const newFieldBytes = 12
	encoded := xdr.Marshal(&InitialCheckpoint)
	var decoded Checkpoint
	require.NoError(t, xdr.Unmarshal(encoded[:len(encoded)-newFieldBytes], &decoded))
	require.Equal(t, InitialCheckpoint, decoded)
}

func TestOnlyWrittenMirrorsShowDirtyPages(t *testing.T) {
	var saved, unsaved, onlyRead nfs4.IOStatistics
	saved.Update.Write = nfs4.IOLatency{BytesRequested: 1, BytesCompleted: 1}
	unsaved.Update.Write = nfs4.IOLatency{BytesRequested: 1}
	require.True(t, ShowsDirtyPages(&nfs4.FlexFilesReturn{IOStatistics: []nfs4.IOStatistics{saved, unsaved}}))
	require.False(t, ShowsDirtyPages(&nfs4.FlexFilesReturn{IOStatistics: []nfs4.IOStatistics{saved, saved, onlyRead}}))
}
