package load

import (
	"context"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

const (
	headerSize      = 256
	logPollInterval = 500 * time.Millisecond
	// transferSize is the largest NFS write, so a client must split an append at some multiple of it.
	transferSize   = 1 << 20
	maxRecordSize  = 20 << 10
	maxLargeRecord = 5 * transferSize / 2
	// maxMountRecord is the largest append that a FUSE mount promises to keep atomic.
	maxMountRecord = 1020 << 10
)

// runAppendTestCase lets all actors append to one file at once.
func runAppendTestCase(ctx context.Context, e *testCase) { e.runLog(ctx, appendRecords) }

// runLogTestCase also lets them overwrite the file's header, and in half of the test cases truncate it.
func runLogTestCase(ctx context.Context, e *testCase) {
	hasTruncates := e.random.IntN(2) == 0
	e.runLog(ctx, func(ctx context.Context, appender *session) error {
		// Under O_APPEND, Linux ignores the offset of a write, so the header needs a second open.
		return appender.runSession(ctx, e.directory, appender.tracked.name, os.O_WRONLY, e.newIdentityCheck(appender.tracked), func(ctx context.Context, s *session) error {
			return makeLogCalls(ctx, appender, s, hasTruncates)
		})
	})
}

// createLog returns nil after a failure.
func (e *testCase) createLog(ctx context.Context) *trackedFile {
	log := &model.Log{RecordsOffset: headerSize}
	if e.random.IntN(2) == 0 {
		// One of the first records then crosses a multiple of transferSize.
		log.RecordsOffset = transferSize - e.actors[0].drawSize(2*maxRecordSize)
	}
	log.HeaderOffset = log.RecordsOffset - headerSize
	tracked := &trackedFile{name: "log", log: log}
	if !e.createFile(ctx, e.actors[0], tracked, func(ctx context.Context, s *session) error { return s.writeRange(ctx, log.HeaderOffset, headerSize) }) {
		return nil
	}
	return tracked
}

// runLog lets all actors read one log, and run use on a session that appends to it.
func (e *testCase) runLog(ctx context.Context, use func(context.Context, *session) error) {
	tracked := e.createLog(ctx)
	if tracked == nil {
		return
	}
	// A third writer would nearly always save something between two revocations.
	writerCount := actorsPerWorker
	if e.kind.hasCutoffs && e.random.IntN(4) > 0 {
		writerCount--
	}
	var finishedCount atomic.Int32
	e.runActors(func(index int, a *actor) {
		if index >= writerCount {
			for ; int(finishedCount.Load()) < writerCount; time.Sleep(logPollInterval) {
				e.useFile(ctx, a, tracked, os.O_RDONLY, readLog)
			}
			return
		}
		defer finishedCount.Add(1)
		for range e.kind.getSessionCount() {
			e.useFile(ctx, a, tracked, os.O_WRONLY|os.O_APPEND, use)
			e.useFile(ctx, a, tracked, os.O_RDONLY, readLog)
		}
	})
	// Once one more append is saved, every unsaved one is either in the file or gone.
	appendLast := func(ctx context.Context, s *session) error { return s.appendRecord(ctx, model.MinimumAppendLength) }
	isFinal := e.useFile(ctx, e.actors[0], tracked, os.O_WRONLY|os.O_APPEND, appendLast) && e.useFile(ctx, e.actors[1], tracked, os.O_RDONLY, readLog)
	e.checkLog(tracked, isFinal)
}

// checkLog checks the reads of a log. isFinal means that the last one has shown the outcome of every append.
func (e *testCase) checkLog(tracked *trackedFile, isFinal bool) {
	log := tracked.log
	violations := log.CheckReads(tracked.history)
	e.addViolations(tracked.name, violations...)
	if isFinal && len(violations) == 0 {
		if slices.ContainsFunc(tracked.history, func(c model.Change) bool { return c.Kind == model.Truncate }) {
			tracked.checks = nil // The resolved history lacks the removed appends, which explain earlier sizes.
		}
		tracked.history = log.ResolveAppends(tracked.history)
		tracked.log = nil
		e.files = append(e.files, tracked)
	}
}

// readLog reads the header and all records in one call, which also requests data that is appended after the open.
func readLog(ctx context.Context, s *session) error {
	log := s.tracked.log
	size := int64(s.file.AttributesAtOpen().Size)
	read, err := s.makeRead(ctx, log.HeaderOffset, max(size-log.HeaderOffset, 0)+maxRecordSize)
	if err != nil {
		return err
	}
	s.tracked.mutex.Lock()
	defer s.tracked.mutex.Unlock()
	log.Reads = append(log.Reads, model.LogRead{View: read.View, Size: size, Data: read.Data})
	return nil
}

func (s *session) drawRecordSize() int64 {
	if s.random.IntN(80) > 0 {
		return model.MinimumAppendLength + s.drawSize(maxRecordSize)
	}
	limit := int64(maxLargeRecord)
	if s.mount != nil {
		limit = maxMountRecord
	}
	return max(model.MinimumAppendLength, s.random.Int64N(limit))
}

func appendRecords(ctx context.Context, s *session) error {
	return s.repeatCalls(4, func() error { return s.appendRecord(ctx, s.drawRecordSize()) })
}

func makeLogCalls(ctx context.Context, appender, overwriter *session, hasTruncates bool) error {
	random := appender.random
	return appender.repeatCalls(6, func() error {
		switch choice := random.IntN(20); {
		case choice == 0 && hasTruncates:
			return overwriter.truncateFile(ctx, appender.tracked.log.RecordsOffset)
		case choice < 5:
			offset := random.Int64N(headerSize)
			return overwriter.writeRange(ctx, appender.tracked.log.HeaderOffset+offset, 1+random.Int64N(headerSize-offset))
		case choice < 8:
			return appender.saveWrites(ctx, appender.file.SyncContext)
		}
		return appender.appendRecord(ctx, appender.drawRecordSize())
	})
}
