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
	// nameCreator is the client in the observation that records the creation of a name.
	nameCreator clientstate.Key = 0
)

// firstObservation is the location under which the time of a client's first observation is stored.
var firstObservation = namespace.Location{Name: listingName}

// nameHistory decides which names a Linux host may still have cached after their removal. It is safe for concurrent use.
type nameHistory struct {
	mutex sync.Mutex
	// Directories have their own map, so that a removal of many files evicts none.
	directoryRemovals, otherRemovals *lru.Map[namespace.Location, nameRemoval]
	historyByFile                    *lru.Map[object.FileID, *fileHistory]
	observationTimes                 *lru.Map[observation, time.Time]
	precedingRefusals                *lru.Map[clientstate.Key, *refusalRound]
	// refusedNameTimes holds the names whose next LOOKUP is refused.
	refusedNameTimes *lru.Map[observation, time.Time]
}

// nameRemoval says that client has removed, replaced or renamed the file at location.
// Without a client and a location, it stands for forgotten removals up to time.
type nameRemoval struct {
	client   clientstate.Key
	location namespace.Location
	time     time.Time
}

func (r nameRemoval) isForgotten() bool { return r.client == 0 }

// refusalRound is the refusal of one OPEN by filehandle, with the OPENs that wait for its outcome.
type refusalRound struct {
	deadline time.Time
	// removalCount is that of the fileHistory at the start of the round.
	removalCount uint32
	// expiryTime is when the host's last call with a removed name has arrived. It is zero while that is unknown.
	expiryTime time.Time
	// hasLookup means that the host has reached the file by a name since, which ends the first refused call.
	hasLookup, hasWaiter, hasJudgedWaiter, hasRefusedWaiter bool
	// isUnnamed means that the round has refused only one call for writing, twice, and that this call has no name.
	isUnnamed        bool
	writeWaiterCount int
	// exemptionTime is that of the latest OPEN that was accepted as a possible repetition.
	exemptionTime time.Time
	// These count the refused truncates that await a lookup, and those that await their repetition after it.
	refusedTruncateCount, verifiedTruncateCount int
}

// fileHistory holds the recent removals of a file's names.
type fileHistory struct {
	removals []nameRemoval
	// removalCount is the part of the inode's NameRemovalCount that removals covers.
	removalCount uint32
	// isMoved means that the latest removal was a rename, which gave the file another name.
	isMoved bool
	// roundByClient holds each host's latest round.
	roundByClient map[clientstate.Key]*refusalRound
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
		precedingRefusals: lru.NewMap[clientstate.Key, *refusalRound](nameHistoryLength),
		refusedNameTimes:  lru.NewMap[observation, time.Time](nameHistoryLength),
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
	h.addRemovals(file.ID, removal, 1)
}

// addRemovals adds removal, which stands for count removals, to the history of file.
func (h *nameHistory) addRemovals(file object.FileID, removal nameRemoval, count uint32) {
	history := &fileHistory{removals: []nameRemoval{removal}, removalCount: count, roundByClient: map[clientstate.Key]*refusalRound{}}
	if old, found := h.historyByFile.Get(file); found {
		history.removals = append(history.removals, old.removals...)
		history.removalCount += old.removalCount
		history.roundByClient = old.roundByClient
	}
	if len(history.removals) > maxRemovalCount {
		latest := slices.MaxFunc(history.removals[maxRemovalCount-1:], func(a, b nameRemoval) int { return a.time.Compare(b.time) })
		history.removals = append(history.removals[:maxRemovalCount-1], nameRemoval{time: latest.time})
	}
	putRecent(h.historyByFile, file, history)
}

// addForgottenRemovals completes the history of inode after a restart or an eviction.
func (h *nameHistory) addForgottenRemovals(inode *namespace.Inode) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var knownCount uint32
	if history, found := h.historyByFile.Get(inode.ID); found {
		knownCount = history.removalCount
	}
	if knownCount < inode.NameRemovalCount {
		h.addRemovals(inode.ID, nameRemoval{time: time.Unix(0, inode.ChangeTime)}, inode.NameRemovalCount-knownCount)
	}
}

// recordLookup records that client has reached the regular file by a name.
func (h *nameHistory) recordLookup(now time.Time, client clientstate.Key, file object.FileID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	putRecent(h.observationTimes, observation{client, namespace.Location{Directory: file}}, now)
	if round := h.findRound(client, file); round != nil {
		round.hasLookup = true
		if round.refusedTruncateCount > 0 {
			round.refusedTruncateCount--
			round.verifiedTruncateCount++
		}
	}
}

func (h *nameHistory) recordObservation(now time.Time, client clientstate.Key, location namespace.Location) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	putRecent(h.observationTimes, observation{client, location}, now)
	if h.getObservationTime(client, firstObservation).IsZero() {
		putRecent(h.observationTimes, observation{client, firstObservation}, now)
	}
}

func (h *nameHistory) getObservationTime(client clientstate.Key, location namespace.Location) time.Time {
	observationTime, _ := h.observationTimes.Get(observation{client, location})
	return observationTime
}

// getResolutionTime returns when client last began to resolve location or to list its directory.
func (h *nameHistory) getResolutionTime(client clientstate.Key, location namespace.Location) time.Time {
	listing := namespace.Location{Directory: location.Directory, Name: listingName}
	return slices.MaxFunc([]time.Time{h.getObservationTime(client, location), h.getObservationTime(client, listing)}, time.Time.Compare)
}

// hasNeverSeenName reports whether the observations of client cover the whole lifetime of a removed name, and none is of that name.
func (h *nameHistory) hasNeverSeenName(client clientstate.Key, removal nameRemoval) bool {
	// No later observation is evicted before that of the creation.
	creationTime, firstTime := h.observationTimes.Peek(observation{nameCreator, removal.location}), h.getObservationTime(client, firstObservation)
	isComplete := !firstTime.IsZero() && firstTime.Before(creationTime) && creationTime.Before(removal.time)
	return isComplete && h.getResolutionTime(client, removal.location).Before(creationTime.Add(-pathWalkTimeout))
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
	client clientstate.Key
	file   object.FileID
	// isOpen means that the client already has the file open.
	isWrite, isUnlinked, isOpen bool
	arrivalTime                 time.Time
	// round is the one for which the OPEN waits, or nil.
	round *refusalRound
	// precedingRefusal is the result of takePrecedingRefusal for an OPEN for writing.
	precedingRefusal *refusalRound
	// isUnnamed is set by judgeOpen for the final attempt of a call without a name, which depends on no directory.
	isUnnamed bool
}

// judgeOpen refuses an OPEN that may come from a removed name. Linux then discards the name of that call, and resolves it again.
//
// Invariant: OPENs for writing are refused until the host is known to have discarded every removed name. A refusal
// does not show that, because the call may have used a valid name. The only exemption is the time in which refused waiters repeat their OPEN.
func (h *nameHistory) judgeOpen(now time.Time, attempt *openAttempt) openVerdict {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	history, found := h.historyByFile.Get(attempt.file)
	switch {
	case !found:
		return verdictUnknown
	case !h.mayUseAnyName(*attempt, history):
		return verdictAccept
	case attempt.round != nil:
		return h.judgeWaiter(now, *attempt, history)
	}
	switch round := history.roundByClient[attempt.client]; {
	case round == nil:
	case now.Before(round.deadline):
		if !round.hasLookup || round.hasWaiter || !attempt.isWrite || attempt.precedingRefusal == round {
			attempt.round, round.hasWaiter = round, true
			if attempt.isWrite {
				round.writeWaiterCount++
			}
			return verdictWait
		}
	case !attempt.isWrite && round.removalCount == history.removalCount:
		return verdictAccept
	case round.hasWaiter && !round.hasJudgedWaiter && now.Sub(round.deadline) < pathWalkTimeout:
		return verdictWait // A new round would refuse the repetitions of the waiters.
	case round.isUnnamed && attempt.precedingRefusal == round && round.removalCount == history.removalCount && now.Sub(round.deadline) < pathWalkTimeout:
		round.hasRefusedWaiter = false // This is the call's final attempt, so no later OPEN needs the exemption.
		attempt.isUnnamed = true
		return verdictAccept
	case round.hasRefusedWaiter && now.Sub(round.deadline) < pathWalkTimeout,
		round.verifiedTruncateCount > 0 && now.Sub(round.exemptionTime) < pathWalkTimeout:
		round.exemptionTime = now
		return verdictAccept // A third refusal would fail the call.
	}
	return h.startRound(now, attempt, history)
}

func (h *nameHistory) startRound(now time.Time, attempt *openAttempt, history *fileHistory) openVerdict {
	round := &refusalRound{deadline: now.Add(pathWalkTimeout), removalCount: history.removalCount}
	mayBeCached := func(removal nameRemoval) bool {
		return h.mayUseName(*attempt, removal) && now.Sub(removal.time) < cachedNameTimeout && !h.hasObservedRemoval(attempt.client, removal, now)
	}
	if previous := history.roundByClient[attempt.client]; previous != nil && previous.removalCount == round.removalCount && !previous.expiryTime.IsZero() {
		if round.expiryTime = previous.expiryTime; attempt.arrivalTime.After(round.expiryTime) {
			return verdictAccept
		}
	} else if !slices.ContainsFunc(history.removals, mayBeCached) {
		round.expiryTime = round.deadline
	}
	history.roundByClient[attempt.client] = round
	if attempt.isWrite {
		putRecent(h.precedingRefusals, attempt.client, round)
	}
	return verdictRefuse
}

// judgeWaiter decides an OPEN that has followed a refusal. A call that used /proc repeats its OPEN at once, which looks
// like that of a concurrent call. It therefore waits, and is refused only if the host has resolved a name meanwhile.
func (h *nameHistory) judgeWaiter(now time.Time, attempt openAttempt, history *fileHistory) openVerdict {
	round := attempt.round
	if now.Before(round.deadline) {
		return verdictWait
	}
	round.hasJudgedWaiter = true
	hasResolved := slices.ContainsFunc(history.removals, func(removal nameRemoval) bool {
		return h.getObservationTime(attempt.client, removal.location).After(removal.time)
	})
	mayHaveResolved := hasResolved || slices.ContainsFunc(history.removals, func(removal nameRemoval) bool {
		if removal.isForgotten() {
			return !attempt.isOpen || attempt.isWrite
		}
		// If the directory has lost its name too, the refused call may never have reached the removed name.
		return attempt.isWrite && h.historyByFile.Peek(removal.location.Directory) != nil
	})
	lookupTime := h.getObservationTime(attempt.client, namespace.Location{Directory: attempt.file})
	if !mayHaveResolved && !lookupTime.After(round.getStartTime()) {
		return verdictAccept
	}
	round.hasRefusedWaiter = true
	if !hasResolved && h.isUnnamedRepetition(attempt) && !slices.ContainsFunc(history.removals, h.hasLostDirectory) {
		round.isUnnamed = true
		putRecent(h.precedingRefusals, attempt.client, round)
	}
	return verdictRefuse
}

// refuseTruncate reports whether a truncate may belong to an exempt OPEN of a removed name. After
// that refusal, Linux looks up every component of the path, and repeats the call once.
func (h *nameHistory) refuseTruncate(now time.Time, client clientstate.Key, file object.FileID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	round := h.findRound(client, file)
	if round == nil || now.Sub(round.exemptionTime) >= pathWalkTimeout || round.verifiedTruncateCount > 0 {
		return false
	}
	round.refusedTruncateCount++
	return true
}

// recordTruncate follows the success of a truncate that refuseTruncate has accepted.
func (h *nameHistory) recordTruncate(client clientstate.Key, file object.FileID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if round := h.findRound(client, file); round != nil && round.verifiedTruncateCount > 0 {
		round.verifiedTruncateCount--
	}
}

func (h *nameHistory) findRound(client clientstate.Key, file object.FileID) *refusalRound {
	if history, found := h.historyByFile.Get(file); found {
		return history.roundByClient[client]
	}
	return nil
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

// recordRefusedName follows the refusalByName of an OPEN of location.
func (h *nameHistory) recordRefusedName(now time.Time, client clientstate.Key, location namespace.Location) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	putRecent(h.refusedNameTimes, observation{client, location}, now)
}

// refuseLookup reports whether a LOOKUP is the first after recordRefusedName. The call's final attempt sends one if a concurrent call
// has cached the name. The refusal costs no attempt, and makes it open by name, where an OPEN by filehandle could fail the call.
func (h *nameHistory) refuseLookup(now time.Time, client clientstate.Key, location namespace.Location) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	refusalTime, found := h.refusedNameTimes.Remove(observation{client, location})
	return found && now.Sub(refusalTime) < pathWalkTimeout
}

func (h *nameHistory) mayUseAnyName(attempt openAttempt, history *fileHistory) bool {
	return slices.ContainsFunc(history.removals, func(removal nameRemoval) bool { return h.mayUseName(attempt, removal) })
}

func (h *nameHistory) mayUseName(attempt openAttempt, removal nameRemoval) bool {
	if removal.client == attempt.client || h.hasNeverSeenName(attempt.client, removal) || !attempt.isWrite && h.isUnlikelyName(attempt, removal) {
		return false
	}
	return !h.hasObservedRemoval(attempt.client, removal, attempt.arrivalTime.Add(-pathWalkTimeout))
}

// isUnlikelyName exempts an OPEN for reading. After a refusal, /proc shows the other opens
// of a valid name as deleted. Only a possible loss of data justifies that.
func (h *nameHistory) isUnlikelyName(attempt openAttempt, removal nameRemoval) bool {
	if removal.isForgotten() || !attempt.isUnlinked && attempt.arrivalTime.Sub(removal.time) > cachedNameTimeout+pathWalkTimeout {
		return true
	}
	lookupTime := h.getObservationTime(attempt.client, namespace.Location{Directory: attempt.file})
	return lookupTime.After(removal.time) || !lookupTime.IsZero() && h.getResolutionTime(attempt.client, removal.location).IsZero()
}

// hasObservedRemoval reports whether client last resolved the name, or got its directory's attributes, between removal and endTime.
func (h *nameHistory) hasObservedRemoval(client clientstate.Key, removal nameRemoval, endTime time.Time) bool {
	return slices.ContainsFunc([]namespace.Location{removal.location, {Directory: removal.location.Directory}}, func(location namespace.Location) bool {
		observationTime := h.getObservationTime(client, location)
		return observationTime.After(removal.time) && observationTime.Before(endTime)
	})
}
