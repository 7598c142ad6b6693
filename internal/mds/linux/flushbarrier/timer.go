package flushbarrier

import (
	"maps"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	// writeBackPeriod exceeds the sum of Linux's default dirty_expire_centisecs and dirty_writeback_centisecs.
	writeBackPeriod = 40 * time.Second
	// WriteBackTimeout is two periods, because on 6.1 the first pass starts at the last page of the interrupted flush.
	WriteBackTimeout = 2 * writeBackPeriod
	// retryTimeout exceeds the longest interval at which Linux repeats a delayed request.
	retryTimeout = 20 * time.Second
	// requestTimeout exceeds the time from a request for a layout to its refusal or its first write.
	requestTimeout = 5 * time.Second
	// maxPausedDuration limits the pauses of a timer. Two hosts can otherwise wait for each other's marks forever.
	maxPausedDuration = 10 * time.Minute
	// checkpointInterval is the most progress of a timer that a restart discards.
	checkpointInterval = 2 * time.Second
)

// DelayedFlushes holds, for each file whose flush by one host was told to retry, the time until which
// that flush can block the host's write-back. One thread writes back all files of a mount.
type DelayedFlushes struct {
	endTimes map[object.FileID]time.Time
}

// RecordResult records whether a flush of file was told to retry.
func (d *DelayedFlushes) RecordResult(now time.Time, file object.FileID, isDelayed bool) {
	if isDelayed {
		if !d.IsBlocking(now) {
			d.endTimes = map[object.FileID]time.Time{}
		}
		d.endTimes[file] = now.Add(retryTimeout)
	} else if endTime := now.Add(requestTimeout); d.endTimes[file].After(endTime) {
		// requestTimeout accounts for the wait before the first refusal.
		d.endTimes[file] = endTime
	}
}

// IsBlocking reports whether the host's write-back may be waiting for one of the flushes.
func (d *DelayedFlushes) IsBlocking(now time.Time) bool {
	maps.DeleteFunc(d.endTimes, func(_ object.FileID, endTime time.Time) bool { return !now.Before(endTime) })
	return len(d.endTimes) > 0
}

// Checkpoint is the stored state of a timer. It holds a duration, so no clock is trusted
// across a restart, and an outage, during which the host gets no layout, does not count.
type Checkpoint struct {
	Remaining time.Duration
	// HasDelayedFlush is the result of DelayedFlushes.IsBlocking for the host.
	HasDelayedFlush bool
	// DiscardedEpoch is that of the latest grant that the host has discarded in a reclaim.
	DiscardedEpoch object.Epoch
	// HasDirtyPages means that Mark.RecordDirtyPages applies.
	HasDirtyPages bool
	// IndirectEpoch is that of the host's latest indirect grant, or zero if that has ended before a restart.
	IndirectEpoch object.Epoch
}

// InitialCheckpoint is the Checkpoint of a new mark.
var InitialCheckpoint = Checkpoint{Remaining: WriteBackTimeout}

// CodeXDR implements xdr.Value.
func (v *Checkpoint) CodeXDR(c *xdr.Codec) {
	xdr.Int64(c, &v.Remaining)
	xdr.Bool(c, &v.HasDelayedFlush)
	xdr.Uint64(c, &v.DiscardedEpoch)
	// The records of earlier releases end here.
	if !c.IsDecoding() || len(c.Remaining()) > 0 {
		xdr.Bool(c, &v.HasDirtyPages)
		xdr.Uint64(c, &v.IndirectEpoch)
	}
}

// timer counts the time in which a host is able to write back a file.
type timer struct {
	// deadline is the time by which the host has started its write-back.
	deadline       time.Time
	updateTime     time.Time
	isPaused       bool
	pausedDuration time.Duration
	discardedEpoch object.Epoch
	checkpoint     Checkpoint
	// dirtyTime is the time since which the host is known to have dirty pages, or zero.
	dirtyTime time.Time
}

func (t *timer) extendDeadline(deadline time.Time) {
	if deadline.After(t.deadline) {
		t.deadline = deadline
	}
}

func (t *timer) resetTimer(now time.Time) {
	t.deadline = now.Add(WriteBackTimeout)
	t.updateTime = now
	t.pausedDuration = 0
}

// AdvanceTimer accounts for the time since its last call. isPaused means that the host's write-back may be blocked.
//
// Pages age during a pause, and an overdue pass starts when it ends. So only the last period excludes pauses.
func (t *timer) AdvanceTimer(now time.Time, isPaused bool) {
	if isPaused || t.isPaused {
		t.extendDeadline(now.Add(min(t.deadline.Sub(t.updateTime), writeBackPeriod)))
		t.pausedDuration += now.Sub(t.updateTime)
	}
	t.isPaused = isPaused
	t.updateTime = now
}

// IsDue reports whether a running host has started its write-back.
func (t *timer) IsDue(now time.Time) bool {
	return !t.isPaused && t.dirtyTime.IsZero() && !now.Before(t.deadline)
}

// HasExceededPauseLimit reports whether the wait must end although the host may not have written its pages.
func (t *timer) HasExceededPauseLimit() bool { return t.pausedDuration >= maxPausedDuration }

// UpdateCheckpoint returns the state to store, and whether it must replace the stored one.
func (t *timer) UpdateCheckpoint(now time.Time, hasDelayedFlush bool) (checkpoint Checkpoint, isChanged bool) {
	checkpoint = Checkpoint{Remaining: max(t.deadline.Sub(now), 0), HasDelayedFlush: hasDelayedFlush, DiscardedEpoch: t.discardedEpoch}
	checkpoint.IndirectEpoch = t.checkpoint.IndirectEpoch
	checkpoint.HasDirtyPages = !t.dirtyTime.IsZero()
	progress := t.checkpoint.Remaining - checkpoint.Remaining
	isChanged = progress < 0 || progress >= checkpointInterval || checkpoint.HasDirtyPages != t.checkpoint.HasDirtyPages ||
		hasDelayedFlush != t.checkpoint.HasDelayedFlush || t.discardedEpoch != t.checkpoint.DiscardedEpoch
	if isChanged {
		t.checkpoint = checkpoint
	}
	return checkpoint, isChanged
}
