// Package cachelease is the server's side of the protocol in package coherence. Table makes the
// decisions, without I/O. Manager adds the lock, the clock and the callbacks.
package cachelease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Table tracks the clients' caches during one leadership term. It is not safe for concurrent use.
//
// Invariant: no reply reveals a change while any client can still use a value from before it.
// The change itself never waits. Its reply does, and so does every other reply about its files.
// Otherwise one host could see a new name, and tell another host that still finds it missing.
//
// The caller must call Watch before it reads a subject for a client, Invalidate before a change
// becomes readable, and ListWaits after the last read of a request. A read that follows
// Invalidate must return the changed value.
type Table struct {
	baseStreamID uint64
	// inheritedExpiry is the time at which the leases of earlier terms have expired.
	inheritedExpiry time.Time
	lastHolderID    holderID
	holderByClient  map[clientstate.Key]*holder
	holderByID      map[holderID]*holder
	watches         watchIndex
	// waitsByFile has immutable values, because the files of one change share a slice.
	waitsByFile map[object.FileID][]Wait
	filter      *fileFilter
}

// Wait ends when a client has acknowledged an invalidation, or its lease has expired.
type Wait struct {
	holder   *holder
	sequence uint64
	// deadline ends the lease that the client had at the time of the invalidation. A later
	// renewal does not extend the wait, because it delivers the invalidation.
	deadline time.Time
}

// GetClient returns the client whose acknowledgment ends the wait.
func (w Wait) GetClient() clientstate.Key { return w.holder.client }

// IsOver reads the state of the Table.
func (w Wait) IsOver(now time.Time) bool {
	return w.holder.acknowledgedSequence >= w.sequence || !now.Before(w.deadline)
}

// NewTable returns the table of a term. No earlier leader may answer a request that was sent after
// startTime. Stream IDs follow baseStreamID. maxWatchBytes bounds the memory of the watches.
func NewTable(startTime time.Time, baseStreamID uint64, maxWatchBytes int) *Table {
	return &Table{
		baseStreamID:    baseStreamID,
		inheritedExpiry: startTime.Add(coherence.LeaseDuration),
		holderByClient:  make(map[clientstate.Key]*holder),
		holderByID:      make(map[holderID]*holder),
		watches:         newWatchIndex(maxWatchBytes),
		waitsByFile:     make(map[object.FileID][]Wait),
		filter:          new(fileFilter),
	}
}

// GetInheritedExpiry returns the constant time before which no reply may reveal metadata. That
// includes reads: the previous leader may have committed a change without finishing its waits.
func (t *Table) GetInheritedExpiry() time.Time { return t.inheritedExpiry }

// MayTrack returns false only if none of files has a watch or a wait. Invalidate and ListWaits
// can then be skipped. Unlike the other methods, it may run concurrently with any of them.
func (t *Table) MayTrack(files []object.FileID) bool {
	return slices.ContainsFunc(files, func(file object.FileID) bool { return t.filter.getCounter(file).Load() > 0 })
}

// RenewLease acknowledges applied, extends the lease of client, and returns the rest of its stream.
func (t *Table) RenewLease(now time.Time, client clientstate.Key, applied coherence.Position) coherence.Invalidations {
	h := t.holderByClient[client]
	if h == nil {
		t.lastHolderID++
		h = &holder{id: t.lastHolderID, client: client}
		h.unacknowledged.End.StreamID = t.baseStreamID + uint64(h.id)
		t.holderByClient[client] = h
		t.holderByID[h.id] = h
	}
	h.acknowledgePosition(applied)
	h.leaseExpiry = now.Add(coherence.LeaseDuration)
	return h.copyUnacknowledged(coherence.MaxInvalidationCount)
}

// Watch makes the next change of subject append an invalidation to the stream of client. At the
// memory limit it invalidates the oldest subjects.
func (t *Table) Watch(now time.Time, client clientstate.Key, subject coherence.Subject) {
	if h := t.holderByClient[client]; h != nil && t.watches.addWatcher(subject, h.id) {
		t.filter.getCounter(subject.File).Add(1)
	}
	for {
		evicted, isFull := t.watches.FindExcess()
		if !isFull {
			return
		}
		t.Invalidate(now, []object.FileID{evicted.File}, []coherence.Subject{evicted})
	}
}

// Invalidate records one atomic change of subjects, which has read or written files.
func (t *Table) Invalidate(now time.Time, files []object.FileID, subjects []coherence.Subject) {
	// MayTrack must stay true while a watch turns into a wait.
	t.filter.adjustCounts(files, 1)
	defer t.filter.adjustCounts(files, -1)
	// The change also reveals the earlier changes of its files, as a link reveals a create.
	waits := t.collectWaits(now, files)
	for _, subject := range subjects {
		watchers, found := t.watches.Remove(subject)
		if found {
			t.filter.getCounter(subject.File).Add(-1)
		}
		for _, id := range watchers {
			if h := t.holderByID[id]; h != nil {
				waits = append(waits, h.appendInvalidation(subject))
			}
		}
	}
	waits = mergeWaits(now, waits)
	for _, file := range files {
		t.setWaits(file, waits)
	}
}

func (t *Table) setWaits(file object.FileID, waits []Wait) {
	previousCount := len(t.waitsByFile)
	if len(waits) == 0 {
		delete(t.waitsByFile, file)
	} else {
		t.waitsByFile[file] = waits
	}
	t.filter.getCounter(file).Add(int32(len(t.waitsByFile) - previousCount))
}

// ListWaits returns the waits that must precede a reply about files. The reply carries the stream
// of its own client through delivered, so that part needs no acknowledgment.
func (t *Table) ListWaits(now time.Time, files []object.FileID, delivered coherence.Position) []Wait {
	return slices.DeleteFunc(mergeWaits(now, t.collectWaits(now, files)), func(w Wait) bool {
		return w.holder.unacknowledged.End.StreamID == delivered.StreamID && w.sequence <= delivered.Sequence
	})
}

// ListWaitingFiles includes every file for which ListWaits returns a wait.
func (t *Table) ListWaitingFiles() []object.FileID { return slices.Collect(maps.Keys(t.waitsByFile)) }

// collectWaits returns a new slice. It drops the records of files whose waits are all over.
func (t *Table) collectWaits(now time.Time, files []object.FileID) (collected []Wait) {
	for _, file := range files {
		if waits := t.waitsByFile[file]; slices.ContainsFunc(waits, func(w Wait) bool { return !w.IsOver(now) }) {
			collected = append(collected, waits...)
		} else if waits != nil {
			t.setWaits(file, nil)
		}
	}
	return collected
}

// mergeWaits keeps each client's latest wait, which outlasts its earlier ones, unless it is over.
func mergeWaits(now time.Time, waits []Wait) []Wait {
	waits = slices.DeleteFunc(waits, func(w Wait) bool { return w.IsOver(now) })
	slices.SortFunc(waits, func(a, b Wait) int {
		return cmp.Or(cmp.Compare(a.holder.id, b.holder.id), cmp.Compare(b.sequence, a.sequence))
	})
	return slices.CompactFunc(waits, func(a, b Wait) bool { return a.holder == b.holder })
}

// PlanCallback returns the next maxCount invalidations of client, if they can shorten a wait.
func (t *Table) PlanCallback(now time.Time, client clientstate.Key, maxCount int) (callback coherence.Invalidations, isNeeded bool) {
	h := t.holderByClient[client]
	if h == nil || h.getLatestWait().IsOver(now) {
		return callback, false
	}
	return h.copyUnacknowledged(maxCount), true
}

// Acknowledge records the reply to a callback.
func (t *Table) Acknowledge(client clientstate.Key, applied coherence.Position) {
	if h := t.holderByClient[client]; h != nil {
		h.acknowledgePosition(applied)
	}
}

// RemoveExpired frees the waits that are over, and the streams of clients that are gone.
func (t *Table) RemoveExpired(now time.Time, hasClient func(clientstate.Key) bool) {
	t.collectWaits(now, t.ListWaitingFiles())
	for client, h := range t.holderByClient {
		// A client that has lost its session state does not know that, and uses its lease to the end.
		if now.After(h.leaseExpiry) && !hasClient(client) {
			delete(t.holderByClient, client)
			delete(t.holderByID, h.id)
		}
	}
}
