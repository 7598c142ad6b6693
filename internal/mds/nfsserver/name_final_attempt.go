package nfsserver

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// After a refusalByName, Linux makes the final attempt of its call. If a concurrent call has cached the
// name meanwhile, that attempt is a LOOKUP and an OPEN by filehandle, whose refusal would reach the program.

// recordRefusedName follows the refusalByName of an OPEN of location.
func (h *nameHistory) recordRefusedName(now time.Time, client clientstate.Key, location namespace.Location) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	putRecent(h.finalAttemptDeadlines, observation{client, location}, now.Add(pathWalkTimeout))
}

// recordRevalidation follows a LOOKUP of location that has found file.
func (h *nameHistory) recordRevalidation(now time.Time, client clientstate.Key, location namespace.Location, file object.FileID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if deadline := h.finalAttemptDeadlines.Peek(observation{client, location}); now.Before(deadline) {
		putRecent(h.finalAttemptDeadlines, observation{client, namespace.Location{Directory: file}}, deadline)
	}
}

func (h *nameHistory) mayBeFinalAttempt(arrivalTime time.Time, client clientstate.Key, file object.FileID) bool {
	return arrivalTime.Before(h.finalAttemptDeadlines.Peek(observation{client, namespace.Location{Directory: file}}))
}
