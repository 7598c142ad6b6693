package layout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

// A host that streams a file through the metadata server always has WRITEs waiting, and they arrive in any order.
// Two rules keep it from starving the file's other writers. The WRITEs get the grant in the order of their arrival.
// And while a grant or a truncate waits for the holes of the hidden tail, no WRITE extends that tail, so the holes only shrink.

// errTailFrozen is recovery.ErrMustWait for a WRITE that the second rule has held back. No hole waits for it.
var errTailFrozen = fmt.Errorf("another request waits for the holes of the file: %w", recovery.ErrMustWait)

// awaitWriteTurn is awaitChange for a write of client through the metadata server.
func (m *Manager) awaitWriteTurn(ctx context.Context, entry *filestate.Entry, client clientstate.Key, write *layoutstate.PendingWrite, attempt func() error) error {
	checkTail := func() error {
		if entry.TailWaiterCount > 0 && entry.HiddenTail.IsBeyondEnd(write.Offset) && !m.marks.CanInterruptFlush(client) {
			return errTailFrozen
		}
		return nil
	}
	if err := m.retryUntilAvailable(ctx, entry, checkTail, nil); err != nil {
		return err
	}
	var tailErr error
	attemptInTurn := func() error {
		if tailErr = checkTail(); tailErr != nil {
			return errFlushInterrupted // The request that froze the tail may be behind this one in the queue of waiters.
		}
		if !slices.Contains(entry.WriteQueue, write) {
			entry.WriteQueue = append(entry.WriteQueue, write)
		}
		if entry.WriteQueue[0] != write {
			return recovery.ErrMustWait
		}
		return attempt()
	}
	var err error
	// Linux repeats a delayed WRITE only after up to 15 s, so one that advances in a moving queue stays held.
	for isAdvancing, previousIndex := true, len(entry.WriteQueue); isAdvancing; {
		epoch := entry.File.GrantEpoch
		err = m.awaitChange(ctx, entry, client, recovery.ServerWriter, attemptInTurn)
		index := slices.Index(entry.WriteQueue, write)
		hasAdvanced := index >= 0 && index < previousIndex && entry.File.GrantEpoch != epoch
		isAdvancing, previousIndex = hasAdvanced && tailErr == nil && errors.Is(err, recovery.ErrMustWait), index
	}
	entry.WriteQueue = slices.DeleteFunc(entry.WriteQueue, func(queued *layoutstate.PendingWrite) bool { return queued == write })
	return cmp.Or(tailErr, err)
}

// freezeTail applies the second rule until the call of the function that it returns.
func freezeTail(entry *filestate.Entry) (unfreeze func()) {
	entry.TailWaiterCount++
	return func() {
		if entry.TailWaiterCount--; entry.HiddenTail.IsActive() {
			entry.WakeWaiters()
		}
	}
}

// awaitRelayedTail precedes a grant or a change of the attributes, which reveals the hidden tail. If only
// relayed hosts are flushing, it waits for the WRITEs that they have queued, as their COMMIT would.
// It unlocks entry meanwhile.
func (m *Manager) awaitRelayedTail(entry *filestate.Entry) error {
	var endOffset uint64
	for _, writer := range entry.HiddenTail.ListWriters() {
		if m.marks.CanInterruptFlush(writer) {
			return nil
		}
		endOffset = max(endOffset, entry.HiddenTail.GetFlushEnd(writer))
	}
	return m.tails.AwaitQueuedWrites(entry, endOffset)
}
