// Package tails maintains the flushbarrier.HiddenTail and the recent holes of each file that a Linux host writes through
// the metadata server. The concurrent WRITEs of one flush leave temporary holes, which no other client may read.
//
// Every method that takes an entry needs it locked.
package tails

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/stalls"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// pollInterval separates the checks for the end of queued writes.
const pollInterval = 20 * time.Millisecond

// ErrHostStalled is recovery.ErrMustWait for a hole whose host does not show that it is running.
var ErrHostStalled = fmt.Errorf("a stalled host may have queued writes for a hole: %w", recovery.ErrMustWait)

// Config holds the dependencies of a Tracker.
type Config struct {
	Leader     *metastore.Leader
	Files      *filestate.Table
	Namespace  *namespace.Namespace
	GetProfile func(clientstate.Key) clientstate.Profile
	HasClient  func(clientstate.Key) bool
	GetBacklog func(clientstate.Key) *flushbarrier.Backlog
	// SampleStalls is stalls.Meter.TakeSample for a host.
	SampleStalls func(time.Time, clientstate.Key) stalls.Sample
	// IncrementChange increments the change attribute of a file.
	IncrementChange func(*filestate.Entry) error
	Logger          *slog.Logger
}

// Tracker holds the tails of one leadership term. It is safe for concurrent use.
type Tracker struct {
	Config
	filestate.Tasks
	ctx context.Context
}

// NewTracker returns a Tracker whose waits end with ctx.
func NewTracker(ctx context.Context, config Config) *Tracker {
	return &Tracker{config, filestate.NewTasks(ctx, config.Files), ctx}
}

// CommitPrefix precedes a reply that makes the writes of client below length synced.
func (t *Tracker) CommitPrefix(client clientstate.Key, file object.FileID, length uint64) error {
	entry := t.Files.LockIfActive(file)
	if entry == nil {
		return nil
	}
	defer t.Files.Unlock(entry)
	// A host that has lost its lease returns as another client, and commits its earlier WRITEs without repeating them.
	for _, writer := range entry.HiddenTail.ListWriters() {
		if writer != client && !t.HasClient(writer) {
			if err := t.commitFlush(entry, writer, length); err != nil {
				return err
			}
		}
	}
	return t.commitFlush(entry, client, length)
}

func (t *Tracker) commitFlush(entry *filestate.Entry, client clientstate.Key, length uint64) error {
	endOffset := min(length, entry.HiddenTail.GetFlushEnd(client))
	if err := t.AwaitQueuedWrites(entry, endOffset); err != nil {
		return err
	}
	return t.revealTail(entry, func() { entry.HiddenTail.RecordCommit(client, endOffset) })
}

// TrackPendingWrite adds write to entry.PendingWrites until the call of the function that it returns.
func TrackPendingWrite(entry *filestate.Entry, write layoutstate.PendingWrite) (finish func()) {
	entry.PendingWrites = append(entry.PendingWrites, write)
	return func() {
		index := slices.Index(entry.PendingWrites, write)
		entry.PendingWrites = slices.Delete(entry.PendingWrites, index, index+1)
	}
}

// AwaitQueuedWrites precedes a reply that makes the writes up to endOffset synced. It unlocks entry meanwhile.
// The holes stay hidden if it returns ErrHostStalled.
func (t *Tracker) AwaitQueuedWrites(entry *filestate.Entry, endOffset uint64) error {
	tail := &entry.HiddenTail
	fillsHole := func(write layoutstate.PendingWrite) bool {
		return tail.HasHoleIn(write.Offset, min(write.EndOffset, endOffset))
	}
	wait := flushbarrier.HoleWait{EndOffset: endOffset}
	startTime := time.Now()
	for now, isStalled := startTime, false; !wait.IsOver(now, tail, slices.ContainsFunc(entry.PendingWrites, fillsHole)); {
		if isStalled {
			return ErrHostStalled
		}
		if !t.SleepUnlocked(entry, pollInterval) {
			return t.ctx.Err()
		}
		now = time.Now()
		for _, writer := range tail.ListWriters() {
			sample := t.SampleStalls(now, writer)
			isStalled = isStalled || sample.HasOutlastedTimeout(startTime, now)
			wait.ObserveStalls(now, writer, sample.TotalDuration)
			wait.ObserveBacklog(now, writer, t.GetBacklog(writer))
		}
	}
	if !wait.HasHoles() {
		return nil
	}
	t.startHoleTimeouts(entry, endOffset)
	return t.revealTail(entry, func() { tail.RevealPrefix(endOffset) })
}

// RecordWrite precedes the update of the inode for a write through the metadata server.
func (t *Tracker) RecordWrite(entry *filestate.Entry, client clientstate.Key, offset, endOffset uint64, isUnstable bool) {
	if inode, err := t.Namespace.GetInode(entry.File.ID); err == nil {
		t.UpdateTail(entry, func() { entry.HiddenTail.RecordWrite(time.Now(), client, inode.Size, offset, endOffset, isUnstable) })
		if endOffset > inode.Size {
			entry.Barrier.LastExtension = flushbarrier.Extension{Client: client, Size: endOffset}
		}
		t.trackHoles(entry, client, inode.Size, offset, endOffset)
		t.startHoleTimeouts(entry, entry.HiddenTail.LimitSize(0, endOffset))
	}
}

// UpdateTail calls update, which changes entry.HiddenTail. A tail has a record exactly while it has holes.
func (t *Tracker) UpdateTail(entry *filestate.Entry, update func()) {
	tail := &entry.HiddenTail
	hadHoles := tail.HasHoles()
	update()
	if tail.HasHoles() {
		var batch metastore.Batch
		records.SetValue(&batch, makeTailKey(entry.File.ID), tail)
		t.Leader.Submit(&batch)
	} else if hadHoles {
		records.Delete(t.Leader, makeTailKey(entry.File.ID))
		entry.WakeWaiters()
	}
	t.scheduleTailExpiry(entry)
}

// revealTail is UpdateTail for a change that no write accompanies. A new size needs a new change attribute.
func (t *Tracker) revealTail(entry *filestate.Entry, update func()) error {
	hadHoles := entry.HiddenTail.HasHoles()
	t.UpdateTail(entry, update)
	if !hadHoles || entry.IsDeleted() {
		return nil
	}
	return t.IncrementChange(entry)
}

// scheduleTailExpiry also keeps entry in memory while its tail is active.
func (t *Tracker) scheduleTailExpiry(entry *filestate.Entry) {
	tail := &entry.HiddenTail
	if !tail.IsActive() || entry.IsTailExpiryScheduled {
		return
	}
	entry.IsTailExpiryScheduled = true
	t.ScheduleTask(entry, time.Until(tail.GetExpiryTime()), func() {
		entry.IsTailExpiryScheduled = false
		// A delayed WRITE can itself be behind a request that waits for the tail.
		if entry.TailWaiterCount == 0 {
			tail.PostponeExpiry()
		}
		if time.Now().Before(tail.GetExpiryTime()) {
			t.scheduleTailExpiry(entry)
		} else if err := t.revealTail(entry, func() { *tail = flushbarrier.HiddenTail{} }); err != nil {
			t.Logger.Error("cannot reveal the tail of an unfinished flush", "file", entry.File.ID, "error", err)
		}
	})
}

func makeTailKey(file object.FileID) []byte {
	return records.MakeKey(records.PrefixHiddenTail, uint64(file))
}

// LoadTails restores the tails of earlier terms.
func (t *Tracker) LoadTails() error {
	tailByFile := map[object.FileID]*flushbarrier.HiddenTail{}
	if err := records.ScanValues(t.Leader, records.MakeKey(records.PrefixHiddenTail), func(key []byte, tail *flushbarrier.HiddenTail) {
		tailByFile[object.FileID(records.GetKeyField(key, 0))] = tail
	}); err != nil {
		return err
	}
	for file, tail := range tailByFile {
		entry, err := t.Files.Lock(file)
		if errors.Is(err, syscall.ESTALE) {
			records.Delete(t.Leader, makeTailKey(file))
			continue
		} else if err != nil {
			return err
		}
		tail.RenewExpiry(time.Now())
		entry.HiddenTail = *tail
		t.scheduleTailExpiry(entry)
		t.Files.Unlock(entry)
	}
	return nil
}
