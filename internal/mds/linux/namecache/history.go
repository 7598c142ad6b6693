// Package namecache decides, without I/O, which removed names a Linux host may still use.
//
// Linux opens a cached name by its filehandle, and checks the type for rmdir and unlink in its cache.
// A request that may rest on a removed name therefore gets NFS4ERR_STALE, after which Linux resolves the name again.
package namecache

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/sillyrename"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/lru"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// nameHistoryLength is the number of removals that each map of a History holds.
	nameHistoryLength = 1 << 15
	// maxRemovalCount limits the removals that are remembered for one file.
	maxRemovalCount = 4
	// cachedNameTimeout is Linux's default acdirmax, the longest time for which it trusts a name.
	cachedNameTimeout = time.Minute
	// pathWalkTimeout exceeds the time between two requests of one open call.
	pathWalkTimeout = 2 * time.Second
	// ListingName is the name in the observation of a READDIR.
	ListingName = "/"
	// nameCreator is the client in the observation that records the creation of a name.
	nameCreator clientstate.Key = 0
)

// firstObservation is the location under which the time of a client's first observation is stored.
var firstObservation = namespace.Location{Name: ListingName}

// History decides which names a Linux host may still have cached after their removal. It is safe for concurrent use.
type History struct {
	mutex sync.Mutex
	// Directories have their own map, so that a removal of many files evicts none.
	directoryRemovals, otherRemovals removalTable
	historyByFile                    *lru.Map[object.FileID, *fileHistory]
	observationTimes                 *lru.Map[observation, time.Time]
	precedingRefusals                *lru.Map[clientstate.Key, *RefusalRound]
	refusedOpensByFile               *lru.Map[hostFile, *refusedOpens]
	// refusedNameTimes holds the names whose next LOOKUP is refused.
	refusedNameTimes *lru.Map[observation, time.Time]
}

// removalTable holds the latest removal of each recently removed name.
type removalTable struct {
	removalByLocation *lru.Map[namespace.Location, nameRemoval]
	// forgottenTime is the time of the latest removal that has been evicted.
	forgottenTime time.Time
}

func newRemovalTable() removalTable {
	return removalTable{removalByLocation: lru.NewMap[namespace.Location, nameRemoval](nameHistoryLength)}
}

func (t *removalTable) putRemoval(removal nameRemoval) {
	t.removalByLocation.Put(removal.location, removal, 1)
	if excess, found := t.removalByLocation.FindExcess(); found {
		if evicted, _ := t.removalByLocation.Remove(excess); evicted.time.After(t.forgottenTime) {
			t.forgottenTime = evicted.time
		}
	}
}

// nameRemoval says that client has removed, replaced or renamed the file at location.
// An operator's removal has no client. Without a location, it stands for forgotten removals up to time.
type nameRemoval struct {
	client   clientstate.Key
	location namespace.Location
	time     time.Time
	// creationTime is that of the removed name, or zero if it is unknown.
	creationTime time.Time
}

func (r nameRemoval) isForgotten() bool { return r.location.Directory == 0 }

// RefusalRound is the refusal of one OPEN by filehandle, with the OPENs that wait for its outcome.
type RefusalRound struct {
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
	// isHeld means that the host has not yet run for pathWalkTimeout since the refusal of a waiter without a name.
	isHeld bool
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
	roundByClient map[clientstate.Key]*RefusalRound
	// refusedReaders lists the hosts for which refuseReaderOnce has returned true.
	refusedReaders []clientstate.Key
	// refusalByClient is used for a directory instead.
	refusalByClient map[clientstate.Key]PathRefusal
}

// observation says that client has resolved location. Without a name, it has received the
// attributes of that directory, or has reached that regular file by any name.
type observation struct {
	client   clientstate.Key
	location namespace.Location
}

// NewHistory returns the history of a new term.
func NewHistory() *History {
	return &History{
		directoryRemovals:  newRemovalTable(),
		otherRemovals:      newRemovalTable(),
		historyByFile:      lru.NewMap[object.FileID, *fileHistory](nameHistoryLength),
		observationTimes:   lru.NewMap[observation, time.Time](4 * nameHistoryLength),
		precedingRefusals:  lru.NewMap[clientstate.Key, *RefusalRound](nameHistoryLength),
		refusedOpensByFile: lru.NewMap[hostFile, *refusedOpens](nameHistoryLength),
		refusedNameTimes:   lru.NewMap[observation, time.Time](nameHistoryLength),
	}
}

func putRecent[K comparable, V any](entries *lru.Map[K, V], key K, value V) {
	entries.Put(key, value, 1)
	if excess, found := entries.FindExcess(); found {
		entries.Remove(excess)
	}
}

func (h *History) selectRemovals(isDirectory bool) *removalTable {
	if isDirectory {
		return &h.directoryRemovals
	}
	return &h.otherRemovals
}

// RecordCreation records that any client has created the name at location.
func (h *History) RecordCreation(now time.Time, location namespace.Location) {
	h.RecordObservation(now, nameCreator, location)
}

// RecordRemoval records that client has removed, replaced or renamed file at location.
func (h *History) RecordRemoval(now time.Time, client clientstate.Key, location namespace.Location, file namespace.TypedID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	removal := nameRemoval{client, location, now, h.observationTimes.Peek(observation{nameCreator, location})}
	h.selectRemovals(file.Type == namespace.TypeDirectory).putRemoval(removal)
	h.addRemovals(file.ID, removal, 1)
}

// RecordRemover attributes to client the latest removal of file at location that has no client.
func (h *History) RecordRemover(client clientstate.Key, location namespace.Location, file namespace.TypedID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	history := h.historyByFile.Peek(file.ID)
	if history == nil {
		return
	}
	index := slices.IndexFunc(history.removals, func(removal nameRemoval) bool { return removal.client == 0 && removal.location == location })
	if index < 0 {
		return
	}
	table := h.selectRemovals(file.Type == namespace.TypeDirectory)
	isLatest := table.removalByLocation.Peek(location) == history.removals[index]
	if history.removals[index].client = client; isLatest {
		table.putRemoval(history.removals[index])
	}
}

// addRemovals adds removal, which stands for count removals, to the history of file.
func (h *History) addRemovals(file object.FileID, removal nameRemoval, count uint32) {
	history := &fileHistory{removals: []nameRemoval{removal}, removalCount: count, roundByClient: map[clientstate.Key]*RefusalRound{}}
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

// AddForgottenRemovals completes the history of inode after a restart or an eviction.
func (h *History) AddForgottenRemovals(inode *namespace.Inode) {
	removalCount := inode.NameRemovalCount
	if inode.Type == namespace.TypeRegular && inode.LinkCount == 0 {
		removalCount = max(removalCount, 1) // An inode of an earlier format has no count.
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var knownCount uint32
	if history, found := h.historyByFile.Get(inode.ID); found {
		knownCount = history.removalCount
	}
	if knownCount < removalCount {
		h.addRemovals(inode.ID, nameRemoval{time: time.Unix(0, inode.ChangeTime)}, removalCount-knownCount)
	}
}

// RecordLookup records that client has reached the regular file by a name.
func (h *History) RecordLookup(now time.Time, client clientstate.Key, file object.FileID) {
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

// RecordObservation records that client has resolved location or, if that has no name, has received the attributes of its directory.
func (h *History) RecordObservation(now time.Time, client clientstate.Key, location namespace.Location) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	putRecent(h.observationTimes, observation{client, location}, now)
	if h.getObservationTime(client, firstObservation).IsZero() {
		putRecent(h.observationTimes, observation{client, firstObservation}, now)
	}
}

func (h *History) getObservationTime(client clientstate.Key, location namespace.Location) time.Time {
	observationTime, _ := h.observationTimes.Get(observation{client, location})
	return observationTime
}

// getResolutionTime returns when client last began to resolve location or to list its directory.
func (h *History) getResolutionTime(client clientstate.Key, location namespace.Location) time.Time {
	listing := namespace.Location{Directory: location.Directory, Name: ListingName}
	return slices.MaxFunc([]time.Time{h.getObservationTime(client, location), h.getObservationTime(client, listing)}, time.Time.Compare)
}

// hasNeverSeenName reports whether the observations of client cover the whole lifetime of a removed name, and none is of that name.
func (h *History) hasNeverSeenName(client clientstate.Key, removal nameRemoval) bool {
	// No later observation is evicted before that of the creation, unless another file has taken the name since.
	creationTime, firstTime := h.observationTimes.Peek(observation{nameCreator, removal.location}), h.getObservationTime(client, firstObservation)
	isComplete := !firstTime.IsZero() && firstTime.Before(creationTime) && creationTime.Equal(removal.creationTime)
	return isComplete && h.getResolutionTime(client, removal.location).Before(creationTime.Add(-pathWalkTimeout))
}

// MayExpectOtherType reports whether client may take a file of fileType at location for a directory, or the reverse.
func (h *History) MayExpectOtherType(client clientstate.Key, location namespace.Location, fileType namespace.FileType) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	removal, found := h.selectRemovals(fileType != namespace.TypeDirectory).removalByLocation.Get(location)
	return found && removal.client != client && !h.getObservationTime(client, location).After(removal.time)
}

// MayTrustUnknownRemoval reports whether client may have checked the type at location in a cache that precedes the term,
// or an evicted removal of another type than fileType. A lookup replaces that cache entry, and new attributes of its directory invalidate it.
func (h *History) MayTrustUnknownRemoval(client clientstate.Key, location namespace.Location, fileType namespace.FileType) bool {
	// Linux does not repeat the REMOVE of a silly-renamed file.
	if strings.HasPrefix(location.Name, sillyrename.Prefix) {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	forgottenTime := h.selectRemovals(fileType != namespace.TypeDirectory).forgottenTime
	return !h.getObservationTime(client, location).After(forgottenTime) &&
		!h.getObservationTime(client, namespace.Location{Directory: location.Directory}).After(forgottenTime)
}
