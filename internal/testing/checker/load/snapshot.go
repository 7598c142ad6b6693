package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"sync"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

const (
	snapshotsPerTestCase = 3
	// maxSnapshotDelay spreads the snapshots over the sessions of their test case.
	maxSnapshotDelay = 200 * time.Millisecond
)

// trackedSnapshot is a snapshot of a test case's directory.
type trackedSnapshot struct {
	admin.Snapshot
	// view encloses the creation. The snapshot must be a valid result of reads during that time.
	view model.View
	// imageByName has the first read of each file.
	imageByName map[string]fileImage
}

// fileImage is zero for an absent file.
type fileImage struct {
	hash       xxh3.Uint128
	modifyTime int64
}

// runSnapshotTestCase takes snapshots while the actors write, and deletes one. The others stay through later faults.
func runSnapshotTestCase(ctx context.Context, e *testCase) {
	random := rand.New(rand.NewPCG(e.random.Uint64(), 0))
	var creations sync.WaitGroup
	creations.Go(func() {
		for index := range snapshotsPerTestCase {
			contexttime.Sleep(ctx, time.Duration(random.Int64N(int64(maxSnapshotDelay))))
			if snapshot := e.createSnapshot(ctx, fmt.Sprint(index)); snapshot != nil {
				e.snapshots = append(e.snapshots, snapshot)
			}
		}
	})
	if e.kind.hasCutoffs || e.random.IntN(2) == 0 {
		runSharedTestCase(ctx, e)
	} else {
		runPrivateTestCase(ctx, e)
	}
	creations.Wait()
	e.auditSnapshots(ctx)
	if len(e.snapshots) == snapshotsPerTestCase {
		e.random.Shuffle(len(e.snapshots), func(i, j int) { e.snapshots[i], e.snapshots[j] = e.snapshots[j], e.snapshots[i] })
		e.deleteSnapshot(ctx, e.snapshots[0])
		e.snapshots = e.snapshots[1:]
	}
}

// createSnapshot uses no actor, so it may run concurrently with them. It returns nil after a failure.
func (e *testCase) createSnapshot(ctx context.Context, name string) *trackedSnapshot {
	callCtx, cancel := context.WithTimeout(ctx, e.load.config.Timeout)
	defer cancel()
	start := model.Now()
	snapshot := &trackedSnapshot{view: model.View{Session: "snapshot " + name, RevalidatedAt: start, Start: start}, imageByName: map[string]fileImage{}}
	creation := admin.SnapshotCreation{Path: []byte(e.path), Name: []byte(name), RequestID: rand.Uint64() | 1}
	for snapshot.ID == 0 {
		if err := e.load.retryOperatorCall(callCtx, func() (err error) {
			snapshot.Snapshot, err = e.load.config.Operator.StartSnapshot(callCtx, creation)
			return err
		}); err != nil {
			if ctx.Err() == nil {
				e.addViolations("", model.NewViolation(model.CheckLiveness, "create snapshot %s: %v", name, err))
			}
			return nil
		}
	}
	snapshot.view.End = model.Now()
	return snapshot
}

func (e *testCase) deleteSnapshot(ctx context.Context, snapshot *trackedSnapshot) {
	e.runOperatorStep(ctx, func(ctx context.Context, operator *admin.Client) error {
		return operator.DeleteSnapshot(ctx, snapshot.ID)
	})
}

// readImage reads the file with name in the directory at directoryPath.
func (e *testCase) readImage(ctx context.Context, directoryPath, name string) (image fileImage, data []byte, isRead bool) {
	a := e.actors[e.random.IntN(len(e.actors))]
	isRead = a.runStep(ctx, path.Join(directoryPath, name), func(ctx context.Context) error {
		directory, err := a.client.Resolve(ctx, directoryPath)
		if err != nil {
			return err
		}
		if e.pathsByDirectory[directory.Handle] = directoryPath; directory.Handle != e.directory {
			defer delete(e.pathsByDirectory, directory.Handle)
		}
		file, err := a.client.OpenAt(ctx, directory.Handle, name, os.O_RDONLY, 0)
		if errors.Is(err, syscall.ENOENT) {
			return nil
		} else if err != nil {
			return err
		}
		attributes := file.AttributesAtOpen()
		data = make([]byte, attributes.Size+1)
		count, err := file.ReadAtContext(ctx, data, 0)
		if data = data[:count]; errors.Is(err, io.EOF) {
			err = nil
		}
		image = fileImage{xxh3.Hash128(data), attributes.ModifyTime.UnixNano()}
		return errors.Join(err, file.CloseContext(ctx))
	})
	return image, data, isRead
}

// auditSnapshots checks the first read of each file against its history, and each later one against the first.
func (e *testCase) auditSnapshots(ctx context.Context) {
	for _, snapshot := range e.snapshots {
		for _, tracked := range e.files {
			image, data, isRead := e.readImage(ctx, coherence.JoinSnapshotPath(e.path, string(snapshot.Name)), tracked.name)
			var violations []model.Violation
			switch first, wasRead := snapshot.imageByName[tracked.name]; {
			case !isRead:
			case !wasRead:
				snapshot.imageByName[tracked.name] = image
				violations = tracked.history.CheckRead(model.Read{View: snapshot.view, Data: data, IsAtEnd: true})
			case image.hash != first.hash:
				violations = append(violations, model.NewViolation(model.CheckSnapshot, "the hash of the content has changed from %x to %x", first.hash, image.hash))
			case image.modifyTime != first.modifyTime:
				violations = append(violations, model.NewViolation(model.CheckIdentity, "mtime changed in a snapshot from %d to %d", first.modifyTime, image.modifyTime))
			}
			e.addViolations(path.Join(coherence.JoinSnapshotPath("", string(snapshot.Name)), tracked.name), violations...)
		}
	}
}

// retireSnapshots restores one snapshot, compares the live files with it, and deletes all. No audit may follow.
func (e *testCase) retireSnapshots(ctx context.Context) {
	if len(e.snapshots) == 0 {
		return
	}
	if current := e.createSnapshot(ctx, "current"); current != nil {
		e.snapshots = append(e.snapshots, current)
		e.checkRestore(ctx, current, e.snapshots[0])
	}
	for _, snapshot := range e.snapshots {
		e.deleteSnapshot(ctx, snapshot)
	}
}

func (e *testCase) checkRestore(ctx context.Context, current, target *trackedSnapshot) {
	if !e.runOperatorStep(ctx, func(ctx context.Context, operator *admin.Client) error {
		return operator.RestoreSnapshot(ctx, admin.SnapshotPair{Old: current.ID, New: target.ID}, func(event *admin.RestoreEvent) error {
			if event.Failure != "" {
				return errors.New(event.Failure)
			}
			return nil
		})
	}) {
		return
	}
	for _, tracked := range e.files {
		// A dead client's write can still change a file that the restore has found unchanged.
		if expected, wasRead := target.imageByName[tracked.name]; wasRead && tracked.history.IsFinal() {
			if image, _, isRead := e.readImage(ctx, e.path, tracked.name); isRead && image != expected {
				e.addViolations(tracked.name, model.NewViolation(model.CheckSnapshot, "the restored file is %x, expected %x", image, expected))
			}
		}
	}
}
