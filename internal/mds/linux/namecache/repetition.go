package namecache

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A refused call that has used a removed name continues with a failed lookup, or with an OPEN for writing of
// a name or of another file. A call through a bind mount or /proc has no name, and repeats the same OPEN twice.

// namedOpenName is the name in the observation of an OPEN for writing by name. Its directory is the file, or 0 after an error.
const namedOpenName = "//"

// RecordNamedOpen records an OPEN for writing by name that has reached file, which is 0 after an error.
func (h *History) RecordNamedOpen(now time.Time, client clientstate.Key, file object.FileID) {
	h.RecordObservation(now, client, namespace.Location{Directory: file, Name: namedOpenName})
}

// TakePrecedingRefusal is called for each OPEN for writing and each failed lookup of client.
// It returns the round that has refused an OPEN for writing of client since the previous call, or nil.
func (h *History) TakePrecedingRefusal(client clientstate.Key) *RefusalRound {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	round, _ := h.precedingRefusals.Remove(client)
	return round
}

// isUnnamedRepetition reports whether the waiter attempt directly followed the first refusal of its round,
// and no other OPEN since then can have continued the refused call by a valid name or ended it with an error.
func (h *History) isUnnamedRepetition(attempt OpenAttempt) bool {
	round := attempt.round
	hasNamedOpen := func(file object.FileID) bool {
		return h.getObservationTime(attempt.Client, namespace.Location{Directory: file, Name: namedOpenName}).After(round.getStartTime())
	}
	return attempt.PrecedingRefusal == round && round.writeWaiterCount == 1 && !hasNamedOpen(attempt.File) && !hasNamedOpen(0)
}

func (r *RefusalRound) getStartTime() time.Time { return r.deadline.Add(-pathWalkTimeout) }

// hasLostDirectory reports whether the directory of removal has been removed since. A refused call
// that is relative to it then ends without a lookup, so that the next call would look like its repetition.
func (h *History) hasLostDirectory(removal nameRemoval) bool {
	history := h.historyByFile.Peek(removal.location.Directory)
	return history != nil && !history.isMoved && !history.removals[0].time.Before(removal.time)
}

// RecordMove follows the RecordRemoval of the source of a rename.
func (h *History) RecordMove(file object.FileID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if history := h.historyByFile.Peek(file); history != nil {
		history.isMoved = true
	}
}
