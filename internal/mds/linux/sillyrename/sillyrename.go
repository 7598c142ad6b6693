// Package sillyrename makes the two RENAMEs with which Linux replaces an open file look like one.
//
// Before Linux replaces a file that it has open, it renames that file to a temporary name, which it removes at the
// last close. Other clients would miss the name between the two RENAMEs, and permanently if the second one fails.
// The first RENAME can also be the whole of an unlink, so the wait for the second one has a timeout.
package sillyrename

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
)

const (
	// Prefix starts each temporary name.
	Prefix = ".nfs"
	// renameTimeout bounds the time between the two RENAMEs.
	renameTimeout = time.Minute
	// replacementTimeout is how long after the first RENAME a request waits for the second one.
	replacementTimeout = 3 * time.Second
)

// Rename is the first of the two RENAMEs.
type Rename struct {
	Client        clientstate.Key
	TemporaryName string
	// EndPending follows the second RENAME, or the failure of the first.
	EndPending context.CancelFunc
	original   namespace.Location
	pending    context.Context
	// awaited is pending, limited to replacementTimeout.
	awaited context.Context
}

// IsPending reports whether the second RENAME may still follow.
func (r *Rename) IsPending() bool { return r.pending.Err() == nil }

// AwaitReplacement returns after the second RENAME, or replacementTimeout after the first.
func (r *Rename) AwaitReplacement() { <-r.awaited.Done() }

// Table holds the recent renames of all hosts. It is safe for concurrent use, and its zero value is empty.
type Table struct {
	// byOriginal maps the original namespace.Location of a file to its recent *Rename.
	byOriginal sync.Map
	// mutex guards awaitedRenames, the entries of byOriginal for which requests wait.
	mutex          sync.RWMutex
	awaitedRenames []*Rename
}

// FindRename returns the recent rename of the file at original, or nil.
func (t *Table) FindRename(original namespace.Location) *Rename {
	value, _ := t.byOriginal.Load(original)
	rename, _ := value.(*Rename)
	return rename
}

// BeginRename precedes a first RENAME. It waits for the operations that ExcludeRenames has admitted.
func (t *Table) BeginRename(client clientstate.Key, original namespace.Location, temporaryName string) *Rename {
	rename := &Rename{Client: client, original: original, TemporaryName: temporaryName}
	rename.pending, rename.EndPending = context.WithCancel(context.Background())
	t.addAwaitedRename(rename)
	t.byOriginal.Store(original, rename)
	time.AfterFunc(renameTimeout, func() { t.byOriginal.CompareAndDelete(original, rename) })
	return rename
}

func (t *Table) addAwaitedRename(rename *Rename) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var cancel context.CancelFunc
	rename.awaited, cancel = context.WithTimeout(rename.pending, replacementTimeout)
	t.awaitedRenames = append(t.awaitedRenames, rename)
	context.AfterFunc(rename.awaited, func() {
		cancel()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.awaitedRenames = slices.DeleteFunc(t.awaitedRenames, func(other *Rename) bool { return other == rename })
	})
}

// ExcludeRenames waits for the replacement of each of locations that a host other than client has moved aside, and delays
// further such moves until the call of release. A location without a name stands for its whole directory.
func (t *Table) ExcludeRenames(client clientstate.Key, locations ...namespace.Location) (release func()) {
	isBlocking := func(rename *Rename) bool {
		return rename.Client != client && rename.awaited.Err() == nil &&
			(slices.Contains(locations, rename.original) || slices.Contains(locations, namespace.Location{Directory: rename.original.Directory}))
	}
	for deadline := time.Now().Add(replacementTimeout); ; {
		t.mutex.RLock()
		index := slices.IndexFunc(t.awaitedRenames, isBlocking)
		if index < 0 || time.Now().After(deadline) {
			return t.mutex.RUnlock
		}
		rename := t.awaitedRenames[index]
		t.mutex.RUnlock()
		rename.AwaitReplacement()
	}
}
