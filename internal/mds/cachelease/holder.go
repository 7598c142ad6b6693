package cachelease

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// holderID is never reused within a term, so the watches of a removed holder can stay until their eviction.
type holderID uint32

// holder is the lease and the stream of invalidations of one client.
type holder struct {
	id                   holderID
	client               clientstate.Key
	leaseExpiry          time.Time
	acknowledgedSequence uint64
	// unacknowledged is the end of the stream. After an overflow it starts later than
	// acknowledgedSequence, and that gap makes the client discard its whole cache.
	unacknowledged coherence.Invalidations
	// latestDeadline is the value that leaseExpiry had at the latest invalidation.
	latestDeadline time.Time
}

func (h *holder) getLatestWait() Wait {
	return Wait{holder: h, sequence: h.unacknowledged.End.Sequence, deadline: h.latestDeadline}
}

func (h *holder) appendInvalidation(subject coherence.Subject) Wait {
	queue := &h.unacknowledged
	if subject == coherence.NewBoundarySubject(subject.File) {
		queue.Subjects = nil
		queue.End.Sequence++ // The gap exists even if the client has applied all earlier invalidations.
	} else if len(queue.Subjects) == coherence.MaxInvalidationCount {
		queue.Subjects = nil
	}
	queue.Subjects = append(queue.Subjects, subject)
	queue.End.Sequence++
	h.latestDeadline = h.leaseExpiry
	return h.getLatestWait()
}

func (h *holder) acknowledgePosition(applied coherence.Position) {
	queue := &h.unacknowledged
	if applied.StreamID != queue.End.StreamID || applied.Sequence > queue.End.Sequence {
		return
	}
	h.acknowledgedSequence = max(h.acknowledgedSequence, applied.Sequence)
	if start := queue.GetStartSequence(); applied.Sequence > start {
		queue.Subjects = queue.Subjects[applied.Sequence-start:]
	}
}

func (h *holder) copyUnacknowledged(maxCount int) coherence.Invalidations {
	prefix := h.unacknowledged
	count := min(len(prefix.Subjects), maxCount)
	prefix.End.Sequence = prefix.GetStartSequence() + uint64(count)
	prefix.Subjects = slices.Clone(prefix.Subjects[:count])
	return prefix
}
