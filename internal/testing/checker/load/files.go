package load

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

const (
	sessionsPerActor = 5
	smallFileSize    = 256 << 10
	largeFileSize    = 48 << 20
	lockUnitSize     = 3000
)

// makeRandomCalls writes, reads, truncates and syncs at unaligned offsets below sizeLimit.
func makeRandomCalls(ctx context.Context, s *session, sizeLimit int64) (err error) {
	for range 1 + s.random.IntN(6) {
		s.drawCrash()
		offset, length := s.drawSize(sizeLimit)-1, s.drawSize(min(sizeLimit/2, readChunkSize))
		switch choice := s.random.IntN(20); {
		case choice < 10:
			err = s.writeRange(ctx, offset, length)
		case choice < 15:
			_, err = s.readRange(ctx, offset, length)
		case choice < 19:
			err = s.saveWrites(ctx, s.file.SyncContext)
		default:
			err = s.truncateFile(ctx, offset)
		}
		if err != nil {
			return err
		}
		s.sleepBriefly()
	}
	s.drawCrash()
	return nil
}

func readWholeFile(ctx context.Context, s *session) error { return s.readFile(ctx) }

// runSharedTestCase lets all actors change and read one small file at once.
func runSharedTestCase(ctx context.Context, e *testCase) {
	tracked := e.addSharedFile(ctx, 0)
	if tracked == nil {
		return
	}
	e.runActors(func(_ int, a *actor) {
		for range sessionsPerActor {
			e.useFile(ctx, a, tracked, os.O_RDWR, func(ctx context.Context, s *session) error { return makeRandomCalls(ctx, s, smallFileSize) })
			e.useFile(ctx, a, tracked, os.O_RDONLY, readWholeFile)
		}
	})
}

// runPrivateTestCase gives each actor a small file of its own.
func runPrivateTestCase(ctx context.Context, e *testCase) {
	files := make([]*trackedFile, len(e.actors))
	e.runActors(func(index int, a *actor) {
		tracked := &trackedFile{name: a.name, isPrivate: true}
		use := func(ctx context.Context, s *session) error { return makeRandomCalls(ctx, s, smallFileSize) }
		e.createFile(ctx, a, tracked, use)
		for range sessionsPerActor {
			if tracked.id != 0 {
				e.useFile(ctx, a, tracked, os.O_RDWR, use)
			}
		}
		files[index] = tracked
	})
	for _, tracked := range files {
		if tracked.id != 0 {
			e.files = append(e.files, tracked)
		}
	}
}

// runLargeTestCase writes tens of MiB in sequence. Then the actors take turns to overwrite parts.
func runLargeTestCase(ctx context.Context, e *testCase) {
	tracked, size := &trackedFile{name: "large", isPrivate: true}, largeFileSize/4+e.random.Int64N(largeFileSize*3/4)
	e.createFile(ctx, e.actors[0], tracked, func(ctx context.Context, s *session) (err error) {
		for offset := int64(0); offset < size && err == nil; {
			length := 1 + s.random.Int64N(readChunkSize)
			s.drawCrash()
			if err = s.writeRange(ctx, offset, length); err == nil && s.random.IntN(4) == 0 {
				err = s.saveWrites(ctx, s.file.SyncContext)
			}
			offset += length
			s.sleepBriefly()
		}
		return err
	})
	if tracked.id == 0 {
		return
	}
	e.files = append(e.files, tracked)
	for range sessionsPerActor {
		for _, a := range e.actors {
			e.useFile(ctx, a, tracked, os.O_RDWR, func(ctx context.Context, s *session) error { return makeRandomCalls(ctx, s, size) })
			e.runChecks(tracked)
		}
	}
}

// runAppendTestCase lets all actors append to one file at once.
func runAppendTestCase(ctx context.Context, e *testCase) {
	tracked := e.addSharedFile(ctx, 0)
	if tracked == nil {
		return
	}
	e.runActors(func(_ int, a *actor) {
		for range sessionsPerActor {
			e.useFile(ctx, a, tracked, os.O_WRONLY|os.O_APPEND, appendRecords)
			e.useFile(ctx, a, tracked, os.O_RDONLY, readWholeFile)
		}
	})
	if !resolveAppends(ctx, e, tracked) {
		e.files = nil
	}
}

// resolveAppends finds the true offsets of the appends, without which no read can be checked.
func resolveAppends(ctx context.Context, e *testCase, tracked *trackedFile) bool {
	// Once one more append is saved, every unsaved one is either in the file or gone.
	appendLast := func(ctx context.Context, s *session) error { return s.appendRecord(ctx, model.MinimumAppendLength) }
	var content []byte
	readContent := func(ctx context.Context, s *session) error {
		content = make([]byte, s.file.AttributesAtOpen().Size)
		count, err := s.file.ReadAtContext(ctx, content, 0)
		if content = content[:count]; errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
	if !e.useFile(ctx, e.actors[0], tracked, os.O_WRONLY|os.O_APPEND, appendLast) || !e.useFile(ctx, e.actors[1], tracked, os.O_RDONLY, readContent) {
		return false
	}
	var violations []model.Violation
	tracked.history, violations = tracked.history.ResolveAppends(content)
	e.addViolations(tracked.name, violations...)
	return len(violations) == 0
}

func appendRecords(ctx context.Context, s *session) error {
	for range 1 + s.random.IntN(4) {
		s.drawCrash()
		if err := s.appendRecord(ctx, model.MinimumAppendLength+s.drawSize(20<<10)); err != nil {
			return err
		}
		s.sleepBriefly()
	}
	s.drawCrash()
	return nil
}

// runLockTestCase lets all actors keep one file open and use it under overlapping locks.
func runLockTestCase(ctx context.Context, e *testCase) {
	// No read reaches the end of the file, which its lock would not cover.
	tracked := e.addSharedFile(ctx, 3*lockUnitSize)
	if tracked == nil {
		return
	}
	var mutex sync.Mutex
	var holds []model.LockHold
	addHold := func(hold model.LockHold) {
		mutex.Lock()
		defer mutex.Unlock()
		holds = append(holds, hold)
	}
	e.runActors(func(_ int, a *actor) {
		for range 3 {
			e.useFile(ctx, a, tracked, os.O_RDWR, func(ctx context.Context, s *session) (err error) {
				for index := 0; index < 3 && err == nil; index++ {
					err = useLock(ctx, s, addHold)
					s.sleepBriefly()
				}
				return err
			})
		}
	})
	e.addViolations(tracked.name, model.CheckLockHolds(holds)...)
}

// useLock reads under a lock, and writes if it is exclusive. A client that was cut
// off knows that it still held the lock only if it saved a write under it.
func useLock(ctx context.Context, s *session, addHold func(model.LockHold)) error {
	hold := model.LockHold{Session: s.id, IsExclusive: s.random.IntN(4) > 0, Offset: s.random.Int64N(2) * lockUnitSize, Length: (1 + s.random.Int64N(2)) * lockUnitSize}
	lock := client.Lock{Owner: 1, Type: client.ReadLock, Offset: uint64(hold.Offset), Length: uint64(hold.Length)}
	if hold.IsExclusive {
		lock.Type = client.WriteLock
	}
	lockStart := model.Now()
	if err := s.file.Lock(ctx, lock); err != nil {
		return err
	}
	hold.Start = model.Now()
	s.recordCall("lock", lockStart)
	// While the lock is held, nobody else saves data in its range. So the read must
	// also show what was saved while the lock call waited.
	if s.revalidatedAt = hold.Start; s.mayHaveLostLease(lockStart) {
		s.revalidatedAt = lockStart
	}
	s.drawCrash()
	if _, err := s.readRange(ctx, hold.Offset, hold.Length); err != nil {
		return err
	}
	s.sleepBriefly()
	hold.End = model.Now()
	if hold.IsExclusive {
		if err := s.writeRange(ctx, hold.Offset, hold.Length); err != nil {
			return err
		}
		if err := s.saveWrites(ctx, s.file.SyncContext); err != nil {
			return err
		}
	}
	if hold.IsExclusive || (s.crashTimer == nil && !s.mayHaveLostLease(lockStart)) {
		addHold(hold)
	}
	return s.file.Unlock(ctx, lock)
}
