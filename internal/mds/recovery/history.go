package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxHistoryLength is the number of events that a file keeps.
const maxHistoryLength = 32

// EventKind is a step of a repair.
type EventKind uint32

const (
	// EventEvidence records a reason for repair; Value is the Evidence.
	EventEvidence EventKind = iota
	// EventFence records a fence on Store; Value is its epoch.
	EventFence
	// EventRelease records the end of the write intent.
	EventRelease
	// EventSource records the choice of Store as the source.
	EventSource
	// EventCopy records a copy to Store; Value is the number of bytes.
	EventCopy
	// EventResume records a grant between two pauses.
	EventResume
	// EventVerified records the end of the repair; Value is the length of the mirrors.
	EventVerified
	// EventAccept records that the operator accepted the revoked writes on Store.
	EventAccept
)

func (k EventKind) String() string {
	return [...]string{"evidence", "fence", "release", "source", "copy", "resume", "verified", "accept"}[k]
}

// Event is an entry of a file's repair history, which is kept for operators only.
type Event struct {
	UnixNanoseconds int64
	Kind            EventKind
	Store           object.StoreID
	Value           uint64
}

// recordEvent appends event to the history. Consecutive copies to one server merge.
func (s *fileState) recordEvent(event Event) {
	event.UnixNanoseconds = s.environment.Now().UnixNano()
	if last := len(s.History) - 1; last >= 0 && event.Kind == EventCopy &&
		s.History[last].Kind == EventCopy && s.History[last].Store == event.Store {
		event.Value += s.History[last].Value
		s.History = s.History[:last]
	}
	if len(s.History) == maxHistoryLength {
		s.History = slices.Delete(s.History, 0, 1)
	}
	s.History = append(s.History, event)
	s.markChanged()
}
