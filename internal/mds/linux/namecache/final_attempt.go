package namecache

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Linux fails an open call whose third attempt is refused. That attempt is an OPEN by name, unless a concurrent call has cached
// the name again. It is then a LOOKUP and an OPEN by filehandle, which equals the first attempt of a call by a former name.
// After a refusal of that LOOKUP, Linux discards the name and opens by name within the same attempt.
// See journal/final-attempt-of-open-is-refused.md.

// refusalsBeforeFinalAttempt is the number of refusals that an open call survives.
const refusalsBeforeFinalAttempt = 2

type hostFile struct {
	client clientstate.Key
	file   object.FileID
}

// refusedOpens describes one host's refused OPENs for writing of one file. It expires repeatedCallTimeout after the latest.
type refusedOpens struct {
	count      int
	latestTime time.Time
	// awaitsRepetition means that no OPEN for writing has succeeded since a refusal for outdated pages.
	awaitsRepetition bool
	// cachedLocation is the name that an OPEN has cached since the latest refusal of an OPEN or a LOOKUP, or zero.
	cachedLocation namespace.Location
	// isLookupRefused means that the latest LOOKUP was refused, and no OPEN by name has followed.
	isLookupRefused bool
	// uncachedRefusalTime is that of the latest refused LOOKUP of another name than cachedLocation.
	uncachedRefusalTime time.Time
}

func (h *History) findRefusedOpens(now time.Time, client clientstate.Key, file object.FileID) *refusedOpens {
	if refused := h.refusedOpensByFile.Peek(hostFile{client, file}); refused != nil && now.Sub(refused.latestTime) < repeatedCallTimeout {
		return refused
	}
	return nil
}

// RecordRefusedOpen follows the refusal of an OPEN for writing by filehandle, for outdated pages or for a former name.
// A call by a former name can end without another OPEN of file, so its repetition is not awaited.
func (h *History) RecordRefusedOpen(now time.Time, client clientstate.Key, file object.FileID, isForPages bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	refused := h.findRefusedOpens(now, client, file)
	if refused == nil {
		refused = new(refusedOpens)
	}
	refused.count++
	refused.latestTime, refused.awaitsRepetition, refused.cachedLocation = now, refused.awaitsRepetition || isForPages, namespace.Location{}
	putRecent(h.refusedOpensByFile, hostFile{client, file}, refused)
}

// RecordOpen follows the successful OPEN of a system call. location is zero for one by filehandle.
func (h *History) RecordOpen(now time.Time, client clientstate.Key, file object.FileID, location namespace.Location, isWrite bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if refused := h.findRefusedOpens(now, client, file); refused != nil {
		refused.awaitsRepetition = refused.awaitsRepetition && !isWrite
		if location.Directory != 0 {
			refused.cachedLocation, refused.isLookupRefused = location, false
		}
	}
}

// AwaitsRepetition reports whether an OPEN for writing of file may repeat one that was refused for outdated pages, or that has waited.
func (h *History) AwaitsRepetition(now time.Time, client clientstate.Key, file object.FileID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	refused := h.findRefusedOpens(now, client, file)
	round := h.findRound(client, file)
	return refused != nil && refused.awaitsRepetition || round != nil && round.writeWaiterCount > 0 && round.awaitsRepetitions(now)
}

// RefuseLookup reports whether a LOOKUP of inode at location may belong to the final attempt of an open call.
//
// The refusal costs no call an attempt if the host has the name cached. Otherwise it costs a call such as stat
// the first of its two attempts, so it never follows another refused LOOKUP, and happens once in repeatedCallTimeout.
func (h *History) RefuseLookup(now time.Time, client clientstate.Key, location namespace.Location, inode *namespace.Inode) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isRefused := inode.NameRemovalCount > 0 && h.takeRefusedName(now, client, location)
	refused := h.findRefusedOpens(now, client, inode.ID)
	if refused == nil {
		return isRefused
	}
	isCached := refused.cachedLocation == location
	if refused.count >= refusalsBeforeFinalAttempt {
		isRefused = isRefused || isCached || !refused.isLookupRefused && now.Sub(refused.uncachedRefusalTime) >= repeatedCallTimeout
	}
	if refused.isLookupRefused = isRefused; isRefused {
		refused.cachedLocation = namespace.Location{}
		if !isCached {
			refused.uncachedRefusalTime = now
		}
	}
	return isRefused
}
