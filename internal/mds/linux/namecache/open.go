package namecache

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// pollInterval separates the verdicts on an OPEN that waits.
const pollInterval = 5 * time.Millisecond

// Verdict is the answer to an OPEN by filehandle.
type Verdict int

const (
	VerdictUnknown Verdict = iota
	VerdictAccept
	VerdictRefuse
	verdictWait
)

// OpenAttempt is an OPEN by filehandle.
type OpenAttempt struct {
	Client clientstate.Key
	File   object.FileID
	// IsOpen means that the client already has the file open.
	IsWrite, IsUnlinked, IsOpen bool
	ArrivalTime                 time.Time
	// round is the one for which the OPEN waits, or nil.
	round *RefusalRound
	// PrecedingRefusal is the result of TakePrecedingRefusal for an OPEN for writing.
	PrecedingRefusal *RefusalRound
	// IsUnnamed is set by evaluateOpen for the final attempt of a call without a name, which depends on no directory.
	IsUnnamed bool
}

// evaluateOpen refuses an OPEN that may come from a removed name. Linux then discards the name of that call, and resolves it again.
//
// Invariant: OPENs for writing are refused until the host is known to have discarded every removed name. A refusal
// does not show that, because the call may have used a valid name. The only exemption is the time in which refused waiters repeat their OPEN.
func (h *History) evaluateOpen(now time.Time, attempt *OpenAttempt) Verdict {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	history, found := h.historyByFile.Get(attempt.File)
	switch {
	case !found:
		return VerdictUnknown
	case !h.mayUseAnyName(*attempt, history):
		if !attempt.IsWrite && h.refuseReaderOnce(*attempt, history) {
			return VerdictRefuse
		}
		return VerdictAccept
	case attempt.round != nil:
		return h.evaluateWaiter(now, *attempt, history)
	}
	switch round := history.roundByClient[attempt.Client]; {
	case round == nil:
	case now.Before(round.deadline):
		if !round.hasLookup || round.hasWaiter || !attempt.IsWrite || attempt.PrecedingRefusal == round {
			attempt.round, round.hasWaiter = round, true
			if attempt.IsWrite {
				round.writeWaiterCount++
			}
			return verdictWait
		}
	case !attempt.IsWrite && round.removalCount == history.removalCount:
		return VerdictAccept
	case round.hasWaiter && !round.hasJudgedWaiter && now.Sub(round.deadline) < pathWalkTimeout:
		return verdictWait // A new round would refuse the repetitions of the waiters.
	case round.isUnnamed && attempt.PrecedingRefusal == round && round.removalCount == history.removalCount && round.awaitsRepetitions(now):
		round.hasRefusedWaiter = false // This is the call's final attempt, so no later OPEN needs the exemption.
		attempt.IsUnnamed = true
		return VerdictAccept
	case round.hasRefusedWaiter && now.Sub(round.deadline) < pathWalkTimeout,
		round.verifiedTruncateCount > 0 && now.Sub(round.exemptionTime) < pathWalkTimeout:
		round.exemptionTime = now
		return VerdictAccept // A third refusal would fail the call.
	}
	return h.startRound(now, attempt, history)
}

// refuseReaderOnce reports whether this is the first OPEN for reading that may use a name whose removal is forgotten.
// It starts no round, which would make the attempts of a concurrent writer without a name look like those of several calls.
func (h *History) refuseReaderOnce(attempt OpenAttempt, history *fileHistory) bool {
	lookupTime := h.getObservationTime(attempt.Client, namespace.Location{Directory: attempt.File})
	mayBeCached := func(removal nameRemoval) bool {
		return removal.isForgotten() && !hasExpiredName(attempt, removal) && !lookupTime.After(removal.time)
	}
	if slices.Contains(history.refusedReaders, attempt.Client) || !slices.ContainsFunc(history.removals, mayBeCached) {
		return false
	}
	history.refusedReaders = append(history.refusedReaders, attempt.Client)
	return true
}

func hasExpiredName(attempt OpenAttempt, removal nameRemoval) bool {
	return attempt.ArrivalTime.Sub(removal.time) > cachedNameTimeout+pathWalkTimeout
}

func (h *History) startRound(now time.Time, attempt *OpenAttempt, history *fileHistory) Verdict {
	round := &RefusalRound{deadline: now.Add(pathWalkTimeout), removalCount: history.removalCount}
	mayBeCached := func(removal nameRemoval) bool {
		return h.mayUseName(*attempt, removal) && now.Sub(removal.time) < cachedNameTimeout && !h.hasObservedRemoval(attempt.Client, removal, now)
	}
	if previous := history.roundByClient[attempt.Client]; previous != nil && previous.removalCount == round.removalCount && !previous.expiryTime.IsZero() {
		if round.expiryTime = previous.expiryTime; attempt.ArrivalTime.After(round.expiryTime) {
			return VerdictAccept
		}
	} else if !slices.ContainsFunc(history.removals, mayBeCached) {
		round.expiryTime = round.deadline
	}
	history.roundByClient[attempt.Client] = round
	if attempt.IsWrite {
		putRecent(h.precedingRefusals, attempt.Client, round)
	}
	return VerdictRefuse
}

// evaluateWaiter decides an OPEN that has followed a refusal. A call that used /proc repeats its OPEN at once, which looks
// like that of a concurrent call. It therefore waits, and is refused only if the host has resolved a name meanwhile.
func (h *History) evaluateWaiter(now time.Time, attempt OpenAttempt, history *fileHistory) Verdict {
	round := attempt.round
	if now.Before(round.deadline) {
		return verdictWait
	}
	round.hasJudgedWaiter = true
	hasResolved := slices.ContainsFunc(history.removals, func(removal nameRemoval) bool {
		return h.getObservationTime(attempt.Client, removal.location).After(removal.time)
	})
	mayHaveResolved := hasResolved || slices.ContainsFunc(history.removals, func(removal nameRemoval) bool {
		if removal.isForgotten() {
			return !attempt.IsOpen || attempt.IsWrite || attempt.IsUnlinked
		}
		// If the directory has lost its name too, the refused call may never have reached the removed name.
		return attempt.IsWrite && h.historyByFile.Peek(removal.location.Directory) != nil
	})
	lookupTime := h.getObservationTime(attempt.Client, namespace.Location{Directory: attempt.File})
	if !mayHaveResolved && !lookupTime.After(round.getStartTime()) {
		return VerdictAccept
	}
	round.hasRefusedWaiter = true
	if !hasResolved && h.isUnnamedRepetition(attempt) && !slices.ContainsFunc(history.removals, h.hasLostDirectory) {
		round.isUnnamed = true
		putRecent(h.precedingRefusals, attempt.Client, round)
	}
	return VerdictRefuse
}

// RefuseTruncate reports whether a truncate may belong to an exempt OPEN of a removed name. After
// that refusal, Linux looks up every component of the path, and repeats the call once.
func (h *History) RefuseTruncate(now time.Time, client clientstate.Key, file object.FileID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	round := h.findRound(client, file)
	if round == nil || now.Sub(round.exemptionTime) >= pathWalkTimeout || round.verifiedTruncateCount > 0 {
		return false
	}
	round.refusedTruncateCount++
	return true
}

// RecordTruncate follows the success of a truncate that RefuseTruncate has accepted.
func (h *History) RecordTruncate(client clientstate.Key, file object.FileID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if round := h.findRound(client, file); round != nil && round.verifiedTruncateCount > 0 {
		round.verifiedTruncateCount--
	}
}

func (h *History) findRound(client clientstate.Key, file object.FileID) *RefusalRound {
	if history, found := h.historyByFile.Get(file); found {
		return history.roundByClient[client]
	}
	return nil
}

func (h *History) mayUseAnyName(attempt OpenAttempt, history *fileHistory) bool {
	return slices.ContainsFunc(history.removals, func(removal nameRemoval) bool { return h.mayUseName(attempt, removal) })
}

func (h *History) mayUseName(attempt OpenAttempt, removal nameRemoval) bool {
	if removal.client == attempt.Client || h.hasNeverSeenName(attempt.Client, removal) || !attempt.IsWrite && h.isUnlikelyName(attempt, removal) {
		return false
	}
	return !h.hasObservedRemoval(attempt.Client, removal, attempt.ArrivalTime.Add(-pathWalkTimeout))
}

// isUnlikelyName exempts an OPEN for reading. After a refusal, /proc shows the other opens
// of a valid name as deleted. Only a possible loss of data justifies that.
func (h *History) isUnlikelyName(attempt OpenAttempt, removal nameRemoval) bool {
	if !attempt.IsUnlinked && (removal.isForgotten() || hasExpiredName(attempt, removal)) {
		return true
	}
	lookupTime := h.getObservationTime(attempt.Client, namespace.Location{Directory: attempt.File})
	return lookupTime.After(removal.time) || !lookupTime.IsZero() && !removal.isForgotten() && h.getResolutionTime(attempt.Client, removal.location).IsZero()
}

// hasObservedRemoval reports whether client last resolved the name, or got its directory's attributes, between removal and endTime.
func (h *History) hasObservedRemoval(client clientstate.Key, removal nameRemoval, endTime time.Time) bool {
	return slices.ContainsFunc([]namespace.Location{removal.location, {Directory: removal.location.Directory}}, func(location namespace.Location) bool {
		observationTime := h.getObservationTime(client, location)
		return observationTime.After(removal.time) && observationTime.Before(endTime)
	})
}

// AwaitHost returns once the host of an OPEN has run for duration, or after timeout.
type AwaitHost func(duration, timeout time.Duration)

// AwaitVerdict returns the answer to attempt, which is never verdictWait.
func (h *History) AwaitVerdict(attempt *OpenAttempt, awaitHost AwaitHost) Verdict {
	verdict := h.evaluateOpen(time.Now(), attempt)
	for ; verdict == verdictWait; verdict = h.evaluateOpen(time.Now(), attempt) {
		time.Sleep(pollInterval)
	}
	if verdict == VerdictRefuse && attempt.round != nil && attempt.IsWrite {
		h.holdRound(attempt.round, awaitHost)
	}
	return verdict
}

// holdRound keeps the time for the final attempt of a call without a name from ending in a stall, for at most repeatedCallTimeout. It does not block.
func (h *History) holdRound(round *RefusalRound, awaitHost AwaitHost) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if round.isHeld || !round.isUnnamed {
		return
	}
	round.isHeld = true
	go func() {
		awaitHost(pathWalkTimeout, repeatedCallTimeout)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		round.isHeld = false
	}()
}

func (r *RefusalRound) awaitsRepetitions(now time.Time) bool {
	return r.isHeld || now.Sub(r.deadline) < pathWalkTimeout
}
