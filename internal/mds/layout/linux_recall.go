package layout

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
)

// pingCount is the number of consecutive callbacks that a host answers before it counts as having read the replies that preceded them.
// After a stall, Linux can serve the first ones before it reads its other connections.
const pingCount = 8

// deferRecall recalls the Linux host that holds the intent when that is least likely to interrupt a flush.
func (m *Manager) deferRecall(entry *filestate.Entry) {
	writer := entry.File.Intent.Client
	layout := entry.Layouts[writer]
	if layout == nil || layout.LinuxGrant == nil || layout.IsRecallDeferred {
		return
	}
	layout.IsRecallDeferred = true
	m.StartTask(entry, func() {
		m.watchWriter(entry, writer, layout)
		layout.IsRecallDeferred = false
	})
}

func isRecallNeeded(entry *filestate.Entry, writer clientstate.Key, layout *filestate.Layout) bool {
	return entry.Layouts[writer] == layout && layout.HasWrite && entry.File.IsHeldBy(writer) &&
		(entry.ChangeCount > 0 || layout.LinuxGrant.NeedsServerWrites())
}

func (m *Manager) watchWriter(entry *filestate.Entry, writer clientstate.Key, layout *filestate.Layout) {
	for isRecallNeeded(entry, writer, layout) {
		grant := layout.LinuxGrant
		mirrors := m.flushes.QueryFlush(entry, grant)
		isCurrent := func() bool { return isRecallNeeded(entry, writer, layout) && layout.LinuxGrant == grant }
		isDue := isCurrent() && (layout.Returned != nil || m.isRecallDue(entry, writer, grant, mirrors))
		if isDue && isCurrent() && m.displaceWriter(entry, writer, layout, mirrors) {
			return
		}
		if !m.SleepUnlocked(entry, flushPollInterval) {
			return
		}
	}
}

// isRecallDue is Grant.IsRecallDue, but a host whose writes fail must also show that it runs. A stalled one has not read those replies,
// which the recall would cancel, so that a close could succeed. It may unlock entry meanwhile.
func (m *Manager) isRecallDue(entry *filestate.Entry, host clientstate.Key, grant *flushbarrier.Grant, mirrors flushbarrier.Mirrors) bool {
	if isDue := grant.IsRecallDue(time.Now(), mirrors); !isDue || !grant.NeedsRunningHost(time.Now(), mirrors) {
		return isDue
	}
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	ctx, cancel := context.WithTimeout(m.ctx, holdTimeout)
	defer cancel()
	for range pingCount {
		if !isCallbackAnswered(m.Sessions.PingClient(ctx, host)) {
			return false
		}
	}
	return true
}

// displaceWriter makes layout indirect if it can. Otherwise it starts the recall, and lets the file's plan revoke a writer that ignores it.
// It unlocks entry meanwhile, and returns false if it has done neither.
func (m *Manager) displaceWriter(entry *filestate.Entry, writer clientstate.Key, layout *filestate.Layout, mirrors flushbarrier.Mirrors) bool {
	if m.canBecomeIndirect(entry, layout, mirrors) {
		// A flush that began between the fences of two mirrors would cost a repair, and the recovered size could cover its holes.
		mirrors = m.sendFlushQueries(entry, layout.LinuxGrant, holdTimeout, true)
		if !isRecallNeeded(entry, writer, layout) || !m.canBecomeIndirect(entry, layout, mirrors) {
			return false
		}
		m.makeIndirect(entry, writer, layout)
		return true
	}
	m.startRecall(entry, writer, layout)
	if entry.File.EndExtendedHold() {
		m.Scheduler.Schedule(entry)
	}
	return true
}

// recallDuringCommit sends a deferred recall while writer waits for the reply to its LAYOUTCOMMIT.
// A program in fsync starts no flush, so a writer that syncs every write need not become idle.
func (m *Manager) recallDuringCommit(entry *filestate.Entry, writer clientstate.Key) {
	layout := entry.Layouts[writer]
	switch {
	case layout == nil:
		return
	case layout.IsRecallDeferred:
		mirrors := m.flushes.QueryFlush(entry, layout.LinuxGrant)
		if mirrors.HasUnfinishedFlush() || !isRecallNeeded(entry, writer, layout) {
			return
		}
		m.displaceWriter(entry, writer, layout, mirrors)
	case layout.LinuxGrant == nil || !layout.LinuxGrant.HasFilledQuota:
		return // At a full quota, a recall that has just been sent must precede the next flush too.
	}
	if layout.Returned == nil {
		return
	}
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	select {
	case <-layout.RecallAnswered:
	case <-time.After(holdTimeout):
	}
}
