package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

const (
	// fileNameCount names are those of regular files. The rest are empty directories.
	fileNameCount     = 4
	nameCallsPerActor = 45
	// maxObserverDelay exceeds the 100 ms for which a paused mount can delay another host's change.
	maxObserverDelay = 300 * time.Millisecond
)

var nameCallKinds = []model.NameCallKind{model.Create, model.Create, model.Lookup, model.Lookup, model.Remove, model.Rename, model.Rename, model.Link, model.RenameNoReplace}

// runNamesTestCase lets all actors create, rename, link, remove and look up a few names at once.
func runNamesTestCase(ctx context.Context, e *testCase) {
	// A third of the test cases have an observer.
	observerIndex := e.random.IntN(3 * actorsPerWorker)
	var hasFinishedActor atomic.Bool
	e.runActors(func(index int, a *actor) {
		if index == observerIndex {
			e.observeNames(ctx, a, &hasFinishedActor)
			return
		}
		defer hasFinishedActor.Store(true)
		// linkSource is the last regular file that the actor has found.
		var linkSource client.Attributes
		// Each call without a reply doubles the search for an order, so none begins after the end of ctx.
		for count := 0; count < nameCallsPerActor && ctx.Err() == nil; count++ {
			call := model.NameCall{Kind: nameCallKinds[a.random.IntN(len(nameCallKinds))], Name: a.random.IntN(model.NameCount)}
			isFile := call.Name < fileNameCount
			if call.NewName = a.random.IntN(fileNameCount); !isFile {
				call.NewName = fileNameCount + a.random.IntN(model.NameCount-fileNameCount)
			}
			if call.Kind == model.Link && (!isFile || linkSource.FileID == 0) {
				call.Kind = model.Lookup
			}
			a.runStep(ctx, e.path, func(ctx context.Context) error {
				if a.random.IntN(4) == 0 {
					a.drawCrash()
				}
				found, err := e.recordNameCall(ctx, a, call, linkSource)
				if isFile && found.Handle != "" {
					linkSource = found
				}
				return err
			})
			time.Sleep(a.drawDuration(10 * time.Millisecond))
		}
	})
}

// observeNames only looks up names. So caches can answer all its calls, also while its mount is paused.
func (e *testCase) observeNames(ctx context.Context, a *actor, isStopped *atomic.Bool) {
	for count := 0; count < nameCallsPerActor && !isStopped.Load(); count++ {
		e.lookUpName(ctx, a, a.random.IntN(model.NameCount))
		if a.random.IntN(4) == 0 {
			time.Sleep(a.drawDuration(maxObserverDelay))
		}
	}
}

func (e *testCase) lookUpName(ctx context.Context, a *actor, name int) {
	a.runStep(ctx, e.path, func(ctx context.Context) error {
		_, err := e.recordNameCall(ctx, a, model.NameCall{Kind: model.Lookup, Name: name}, client.Attributes{})
		return err
	})
}

// recordNameCall makes call and records its result. It returns only errors that the model does not cover.
func (e *testCase) recordNameCall(ctx context.Context, a *actor, call model.NameCall, linkSource client.Attributes) (client.Attributes, error) {
	call.Client, call.Start = a.name, model.Now()
	found, file, err := e.makeNameCall(ctx, a, call, linkSource.Handle)
	call.End, call.Errno, call.FileID = model.Now(), client.ToErrno(err), found.FileID
	a.recordCall(string(call.Kind), call.Start)
	if call.Kind == model.Link {
		call.FileID = linkSource.FileID
	}
	if slices.Contains([]syscall.Errno{0, syscall.ENOENT, syscall.EEXIST}, call.Errno) || (call.Kind == model.Link && call.Errno == syscall.ESTALE) {
		err = nil
	} else {
		call.End, err = model.Never, fmt.Errorf("%s of name %d: %w", call.Kind, call.Name, err)
	}
	if err == nil || call.Kind != model.Lookup {
		e.mutex.Lock()
		e.nameCalls = append(e.nameCalls, call)
		e.mutex.Unlock()
	}
	if file != nil {
		if err = file.CloseContext(ctx); errors.Is(err, syscall.ESTALE) {
			err = errors.Join(errUnlinkedFileLost, err)
		}
	}
	return found, err
}

func (e *testCase) makeNameCall(ctx context.Context, a *actor, call model.NameCall, linkSource client.Handle) (found client.Attributes, created File, err error) {
	files := a.client
	switch name := strconv.Itoa(call.Name); {
	case call.Kind == model.Lookup && a.random.IntN(3) == 0:
		found, err = findInListing(ctx, files, e.directory, name)
	case call.Kind == model.Lookup:
		found, err = files.Lookup(ctx, e.directory, name)
	case call.Kind == model.Remove:
		err = files.RemoveAt(ctx, e.directory, name)
	case call.Kind == model.Rename:
		err = files.RenameAt(ctx, e.directory, name, e.directory, strconv.Itoa(call.NewName))
	case call.Kind == model.RenameNoReplace:
		err = files.RenameNoReplaceAt(ctx, e.directory, name, e.directory, strconv.Itoa(call.NewName))
	case call.Kind == model.Link:
		_, err = files.LinkAt(ctx, linkSource, e.directory, name)
	case call.Name >= fileNameCount:
		found, err = files.MkdirAt(ctx, e.directory, name, 0o755)
	default:
		if created, err = files.OpenAt(ctx, e.directory, name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644); err == nil {
			found = created.AttributesAtOpen()
		}
	}
	return found, created, err
}

// findInListing answers a lookup from a listing of directory, unless that has several pages and so is not atomic.
func findInListing(ctx context.Context, files Client, directory client.Handle, name string) (client.Attributes, error) {
	entries, isEnd, err := files.ReadDirPage(ctx, directory, 0)
	if err != nil {
		return client.Attributes{}, err
	}
	if !isEnd {
		return files.Lookup(ctx, directory, name)
	}
	for _, entry := range entries {
		if entry.Name == name {
			return entry.Attributes, nil
		}
	}
	return client.Attributes{}, syscall.ENOENT
}

func (e *testCase) auditNames(ctx context.Context, a *actor) {
	for name := range model.NameCount {
		e.lookUpName(ctx, a, name)
	}
	e.addViolations("", model.CheckNameCalls(e.nameCalls)...)
}
