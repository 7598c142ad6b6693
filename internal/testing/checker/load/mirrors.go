package load

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

const (
	// sampleTimeout limits a comparison of mirrors while faults continue.
	sampleTimeout      = time.Second
	mirrorPollInterval = 200 * time.Millisecond
)

var errUnverified = errors.New("the file has a write intent, or a pending verification or repair")

// mirrorVerdict is the outcome of one read of all mirrors of a file.
type mirrorVerdict struct {
	violations []model.Violation
	// isAvailabilityOnly means that the readable mirrors are right, so that an outage can explain violations.
	isAvailabilityOnly bool
}

// readMirrors compares the mirrors of a verified file with each other and with its history.
func (l *Load) readMirrors(ctx context.Context, tracked *trackedFile) (verdict mirrorVerdict, err error) {
	id, start := object.FileID(tracked.id), model.Now()
	mirrors, err := l.config.Operator.GetMirrors(ctx, id)
	if err != nil {
		return verdict, err
	}
	if !mirrors.IsVerified {
		return verdict, errUnverified
	}
	view := model.View{Session: "mirrors", RevalidatedAt: start, Start: start, End: start}
	result, err := l.verifier.CheckFile(ctx, id, func(offset uint64, data []byte) {
		if len(verdict.violations) == 0 {
			verdict.violations = tracked.history.CheckRead(model.Read{View: view, Offset: int64(offset), Data: data})
		}
	})
	if err != nil {
		return verdict, err
	}
	verdict.violations = append(verdict.violations, tracked.history.CheckSize(view, int64(result.Size))...)
	verdict.isAvailabilityOnly = len(verdict.violations) == 0 && result.DifferingByteCount == 0
	if len(result.Problems) > 0 {
		violation := model.NewViolation(model.CheckMirrors, "file %d: %s", id, strings.Join(result.Problems, "; "))
		violation.WrongByteCount = int64(result.DifferingByteCount)
		verdict.violations = append(verdict.violations, violation)
	}
	l.config.Recorder.updateTotals(func(totals *Totals) { totals.MirrorCheckCount++ })
	return verdict, nil
}

// hasSuspectMirror reports whether a file has a mirror with wrong bytes. One such read is no
// verdict, because the MDS may have begun a repair during it. If the MDS still calls the file
// verified, and a second read finds wrong bytes too, its answer was wrong.
func (e *testCase) hasSuspectMirror(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	for _, tracked := range e.files {
		if verdict, err := e.load.readMirrors(ctx, tracked); err != nil || verdict.isAvailabilityOnly {
			continue
		}
		if verdict, err := e.load.readMirrors(ctx, tracked); err == nil && !verdict.isAvailabilityOnly {
			e.addViolations(tracked.name, verdict.violations...)
		}
		return true
	}
	return false
}

// checkMirrors gives the verdict on the mirrors of each file. Until deadline it
// waits for the file to be verified, and for external faults to end.
func (e *testCase) checkMirrors(ctx context.Context, deadline time.Time) {
	for _, tracked := range e.files {
		for ctx.Err() == nil {
			readCtx, cancel := context.WithTimeout(ctx, e.load.config.Timeout)
			verdict, err := e.load.readMirrors(readCtx, tracked)
			cancel()
			isFinal := err == nil && (len(verdict.violations) == 0 || !e.load.config.HasExternalFaults)
			if !isFinal && time.Now().Before(deadline) {
				time.Sleep(mirrorPollInterval)
				continue
			}
			if err != nil {
				verdict.violations = []model.Violation{model.NewViolation(model.CheckLiveness, "the mirrors of file %d cannot be compared: %v", tracked.id, err)}
			}
			e.addViolations(tracked.name, verdict.violations...)
			break
		}
	}
}
