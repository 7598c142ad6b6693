package simulation

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// driver performs the actions of the file, one at a time.
type driver struct {
	*metadataServer
	// waitID identifies the interruptible wait in progress, or is zero.
	waitID, lastWaitID int
}

// scheduleScan stands for the scans that follow a change of a server. There is no
// periodic scan, so a missing wake-up fails the liveness phase.
func (m *metadataServer) scheduleScan() {
	m.schedule(m.drawLatency(), func() {
		record := m.state.record
		isIndexed := record.Evidence != 0 || record.IsUnverified || len(record.Extras) > 0 || slices.ContainsFunc(record.Mirrors, func(mirror recovery.Mirror) bool {
			server := m.GetServer(mirror.Store)
			return server.State == recovery.ServerDead || server.IsDraining || server.RollbackEpoch > mirror.RollbackEpoch
		})
		if m.file != nil || isIndexed {
			m.loadFile().ObserveServers()
			m.scheduleDriver()
			m.unlockFile()
		}
	})
}

func (m *metadataServer) scheduleDriver() {
	switch {
	case m.driver != nil:
		m.driver.interruptWait()
	case m.file.NeedsPlan():
		m.driver = &driver{metadataServer: m}
		m.schedule(m.drawDuration(time.Millisecond), m.driver.runPlan)
	}
}

func (d *driver) wait(duration time.Duration) {
	d.lastWaitID++
	id := d.lastWaitID
	d.waitID = id
	d.schedule(duration, func() {
		if d.waitID == id {
			d.waitID = 0
			d.runPlan()
		}
	})
}

func (d *driver) interruptWait() {
	if d.waitID != 0 {
		d.waitID = 0
		d.schedule(0, d.runPlan)
	}
}

func (d *driver) runPlan() {
	if _, isDue := d.file.FindDuePause(); isDue && d.drawChance(20) {
		d.file.PostponePause(d.drawDuration(time.Second)) // for the pacer
	}
	action := d.file.Plan()
	if action.Blocker.Cause != recovery.NotBlocked {
		d.count(blockerNames[action.Blocker.Cause])
		d.trace("mds: %s (client %d, store %d)", blockerNames[action.Blocker.Cause], action.Blocker.Client, action.Blocker.Store)
	}
	if action.Blocker.Cause == recovery.BlockedByRevokedWrites && d.loss.store != nil {
		d.schedule(time.Second, d.acceptRevokedWrites)
	}
	if action.Blocker.Cause == recovery.BlockedByUnconfirmedMirrors && (d.loss.store != nil || d.HasUnrecordedRuns) {
		d.schedule(time.Second, d.acceptUnconfirmedMirrors)
	}
	d.flushEffects()
	switch action.Kind {
	case recovery.ActionNone:
		d.driver = nil
		d.wakeWaiters()
		d.unlockFile()
	case recovery.ActionWait:
		d.wait(max(0, action.Until.Sub(d.Now())))
	case recovery.ActionSync:
		d.waitDurable(func() {
			d.file.ApplySync(action)
			d.runPlan()
		})
	case recovery.ActionFence:
		d.runFences(action)
	case recovery.ActionCopy:
		if !action.Copy.IsUrgent && d.drawChance(20) {
			d.wait(d.drawDuration(200 * time.Millisecond)) // for a copy slot
		} else {
			d.runCopy(action.Copy)
		}
	}
}

// acceptRevokedWrites stands for the operator, who acts only after a real loss of data.
func (m *metadataServer) acceptRevokedWrites() {
	m.updateFile(func(file *recovery.File) {
		if file.AcceptRevokedWrites() {
			m.oracle.hasAcceptedLateWrites = true
		}
	})
}

// acceptUnconfirmedMirrors stands for the operator too. It accepts no revoked write, and exempts nothing from the oracle.
func (m *metadataServer) acceptUnconfirmedMirrors() {
	m.updateFile(func(file *recovery.File) { file.AcceptUnconfirmedMirrors() })
}

func (d *driver) runFences(action recovery.Action) {
	results, remainingCount := make([]recovery.FenceResult, len(action.Fences)), len(action.Fences)
	for index, fence := range action.Fences {
		d.checkFence(fence)
		d.sendFence(fence, func(result recovery.FenceResult) {
			results[index] = result
			if remainingCount--; remainingCount == 0 {
				d.file.ApplyFences(action, results, d.state.size)
				d.runPlan()
			}
		})
	}
}

func (d *driver) runCopy(planned recovery.Copy) {
	d.trace("mds: copy %d (%v) from store %d to store %d", planned.Epoch, planned.Mode, planned.Source.Store, planned.Target.Store)
	if err := d.file.StartCopy(planned); err != nil {
		d.fail("repair order", "StartCopy refused a planned copy: %v", err)
	}
	d.checkCopyStart(planned)
	d.sendCopy(planned, func(reply object.CopyResult, err error) {
		d.trace("mds: copy %d ends: finished %t, error %v", planned.Epoch, reply.IsFinished, err)
		d.isCopyRunning = false
		d.file.ApplyCopy(planned, reply, err)
		d.runPlan()
	})
}

var blockerNames = [...]string{
	recovery.BlockedByGrace:    "blocked by grace",
	recovery.BlockedByRecall:   "blocked by a recall",
	recovery.BlockedByServer:   "blocked by a server",
	recovery.BlockedByNoSource: "blocked without a source",
	recovery.BlockedByNoTarget: "blocked without a target",
	recovery.BlockedByDamage:   "blocked by damage",

	recovery.BlockedByRevokedWrites: "blocked by revoked writes",
	recovery.BlockedByFailedCopy:    "blocked by a failed copy",

	recovery.BlockedByUnconfirmedMirrors: "blocked by unconfirmed mirrors",
}
