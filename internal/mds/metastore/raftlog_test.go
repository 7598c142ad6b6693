package metastore

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
)

const (
	// Each test frame takes two pages, and each test segment holds four frames.
	testFrameBytes   = 2 * frameAlignment
	testSegmentBytes = 4 * testFrameBytes
)

func buildEntry(term, index uint64) *raftpb.Entry {
	return &raftpb.Entry{Term: new(term), Index: new(index), Data: bytes.Repeat([]byte{byte(term), byte(index)}, frameAlignment/2)}
}

// writeTestLog writes one frame for each ID into a new log.
func writeTestLog(t *testing.T, ids ...entryID) directory {
	logDirectory := directory{vfs.Default, t.TempDir()}
	log, err := openRaftLog(logDirectory, testSegmentBytes)
	require.NoError(t, err)
	tasks := newSupervisor()
	tasks.startTask(log.pool.run)
	for _, id := range ids {
		require.NoError(t, log.appendFrame(tasks.ctx, memberState{Term: id.Term}, entryID{}, []*raftpb.Entry{buildEntry(id.Term, id.Index)}))
	}
	tasks.stop(nil)
	tasks.goroutines.Wait()
	require.ErrorIs(t, context.Cause(tasks.ctx), context.Canceled)
	require.NoError(t, log.close())
	return logDirectory
}

func writeSixFrames(t *testing.T) directory {
	return writeTestLog(t, entryID{1, 1}, entryID{1, 2}, entryID{1, 3}, entryID{1, 4}, entryID{1, 5}, entryID{1, 6})
}

func editSegment(t *testing.T, logDirectory directory, number uint64, edit func([]byte)) {
	path := logDirectory.getNumberedPath(segmentPrefix, number)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	edit(contents)
	require.NoError(t, os.WriteFile(path, contents, 0o600))
}

func openTestLog(t *testing.T, logDirectory directory) *raftLog {
	log, err := openRaftLog(logDirectory, testSegmentBytes)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.close()) })
	return log
}

func TestTornLastFrameIsDiscarded(t *testing.T) {
	for page := range 2 {
		logDirectory := writeSixFrames(t)
		editSegment(t, logDirectory, 2, func(contents []byte) { clear(contents[testFrameBytes+page*frameAlignment:][:frameAlignment]) })
		require.Equal(t, entryID{1, 5}, openTestLog(t, logDirectory).index.getLastID())
	}
}

func TestDamageBeforeTheLastFrameIsCorruption(t *testing.T) {
	for frameIndex := range 5 {
		for _, offset := range []int{0, 9, 13, 20, 30, 40, frameAlignment} {
			logDirectory := writeSixFrames(t)
			editSegment(t, logDirectory, uint64(1+frameIndex/4), func(contents []byte) { contents[frameIndex%4*testFrameBytes+offset] ^= 1 })
			_, err := openRaftLog(logDirectory, testSegmentBytes)
			require.ErrorIs(t, err, ErrCorrupt, "frame %d, offset %d", frameIndex, offset)
		}
	}
}

func TestNewerLogVersionIsRefused(t *testing.T) {
	logDirectory := writeSixFrames(t)
	editSegment(t, logDirectory, 2, func(contents []byte) {
		binary.BigEndian.PutUint32(contents[testFrameBytes+8:], formatversion.Store+1)
		sealFrame(contents[testFrameBytes:], 2, testFrameBytes)
	})
	_, err := openRaftLog(logDirectory, testSegmentBytes)
	require.ErrorIs(t, err, ErrUnsupportedVersion)
}

func TestRecoveryDropsOverwrittenEntries(t *testing.T) {
	log := openTestLog(t, writeTestLog(t, entryID{1, 1}, entryID{1, 2}, entryID{1, 3}, entryID{1, 4}, entryID{2, 2}))
	require.Equal(t, entryID{2, 2}, log.index.getLastID())
	entries, err := log.index.readEntries(1, 3, math.MaxUint64)
	require.NoError(t, err)
	require.Equal(t, [][]byte{buildEntry(1, 1).Data, buildEntry(2, 2).Data}, [][]byte{entries[0].Data, entries[1].Data})
}

func TestDamageAfterRecoveryFailsTheRead(t *testing.T) {
	logDirectory := writeSixFrames(t)
	log := openTestLog(t, logDirectory)
	editSegment(t, logDirectory, 1, func(contents []byte) { contents[frameAlignment] ^= 1 })
	_, err := log.index.readEntries(1, 2, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
}

func FuzzDecodeSegment(f *testing.F) {
	var batch Batch
	batch.Set([]byte("key"), []byte("value"))
	batch.Delete([]byte("other"))
	valid, _, err := encodeFrame(nil, 1, memberState{Term: 1}, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: batch.data}})
	require.NoError(f, err)
	sealFrame(valid, 1, 0)
	f.Add(bytes.TrimRight(valid, "\x00"), false)
	f.Add(bytes.TrimRight(valid, "\x00"), true)
	f.Fuzz(func(t *testing.T, input []byte, repairsChecksums bool) {
		segment := make([]byte, alignFrameSize(len(input)))
		copy(segment, input)
		if repairsChecksums && len(input) > frameHeaderBytes {
			binary.BigEndian.PutUint32(segment[12:], uint32(len(input)-frameHeaderBytes))
			binary.BigEndian.PutUint64(segment[24:], xxh3.Hash(input[frameHeaderBytes:]))
			sealFrame(segment, 1, 0)
		}
		frames, err := decodeSegment(segment, 1)
		if err != nil {
			require.Regexp(t, ErrCorrupt.Error()+"|"+ErrUnsupportedVersion.Error(), err.Error())
		}
		for _, decoded := range frames {
			require.LessOrEqual(t, decoded.end, len(segment))
			for _, entry := range decoded.entries {
				require.Equal(t, segment[decoded.offset+entry.dataOffset:][:len(entry.data)], entry.data)
				if _, err := decodeWrites(nil, entry.data); err != nil {
					require.ErrorIs(t, err, ErrCorrupt)
				}
			}
		}
	})
}
