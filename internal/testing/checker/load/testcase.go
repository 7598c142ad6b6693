package load

import (
	"context"
	"os"
	"path"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

// testCase is a short series of calls in a directory of its own, and its record.
// No call crosses test cases, so each record is complete and can be checked alone.
type testCase struct {
	*worker
	path      string
	directory client.Handle
	// files is modified only while no session runs concurrently.
	files []*trackedFile
	// deletedFiles are in the trash.
	deletedFiles []*trackedFile
	snapshots    []*trackedSnapshot
	// lowSpaceGeneration is that of the Load before their deletion.
	lowSpaceGeneration uint64
	// expectedQuotaBytes is the usage of the directory's quota, or 0 if that is unknown.
	expectedQuotaBytes int64

	mutex     sync.Mutex
	nameCalls []model.NameCall
}

func (e *testCase) addViolations(name string, violations ...model.Violation) {
	e.load.config.Recorder.AddViolations(path.Join(e.path, name), violations...)
}

// runActors runs body for all actors concurrently.
func (e *testCase) runActors(body func(index int, a *actor)) {
	var group sync.WaitGroup
	for index, a := range e.actors {
		group.Go(func() { body(index, a) })
	}
	group.Wait()
}

// runOperatorStep repeats call until it succeeds, and reports whether it did within the timeout.
func (e *testCase) runOperatorStep(ctx context.Context, call func(context.Context, *admin.Client) error) bool {
	return e.actors[0].runStep(ctx, e.path, func(ctx context.Context) error {
		return e.load.retryOperatorCall(ctx, func() error { return call(ctx, e.load.config.Operator) })
	})
}

// createFile creates the file of tracked, and runs use on it.
func (e *testCase) createFile(ctx context.Context, a *actor, tracked *trackedFile, use func(context.Context, *session) error) bool {
	identify := func(attributes client.Attributes, _ *session) (*trackedFile, error) {
		tracked.id = attributes.FileID
		return tracked, nil
	}
	return a.runStep(ctx, path.Join(e.path, tracked.name), func(ctx context.Context) error {
		return a.runSession(ctx, e.directory, tracked.name, os.O_RDWR|os.O_CREATE|os.O_EXCL, identify, use)
	})
}

// addSharedFile creates a file of the given size. It returns nil after a failure.
func (e *testCase) addSharedFile(ctx context.Context, size int64) *trackedFile {
	tracked := &trackedFile{name: "shared"}
	fill := func(ctx context.Context, s *session) error {
		if size == 0 {
			return nil
		}
		return s.writeRange(ctx, 0, size)
	}
	if !e.createFile(ctx, e.actors[0], tracked, fill) {
		return nil
	}
	e.files = append(e.files, tracked)
	return tracked
}

// newIdentityCheck returns the identify function of runSession for the existing file of tracked.
func (e *testCase) newIdentityCheck(tracked *trackedFile) func(client.Attributes, *session) (*trackedFile, error) {
	return func(attributes client.Attributes, _ *session) (*trackedFile, error) {
		if attributes.FileID != tracked.id {
			e.addViolations(tracked.name, model.NewViolation(model.CheckIdentity, "inode number %d, expected %d", attributes.FileID, tracked.id))
		}
		return tracked, nil
	}
}

// useFile opens the file of tracked, and runs use on it.
func (e *testCase) useFile(ctx context.Context, a *actor, tracked *trackedFile, flag int, use func(context.Context, *session) error) bool {
	return a.runStep(ctx, path.Join(e.path, tracked.name), func(ctx context.Context) error {
		return a.runSession(ctx, e.directory, tracked.name, flag, e.newIdentityCheck(tracked), use)
	})
}

// lookUpSize records the size that a lookup returns, which can come from the client's cache.
func (e *testCase) lookUpSize(ctx context.Context, a *actor, tracked *trackedFile) {
	a.runStep(ctx, path.Join(e.path, tracked.name), func(ctx context.Context) error {
		start := model.Now()
		attributes, err := a.client.Lookup(ctx, e.directory, tracked.name)
		a.recordCall(string(model.Lookup), start)
		if err == nil {
			view := model.View{Session: a.name + "/lookup", RevalidatedAt: start, Start: start, End: model.Now()}
			tracked.addCheck(func(history model.FileHistory) []model.Violation {
				return history.CheckSize(view, int64(attributes.Size))
			})
		}
		return err
	})
}

// runChecks checks the recorded reads of a file that has no open session, and frees their data.
func (e *testCase) runChecks(tracked *trackedFile) {
	for _, check := range tracked.checks {
		e.addViolations(tracked.name, check(tracked.history)...)
	}
	tracked.checks = nil
}

// auditState reads all that the test case has left behind, and checks the whole record.
func (e *testCase) auditState(ctx context.Context) {
	a := e.actors[e.random.IntN(len(e.actors))]
	for _, tracked := range e.files {
		e.useFile(ctx, a, tracked, os.O_RDONLY, func(ctx context.Context, s *session) error {
			e.checkModifyTime(tracked, s.file.AttributesAtOpen())
			return s.readFile(ctx)
		})
		e.runChecks(tracked)
	}
	e.auditSnapshots(ctx)
	if len(e.nameCalls) > 0 {
		e.auditNames(ctx, a)
	}
	if e.expectedQuotaBytes > 0 {
		e.auditQuotaUsage(ctx)
	}
}

func (e *testCase) checkModifyTime(tracked *trackedFile, attributes client.Attributes) {
	switch {
	case !tracked.history.IsFinal():
	case tracked.finalModifyTime.IsZero():
		tracked.finalModifyTime = attributes.ModifyTime
	case !tracked.finalModifyTime.Equal(attributes.ModifyTime):
		e.addViolations(tracked.name, model.AttachHistory(
			model.NewViolation(model.CheckIdentity, "mtime changed without a write from %v to %v", tracked.finalModifyTime, attributes.ModifyTime), tracked.history...))
	}
}
