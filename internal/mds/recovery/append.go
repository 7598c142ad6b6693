package recovery

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// PendingAppend is the range of an uncommitted append that needs several WRITEs, or that
// only some mirrors have. It is zero if there is none.
//
// Its client sends the last WRITE only after every mirror has acknowledged the others, so
// a source holds the whole append exactly if its length reaches End. Otherwise the append
// is torn: the size never covers it, and it is removed before the next grant or truncate.
type PendingAppend struct {
	Offset, End uint64
}

// AnnounceAppend records the holder's next append. fileSize already covers one
// that the holder only repeats, and which must therefore stay in the file.
func (f *File) AnnounceAppend(offset, end, fileSize uint64) {
	if offset >= fileSize {
		f.PendingAppend = PendingAppend{Offset: offset, End: end}
		f.markChanged()
	}
}

func (f *File) hasPendingAppend() bool { return f.PendingAppend.End != 0 }

// HasAbandonedAppend reports whether there is a pending append that no client will complete.
func (f *File) HasAbandonedAppend() bool {
	return f.hasPendingAppend() && !f.HasIntent() && f.InterruptedWriter == 0
}

func (f *File) clearPendingAppend() {
	f.PendingAppend = PendingAppend{}
	f.markChanged()
}

// excludeTornAppend returns the size of a file whose source has the given length.
//
// An append that one mirror lacks stays pending, because that mirror may yet become the source.
// Its client cannot count it as written, unless the mirror is suspect of a rollback.
func (f *File) excludeTornAppend(length uint64) uint64 {
	lacksAppend := func(mirror *Mirror) bool {
		return mirror.isFenced() && mirror.ReceivesWrites() && !mirror.IsSuspect && mirror.round.status.Length < f.PendingAppend.End
	}
	if f.hasPendingAppend() && length >= f.PendingAppend.End && f.findMirror(lacksAppend) == nil {
		f.clearPendingAppend()
	}
	f.withholdUnmirroredTail(length)
	if f.hasPendingAppend() {
		return min(length, f.PendingAppend.Offset)
	}
	return length
}

// withholdUnmirroredTail makes a pending append of the bytes before length that a complete mirror
// lacks. They are unsaved. If the size covered them and the source failed during its copy, readers
// would see them change to zeros, wholly or in part.
func (f *File) withholdUnmirroredTail(length uint64) {
	for _, mirror := range f.selectMirrors(func(mirror *Mirror) bool { return mirror.isFenced() && isCertainlyComplete(mirror) }) {
		offset := max(mirror.round.status.Length, f.round.recordedSize)
		if offset < length && (!f.hasPendingAppend() || offset < f.PendingAppend.Offset) {
			f.PendingAppend = PendingAppend{Offset: offset, End: max(length, f.PendingAppend.End)}
			// The tail can hold several writes. If it stayed pending under the next grant,
			// its removal could take one that every mirror has acknowledged by then.
			f.reservation.willRepeat = false
			f.markChanged()
		}
	}
}

// RemoveTornAppend truncates the mirrors to the start of a torn append, if there is one. It
// returns false if the append may still prove complete, because no source has been chosen.
//
// Clients do not learn of this as a truncate: it removes nothing that they count as written.
func (f *File) RemoveTornAppend() bool {
	if !f.hasPendingAppend() {
		return true
	}
	if f.HasIntent() || f.Evidence != 0 && !f.round.hasSource {
		return false
	}
	f.truncatePendingAppend()
	return true
}

// removePartlyCopiedAppend removes a pending append if a CopyDifferences with the given result may have
// extended its target to End without all the data. A copy skips damaged blocks and writes chunks out of order.
//
// The round may have been reset meanwhile. The append is still unsaved: it stayed
// pending at the choice of the copy's source, and no grant is made during a copy.
func (f *File) removePartlyCopiedAppend(reply object.CopyResult, err error) {
	if f.hasPendingAppend() && (err != nil || reply.Target.Length >= f.PendingAppend.End && !reply.Target.HasSameContent(reply.Source)) {
		f.truncatePendingAppend()
	}
}

func (f *File) truncatePendingAppend() {
	f.invalidateReaders()
	f.truncateMirrors(f.PendingAppend.Offset)
	f.clearPendingAppend()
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
