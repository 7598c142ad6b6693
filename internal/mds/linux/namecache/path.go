package namecache

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
)

// PathRefusal is a step towards a new walk of a path. After the refusal of an OPEN by filehandle, Linux opens
// the file by its name in the cached directory. After that refusal it resolves every component, and accepts no third.
type PathRefusal int

const (
	RefusalByHandle PathRefusal = iota + 1
	RefusalByName
)

// RefusePath reports whether step is due for an OPEN below the directory attempt.File, and records it.
func (h *History) RefusePath(attempt OpenAttempt, step PathRefusal) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	history, found := h.historyByFile.Get(attempt.File)
	if !found || history.refusalByClient[attempt.Client] >= step {
		return false
	}
	isDue := h.mayUseAnyName(attempt, history)
	if !isDue {
		// The walk after another directory's refusal replaces the observation that has shown this, and precedes a final attempt.
		step = RefusalByName
	}
	if history.refusalByClient == nil {
		history.refusalByClient = map[clientstate.Key]PathRefusal{}
	}
	history.refusalByClient[attempt.Client] = step
	return isDue
}

// RecordRefusedName follows the RefusalByName of an OPEN of location.
func (h *History) RecordRefusedName(now time.Time, client clientstate.Key, location namespace.Location) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	putRecent(h.refusedNameTimes, observation{client, location}, now)
}

// takeRefusedName reports whether a LOOKUP is the first after RecordRefusedName, which the call's final attempt follows.
func (h *History) takeRefusedName(now time.Time, client clientstate.Key, location namespace.Location) bool {
	refusalTime, found := h.refusedNameTimes.Remove(observation{client, location})
	return found && now.Sub(refusalTime) < pathWalkTimeout
}
