package nfsserver

import (
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/lru"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// nameHistoryLength is the number of removals that each map of a nameHistory holds.
	nameHistoryLength = 1 << 15
	// maxRemovalCount limits the removals that are remembered for one file.
	maxRemovalCount = 4
	// cachedNameTimeout is Linux's default acdirmax, the longest time for which it trusts a name.
	cachedNameTimeout = time.Minute
	// pathWalkTimeout exceeds the time between two requests of one open call.
	pathWalkTimeout = 2 * time.Second
	// listingName is the name in the observation of a READDIR.
	listingName = "/"
)

// nameHistory decides which names a Linux host may still have cached after their removal. It is safe for concurrent use.
type nameHistory struct {
	mutex sync.Mutex
	// Directories have their own map, so that a removal of many files evicts none.
	directoryRemovals, otherRemovals *lru.Map[namespace.Location, nameRemoval]
	historyByFile                    *lru.Map[object.FileID, *fileHistory]
	observationTimes                 *lru.Map[observation, time.Time]
}

// nameRemoval says that client has removed, replaced or renamed the file at location.
type nameRemoval struct {
	client   clientstate.Key
	location namespace.Location
	time     time.Time
}

// fileHistory holds the recent removals of a file's names.
type fileHistory struct {
	removals []nameRemoval
	// deadlineByClient holds the times after which no call can be using one of those names.
	deadlineByClient map[clientstate.Key]time.Time
	// refusalByClient is used for a directory instead.
	refusalByClient map[clientstate.Key]pathRefusal
}

// observation says that client has resolved location. Without a name, it has got the
// attributes of that directory, or has reached that regular file by any name.
type observation struct {
	client   clientstate.Key
	location namespace.Location
}

func newNameHistory() *nameHistory {
	return &nameHistory{
		directoryRemovals: lru.NewMap[namespace.Location, nameRemoval](nameHistoryLength),
		otherRemovals:     lru.NewMap[namespace.Location, nameRemoval](nameHistoryLength),
		historyByFile:     lru.NewMap[object.FileID, *fileHistory](nameHistoryLength),
		observationTimes:  lru.NewMap[observation, time.Time](4 * nameHistoryLength),
	}
}

func putRecent[K comparable, V any](entries *lru.Map[K, V], key K, value V) {
	entries.Put(key, value, 1)
	if excess, found := entries.FindExcess(); found {
		entries.Remove(excess)
	}
}

func (h *nameHistory) selectRemovals(isDirectory bool) *lru.Map[namespace.Location, nameRemoval] {
	if isDirectory {
		return h.directoryRemovals
	}
	return h.otherRemovals
}

func (h *nameHistory) recordRemoval(removal nameRemoval, file namespace.TypedID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	putRecent(h.selectRemovals(file.Type == namespace.TypeDirectory), removal.location, removal)
	history := &fileHistory{removals: []nameRemoval{removal}}
	if old, found := h.historyByFile.Get(file.ID); found {
		history.removals = append(history.removals, old.removals[:min(len(old.removals), maxRemovalCount-1)]...)
	}
	putRecent(h.historyByFile, file.ID, history)
}

func (h *nameHistory) recordObservation(now time.Time, client clientstate.Key, location namespace.Location) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	putRecent(h.observationTimes, observation{client, location}, now)
}

func (h *nameHistory) getObservationTime(client clientstate.Key, location namespace.Location) time.Time {
	observationTime, _ := h.observationTimes.Get(observation{client, location})
	return observationTime
}

func (h *nameHistory) hasSeenName(client clientstate.Key, location namespace.Location) bool {
	listing := namespace.Location{Directory: location.Directory, Name: listingName}
	return !h.getObservationTime(client, location).IsZero() || !h.getObservationTime(client, listing).IsZero()
}

// mayExpectOtherType reports whether client may take a file of fileType at location for a directory, or the reverse.
func (h *nameHistory) mayExpectOtherType(client clientstate.Key, location namespace.Location, fileType namespace.FileType) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	removal, found := h.selectRemovals(fileType != namespace.TypeDirectory).Get(location)
	return found && removal.client != client && !h.getObservationTime(client, location).After(removal.time)
}

// openVerdict is the answer to an OPEN by filehandle.
type openVerdict int

const (
	verdictUnknown openVerdict = iota
	verdictAccept
	verdictRefuse
	verdictWait
)

// openAttempt is an OPEN by filehandle.
type openAttempt struct {
	client              clientstate.Key
	file                object.FileID
	isWrite, isUnlinked bool
	arrivalTime         time.Time
}

// judgeOpen refuses an OPEN that may come from a removed name. Linux then discards that name and resolves it again.
// A call that used /proc repeats the OPEN instead, which looks like that of a concurrent call. Further OPENs therefore
// wait for pathWalkTimeout, and are refused only if the host has resolved a name. Their repetitions then succeed.
func (h *nameHistory) judgeOpen(now time.Time, attempt openAttempt) openVerdict {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	history, found := h.historyByFile.Get(attempt.file)
	if !found {
		return verdictUnknown
	}
	client := attempt.client
	deadline, hasDeadline := history.deadlineByClient[client]
	if hasDeadline && attempt.arrivalTime.After(deadline) || !h.mayUseAnyName(attempt, history) {
		return verdictAccept
	}
	hasResolved := slices.ContainsFunc(history.removals, func(removal nameRemoval) bool {
		return h.getObservationTime(client, removal.location).After(removal.time)
	})
	if !hasDeadline {
		if history.deadlineByClient == nil {
			history.deadlineByClient = map[clientstate.Key]time.Time{}
		}
		deadline = now.Add(pathWalkTimeout)
		history.deadlineByClient[client] = deadline
	}
	switch {
	case !hasDeadline && !hasResolved:
		return verdictRefuse
	case now.Before(deadline):
		return verdictWait
	case hasResolved || h.getObservationTime(client, namespace.Location{Directory: attempt.file}).After(deadline.Add(-pathWalkTimeout)):
		return verdictRefuse
	}
	return verdictAccept
}

// pathRefusal is a step towards a new walk of a path. After the refusal of an OPEN by filehandle, Linux opens
// the file by its name in the cached directory. After that refusal it resolves every component, and accepts no third.
type pathRefusal int

const (
	refusalByHandle pathRefusal = iota + 1
	refusalByName
)

// refusePath reports whether step is due for an OPEN below the directory attempt.file, and records it.
func (h *nameHistory) refusePath(attempt openAttempt, step pathRefusal) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	history, found := h.historyByFile.Get(attempt.file)
	if !found || history.refusalByClient[attempt.client] >= step || !h.mayUseAnyName(attempt, history) {
		return false
	}
	if history.refusalByClient == nil {
		history.refusalByClient = map[clientstate.Key]pathRefusal{}
	}
	history.refusalByClient[attempt.client] = step
	return true
}

func (h *nameHistory) mayUseAnyName(attempt openAttempt, history *fileHistory) bool {
	return slices.ContainsFunc(history.removals, func(removal nameRemoval) bool { return h.mayUseName(attempt, removal) })
}

func (h *nameHistory) mayUseName(attempt openAttempt, removal nameRemoval) bool {
	if removal.client == attempt.client || !attempt.isUnlinked && attempt.arrivalTime.Sub(removal.time) > cachedNameTimeout+pathWalkTimeout {
		return false
	}
	// Concurrent calls with a valid name can be refused twice, and then fail. Only a possible loss of data justifies that.
	namedTime := h.getObservationTime(attempt.client, namespace.Location{Directory: attempt.file})
	if !attempt.isWrite && namedTime.After(removal.time) || !namedTime.IsZero() && !h.hasSeenName(attempt.client, removal.location) {
		return false
	}
	return !slices.ContainsFunc([]namespace.Location{removal.location, {Directory: removal.location.Directory}}, func(location namespace.Location) bool {
		observationTime := h.getObservationTime(attempt.client, location)
		return observationTime.After(removal.time) && attempt.arrivalTime.Sub(observationTime) > pathWalkTimeout
	})
}
