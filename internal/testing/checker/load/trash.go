package load

import (
	"context"
	"errors"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

const (
	// trashRetention must exceed the duration of a run.
	trashRetention = 30 * 24 * time.Hour
	// With less than this share of a data server's space free, the trash may have purged files.
	minimumFreeShare = 0.16
)

// runTrashTestCase writes files, and deletes them under a retention by a removal or a rename.
// They stay in the trash, through later faults, until restoreDeletedFiles.
func runTrashTestCase(ctx context.Context, e *testCase) {
	runPrivateTestCase(ctx, e)
	e.auditState(ctx)
	e.lowSpaceGeneration = e.load.lowSpaceGeneration.Load()
	replacement := &trackedFile{name: "replacement"}
	if !e.createFile(ctx, e.actors[0], replacement, writeFirstByte) || !e.setRetention(ctx, trashRetention) {
		return
	}
	for index, tracked := range e.files {
		a := e.actors[(index+1)%len(e.actors)]
		isDeleted := a.runStep(ctx, e.path, func(ctx context.Context) error {
			defer a.recordCall(string(model.Remove), model.Now())
			if a.random.IntN(2) == 0 {
				return a.client.RemoveAt(ctx, e.directory, tracked.name)
			}
			if err := a.client.RenameAt(ctx, e.directory, replacement.name, e.directory, tracked.name); err != nil {
				return err
			}
			return a.client.RenameAt(ctx, e.directory, tracked.name, e.directory, replacement.name)
		})
		if isDeleted {
			e.deletedFiles = append(e.deletedFiles, tracked)
		}
	}
	e.files = []*trackedFile{replacement}
	// The removal of the test case must not fill the trash.
	e.setRetention(ctx, 0)
	if e.random.IntN(4) == 0 {
		e.restoreDeletedFiles(ctx)
	}
}

func (e *testCase) setRetention(ctx context.Context, duration time.Duration) bool {
	return e.runOperatorStep(ctx, func(ctx context.Context, operator *admin.Client) error {
		return operator.SetRetention(ctx, admin.Retention{Path: []byte(e.path), Duration: duration})
	})
}

// restoreDeletedFiles returns e.deletedFiles to e.files, whose audit checks their content, inode numbers and mtimes.
func (e *testCase) restoreDeletedFiles(ctx context.Context) {
	for _, tracked := range e.deletedFiles {
		// The first lookup also caches the missing name, which the restore must invalidate.
		a := e.actors[e.random.IntN(len(e.actors))]
		if e.checkExistence(ctx, a, tracked.name, false) && e.restoreFile(ctx, tracked.name) && e.checkExistence(ctx, a, tracked.name, true) {
			e.files = append(e.files, tracked)
		}
	}
	e.deletedFiles = nil
}

func (e *testCase) checkExistence(ctx context.Context, a *actor, name string, isRestored bool) bool {
	return a.runStep(ctx, e.path, func(ctx context.Context) error {
		defer a.recordCall(string(model.Lookup), model.Now())
		_, err := a.client.Lookup(ctx, e.directory, name)
		if err != nil && !errors.Is(err, syscall.ENOENT) {
			return err
		}
		if (err == nil) != isRestored {
			e.addViolations(name, model.NewViolation(model.CheckTrash, "the lookup by %s returned %v at %v; the file is restored: %t", a.name, err, model.Now(), isRestored))
		}
		return nil
	})
}

// restoreFile expects exactly one entry for name in the trash, and none after its restore.
func (e *testCase) restoreFile(ctx context.Context, name string) bool {
	entries, isExpected := e.checkTrashEntries(ctx, name, 1)
	if !isExpected {
		return false
	}
	// A repetition after a lost reply reports a failure, so the result is judged by its effects.
	e.runOperatorStep(ctx, func(ctx context.Context, operator *admin.Client) error {
		_, err := operator.RestoreTrash(ctx, []admin.Restoration{{TrashKey: entries[0].TrashKey, Target: entries[0].Path}})
		return err
	})
	_, isExpected = e.checkTrashEntries(ctx, name, 0)
	return isExpected
}

// checkTrashEntries lists the entries for name, and compares their number with expectedCount.
func (e *testCase) checkTrashEntries(ctx context.Context, name string, expectedCount int) (entries []admin.TrashEntry, isExpected bool) {
	e.runOperatorStep(ctx, func(ctx context.Context, operator *admin.Client) error {
		status, err := operator.GetStatus(ctx)
		if err != nil {
			return err
		}
		if entries, err = operator.ListTrash(ctx, admin.TrashPosition{Path: []byte(path.Join(e.path, name))}); err != nil {
			return err
		}
		mayBePurged := len(entries) == 0 && (e.hasSpannedLowSpace() || slices.ContainsFunc(status.DataServers, hasLowSpace))
		if isExpected = len(entries) == expectedCount; !isExpected && !mayBePurged {
			e.addViolations(name, model.NewViolation(model.CheckTrash, "%d entries in the trash at %v, expected %d", len(entries), model.Now(), expectedCount))
		}
		return nil
	})
	return entries, isExpected
}

// ExpectTrashPurges permits the purge of the files that are in the trash until end is called.
func (l *Load) ExpectTrashPurges() (end func()) {
	l.lowSpaceGeneration.Add(1)
	return func() { l.lowSpaceGeneration.Add(1) }
}

func (e *testCase) hasSpannedLowSpace() bool {
	return e.lowSpaceGeneration%2 == 1 || e.lowSpaceGeneration != e.load.lowSpaceGeneration.Load()
}

func hasLowSpace(server admin.DataServer) bool {
	return float64(server.FreeBytes) < minimumFreeShare*float64(server.CapacityBytes)
}
