package load

import (
	"context"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

// ObservationTime is how long the servers get to do what they must not.
const ObservationTime = 300 * time.Millisecond

// RestartStage is a step of a StagedRestart.
type RestartStage int

// The stages, in order.
const (
	// StagePrepared means that every test case has brought its file into its state.
	StagePrepared RestartStage = iota
	// StageNotDurable means that the MDS can record nothing.
	StageNotDurable
	// StageRestarting means that the MDS may record changes again.
	StageRestarting
	// StageRestarted means that an MDS member is active in a new term.
	StageRestarted
	stageCount
)

// StagedRestart runs the test cases whose files must be in a known state at each
// stage of one MDS restart. No other fault may occur meanwhile. The caller enters
// every stage in order, and then calls Finish.
type StagedRestart struct {
	checkEvents        func(...model.RepairExpectation)
	prepared, finished sync.WaitGroup
	// entered[stage] is closed after enteredAt[stage] is set.
	entered   [stageCount]chan struct{}
	enteredAt [stageCount]model.Time

	mutex           sync.Mutex
	requiredRepairs []model.RepairExpectation
}

// stagedTestCase is a test case of a StagedRestart.
type stagedTestCase struct {
	*testCase
	restart      *StagedRestart
	tracked      *trackedFile
	markPrepared func()
}

// StartStagedRestart starts the test cases, and returns once they are prepared. Their clients use only
// leaderAddress, so that a paused follower holds back no request. checkEvents checks the event logs.
func (l *Load) StartStagedRestart(ctx context.Context, leaderAddress string, checkEvents func(...model.RepairExpectation)) *StagedRestart {
	restart := &StagedRestart{checkEvents: checkEvents}
	for stage := range restart.entered {
		restart.entered[stage] = make(chan struct{})
	}
	for name, run := range stagedTestCaseKinds {
		restart.prepared.Add(1)
		markPrepared := sync.OnceFunc(restart.prepared.Done)
		w := l.newWorker(name, testCaseKind{name: name, retainedCount: 1, run: func(ctx context.Context, e *testCase) {
			if tracked := e.addSharedFile(ctx, 0); tracked != nil {
				run(ctx, &stagedTestCase{e, restart, tracked, markPrepared})
			}
		}})
		w.mdsAddresses = []string{leaderAddress}
		l.stagedWorkers = append(l.stagedWorkers, w)
		restart.finished.Go(func() {
			defer markPrepared()
			w.runTestCase(ctx)
		})
	}
	restart.prepared.Wait()
	return restart
}

// EnterStage lets the test cases that wait for stage continue.
func (r *StagedRestart) EnterStage(stage RestartStage) {
	r.enteredAt[stage] = model.Now()
	close(r.entered[stage])
}

// Finish waits for the test cases. It returns what the event logs must show once the cluster is verified.
func (r *StagedRestart) Finish() []model.RepairExpectation {
	r.finished.Wait()
	return r.requiredRepairs
}

// waitForStage marks the test case as prepared, and returns the time at which stage began, or Never if ctx has ended.
func (e *stagedTestCase) waitForStage(ctx context.Context, stage RestartStage) model.Time {
	e.markPrepared()
	select {
	case <-e.restart.entered[stage]:
		return e.restart.enteredAt[stage]
	case <-ctx.Done():
		return model.Never
	}
}

func (e *stagedTestCase) requireRepair(start model.Time, situation string) {
	e.restart.mutex.Lock()
	defer e.restart.mutex.Unlock()
	e.restart.requiredRepairs = append(e.restart.requiredRepairs, model.RepairExpectation{
		File: object.FileID(e.tracked.id), Kind: eventlog.KindRepairFence, IsRequired: true, Start: start, End: model.Never, Situation: situation,
	})
}

// forbidEvent checks a period that has ended.
func (e *stagedTestCase) forbidEvent(kind eventlog.Kind, start, end model.Time, situation string) {
	e.restart.checkEvents(model.RepairExpectation{File: object.FileID(e.tracked.id), Kind: kind, Start: start, End: end, Situation: situation})
}
