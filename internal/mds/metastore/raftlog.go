package metastore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

// maxSegmentCount limits the segments that are kept for a follower that is catching up.
const maxSegmentCount = 2048

// raftLog is the durable log: consecutively numbered frames in consecutively numbered segments.
// Only index is safe for concurrent use. After a failed write the log must not be used again.
type raftLog struct {
	index logIndex
	pool  segmentPool
	// segments is never empty. Its last element holds the last frame, if there is one.
	segments []*segment
	// offset is where the next frame goes in the last segment.
	offset int
	// isNextRequested is true once the pool has been asked for the next segment.
	isNextRequested bool
	// frameNumber and state come from the last frame, and are zero in an empty log.
	frameNumber uint64
	state       memberState
	buffer      []byte
}

// openRaftLog recovers the log in logDirectory, or creates an empty one.
func openRaftLog(logDirectory directory, segmentBytes int) (*raftLog, error) {
	return openInspectedRaftLog(logDirectory, segmentBytes, func(vfs.File) {})
}

// openInspectedRaftLog is openRaftLog, and passes the segment with the last frame to inspect before it writes to that file.
func openInspectedRaftLog(logDirectory directory, segmentBytes int, inspect func(vfs.File)) (*raftLog, error) {
	l := &raftLog{pool: segmentPool{
		directory: logDirectory, segmentBytes: segmentBytes,
		requests: newMailbox[segmentRequest](), prepared: make(chan uint64, 1),
	}}
	l.pool.maxFileCount.Store(maxSegmentCount + maxSpareCount)
	if err := l.recoverSegments(inspect); err != nil {
		return nil, errors.Join(fmt.Errorf("open log %s: %w", logDirectory.path, err), l.close())
	}
	return l, nil
}

func (l *raftLog) recoverSegments(inspect func(vfs.File)) error {
	logDirectory := l.pool.directory
	if err := logDirectory.createDurably(); err != nil {
		return err
	}
	numbers, err := logDirectory.listNumbers(segmentPrefix)
	if err != nil {
		return err
	}
	if l.pool.spareNumbers, err = logDirectory.listNumbers(sparePrefix); err != nil {
		return err
	}
	l.pool.fileCount.Store(int64(len(numbers) + len(l.pool.spareNumbers)))
	if len(numbers) == 0 && !logDirectory.isReadOnly() {
		numbers = []uint64{1}
		if err := l.pool.createSegment(1); err != nil {
			return err
		}
	}
	var contents, lastFrame []byte
	for i, number := range numbers {
		if number != numbers[0]+uint64(i) {
			return fmt.Errorf("%w: segment %d is missing", ErrCorrupt, numbers[0]+uint64(i))
		}
		current, err := openSegment(logDirectory, number)
		if err != nil {
			return err
		}
		l.segments = append(l.segments, current)
		if contents, err = readSegment(current, contents); err != nil {
			return err
		}
		frames, err := l.replaySegment(current, contents)
		switch {
		case err != nil:
			return fmt.Errorf("segment %d: %w", number, err)
		case len(frames) > 0:
			last := frames[len(frames)-1]
			l.offset, lastFrame = last.end, slices.Clone(contents[last.offset:last.end])
		case i < len(numbers)-1 || i == 0 && number != 1:
			return fmt.Errorf("%w: segment %d has no valid frame", ErrCorrupt, number)
		case i > 0:
			l.segments, l.isNextRequested = l.segments[:i], true
			l.pool.prepared <- number
			if err := current.file.Close(); err != nil {
				return err
			}
		}
	}
	if logDirectory.isReadOnly() {
		return nil
	}
	if lastFrame != nil {
		inspect(l.getLastSegment().file)
	}
	if l.isNextRequested {
		// A crash may have interrupted its preparation.
		if err := l.pool.touchSegment(l.getLastSegment().number + 1); err != nil {
			return err
		}
	}
	// The last frame may exist only in the page cache, and after a failed sync its pages are
	// clean, so it is written again.
	if err := l.writeDurably(lastFrame, l.offset-len(lastFrame)); err != nil {
		return err
	}
	return logDirectory.syncEntries()
}

func readSegment(source *segment, buffer []byte) ([]byte, error) {
	info, err := source.file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() > maxFrameBytes {
		return nil, fmt.Errorf("%w: segment %d has %d bytes, limit %d", ErrCorrupt, source.number, info.Size(), maxFrameBytes)
	}
	buffer = slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(source.file, buffer)
	return buffer, err
}

func (l *raftLog) replaySegment(source *segment, contents []byte) ([]frame, error) {
	frames, err := decodeSegment(contents, source.number)
	if err != nil {
		return nil, err
	}
	for _, next := range frames {
		if l.frameNumber != 0 && next.number != l.frameNumber+1 {
			return nil, fmt.Errorf("%w: frame %d follows frame %d", ErrCorrupt, next.number, l.frameNumber)
		}
		if next.state.Generation != l.state.Generation {
			l.index.resetTo(entryID{})
		}
		l.frameNumber, l.state = next.number, next.state
		for _, entry := range next.entries {
			// The retained segments can start at any index, and can overwrite deleted ones.
			if len(l.index.records) == 0 || entry.id.Index <= l.index.base.Index {
				l.index.resetTo(entryID{Index: entry.id.Index - 1})
			}
			if err := l.index.addFrame(source, frame{offset: next.offset, entries: []frameEntry{entry}}, nil); err != nil {
				return nil, err
			}
		}
	}
	return frames, nil
}

// appendFrame makes state and entries durable with one sync. If state has a new generation, the
// log restarts after snapshotID.
func (l *raftLog) appendFrame(ctx context.Context, state memberState, snapshotID entryID, entries []*raftpb.Entry) error {
	encoded, frameEntries, err := encodeFrame(l.buffer, l.frameNumber+1, state, entries)
	if err != nil {
		return err
	}
	l.buffer = encoded
	if l.offset > 0 && l.offset+len(encoded) > l.pool.segmentBytes {
		if err := l.rotateSegment(ctx); err != nil {
			return err
		}
	}
	current := l.getLastSegment()
	sealFrame(encoded, current.number, l.offset)
	if err := l.writeDurably(encoded, l.offset); err != nil {
		return fmt.Errorf("write %d bytes to log segment %d at offset %d: %w", len(encoded), current.number, l.offset, err)
	}
	if state.Generation != l.state.Generation {
		l.index.resetTo(snapshotID)
	}
	written := frame{offset: l.offset, entries: frameEntries}
	l.frameNumber, l.state, l.offset = l.frameNumber+1, state, l.offset+len(encoded)
	if l.offset >= l.pool.segmentBytes/4 {
		l.requestNextSegment()
	}
	return l.index.addFrame(current, written, entries)
}

func (l *raftLog) getLastSegment() *segment { return l.segments[len(l.segments)-1] }

func (l *raftLog) writeDurably(encoded []byte, offset int) error {
	file := l.getLastSegment().file
	if _, err := file.WriteAt(encoded, int64(offset)); err != nil {
		return err
	}
	return file.SyncData()
}

func (l *raftLog) requestNextSegment() {
	if !l.isNextRequested {
		l.isNextRequested = true
		l.pool.requests.pushItem(segmentRequest{number: l.getLastSegment().number + 1})
	}
}

func (l *raftLog) rotateSegment(ctx context.Context) error {
	l.requestNextSegment()
	select {
	case number := <-l.pool.prepared:
		// Otherwise rsync would skip this segment when it restores an image in which it has the last frame.
		if err := durabledir.TouchFile(l.getLastSegment().file); err != nil {
			return err
		}
		next, err := openSegment(l.pool.directory, number)
		if err != nil {
			return err
		}
		l.segments, l.offset, l.isNextRequested = append(l.segments, next), 0, false
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// compactSegments removes the oldest segments whose entries are all at or below flushedIndex. It
// keeps retainedCount segments, which must be at least 1, and up to maxSegmentCount segments if
// they hold entries at or above pinnedIndex. The limit of the pool overrides both.
func (l *raftLog) compactSegments(flushedIndex, pinnedIndex uint64, retainedCount int) error {
	maxCount := int(min(maxSegmentCount, max(1, l.pool.maxFileCount.Load())))
	for len(l.segments) > min(retainedCount, maxCount) {
		oldest := l.segments[0]
		if oldest.maxIndex > flushedIndex || oldest.maxIndex >= pinnedIndex && len(l.segments) <= maxCount {
			break
		}
		l.index.discardSegment(oldest)
		l.segments = l.segments[1:]
		if err := oldest.file.Close(); err != nil {
			return err
		}
		l.pool.requests.pushItem(segmentRequest{number: oldest.number, isObsolete: true})
	}
	return nil
}

func (l *raftLog) close() error {
	var err error
	for _, open := range l.segments {
		err = errors.Join(err, open.file.Close())
	}
	return err
}
