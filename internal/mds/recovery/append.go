package recovery

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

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
	// writes chunks out of order, so a mirror's length now proves nothing without File.areCopiesWhole.
	MayBeCopied bool
}

// AnnounceAppend records the holder's next append. fileSize already covers one
// that the holder only repeats, and which must therefore stay in the file.
func (f *File) AnnounceAppend(offset, end, fileSize uint64) {
	if offset >= fileSize {
		f.PendingAppend = PendingAppend{Offset: offset, End: end}
		f.markChanged()
	}
}

func (r *Record) hasPendingAppend() bool { return r.PendingAppend.End != 0 }

// HasAbandonedAppend reports whether there is a pending append that no client will complete.
func (f *File) HasAbandonedAppend() bool {
	return f.hasPendingAppend() && !f.HasIntent() && f.InterruptedWriter == 0
}

func (f *File) clearPendingAppend() {
	f.PendingAppend = PendingAppend{}
	f.markChanged()
}

// excludeTornAppend returns the size of a file whose source has the given length.
// The rest of that length is pending afterwards.
func (f *File) excludeTornAppend(length uint64) uint64 {
	mirroredLength, acknowledgedLimit := f.measureTail(length)
	pending := f.PendingAppend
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
	if pending != f.PendingAppend {
		f.PendingAppend = pending
		f.markChanged()
	}
	return mirroredLength
}

// measureTail compares a source of the given length with the mirrors of the latest layout. The bytes
// before mirroredLength are saved or on all of them. No write beyond acknowledgedLimit has reached them all.
func (f *File) measureTail(length uint64) (mirroredLength, acknowledgedLimit uint64) {
	mirroredLength = length
	acknowledgedLimit = length
	for _, mirror := range f.selectMirrors((*Mirror).ReceivesWrites) {
		// The status of an unfenced mirror is zero.
		knownLength := max(mirror.round.status.Length, f.round.recordedSize)
		// A suspect mirror may have acknowledged a write and then been rolled back.
		isConclusive := mirror.isFenced() && !mirror.IsSuspect
		if isConclusive {
			acknowledgedLimit = min(acknowledgedLimit, knownLength)
		}
		if isConclusive || !f.MayHaveSavedTail {
			mirroredLength = min(mirroredLength, knownLength)
		}
	}
	return mirroredLength, acknowledgedLimit
}

// mustRemovePendingAppend reports whether a repair must remove the pending append before its next
// step: a copy may have torn it, or its writer is about to repeat it. The range can hold
// several writes, so a removal after that writer's next grant could take one that it counts as final.
func (f *File) mustRemovePendingAppend() bool {
	mayBeTorn := f.PendingAppend.MayBeCopied && !f.areCopiesWhole
	return mayBeTorn || f.hasPendingAppend() && f.round.hasSource && f.reservation.willRepeat
}

// prepareCopyOfPendingAppend precedes each CopyDifferences, whose result a restart can lose.
func (f *File) prepareCopyOfPendingAppend() {
	if f.hasPendingAppend() && !f.PendingAppend.MayBeCopied {
		f.PendingAppend.MayBeCopied = true
		f.areCopiesWhole = true
		f.markChanged()
	}
}

// checkCopyOfPendingAppend follows each CopyDifferences, even if its round has been reset.
func (f *File) checkCopyOfPendingAppend(reply object.CopyResult, err error) {
	if err != nil || reply.Target.Length > f.PendingAppend.Offset && !reply.Target.HasSameContent(reply.Source) {
		f.areCopiesWhole = false
	}
}

// removeTailBeforeCopy removes the uncommitted tail that a planned CopyWrittenRanges would add to its
// target, and reports whether there was one. That target can become the source even if the copy is
// interrupted, and its length would then cover part of an append.
func (f *File) removeTailBeforeCopy(planned Copy) bool {
	targetLength := f.findMirrorBySerial(planned.Target.Object.Serial).round.status.Length
	offset := max(targetLength, f.round.recordedSize)
	if planned.Mode != object.CopyWrittenRanges || f.MayHaveSavedTail || planned.Length <= offset {
		return false
	}
	if f.hasPendingAppend() {
		offset = min(offset, f.PendingAppend.Offset)
	}
	f.PendingAppend = PendingAppend{Offset: offset, End: planned.Length, MayBeAcknowledged: true}
	f.truncatePendingAppend()
	return true
}

// RemoveTornAppend truncates the mirrors to the start of a torn append, if there is one. It
// returns false if the append may still prove complete, because no source has been chosen.
func (f *File) RemoveTornAppend() bool {
	if !f.hasPendingAppend() {
		return true
	}
	if f.HasIntent() || f.Evidence != 0 && !f.round.hasSource && !f.isDataLost() {
		return false
	}
	f.truncatePendingAppend()
	return true
}

func (f *File) truncatePendingAppend() {
	if f.PendingAppend.MayBeAcknowledged {
		f.recordRemovedTail()
	}
	f.invalidateReaders()
	f.truncateMirrors(f.PendingAppend.Offset)
	f.clearPendingAppend()
}

// CanExtend reports whether a truncate may raise the size. A repair must first
// choose its source, because the new size could cover a tail that only some mirrors have.
func (f *File) CanExtend() bool {
	return f.Evidence == 0 || !f.IsUnverified || f.round.hasSource || f.isDataLost()
}

// getSourceLength returns the length of the repair's source, or object.NoTruncate if it has none.
func (f *File) getSourceLength() uint64 {
	if !f.round.hasSource {
		return object.NoTruncate
	}
	return f.findMirrorBySerial(f.Source).round.status.Length
}

// trimMirrorsToSource removes the tails that the source lacks, and reports whether a grant need
// not wait for that. A shorter append would leave the rest of such a tail, which the loss of the source reveals.
func (f *File) trimMirrorsToSource() bool {
	length := f.getSourceLength()
	if f.findMirror(func(mirror *Mirror) bool { return mirror.round.status.Length > length }) != nil {
		f.truncateMirrors(length)
		return false
	}
	for _, mirror := range f.selectMirrors(func(mirror *Mirror) bool { return !mirror.isFenced() && mirror.TruncateLength > length }) {
		mirror.TruncateLength = length
		f.markChanged()
	}
	return true
}

// resolvePendingAppend reports whether client's next grant need not wait for a pending append.
func (f *File) resolvePendingAppend(client clientstate.Key) bool {
	if f.InterruptedWriter == client && f.reservation.willRepeat {
		return true // It writes the same bytes again, so the append can stay pending.
	}
	if f.hasPendingAppend() && f.IsHeldBy(client) {
		// A restart has interrupted the append, and its removal needs a file without an intent.
		f.holder = holderRevoked
		f.reserveNextGrant(client)
	}
	return f.RemoveTornAppend()
}

// RecordRefusal records that client was refused a grant for good, and so discards its unfinished writes.
func (f *File) RecordRefusal(client clientstate.Key) {
	if f.InterruptedWriter == client {
		f.reservation.willRepeat = false
		f.notBefore = time.Time{}
	}
}
