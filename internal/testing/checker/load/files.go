package load

import (
	"context"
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

// repeatCalls runs call 1 to maxCount times, with pauses and faults in between, until it fails.
func (s *session) repeatCalls(maxCount int, call func() error) error {
	for range 1 + s.random.IntN(maxCount) {
		s.drawCrash()
		if err := call(); err != nil {
			return err
		}
		s.drawCutoff()
		s.sleepBriefly()
	}
	s.drawCrash()
	return nil
}

// makeRandomCalls writes, reads, truncates, allocates, seeks and syncs at unaligned offsets below sizeLimit.
func makeRandomCalls(ctx context.Context, s *session, sizeLimit int64) error {
	return s.repeatCalls(6, func() error {
		if err := s.drawSparseCall(ctx, sizeLimit); err != nil {
			return err
		}
		offset := s.drawSize(sizeLimit) - 1
		length := s.drawSize(min(sizeLimit/2, readChunkSize))
		switch choice := s.random.IntN(20); {
		case choice < 10:
			return s.writeRange(ctx, offset, length)
		case choice < 15:
			_, err := s.readRange(ctx, offset, length)
			return err
		case choice < 19:
			return s.saveWrites(ctx, s.file.SyncContext)
		}
		return s.truncateFile(ctx, offset)
	})
}

func readWholeFile(ctx context.Context, s *session) error { return s.readFile(ctx) }

// runSharedTestCase lets all actors change and read one small file at once.
func runSharedTestCase(ctx context.Context, e *testCase) {
	tracked := e.addSharedFile(ctx, 0)
	if tracked == nil {
		return
	}
	e.runActors(func(_ int, a *actor) {
		for range e.kind.getSessionCount() {
			e.useFile(ctx, a, tracked, os.O_RDWR, func(ctx context.Context, s *session) error { return makeRandomCalls(ctx, s, smallFileSize) })
			e.lookUpSize(ctx, a, tracked)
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
			e.lookUpSize(ctx, a, tracked)
			e.useFile(ctx, a, tracked, os.O_RDWR, func(ctx context.Context, s *session) error { return makeRandomCalls(ctx, s, size) })
			e.runChecks(tracked)
		}
	}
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
