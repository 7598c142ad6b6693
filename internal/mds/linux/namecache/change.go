package namecache

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// refusedChangePrefix starts the name in the observation of a RefuseChange.
const refusedChangePrefix = "///"

// RefuseChange reports whether a call such as truncate or unlink may have reached target through a removed name of one of pathFiles.
// Without a name, target is a file. After that refusal Linux looks up every component, and fails the call at a second one.
//
// Each removal therefore refuses one call for each target. Forgotten removals refuse only one in all,
// because a further restart would refuse the repetition of any call that is in progress.
func (h *History) RefuseChange(now time.Time, client clientstate.Key, target namespace.Location, pathFiles []object.FileID) (isRefused bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	targetRefusal := namespace.Location{Directory: target.Directory, Name: refusedChangePrefix + target.Name}
	if now.Sub(h.getObservationTime(client, targetRefusal)) < pathWalkTimeout {
		return false // This may be the repetition, which a further rename must not fail.
	}
	attempt := OpenAttempt{Client: client, IsWrite: true, ArrivalTime: now}
	for _, file := range pathFiles {
		history, found := h.historyByFile.Get(file)
		if !found {
			continue
		}
		for _, removal := range history.removals {
			refusal := targetRefusal
			if removal.isForgotten() {
				refusal = namespace.Location{Directory: file, Name: refusedChangePrefix}
			}
			isNew := removal.time.After(h.getObservationTime(client, refusal)) && !removal.time.After(now)
			if isNew && !hasExpiredName(attempt, removal) && h.mayUseName(attempt, removal) {
				putRecent(h.observationTimes, observation{client, refusal}, now)
				isRefused = true
			}
		}
	}
	if isRefused {
		putRecent(h.observationTimes, observation{client, targetRefusal}, now)
	}
	return isRefused
}
