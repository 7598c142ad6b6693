package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

const (
	stagedFileSize     = 10000
	stagedPollInterval = 20 * time.Millisecond
)

var stagedTestCaseKinds = map[string]func(context.Context, *stagedTestCase){
	"clean_reclaim":    runCleanReclaimTestCase,
	"late_write":       runLateWriteTestCase,
	"missing_reclaim":  runMissingReclaimTestCase,
	"grant_in_grace":   runGrantInGraceTestCase,
	"move_in_grace":    runMoveInGraceTestCase,
	"report_in_outage": runReportInOutageTestCase,
	"save_in_outage":   runSaveInOutageTestCase,
	"stale_report":     runStaleReportTestCase,
}

func (e *stagedTestCase) getFilePath() string { return path.Join(e.path, e.tracked.name) }

// useLayout runs use while the first actor holds a read-write layout, and has saved all its writes.
func (e *stagedTestCase) useLayout(ctx context.Context, use func(context.Context, *session) error) {
	e.useFile(ctx, e.actors[0], e.tracked, os.O_RDWR, func(ctx context.Context, s *session) error {
		if err := s.writeAndSync(ctx, stagedFileSize); err != nil {
			return err
		}
		return use(ctx, s)
	})
}

// runDuringGrace lets a writer die before the restart, and runs action during its grace period. It then evicts
// the writer. The result is a period in which the intent was certainly unreclaimed, and is zero if there is none.
func (e *stagedTestCase) runDuringGrace(ctx context.Context, action func(context.Context) error) (start, end model.Time) {
	e.useLayout(ctx, func(ctx context.Context, s *session) error {
		e.waitForStage(ctx, StagePrepared)
		return s.crashNow()
	})
	e.waitForStage(ctx, StageRestarted)
	operator := e.load.config.Operator
	e.actors[2].runStep(ctx, e.path, func(ctx context.Context) error {
		before, statusErr := operator.GetStatus(ctx)
		explanation, err := operator.ExplainFile(ctx, e.getFilePath())
		if err := errors.Join(statusErr, err); err != nil || explanation.IntentHolder == "" {
			return err
		}
		observationStart := model.Now()
		if err := action(ctx); err != nil {
			return err
		}
		time.Sleep(ObservationTime)
		observationEnd := model.Now()
		after, err := operator.GetStatus(ctx)
		if err != nil {
			return err
		}
		if after.Term == before.Term && after.Grace.IsActive {
			start, end = observationStart, observationEnd
		}
		return e.evictWriter(ctx)
	})
	return start, end
}

// evictWriter evicts the first actor.
func (e *stagedTestCase) evictWriter(ctx context.Context) error {
	return e.load.evictClient(ctx, e.actors[0].clientName)
}

// runCleanReclaimTestCase keeps a private file open and idle, which the check clean_file then covers (P3).
func runCleanReclaimTestCase(ctx context.Context, e *stagedTestCase) {
	e.tracked.isPrivate = true
	e.useLayout(ctx, func(ctx context.Context, s *session) error {
		e.waitForStage(ctx, StageRestarted)
		return s.writeAndSync(ctx, stagedFileSize)
	})
}

// runLateWriteTestCase is a takeover on all mirrors, which no fault disturbs (P2).
func runLateWriteTestCase(ctx context.Context, e *stagedTestCase) {
	e.waitForStage(ctx, StageRestarted)
	deliverWrites := e.crashWithDelayedWrite(ctx, e.tracked, stagedFileSize, 0)
	e.actors[2].runStep(ctx, e.path, e.evictWriter)
	e.overwriteAndDeliver(ctx, e.tracked, stagedFileSize, deliverWrites)
}

// runMissingReclaimTestCase leaves identical mirrors, so that only the missing reclaim can cause the repair (P3).
func runMissingReclaimTestCase(ctx context.Context, e *stagedTestCase) {
	start := model.Now()
	if _, end := e.runDuringGrace(ctx, func(context.Context) error { return nil }); end != 0 {
		e.requireRepair(start, "was not reclaimed")
	}
}

// runGrantInGraceTestCase lets another client write while the dead writer may still reclaim (P5).
func runGrantInGraceTestCase(ctx context.Context, e *stagedTestCase) {
	var writer sync.WaitGroup
	competitor := e.actors[1]
	start, end := e.runDuringGrace(ctx, func(context.Context) error {
		writer.Go(func() {
			e.useFile(ctx, competitor, e.tracked, os.O_RDWR, func(ctx context.Context, s *session) error { return s.writeAndSync(ctx, stagedFileSize) })
		})
		return nil
	})
	writer.Wait()
	if grantedAt := competitor.trace.getState().grantedAt; start < grantedAt && grantedAt < end {
		e.addViolations(e.tracked.name, model.NewViolation(model.CheckGrace,
			"%s got a write layout at %v, while %s had an unreclaimed write intent and was in grace until after %v", competitor.name, grantedAt, e.actors[0].name, end))
	}
}

// runMoveInGraceTestCase requests a copy while the dead writer's intent is open (P2).
func runMoveInGraceTestCase(ctx context.Context, e *stagedTestCase) {
	start, end := e.runDuringGrace(ctx, func(ctx context.Context) error {
		_, err := e.moveMirror(ctx, e.actors[0].trace.getState().mirrorAddresses[0])
		return err
	})
	if end != 0 {
		e.forbidEvent(eventlog.KindCopyStart, start, end, "had an unreclaimed write intent")
	}
}

// runSaveInOutageTestCase extends a file while the MDS cannot record the layout commit (P1).
func runSaveInOutageTestCase(ctx context.Context, e *stagedTestCase) {
	e.useLayout(ctx, func(ctx context.Context, s *session) error {
		start := e.waitForStage(ctx, StageNotDurable)
		err := s.writeAndSync(ctx, 2*stagedFileSize)
		if end := model.Now(); err == nil && end < e.waitForStage(ctx, StageRestarting) && ctx.Err() == nil {
			e.addViolations(e.tracked.name, model.NewViolation(model.CheckDurability, "a sync succeeded at %v, although the MDS could record nothing since %v", end, start))
		}
		return err
	})
}

// runReportInOutageTestCase reports a write error to an MDS that cannot record it (P2), and again after the restart (P3).
func runReportInOutageTestCase(ctx context.Context, e *stagedTestCase) {
	e.useLayout(ctx, func(ctx context.Context, s *session) error {
		start := e.waitForStage(ctx, StageNotDurable)
		heal := s.network.startPartition(Partition{Addresses: s.trace.getState().mirrorAddresses[:1], IsReset: true})
		saved := s.startWriteAndSync(ctx)
		end := e.waitForStage(ctx, StageRestarting)
		heal()
		err := <-saved
		if s.trace.getState().failedAt > start {
			e.forbidEvent(eventlog.KindRepairFence, start, end, "had no durable evidence")
			e.requireRepair(start, "has an error report")
		}
		return err
	})
}

// runStaleReportTestCase loses the reply to an error report, and moves the reported mirror. The client
// repeats the report after the restart, when the file is clean and has another mirror set (F3).
func runStaleReportTestCase(ctx context.Context, e *stagedTestCase) {
	e.useLayout(ctx, func(ctx context.Context, s *session) error {
		defer s.leaseRisk.startOutage()()
		address := s.trace.getState().mirrorAddresses[0]
		heal := s.network.startPartition(Partition{Addresses: append([]string{address}, e.mdsAddresses...), IsReset: true, IsOneWay: true})
		saved := s.startWriteAndSync(ctx)
		time.Sleep(deliveryTime)
		isMoved, err := e.moveMirror(ctx, address)
		if isMoved {
			err = e.waitUntilMoved(ctx, address)
		}
		start := e.waitForStage(ctx, StageRestarted)
		heal()
		err = errors.Join(err, <-saved)
		if isMoved && s.trace.getState().reportedInGraceAt > start {
			e.requireRepair(start, "has a report for a changed mirror set")
		}
		return err
	})
}

// startWriteAndSync runs writeAndSync concurrently. The session makes no other call until the result is received.
func (s *session) startWriteAndSync(ctx context.Context) <-chan error {
	result := make(chan error, 1)
	go func() { result <- s.writeAndSync(ctx, stagedFileSize) }()
	return result
}

// findMirror returns the name of the server at address, or "" if the file has no mirror there.
func (e *stagedTestCase) findMirror(ctx context.Context, address string) (serverName string, isVerified bool, err error) {
	set, err := e.load.config.Operator.GetMirrors(ctx, object.FileID(e.tracked.id))
	if index := slices.IndexFunc(set.Mirrors, func(mirror admin.MirrorHandle) bool { return mirror.NFSAddress == address }); index >= 0 {
		serverName = set.Mirrors[index].ServerName
	}
	return serverName, set.IsVerified, err
}

// moveMirror starts to move the file's mirror off the server at address. It returns false if no other server can take it.
func (e *stagedTestCase) moveMirror(ctx context.Context, address string) (isMoved bool, err error) {
	serverName, _, err := e.findMirror(ctx, address)
	if err == nil && serverName != "" {
		err = e.load.config.Operator.MoveMirror(ctx, e.getFilePath(), serverName)
	}
	if errors.Is(err, admin.ErrBadRequest) {
		return false, nil
	}
	return err == nil, err
}

func (e *stagedTestCase) waitUntilMoved(ctx context.Context, address string) error {
	for ; ; time.Sleep(stagedPollInterval) {
		serverName, isVerified, err := e.findMirror(ctx, address)
		if err != nil {
			return fmt.Errorf("wait for the move of the mirror on %s: %w", address, err)
		}
		if serverName == "" && isVerified {
			return nil
		}
	}
}
