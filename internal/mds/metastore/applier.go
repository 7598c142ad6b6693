package metastore

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// applyInterval is the least time between the starts of two rounds. The sorted keys of a larger
	// round are closer in the memtable, and more of them are duplicates (journal/metadata-commit-path.md).
	applyInterval = 16 * time.Millisecond
	// entryOverheadCost charges an entry for its log frame, so that small entries also lead to
	// checkpoints and the log tail stays short.
	entryOverheadCost = 2048
	// For each level-0 sublevel above throttleSublevelCount, applying a full backlog adds a pause
	// of throttleInterval, which lets compactions catch up.
	throttleSublevelCount = 32
	throttleInterval      = 8 * time.Millisecond
	// maxQueuedBytes is the applier backlog at which a follower stops accepting entries.
	maxQueuedBytes = 16 << 20
)

// applyRequest holds committed and locally durable entries, or a database to switch to.
type applyRequest struct {
	entries  []*raftpb.Entry
	snapshot *database
}

// appliedState is a database and the last entry that it holds.
type appliedState struct {
	database *database
	id       entryID
}

// applier writes committed entries to the database.
//
// Invariant: a checkpoint starts after each checkpointCost of entries, and only when the previous
// one has finished. A restart therefore replays about twice that cost plus the backlog at most.
type applier struct {
	supervisor     *supervisor
	databases      *databaseSet
	latencies      *stageLatencies
	checkpointCost int64
	requests       *mailbox[applyRequest]
	queuedBytes    atomic.Int64
	applied        observable[appliedState]
	// flushedIndex is the highest index that the database holds durably.
	flushedIndex atomic.Uint64
	// roundMutex is held while the database does not correspond to one index.
	roundMutex sync.Mutex

	// The remaining fields belong to the goroutine of run.
	unflushedCost       int64
	checkpointIndex     uint64
	checkpointStartTime time.Time
	// sublevelCount is the depth of level 0 after the last checkpoint.
	sublevelCount int64
	// checkpointDone is nil unless a flush up to checkpointIndex is in progress.
	checkpointDone <-chan struct{}
}

func countDataBytes(entries []*raftpb.Entry) (total int64) {
	for _, entry := range entries {
		total += int64(len(entry.Data))
	}
	return total
}

func (a *applier) enqueueEntries(entries []*raftpb.Entry) {
	a.queuedBytes.Add(countDataBytes(entries))
	a.requests.pushItem(applyRequest{entries: entries})
}

func (a *applier) run(ctx context.Context, onApplied func(index uint64)) error {
	for {
		if err := a.startCheckpointIfDue(ctx); err != nil {
			return err
		}
		select {
		case <-a.requests.ready:
			previousCost := a.unflushedCost
			startTime := time.Now()
			if err := a.handleRequests(a.requests.takeItems()); err != nil {
				return err
			}
			onApplied(a.applied.getValue().id.Index)
			waitForDuration(ctx, a.computePause(a.unflushedCost-previousCost, time.Since(startTime)))
		case <-a.checkpointDone:
			a.finishCheckpoint()
		case <-ctx.Done():
			return nil
		}
	}
}

// computePause returns the pause after a round that applied entries of roundCost.
func (a *applier) computePause(roundCost int64, roundDuration time.Duration) time.Duration {
	pause := throttleInterval * time.Duration(max(0, a.sublevelCount-throttleSublevelCount)*max(0, roundCost)) / maxBacklogCost
	if pause > 0 {
		a.latencies.compactionWait.Record(pause)
	}
	if a.queuedBytes.Load() < maxBacklogCost/16 {
		return max(pause, applyInterval-roundDuration)
	}
	return pause
}

func (a *applier) handleRequests(requests []applyRequest) error {
	var entries []*raftpb.Entry
	for _, request := range requests {
		defer a.queuedBytes.Add(-countDataBytes(request.entries))
		entries = append(entries, request.entries...)
		if request.snapshot != nil {
			entries = nil
			a.switchDatabase(request.snapshot)
		}
	}
	return a.applyEntries(entries)
}

// switchDatabase makes next, which is durable at its initialID, the current database.
func (a *applier) switchDatabase(next *database) {
	a.roundMutex.Lock()
	defer a.roundMutex.Unlock()
	previous := a.applied.getValue().database
	a.applied.setValue(appliedState{next, next.initialID})
	a.flushedIndex.Store(next.initialID.Index)
	a.unflushedCost, a.checkpointDone = 0, nil
	if previous != nil {
		a.supervisor.startTask(func(context.Context) error { return a.databases.destroyDatabase(previous) })
	}
}

func (a *applier) applyEntries(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	defer a.latencies.apply.RecordSince(time.Now())
	a.roundMutex.Lock()
	defer a.roundMutex.Unlock()
	current := a.applied.getValue()
	if first := entries[0].GetIndex(); first != current.id.Index+1 {
		panic(fmt.Sprintf("metastore: entry %d follows applied index %d", first, current.id.Index))
	}
	last := getEntryID(entries[len(entries)-1])
	writeCount, err := current.database.applyEntries(current.id, entries)
	if err != nil {
		return fmt.Errorf("apply entries %d to %d: %w", current.id.Index+1, last.Index, err)
	}
	a.applied.setValue(appliedState{current.database, last})
	a.unflushedCost += countDataBytes(entries) + writeCount*writeOverheadCost + int64(len(entries))*entryOverheadCost
	return nil
}

func (a *applier) startCheckpointIfDue(ctx context.Context) (err error) {
	if a.unflushedCost < a.checkpointCost {
		return nil
	}
	if a.checkpointDone != nil {
		waitStartTime := time.Now()
		select {
		case <-a.checkpointDone:
			a.latencies.checkpointWait.RecordSince(waitStartTime)
			a.finishCheckpoint()
		case <-ctx.Done():
			return nil
		}
	}
	current := a.applied.getValue()
	a.unflushedCost, a.checkpointIndex = 0, current.id.Index
	a.checkpointStartTime = time.Now()
	a.checkpointDone, err = current.database.engine.AsyncFlush()
	return err
}

func (a *applier) finishCheckpoint() {
	a.latencies.checkpoint.RecordSince(a.checkpointStartTime)
	a.flushedIndex.Store(a.checkpointIndex)
	a.checkpointDone = nil
	a.sublevelCount = int64(a.applied.getValue().database.engine.Metrics().Levels[0].Sublevels)
}

// readConsistently calls read with an iterator over the callers' keys as of one applied entry.
func (a *applier) readConsistently(read func(entryID, *pebble.Iterator) error) error {
	a.roundMutex.Lock()
	current := a.applied.getValue()
	if !current.database.acquire() {
		a.roundMutex.Unlock()
		return ErrClosed
	}
	defer current.database.release()
	iterator, err := current.database.engine.NewIter(&pebble.IterOptions{LowerBound: []byte(minimumKey)})
	a.roundMutex.Unlock()
	if err != nil {
		return err
	}
	defer func() { _ = current.database.checkReadError(iterator.Close()) }() // read returns the same error.
	return read(current.id, iterator)
}
