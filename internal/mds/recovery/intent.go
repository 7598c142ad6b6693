package recovery

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ServerWriter holds the intents of writes that go through the metadata server.
// It never reclaims, so a restart repairs the files that it was writing.
const ServerWriter clientstate.Key = 1

// AttributeWaiter is the waiter of a truncate or of an explicit mtime, which
// needs a file without an intent and no layout.
const AttributeWaiter clientstate.Key = 0

// Intent is the durable record of a read-write layout. A file has at most one.
type Intent struct {
	// Client is zero if there is no intent.
	Client clientstate.Key
	// LayoutID identifies the first layout stateid of the intent. Commits with it
	// or a later one are honored, after a restart too.
	LayoutID uint64
	// SavesWithoutCommit means that the client reports writes as saved before their
	// layout commit, as Linux does. Other clients repeat the writes of a lost commit.
	SavesWithoutCommit bool
	// UsesWriteBack means that the client runs package writeback: it follows the rules of Record.RemovedTails,
	// and relays its writes through the server if it cannot reach a mirror.
	UsesWriteBack bool
	// IsClosed means that the client has closed its last open since the latest grant, without
	// returning the layout. It ignores a grant that races with an earlier return, for example.
	IsClosed bool
}

// holderState is the state of the client that holds the intent.
type holderState uint8

const (
	// holderUnreclaimed has sent nothing for the file since the restart.
	holderUnreclaimed holderState = iota
	// holderReclaiming has reclaimed its open and may still report errors.
	holderReclaiming
	// holderReclaimed has completed its reclaim. It has no layout, but may have a commit to send.
	holderReclaimed
	// holderActive has a layout.
	holderActive
	// holderRecalled must return its layout by File.holderTime.
	holderRecalled
	// holderRevoked loses the intent as soon as it is fenced.
	holderRevoked
)

// HasIntent reports whether any client may be writing to the mirrors.
func (r *Record) HasIntent() bool { return r.Intent.Client != 0 }

// IsHeldBy reports whether client holds the file's intent.
func (r *Record) IsHeldBy(client clientstate.Key) bool {
	return r.HasIntent() && r.Intent.Client == client
}

// SetSizeLimit follows a grant. It sets the size up to which the file's quota lets the holder write, or zero for any size.
func (f *File) SetSizeLimit(sizeLimit uint64) {
	if f.sizeLimit != sizeLimit {
		f.sizeLimit = sizeLimit
		f.markChanged()
	}
}

// GetSizeLimit returns the argument of SetSizeLimit for as long as the file may grow, and then zero.
func (r *Record) GetSizeLimit() uint64 {
	if !r.mayGrow() {
		return 0
	}
	return r.sizeLimit
}

// mayGrow reports whether a commit, or the recovery of an uncommitted size, can still raise the size.
// An interrupted writer repeats writes that it has accepted, even after a repair has verified the file without them.
func (r *Record) mayGrow() bool {
	return r.HasIntent() || r.HasUndecidedWrites || r.InterruptedWriter != 0 || r.IsUnverified && r.hasPendingAppend()
}

// ReclaimOpen records that client reclaimed an open for writing. The verdict
// waits for CompleteReclaim, because an error report may follow.
func (f *File) ReclaimOpen(client clientstate.Key) {
	if f.IsHeldBy(client) && f.holder == holderUnreclaimed {
		f.holder = holderReclaiming
	}
}

// ReclaimLayout reports whether client, which has reclaimed its open, may go on using the layout
// with layoutID and epoch. That changes no record: the file continues as if there had been no restart.
//
// The epoch need not rise, because the client asks only if it has abandoned no write under the
// layout. Any evidence means that a recall was due or that a fence may exist.
func (f *File) ReclaimLayout(client clientstate.Key, layoutID uint64, epoch object.Epoch) bool {
	f.ObserveServers()
	// The ID of a layout is allocated before its epoch, from the same counter.
	isLatestGrant := epoch == f.GrantEpoch && layoutID >= f.Intent.LayoutID && layoutID < uint64(epoch)
	isReclaiming := f.IsHeldBy(client) && f.holder == holderReclaiming && !f.hasReclaimedLayout
	if !isLatestGrant || !isReclaiming || f.Evidence != 0 || f.InterruptedWriter != 0 || f.Intent.IsClosed || f.Intent.SavesWithoutCommit {
		return false
	}
	f.hasReclaimedLayout = true
	return true
}

// CompleteReclaim gives the verdict on client's intent and reports whether the
// intent was reclaimed. A reclaimed intent continues; any other is evidence.
func (f *File) CompleteReclaim(client clientstate.Key) bool {
	if !f.IsHeldBy(client) {
		return false
	}
	if f.holder == holderReclaiming {
		f.holder = holderReclaimed
		if f.hasReclaimedLayout {
			f.holder = holderActive
		}
		return true
	}
	if f.holder == holderUnreclaimed && f.Intent.IsClosed {
		// No reclaim is missing, because the client had no open to reclaim. The intent ends as in CloseIntent.
		f.holder = holderRevoked
		f.hasHolderClosed = true
		return true
	}
	if f.holder == holderUnreclaimed {
		f.revokeIntent(EvidenceMissingReclaim)
	}
	return false
}

// LoseClient records that client is gone without returning its layout. It
// reports whether the intent was still waiting for a reclaim.
func (f *File) LoseClient(client clientstate.Key) (wasUnreclaimed bool) {
	f.ReleaseReservation(client)
	// After a close, the pending fence and comparison do not depend on the client.
	if !f.IsHeldBy(client) || f.hasHolderClosed {
		return false
	}
	if f.holder == holderUnreclaimed || f.holder == holderReclaiming {
		f.revokeIntent(EvidenceMissingReclaim)
		return true
	}
	f.revokeIntent(EvidenceClientLost)
	return false
}

// ReturnIntent ends the intent of a client that returned its layout. The file
// stays unverified, because a client can lose its error reports.
func (f *File) ReturnIntent(client clientstate.Key) {
	if !f.IsHeldBy(client) || f.holder < holderReclaimed || f.holder == holderRevoked {
		return
	}
	if f.InterruptedWriter == client && !f.reservation.willRepeat {
		// The client will not repeat the writes of its error report, so no commit will cover them.
		f.AbsentWriter = AbsentWriter{}
	}
	f.ObserveServers()
	f.releaseIntent()
	if f.Evidence == 0 {
		f.notBefore = f.environment.Now().Add(f.timing.VerificationDelay)
	}
}

// AbandonIntent ends the intent of a live client that no longer knows its
// layout. Its writes may be in flight, so the mirrors are fenced and compared first.
func (f *File) AbandonIntent(client clientstate.Key) {
	if f.IsHeldBy(client) && f.holder >= holderReclaimed {
		f.holder = holderRevoked
	}
}

// CloseIntent is AbandonIntent for a client that has closed the file. If that client then
// ends before the fence, the file needs no repair.
func (f *File) CloseIntent(client clientstate.Key) {
	f.AbandonIntent(client)
	if f.IsHeldBy(client) && f.holder == holderRevoked {
		f.hasHolderClosed = true
	}
}

// MarkIntentClosed sets Intent.IsClosed, if client holds the intent.
func (f *File) MarkIntentClosed(client clientstate.Key) {
	if f.IsHeldBy(client) && !f.Intent.IsClosed {
		f.Intent.IsClosed = true
		f.markChanged()
	}
}

// IsFencingLostWriter reports whether a lost client can still change what readers
// see, until a fence that a reachable mirror makes possible.
func (f *File) IsFencingLostWriter() bool {
	return f.holder == holderRevoked && f.Evidence&(EvidenceClientLost|EvidenceMissingReclaim) != 0 &&
		f.findMirror(func(mirror *Mirror) bool {
			state := f.getServer(mirror).State
			return f.wasGranted(mirror) && (state == ServerUp || state == ServerConnecting)
		}) != nil
}

func (f *File) revokeIntent(reason Evidence) {
	f.holder, f.HasUndecidedWrites = holderRevoked, true
	f.addEvidence(reason, 0)
}

func (f *File) releaseIntent() {
	if f.Evidence != 0 {
		f.recordEvent(Event{Kind: EventRelease})
	}
	f.Intent = Intent{}
	f.holder = holderUnreclaimed
	f.markChanged()
}

// releaseRevokedIntent releases the intent once its holder can save nothing
// more, which a fence on any one mirror of its layout ensures, or the loss of all of them.
func (f *File) releaseRevokedIntent() bool {
	if f.findMirror(func(mirror *Mirror) bool { return mirror.isFenced() && f.wasGranted(mirror) }) == nil && f.hasUnexaminedMirror() {
		return false
	}
	f.markUnfencedMirrors()
	f.recordAbsentWriter()
	f.effects.RevokedWriter, f.effects.RevokedSizeLimit = f.Intent.Client, f.sizeLimit
	f.effects.IsContentChanged = true
	f.effects.LastWrite = f.findLastWrite()
	f.releaseIntent()
	return true
}

// wasGranted reports whether the latest layout listed mirror, which may have lost data since.
func (f *File) wasGranted(mirror *Mirror) bool {
	return mirror.Until == 0 && mirror.Coverage != CoverageEmpty && mirror.Serial < f.GrantEpoch
}

// RecordRecallAnswer records that client has accepted or postponed a recall of its layout.
func (f *File) RecordRecallAnswer(client clientstate.Key) {
	if f.IsHeldBy(client) {
		f.answeredRecallEpoch = f.GrantEpoch
	}
}

// planRecall takes the intent from its holder if a waiter or a repair needs the
// file. Its result applies unless it leaves the holder revoked.
func (f *File) planRecall() Action {
	now := f.environment.Now()
	hasRepairWork := f.Evidence != 0 && !f.isStalled()
	if f.holder != holderRecalled && !hasRepairWork && !f.hasConflictingWaiter() {
		if suspended := f.findMirror((*Mirror).isSuspended); suspended != nil && f.Evidence != 0 {
			return Action{Kind: ActionWait, Until: f.suspensionEnd, Blocker: blockOnFailedCopy(suspended)}
		}
		// A file that was placed on too few servers is stalled without any round, which would report that.
		if f.Evidence == EvidenceMirrorCount && len(f.Mirrors) < int(f.MirrorCount) {
			return Action{Blocker: Blocker{Cause: BlockedByNoTarget}}
		}
		return Action{}
	}
	switch f.holder {
	case holderUnreclaimed, holderReclaiming:
		return Action{Blocker: Blocker{Cause: BlockedByGrace, Client: f.Intent.Client}}
	case holderReclaimed:
		// The holder has no layout to recall, so it cannot finish its writes first.
		f.holder = holderRevoked
		f.reserveNextGrant(f.Intent.Client)
	case holderActive:
		recallTime := f.pauseAt
		if f.hasConflictingWaiter() {
			recallTime = f.holderTime.Add(f.timing.MinimumHold)
			if !hasRepairWork {
				recallTime = recallTime.Add(f.extendedHold)
			}
		}
		if now.Before(recallTime) {
			return Action{Kind: ActionWait, Until: recallTime}
		}
		f.holder, f.holderTime = holderRecalled, now.Add(f.getRecallTimeout())
		f.effects.RecalledWriter = f.Intent.Client
	case holderRecalled:
		f.holderTime = f.extendByReplyDelay(f.holderTime, f.Intent.Client, f.getRecallTimeout())
		if f.Intent.UsesWriteBack {
			f.holderTime = f.extendByActivity(f.holderTime, f.Intent.Client, f.getRecallTimeout())
		}
		if !now.Before(f.holderTime) {
			f.revokeIntent(EvidenceRecallTimeout)
			// A holder that answers is connected. A failover may have delayed the recall or
			// the return, or a write hangs. Linux does not depend on consecutive grants.
			if f.answeredRecallEpoch == f.GrantEpoch && !f.Intent.SavesWithoutCommit {
				f.reserveNextGrant(f.Intent.Client)
			}
		}
	}
	return Action{Kind: ActionWait, Until: f.holderTime, Blocker: Blocker{Cause: BlockedByRecall, Client: f.Intent.Client}}
}
