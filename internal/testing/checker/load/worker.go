package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
)

// testCaseKind is one pattern of calls.
type testCaseKind struct {
	name string
	run  func(context.Context, *testCase)
	// retainedCount is the capacity of each list of finished test cases in a worker.
	retainedCount  int
	maxWorkerCount int
	// hasCutoffs means that the actors cut themselves off while they write.
	hasCutoffs bool
}

// getSessionCount returns the sessions of each actor. A cutoff takes seconds, and a record is checked only when its test case ends.
func (k testCaseKind) getSessionCount() int {
	if k.hasCutoffs {
		return 2
	}
	return sessionsPerActor
}

var testCaseKinds = []testCaseKind{
	{"shared", runSharedTestCase, 24, math.MaxInt, false},
	{"private", runPrivateTestCase, 24, math.MaxInt, false},
	{"append", runAppendTestCase, 24, math.MaxInt, false},
	{"log", runLogTestCase, 24, math.MaxInt, false},
	{"lock", runLockTestCase, 24, math.MaxInt, false},
	{"names", runNamesTestCase, 24, math.MaxInt, false},
	{"publish", runPublishTestCase, 24, math.MaxInt, false},
	{"large", runLargeTestCase, 3, 2, false},
}

// operatorKinds also call the operator API.
var operatorKinds = []testCaseKind{
	{"quota", runQuotaTestCase, 12, 6, false},
	{"trash", runTrashTestCase, 12, 4, false},
	{"snapshot", runSnapshotTestCase, 4, 4, false},
}

// faultyKinds cause their own faults. Their actors count neither as clients nor as targets of partitions.
var faultyKinds = []testCaseKind{
	{"takeover", runTakeoverTestCase, 24, 2, false},
	{"retry", runRetryTestCase, 24, math.MaxInt, true},
	{"cutoff_shared", runSharedTestCase, 24, math.MaxInt, true},
	{"cutoff_append", runAppendTestCase, 24, math.MaxInt, true},
	{"cutoff_log", runLogTestCase, 24, math.MaxInt, true},
	{"cutoff_snapshot", runSnapshotTestCase, 4, 2, true},
}

// worker runs test cases of one kind, one at a time, with its own actors. It keeps
// some finished ones so that later faults can affect them, and audits each before
// it deletes it.
type worker struct {
	load         *Load
	name         string
	kind         testCaseKind
	random       *rand.Rand
	actors       []*actor
	mdsAddresses []string

	// pathsByDirectory covers the test cases that are not deleted. It is modified only between test cases.
	pathsByDirectory map[client.Handle]string

	testCaseCount int
	// recent has the latest test cases, sample a uniform sample of the older ones, and
	// suspects those that once had a mirror with wrong bytes.
	recent, sample, suspects []*testCase
}

func (w *worker) runTestCase(ctx context.Context) {
	w.testCaseCount++
	e := &testCase{worker: w, path: fmt.Sprintf("/%s/%s/%d", w.load.config.Prefix, w.name, w.testCaseCount)}
	a := w.actors[0]
	isCreated := a.runStep(ctx, e.path, func(ctx context.Context) error {
		if err := a.client.MkdirAll(ctx, e.path, 0o755); err != nil {
			return err
		}
		attributes, err := a.client.Resolve(ctx, e.path)
		e.directory = attributes.Handle
		return err
	})
	if !isCreated {
		return
	}
	w.pathsByDirectory[e.directory] = e.path
	w.kind.run(ctx, e)
	e.auditState(ctx)
	w.load.config.Recorder.updateTotals(func(totals *Totals) { totals.TestCaseCountsByKind[w.kind.name]++ })
	if evicted := w.retainTestCase(e); evicted != nil {
		w.retireTestCase(ctx, evicted)
	}
}

// retainTestCase adds e to the finished test cases, and returns the one that it displaces, or nil.
func (w *worker) retainTestCase(e *testCase) *testCase {
	limit := w.kind.retainedCount
	if w.recent = append(w.recent, e); len(w.recent) <= limit {
		return nil
	}
	oldest := w.recent[0]
	w.recent = slices.Delete(w.recent, 0, 1)
	if len(w.sample) < limit {
		w.sample = append(w.sample, oldest)
		return nil
	}
	if index := w.random.IntN(w.testCaseCount - limit); index < limit {
		w.sample[index], oldest = oldest, w.sample[index]
	}
	return oldest
}

func (w *worker) retireTestCase(ctx context.Context, e *testCase) {
	e.restoreDeletedFiles(ctx)
	e.auditState(ctx)
	if len(w.suspects) < w.kind.retainedCount && e.hasSuspectMirror(ctx) {
		w.suspects = append(w.suspects, e)
		return
	}
	delete(w.pathsByDirectory, e.directory)
	// After a violation the files stay, for diagnosis.
	if a := w.actors[0]; len(w.load.config.Recorder.GetTotals().Violations) == 0 {
		e.retireSnapshots(ctx)
		a.runStep(ctx, e.path, func(ctx context.Context) error { return a.client.RemoveAll(ctx, e.path) })
	}
}

func (w *worker) auditRetained(ctx context.Context, deadline time.Time) {
	for _, e := range slices.Concat(w.suspects, w.sample, w.recent) {
		e.restoreDeletedFiles(ctx)
		e.checkMirrors(ctx, deadline)
		e.auditState(ctx)
	}
}
