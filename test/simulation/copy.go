package simulation

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// transfer models one copy on its target. Time passes between the read and the
// write of each block, and both check the copy's epoch.
type transfer struct {
	*world
	recovery.Copy
	source, target *store
	startTerm      uint64
	deadline       time.Duration
	sourceLength   uint64
	copiedCount    uint64
	// isDescending stands for chunks that overtake each other.
	isDescending bool
	respond      func(object.CopyResult, error)
}

func (w *world) startTransfer(planned recovery.Copy, term uint64, respond func(object.CopyResult, error)) {
	t := &transfer{
		world: w, Copy: planned, source: w.getStore(planned.Source.Store), target: w.getStore(planned.Target.Store),
		startTerm: term, deadline: w.now + planned.Budget, respond: respond,
		isDescending: w.LosesSourceOfTail && w.drawChance(50),
	}
	if source, _, isAdmitted := t.admitBoth(); isAdmitted {
		t.sourceLength = source.Length
		t.copyFrom(0)
	}
}

func (t *transfer) admit(s *store, location recovery.Location) (*storedObject, bool) {
	stored, err := s.admitAccess(location, fencing.Access{Mode: fencing.Copy, Epoch: t.Epoch})
	if err != nil {
		t.count("refused copy steps")
		t.respond(object.CopyResult{}, err)
	}
	return stored, err == nil
}

func (t *transfer) admitBoth() (source, target *storedObject, isAdmitted bool) {
	if source, isAdmitted = t.admit(t.source, t.Source); isAdmitted {
		target, isAdmitted = t.admit(t.target, t.Target)
	}
	return source, target, isAdmitted
}

func (t *transfer) needsBlock(source, target *storedObject, block uint64) bool {
	differs := source.blocks[block] != target.blocks[block] || (source.damaged | target.damaged).has(block)
	switch t.Mode {
	case object.CopyWrittenRanges:
		return source.written.has(block) && (differs || block >= target.Length)
	case object.CopyDamagedBlocks:
		return target.damaged.has(block)
	}
	return differs
}

func (t *transfer) getBlock(stepIndex uint64) uint64 {
	if t.isDescending {
		return t.sourceLength - 1 - stepIndex
	}
	return stepIndex
}

// copyFrom copies the next block from firstStepIndex on, or ends the copy.
func (t *transfer) copyFrom(firstStepIndex uint64) {
	source, target, isAdmitted := t.admitBoth()
	if !isAdmitted {
		return
	}
	for stepIndex := firstStepIndex; stepIndex < t.sourceLength; stepIndex++ {
		block := t.getBlock(stepIndex)
		if !t.needsBlock(source, target, block) {
			continue
		}
		if t.copiedCount > 0 && t.now >= t.deadline {
			t.count("copies cut short by their budget")
			t.finish(source, target, false)
			return
		}
		id, err := t.source.readBlock(source, block)
		if err == nil {
			delay := t.drawLatency() + t.drawDuration(400*time.Millisecond)
			t.schedule(delay, func() { t.target.runWhenAwake(func() { t.writeBlock(stepIndex, id) }) })
			return
		} else if t.Mode == object.CopyWrittenRanges {
			t.respond(object.CopyResult{}, err)
			return
		}
	}
	if t.Mode == object.CopyDifferences && target.Length != t.sourceLength {
		target.setState(fencing.State{MinimumEpoch: target.MinimumEpoch, Presence: fencing.Present, Length: t.sourceLength})
		t.target.current.sequence++
	}
	t.finish(source, target, true)
}

func (t *transfer) writeBlock(stepIndex uint64, id writeID) {
	block := t.getBlock(stepIndex)
	if t.startTerm != t.term {
		t.count("copies that outlive their metadata server")
	}
	target, isAdmitted := t.admit(t.target, t.Target)
	if !isAdmitted {
		return
	}
	if t.target.isFull {
		t.respond(object.CopyResult{}, errNoSpace)
		return
	}
	t.checkCopyWrite(t.Copy)
	if id != 0 || t.Mode == object.CopyWrittenRanges {
		target.State = target.ApplyWrite(t.Epoch, block+1)
	}
	target.setBlock(block, id)
	t.target.current.sequence++
	t.copiedCount++
	t.trace("store %d: copy %d writes block %d of object %d: %v", t.target.id, t.Epoch, block, target.serial, target.blocks)
	t.copyFrom(stepIndex + 1)
}

func (t *transfer) finish(source, target *storedObject, isFinished bool) {
	reply := object.CopyResult{
		IsFinished: isFinished, BytesCopied: t.copiedCount, Sequence: t.target.current.sequence,
		Source: source.getStatus(), Target: target.getStatus(),
	}
	t.target.sync()
	t.respond(reply, nil)
}
