package metastore

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

// A power loss can discard the timestamps of all frames in a segment, so those of the prepared segment must not suggest a copy.
func TestPreparedSegmentHasEqualTimestamps(t *testing.T) {
	logDirectory := writeSixFrames(t)
	pool := segmentPool{directory: logDirectory, segmentBytes: testSegmentBytes, spareNumbers: []uint64{1}}
	sparePath, path := logDirectory.getNumberedPath(sparePrefix, 1), logDirectory.getNumberedPath(segmentPrefix, 3)
	requireEqualTimestamps := func() {
		file, err := vfs.Default.Open(path)
		require.NoError(t, err)
		require.False(t, durabledir.HasChangeAfterWrite(file))
		require.NoError(t, file.Close())
	}
	require.NoError(t, os.WriteFile(sparePath, make([]byte, testSegmentBytes), 0o600))
	require.NoError(t, os.Chtimes(sparePath, time.Time{}, time.Unix(1, 0)))
	require.NoError(t, pool.createSegment(3))
	requireEqualTimestamps()

	// This is the result of a crash just after the rename.
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	log, err := openInspectedRaftLog(logDirectory, testSegmentBytes, func(lastSegment vfs.File) {
		require.False(t, durabledir.HasChangeAfterWrite(lastSegment))
	})
	require.NoError(t, err)
	require.NoError(t, log.close())
	requireEqualTimestamps()
}
