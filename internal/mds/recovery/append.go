package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// PendingAppend is a range beyond the size that the size must not cover yet: an uncommitted append
// that needs several WRITEs, or a tail that some mirror may lack. It is zero if there is none.
//
// Invariant: a recovered size covers only bytes that every mirror is known to hold in full. Any
// mirror may yet become the source, and readers would then see the others change to zeros.
// A range that is still pending is removed before the next grant or truncate.
//
// A client sends the last WRITE of an append only after every mirror has acknowledged
// the others, so a mirror holds the whole append exactly if its length reaches End.
type PendingAppend struct {
	Offset, End uint64
	// MayBeAcknowledged means that the writer may count some of the range as final; see RemovedTails.
	MayBeAcknowledged bool
	// MayBeCopied means that a repair has planned a copy of the range. A copy skips damaged blocks and
	// writes chunks out of order, so a mirror's length now proves nothing without tailTracker.areCopiesWhole.
	MayBeCopied bool
}

// tailTracker decides how much of the mirrors' uncommitted tail the size may cover, and removes
// the rest. It maintains Record.PendingAppend and Record.RemovedTails.
type tailTracker struct {
	*fileState
	trust *mirrorTrust

	// areCopiesWhole means that no copy of the pending append has left a part of it on its target.
	areCopiesWhole bool
}

// AnnounceAppend records the holder's next append. fileSize already covers one
// that the holder only repeats, and which must therefore stay in the file.
func (t *tailTracker) AnnounceAppend(offset, end, fileSize uint64) {
	if offset >= fileSize {
		t.PendingAppend = PendingAppend{Offset: offset, End: end}
		t.markChanged()
	}
}

func (r *Record) hasPendingAppend() bool { return r.PendingAppend.End != 0 }

// HasAbandonedAppend reports whether there is a pending append that no client will complete.
func (t *tailTracker) HasAbandonedAppend() bool {
	return t.hasPendingAppend() && !t.HasIntent() && t.InterruptedWriter == 0
}

func (t *tailTracker) clearPendingAppend() {
	t.PendingAppend = PendingAppend{}
	t.markChanged()
}

// excludeTornAppend returns the size of a file whose source has the given length.
// The rest of that length is pending afterwards.
func (t *tailTracker) excludeTornAppend(length uint64) uint64 {
	mirroredLength, acknowledgedLimit := t.measureTail(length)
	pending := t.PendingAppend
	if mirroredLength >= pending.End {
		pending = PendingAppend{}
	} else {
		mirroredLength = min(mirroredLength, pending.Offset)
	}
	if acknowledgedLimit < pending.End {
		acknowledgedLimit = min(acknowledgedLimit, pending.Offset)
	}
	if mirroredLength < length {
		pending.Offset = mirroredLength
		pending.End = max(pending.End, length)
		pending.MayBeAcknowledged = pending.MayBeAcknowledged || mirroredLength < acknowledgedLimit
	}
	if pending != t.PendingAppend {
		t.PendingAppend = pending
		t.markChanged()
	}
	return mirroredLength
}

// measureTail compares a source of the given length with the mirrors of the latest layout. The bytes
// before mirroredLength are saved or on all of them. No write beyond acknowledgedLimit has reached them all.
func (t *tailTracker) measureTail(length uint64) (mirroredLength, acknowledgedLimit uint64) {
	mirroredLength = length
	acknowledgedLimit = length
	for _, mirror := range t.selectMirrors((*Mirror).ReceivesWrites) {
		// The status of an unfenced mirror is zero.
		knownLength := max(mirror.round.status.Length, t.round.recordedSize)
		// A suspect mirror may have acknowledged a write and then been rolled back.
		isConclusive := mirror.isFenced() && !mirror.IsSuspect
		if isConclusive {
			acknowledgedLimit = min(acknowledgedLimit, knownLength)
		}
		if isConclusive || !t.MayHaveSavedTail {
			mirroredLength = min(mirroredLength, knownLength)
		}
	}
	return mirroredLength, acknowledgedLimit
}

// prepareCopyOfPendingAppend precedes each CopyDifferences, whose result a restart can lose.
func (t *tailTracker) prepareCopyOfPendingAppend() {
	if t.hasPendingAppend() && !t.PendingAppend.MayBeCopied {
		t.PendingAppend.MayBeCopied = true
		t.areCopiesWhole = true
		t.markChanged()
	}
}

// checkCopyOfPendingAppend follows each CopyDifferences, even if its round has been reset.
func (t *tailTracker) checkCopyOfPendingAppend(reply object.CopyResult, err error) {
	if err != nil || reply.Target.Length > t.PendingAppend.Offset && !reply.Target.HasSameContent(reply.Source) {
		t.areCopiesWhole = false
	}
}

// removeTailBeforeCopy removes the uncommitted tail that a planned CopyWrittenRanges would add to its
// target, and reports whether there was one. That target can become the source even if the copy is
// interrupted, and its length would then cover part of an append.
func (t *tailTracker) removeTailBeforeCopy(planned Copy) bool {
	targetLength := t.findMirrorBySerial(planned.Target.Object.Serial).round.status.Length
	offset := max(targetLength, t.round.recordedSize)
	if planned.Mode != object.CopyWrittenRanges || t.MayHaveSavedTail || planned.Length <= offset {
		return false
	}
	if t.hasPendingAppend() {
		offset = min(offset, t.PendingAppend.Offset)
	}
	t.PendingAppend = PendingAppend{Offset: offset, End: planned.Length, MayBeAcknowledged: true}
	t.truncatePendingAppend()
	return true
}

// RemoveTornAppend truncates the mirrors to the start of a torn append, if there is one. It
// returns false if the append may still prove complete, because no source has been chosen.
func (t *tailTracker) RemoveTornAppend() bool {
	if !t.hasPendingAppend() {
		return true
	}
	if t.HasIntent() || t.Evidence != 0 && !t.round.hasSource() && !t.trust.isDataLost() {
		return false
	}
	t.truncatePendingAppend()
	return true
}

func (t *tailTracker) truncatePendingAppend() {
	if t.PendingAppend.MayBeAcknowledged {
		t.recordRemovedTail()
	}
	t.invalidateReaders()
	t.truncateMirrors(t.PendingAppend.Offset)
	t.clearPendingAppend()
}

// CanExtend reports whether a truncate may raise the size. A repair must first
// choose its source, because the new size could cover a tail that only some mirrors have.
func (t *tailTracker) CanExtend() bool {
	return t.Evidence == 0 || !t.IsUnverified || t.round.hasSource() || t.trust.isDataLost()
}

// getSourceLength returns the length of the repair's source, or object.NoTruncate if it has none.
func (t *tailTracker) getSourceLength() uint64 {
	if !t.round.hasSource() {
		return object.NoTruncate
	}
	return t.findMirrorBySerial(t.Source).round.status.Length
}

// trimMirrorsToSource removes the tails that the source lacks, and reports whether a grant need
// not wait for that. A shorter append would leave the rest of such a tail, which the loss of the source reveals.
func (t *tailTracker) trimMirrorsToSource() bool {
	length := t.getSourceLength()
	if t.findMirror(func(mirror *Mirror) bool { return mirror.round.status.Length > length }) != nil {
		t.truncateMirrors(length)
		return false
	}
	for _, mirror := range t.selectMirrors(func(mirror *Mirror) bool { return !mirror.isFenced() && mirror.TruncateLength > length }) {
		mirror.TruncateLength = length
		t.markChanged()
	}
	return true
}

// recoverSize makes the inode cover writes whose layout commit was lost.
func (t *tailTracker) recoverSize(length uint64) {
	if length = t.excludeTornAppend(length); length > t.round.recordedSize {
		t.effects.MinimumSize = length
	}
	t.MayHaveSavedTail = false
}
