package simulation

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// scheduleClones clones the file at random times of the fault phase.
func (w *world) scheduleClones() {
	w.schedule(w.drawDuration(200*time.Millisecond), func() {
		if w.mds != nil {
			w.mds.updateFile(w.mds.stageClone)
		}
		if w.isFaulty {
			w.scheduleClones()
		}
	})
}

func (m *metadataServer) stageClone(source *recovery.File) {
	plan, err := source.PlanClone(m.state.size)
	if err != nil {
		m.count("postponed clones")
		return
	}
	target := recovery.NewFile(fileID+1, recovery.Record{MirrorCount: source.MirrorCount}, m, &recovery.DefaultTiming)
	staged, _ := target.StageClone(plan) // A new file never waits.
	m.schedule(m.drawLatency(), func() {
		m.updateFile(func(source *recovery.File) { m.completeClone(source, target, staged) })
	})
}

// completeClone is one step, because the source is locked during its calls. The repair of target is that of any file, and is not run.
func (m *metadataServer) completeClone(source, target *recovery.File, staged []recovery.Location) {
	plan, err := source.PlanClone(m.state.size)
	if err != nil {
		return
	}
	fences := plan.ListFences(staged)
	results := make([]recovery.FenceResult, len(fences))
	cloneByStore := map[object.StoreID]storedObject{}
	for index, fence := range fences {
		s := m.getStore(fence.Store)
		if s.isPartitionedFromMDS || s.checkHeader(control.Header{Term: m.term, Boot: fence.Boot}) != nil {
			results[index].Err = errTimeout
			continue
		}
		cloned := *s.current.getObject(fence.CloneSource.Serial)
		cloned.setState(fencing.State{Presence: fencing.Present, Length: min(cloned.Length, fence.TruncateLength)})
		cloneByStore[s.id], results[index] = cloned, recovery.FenceResult{Status: cloned.getStatus(), Prefix: object.NewWholePrefix(fence.Epoch)}
	}
	outcome, err := target.EvaluateClone(plan, fences, results, 1)
	if err != nil {
		m.count("failed clones")
		return
	}
	target.CompleteClone(outcome)
	m.checkClone(&target.Record, cloneByStore)
}

// checkClone verifies that the complete mirrors of a clone are identical and have all saved data, and that any other is evidence.
func (m *metadataServer) checkClone(record *recovery.Record, cloneByStore map[object.StoreID]storedObject) {
	complete := slices.DeleteFunc(slices.Clone(record.Mirrors), func(mirror recovery.Mirror) bool { return !mirror.IsComplete() })
	if len(record.Mirrors) > 0 && len(complete) != int(record.MirrorCount) && record.Evidence == 0 {
		m.fail("verdict", "clone %v", describeRecord(record))
	}
	if len(complete) < len(record.Mirrors) {
		m.count("clones with differing objects")
	}
	for _, mirror := range complete {
		m.count("checked clones")
		cloned := cloneByStore[mirror.Store]
		if !record.IsUnverified && cloned.getStatus().Digest != record.Digest {
			m.fail("identical", "store %d holds %v for the clone %v", mirror.Store, cloned.blocks, describeRecord(record))
		}
		for block := range m.state.size {
			m.checkNotLate(cloned.blocks[block])
			// The clone's record follows every truncate of m.state in the log, so it never exists without them.
			actual := version{epoch: m.state.truncateEpochs[block]}
			floor := m.getFloorAfterTruncate(block, actual.epoch)
			if id := cloned.blocks[block]; id != 0 {
				actual = m.getVersion(block, id)
			}
			if actual.isBefore(floor) {
				m.fail("no saved byte lost", "block %d of the clone on store %d has version %v, expected at least %v", block, mirror.Store, actual, floor)
			}
		}
	}
}
