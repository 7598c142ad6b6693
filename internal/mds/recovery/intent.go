package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ServerWriter holds the intents of writes that go through the metadata server.
// It never reclaims, so a restart fences and compares the mirrors of the files that it was writing.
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

// SetSizeLimit follows a grant. It sets the size up to which the file's quota lets the holder write, or zero for any size.
func (q *grantQueue) SetSizeLimit(sizeLimit uint64) {
	if q.sizeLimit != sizeLimit {
		q.sizeLimit = sizeLimit
		q.markChanged()
	}
}

// SetRevokedSizeLimit replaces Record.RevokedSizeLimit.
func (q *grantQueue) SetRevokedSizeLimit(limit RevokedSizeLimit) {
	if q.RevokedSizeLimit != limit {
		q.RevokedSizeLimit = limit
		q.markChanged()
	}
}

// ClearRevokedSizeLimit removes Record.RevokedSizeLimit if it is that of client.
func (q *grantQueue) ClearRevokedSizeLimit(client clientstate.Key) {
	if q.RevokedSizeLimit.Client == client {
		q.SetRevokedSizeLimit(RevokedSizeLimit{})
	}
}

// ReclaimOpen records that client reclaimed an open for writing. The verdict
// waits for CompleteReclaim, because an error report may follow.
func (q *grantQueue) ReclaimOpen(client clientstate.Key) {
	if q.IsHeldBy(client) && q.holder.state == holderUnreclaimed {
		q.holder.state = holderReclaiming
	}
}

// RecordRefusedClose records that client was closing an open at the restart. Linux does not reclaim such an open.
func (q *grantQueue) RecordRefusedClose(client clientstate.Key) {
	if q.IsHeldBy(client) && q.holder.isInGrace() {
		q.holder.hasRefusedClose = true
	}
}

// ReclaimLayout reports whether client, which has reclaimed its open, may go on using the layout
// with layoutID and epoch. That changes no record: the file continues as if there had been no restart.
//
// The epoch need not rise, because the client asks only if it has abandoned no write under the
// layout. Any evidence means that a recall was due or that a fence may exist.
func (q *grantQueue) ReclaimLayout(client clientstate.Key, layoutID uint64, epoch object.Epoch) bool {
	q.trust.ObserveServers()
	// The ID of a layout is allocated before its epoch, from the same counter.
	isLatestGrant := epoch == q.GrantEpoch && layoutID >= q.Intent.LayoutID && layoutID < uint64(epoch)
	isReclaiming := q.IsHeldBy(client) && q.holder.state == holderReclaiming
	if !isLatestGrant || !isReclaiming || q.Evidence != 0 || q.InterruptedWriter != 0 || q.Intent.IsClosed || q.Intent.SavesWithoutCommit {
		return false
	}
	q.holder.state = holderReclaimingLayout
	return true
}

// CompleteReclaim gives the verdict on client's intent and reports whether the
// intent was reclaimed. A reclaimed intent continues; any other is evidence.
func (q *grantQueue) CompleteReclaim(client clientstate.Key) bool {
	if !q.IsHeldBy(client) {
		return false
	}
	switch state := q.holder.state; {
	case state == holderReclaiming:
		q.holder.state = holderReclaimed
	case state == holderReclaimingLayout:
		q.holder.state = holderActive
	case state != holderUnreclaimed:
		return false
	case q.Intent.IsClosed || q.holder.hasRefusedClose:
		// No reclaim is missing, because the client had no open to reclaim. The intent ends as in CloseIntent.
		q.holder.state = holderClosed
	default:
		q.revokeIntent(EvidenceMissingReclaim)
		return false
	}
	return true
}

// LoseClient records that client is gone without returning its layout. It
// reports whether the intent was still waiting for a reclaim.
func (q *grantQueue) LoseClient(client clientstate.Key) (wasUnreclaimed bool) {
	q.endReservation(client)
	// After a close, the pending fence and comparison do not depend on the client.
	if !q.IsHeldBy(client) || q.holder.state == holderClosed {
		return false
	}
	if client == ServerWriter && q.Evidence == 0 {
		// The write may have reached every mirror or none. See addEvidence for the other case.
		q.holder.revoke()
		q.HasUndecidedWrites = true
		q.markChanged()
		return false
	}
	if q.holder.isInGrace() {
		q.revokeIntent(EvidenceMissingReclaim)
		return true
	}
	q.revokeIntent(EvidenceClientLost)
	return false
}

// ReturnIntent ends the intent of a client that returned its layout. The file
// stays unverified, because a client can lose its error reports.
func (q *grantQueue) ReturnIntent(client clientstate.Key) {
	if !q.IsHeldBy(client) || q.holder.isInGrace() || q.holder.isRevoked() {
		return
	}
	if q.InterruptedWriter == client && !q.reservation.willRepeat {
		// The client will not repeat the writes of its error report, so no commit will cover them.
		q.AbsentWriter = AbsentWriter{}
	}
	q.recordHandover(client)
	q.advanceRepetition(repetitionRequested, repetitionNone)
	q.trust.ObserveServers()
	q.releaseIntent()
	if q.Evidence == 0 {
		q.round.notBefore = q.environment.Now().Add(q.timing.VerificationDelay)
	}
}

// AbandonIntent ends the intent of a live client that no longer knows its
// layout. Its writes may be in flight, so the mirrors are fenced and compared first.
func (q *grantQueue) AbandonIntent(client clientstate.Key) {
	if q.IsHeldBy(client) && !q.holder.isInGrace() {
		q.holder.revoke()
	}
}

// CloseIntent is AbandonIntent for a client that has closed the file. If that client then
// ends before the fence, the file needs no repair.
func (q *grantQueue) CloseIntent(client clientstate.Key) {
	q.AbandonIntent(client)
	if q.IsHeldBy(client) && q.holder.isRevoked() {
		q.holder.state = holderClosed
	}
}

// MarkIntentClosed sets Intent.IsClosed, if client holds the intent.
func (q *grantQueue) MarkIntentClosed(client clientstate.Key) {
	if q.IsHeldBy(client) && !q.Intent.IsClosed {
		q.Intent.IsClosed = true
		q.markChanged()
	}
}

// IsFencingLostWriter reports whether a lost client can still change what readers
// see, until a fence that a reachable mirror makes possible.
func (q *grantQueue) IsFencingLostWriter() bool {
	isLost := q.Evidence&(EvidenceClientLost|EvidenceMissingReclaim) != 0 || q.isVerifyingLostWrite()
	return q.holder.isRevoked() && isLost &&
		q.findMirror(func(mirror *Mirror) bool {
			state := q.getServer(mirror).State
			return q.wasGranted(mirror) && (state == ServerUp || state == ServerConnecting)
		}) != nil
}

func (q *grantQueue) revokeIntent(reason Evidence) {
	q.holder.revoke()
	q.trust.addEvidence(reason, 0)
	q.HasUndecidedWrites = true
}

func (q *grantQueue) releaseIntent() {
	if q.Evidence != 0 {
		q.recordEvent(Event{Kind: EventRelease})
	}
	q.Intent = Intent{}
	q.holder.state = holderUnreclaimed
	q.markChanged()
}

// releaseRevokedIntent releases the intent once its holder can save nothing
// more, which a fence on any one mirror of its layout ensures, or the loss of all of them.
func (q *grantQueue) releaseRevokedIntent() bool {
	if q.findMirror(func(mirror *Mirror) bool { return mirror.isFenced() && q.wasGranted(mirror) }) == nil && q.trust.hasUnexaminedMirror() {
		return false
	}
	q.trust.markUnfencedMirrors()
	q.recordAbsentWriter()
	q.effects.RevokedWriter, q.effects.RevokedSizeLimit = q.Intent.Client, q.sizeLimit
	q.effects.IsContentChanged = true
	q.effects.LastWrite = q.findLastWrite()
	q.releaseIntent()
	return true
}

// reopenIntent undoes MarkIntentClosed.
func (q *grantQueue) reopenIntent(client clientstate.Key) {
	if q.IsHeldBy(client) && q.Intent.IsClosed {
		q.Intent.IsClosed = false
		q.markChanged()
	}
}

// ReportWriteErrors records a client's write errors on the given servers and
// reports whether it accepted them. A report is rejected unless its client holds
// the intent and it names only mirrors of that intent (RFC 9737 section 2). A
// rejected report still causes a repair, but never influences the source.
func (q *grantQueue) ReportWriteErrors(client clientstate.Key, stores []object.StoreID) bool {
	if len(q.Mirrors) == 0 {
		return false
	}
	isCurrent := q.IsHeldBy(client) && !slices.ContainsFunc(stores, func(store object.StoreID) bool {
		mirror := q.findMirrorOnStore(store)
		return mirror == nil || !mirror.ReceivesWrites()
	})
	if !isCurrent {
		q.trust.addEvidence(EvidenceStaleReport, 0)
		return false
	}
	q.reserveGrantForRepetition(client)
	for _, store := range stores {
		q.findMirrorOnStore(store).HasError = true
		q.trust.addEvidence(EvidenceErrorReport, store)
	}
	return true
}

// RecordUnconfirmedReceipt records a commit of writes that the run boot of store acknowledged, and that
// its admitted run may lack. It returns false if the commit must be refused, because that store has
// been an uncompared source since, or can still become one. Write counts do not prevent that choice:
// with concurrent writes, unsaved ones can offset the acknowledged ones that an old disk lacks.
func (q *grantQueue) RecordUnconfirmedReceipt(store object.StoreID, boot object.BootID) bool {
	q.trust.ObserveServers()
	mirror := q.findMirrorOnStore(store)
	mayBecomeSource := mirror != nil && mirror.IsSuspect && mirror.ReceivesWrites()
	if mayBecomeSource || slices.ContainsFunc(q.UncomparedSources, func(source UncomparedSource) bool {
		return source.Store == store && source.mayFollowRun(boot, q.environment.GetServer(store))
	}) {
		q.refuseCommit()
		return false
	}
	if mirror != nil {
		q.trust.markUnwitnessed(mirror)
	}
	return true
}

func (q *grantQueue) refuseCommit() {
	// The client may discard its writes, so a fence must recover the size before the next grant.
	// That fence can end the intent before the client's layout return asks for the next grant.
	if q.HasIntent() {
		q.reserveNextGrant(q.Intent.Client)
		q.AbandonIntent(q.Intent.Client)
	}
}
