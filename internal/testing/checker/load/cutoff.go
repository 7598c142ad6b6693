package load

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

const (
	cutoffProbability = 0.25
	// overlappingCutoffProbability applies while another actor of the worker is cut off,
	// so that the successor of a revoked writer is often revoked too.
	overlappingCutoffProbability = 0.75
)

// errProcessKilled ends a session whose process exits without waiting for its writes, while the client lives on.
var errProcessKilled = errors.New("the writing process was killed")

// drawCutoff sometimes cuts off a writer, if its kind of test case has cutoffs.
func (s *session) drawCutoff() {
	if !s.worker.kind.hasCutoffs || s.mount != nil || s.hasCutoffInStep || len(s.unsavedIndexes) == 0 {
		return
	}
	probability := cutoffProbability
	if slices.ContainsFunc(s.worker.actors, func(a *actor) bool { return a.isCutOff.Load() }) {
		probability = overlappingCutoffProbability
	}
	if s.random.Float64() < probability {
		s.startCutoff()
	}
}

// startCutoff partitions the client for 1 to 3 recall timeouts, so that another writer can have
// its layout revoked while its lease may still be valid. It returns at once or at a random point
// of that time: the next calls come before or after the revocation.
func (a *actor) startCutoff() {
	mirrors := a.trace.getState().mirrorAddresses
	if len(mirrors) == 0 || a.isCutOff.Swap(true) {
		return
	}
	a.hasCutoffInStep = true
	mds := a.worker.mdsAddresses
	mirror := mirrors[a.random.IntN(len(mirrors)):][:1]
	choices := [][]string{mds, mds, slices.Concat(mds, mirror), slices.Concat(mds, mirrors), mirror}
	partition := Partition{Addresses: choices[a.random.IntN(len(choices))], IsReset: a.random.IntN(2) == 0, IsOneWay: a.random.IntN(4) == 0}
	duration := time.Duration((1 + 2*a.random.Float64()) * float64(a.load.config.RecallTimeout))
	a.load.config.Logger.Info("client cut off", "client", a.name, "partition", partition, "duration", duration)
	heal := a.startPartition(partition)
	a.cutoff.Go(func() {
		a.load.sleepWhileRunning(duration)
		heal()
		a.isCutOff.Store(false)
	})
	if a.random.IntN(2) == 0 {
		a.load.sleepWhileRunning(time.Duration(a.random.Int64N(int64(duration))))
	}
}

// runRetryTestCase lets a job lose its connections with unsaved writes. Its retry on another
// host rewrites the output, which the first attempt must not change when it is connected again.
func runRetryTestCase(ctx context.Context, e *testCase) {
	tracked := e.addSharedFile(ctx, 0)
	if tracked == nil {
		return
	}
	var retry sync.WaitGroup
	startRetry := sync.OnceFunc(func() { retry.Go(func() { e.rewriteOutput(ctx, tracked) }) })
	flag := os.O_WRONLY | e.random.IntN(2)*os.O_APPEND
	e.useFile(ctx, e.actors[0], tracked, flag, func(ctx context.Context, s *session) error {
		if err := s.writeUntilCutOff(ctx, flag&os.O_APPEND != 0); err != nil {
			return err
		}
		defer startRetry()
		switch s.random.IntN(3) {
		case 0:
			return s.crashNow()
		case 1:
			killedCtx, kill := context.WithCancel(ctx)
			kill()
			// The writes count as unsaved, whatever the result.
			_ = s.file.CloseContext(killedCtx)
			return errProcessKilled
		}
		return nil
	})
	startRetry()
	retry.Wait()
	e.actors[0].cutoff.Wait()
	time.Sleep(deliveryTime)
	e.useFile(ctx, e.actors[2], tracked, os.O_RDONLY, readWholeFile)
}

// writeUntilCutOff writes an empty file in sequence. It saves the first write, and makes the others during a cutoff.
func (s *session) writeUntilCutOff(ctx context.Context, isAppend bool) (err error) {
	var offset int64
	for index := range 2 + s.random.IntN(3) {
		length := s.drawRecordSize()
		if isAppend {
			err = s.appendRecord(ctx, length)
		} else {
			err = s.writeRange(ctx, offset, length)
		}
		if err == nil && index == 0 {
			if err = s.saveWrites(ctx, s.file.SyncContext); err == nil {
				s.startCutoff()
			}
		}
		if err != nil {
			return err
		}
		offset += length
	}
	return nil
}

// rewriteOutput lets the second actor open the file with O_TRUNC, write it and close it.
func (e *testCase) rewriteOutput(ctx context.Context, tracked *trackedFile) {
	a := e.actors[1]
	index := tracked.addChange(model.Change{Kind: model.Truncate, Session: a.name, Start: model.Now(), End: model.Never})
	isSaved := e.useFile(ctx, a, tracked, os.O_WRONLY|os.O_TRUNC, func(ctx context.Context, s *session) error {
		tracked.endChanges([]int{index}, true)
		return s.writeRange(ctx, 0, s.drawSize(smallFileSize))
	})
	if isSaved {
		// Every write of the first attempt has returned, so this mtime is that of the last write.
		e.useFile(ctx, e.actors[2], tracked, os.O_RDONLY, func(_ context.Context, s *session) error {
			tracked.finalModifyTime = s.file.AttributesAtOpen().ModifyTime
			return nil
		})
	}
}
