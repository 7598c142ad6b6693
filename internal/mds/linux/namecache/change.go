package namecache

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// refusedChangePrefix starts the name in the observation of a RefuseChange. Its directory is that of the target, or 0 for the client's latest one.
	refusedChangePrefix = "///"
	// staleHandleName is the name in the observation of a RecordStaleHandle.
	staleHandleName = "/stale"
	// directoryLookupName is the name in the observation of a RecordDirectoryLookup.
	directoryLookupName = "/lookup"
	// repeatedCallTimeout exceeds the time in which an overloaded host walks a path again and repeats its call.
	repeatedCallTimeout = 15 * time.Second
)

// RecordStaleHandle records that client has used the handle of a file that no longer exists.
func (h *History) RecordStaleHandle(now time.Time, client clientstate.Key) {
	h.RecordObservation(now, client, namespace.Location{Name: staleHandleName})
}

// RecordDirectoryLookup records that client has reached directory by a name.
func (h *History) RecordDirectoryLookup(now time.Time, client clientstate.Key, directory object.FileID) {
	h.RecordObservation(now, client, namespace.Location{Directory: directory, Name: directoryLookupName})
}

// RefuseChange reports whether a call such as truncate or unlink may have reached target through a removed name of one of pathFiles.
// Without a name, target is a file. After NFS4ERR_STALE, Linux looks up every component, and fails the call at a second one.
//
// Each removal therefore refuses one call for each target, and no call that has just had that status. Forgotten
// removals refuse only one in all, because a further restart would refuse the repetition of any call that is in progress.
func (h *History) RefuseChange(now time.Time, client clientstate.Key, target namespace.Location, pathFiles []object.FileID) bool {
	return h.refuseChange(now, client, target, pathFiles, true)
}

// RefuseRename is RefuseChange without the forgotten removals. Their refusal would fail a call that was refused before the restart.
func (h *History) RefuseRename(now time.Time, client clientstate.Key, target namespace.Location, pathFiles []object.FileID) bool {
	return h.refuseChange(now, client, target, pathFiles, false)
}

func (h *History) refuseChange(now time.Time, client clientstate.Key, target namespace.Location, pathFiles []object.FileID, includesForgotten bool) (isRefused bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	getAge := func(location namespace.Location) time.Duration {
		return now.Sub(h.getObservationTime(client, location))
	}
	targetRefusal := namespace.Location{Directory: target.Directory, Name: refusedChangePrefix + target.Name}
	latestRefusal := namespace.Location{Name: refusedChangePrefix}
	staleHandleAge := getAge(namespace.Location{Name: staleHandleName})
	var refusals []namespace.Location
	for _, file := range pathFiles {
		dueRefusals, removalTime := h.listDueRefusals(now, client, file, targetRefusal, includesForgotten)
		if refusals = append(refusals, dueRefusals...); len(dueRefusals) == 0 || getAge(targetRefusal) < pathWalkTimeout {
			continue
		}
		hasLookup := func(location namespace.Location, timeout time.Duration) bool {
			return getAge(location) < min(timeout, now.Sub(removalTime))
		}
		lookup := namespace.Location{Directory: file, Name: directoryLookupName}
		if target == (namespace.Location{Directory: file}) {
			lookup = target
		}
		// The repetition of a call for another target looks up the file that has replaced it. A relative path omits the upper directories.
		isResolved := min(staleHandleAge, getAge(latestRefusal)) < repeatedCallTimeout && hasLookup(lookup, repeatedCallTimeout)
		mayBeRelative := staleHandleAge < pathWalkTimeout && hasLookup(target, pathWalkTimeout)
		isRefused = isRefused || !isResolved && !mayBeRelative
	}
	if isRefused {
		refusals = append(refusals, targetRefusal, latestRefusal)
	}
	// An exempt call counts too, because it may be told to wait for longer than its exemption lasts.
	for _, refusal := range refusals {
		putRecent(h.observationTimes, observation{client, refusal}, now)
	}
	return isRefused
}

// listDueRefusals returns the location of a refusal's observation for each removal of a name of file that has yet to cause one.
// latestTime is that of the latest such removal that is not forgotten.
func (h *History) listDueRefusals(
	now time.Time, client clientstate.Key, file object.FileID, targetRefusal namespace.Location, includesForgotten bool,
) (refusals []namespace.Location, latestTime time.Time) {
	history, found := h.historyByFile.Get(file)
	if !found {
		return nil, latestTime
	}
	attempt := OpenAttempt{Client: client, IsWrite: true, ArrivalTime: now}
	for _, removal := range history.removals {
		refusal := targetRefusal
		if removal.isForgotten() {
			refusal = namespace.Location{Directory: file, Name: refusedChangePrefix}
		}
		isNew := removal.time.After(h.getObservationTime(client, refusal)) && !removal.time.After(now)
		if isNew && (includesForgotten || !removal.isForgotten()) && !hasExpiredName(attempt, removal) && h.mayUseName(attempt, removal) {
			if refusals = append(refusals, refusal); !removal.isForgotten() && removal.time.After(latestTime) {
				latestTime = removal.time
			}
		}
	}
	return refusals, latestTime
}
