package layout

import (
	"errors"
	"strconv"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// flushPollInterval separates the queries about a flush for which a request waits.
	flushPollInterval = 20 * time.Millisecond
	// writeTimeTimeout keeps a hung server from delaying a layout commit.
	writeTimeTimeout = 250 * time.Millisecond
	// unlimitedHold protects a grant from waiters until watchWriter ends the hold.
	unlimitedHold = 100 * 365 * 24 * time.Hour
	// crossedGrantDelay separates the repetitions of a LAYOUTGET with errCrossedGrant.
	crossedGrantDelay   = 5 * time.Millisecond
	crossedGrantTimeout = 10 * time.Second
)

// errCrossedGrant refuses a LAYOUTGET that a Linux host has sent before it had the reply with its write layout. A second grant would
// cancel the writes under the first. After NFS4ERR_OLD_STATEID the host looks for a cached layout, without a wait that an exit could skip.
var errCrossedGrant = errors.New("a write layout is on its way to the host")

// hasCrossedWriteGrant reports whether errCrossedGrant applies. After crossedGrantTimeout the host may have discarded that reply, and gets a repeated grant.
func hasCrossedWriteGrant(entry *filestate.Entry, client clientstate.Key, stateID nfs4.StateID) bool {
	layout := findLayout(entry, client, stateID)
	return layout != nil && layout.HasWrite && layout.LinuxGrant != nil && entry.File.IsHeldBy(client) &&
		layout.PrecedesGrant(stateID.Sequence) && time.Since(layout.LinuxGrant.Time) < crossedGrantTimeout
}

// beginLinuxGrant returns the record of a grant to a Linux host, and states its policy in body.
func (m *Manager) beginLinuxGrant(entry *filestate.Entry, client clientstate.Key, granted recovery.Grant, isForFlush bool, body *nfs4.FlexFilesLayout) *flushbarrier.Grant {
	grant := &flushbarrier.Grant{Epoch: granted.Epoch, Locations: granted.Mirrors}
	grant.InheritedSizeLimit, _ = m.Namespace.GetReservedSize(entry.File.ID)
	if layout := entry.Layouts[client]; layout != nil && layout.LinuxGrant != nil && layout.LinuxGrant.Epoch == granted.Epoch {
		grant = layout.LinuxGrant
	}
	grant.IsRepeated = flushquery.FindLayoutGrant(entry, client) != nil
	if grant.IsRepeated && entry.Layouts[client].HasRead {
		m.marks.MarkPossibleInterruption(entry, client) // Only a read layout lets two flushes of one mount ask at once.
	}
	m.marks.ExpediteSuspect(entry, client)
	m.marks.RecordDirectGrant(entry, client, grant)
	grant.Time = time.Now()
	grant.IsForFlush = grant.IsForFlush || isForFlush
	if !m.Registry.HasSpareSpace() {
		grant.Policy = max(grant.Policy, object.FailWritesWithoutSpace)
	}
	user := grant.Policy.GetUser()
	if _, isLimited := m.Namespace.GetQuotaHeadroom(entry.File.ID); isLimited {
		grant.NeedsReservation = true
		user |= object.ReservationUserFlag
	}
	setUser(body, user)
	entry.File.ExtendHold(unlimitedHold)
	return grant
}

func setFlushUser(body *nfs4.FlexFilesLayout, policy object.FlushPolicy) {
	setUser(body, policy.GetUser())
}

func setUser(body *nfs4.FlexFilesLayout, user uint32) {
	for _, mirror := range body.Mirrors {
		mirror.DataServers[0].User = strconv.Itoa(int(user))
	}
}

// queryCommittedWrites completes a layout commit of client up to end. It unlocks entry meanwhile.
//
// Linux commits a range once one mirror has synced it, so syncedEnd omits what another mirror is still receiving.
// writeTime is the time of the last write in Unix nanoseconds, or zero if it is unknown. A commit of Linux
// states none, and can follow much later.
func (m *Manager) queryCommittedWrites(entry *filestate.Entry, client clientstate.Key, end uint64) (syncedEnd uint64, writeTime int64) {
	grant := flushquery.FindGrant(entry, client)
	if grant == nil {
		return end, 0
	}
	mirrors := m.sendFlushQueries(entry, grant, writeTimeTimeout, false)
	if idleDuration, isKnown := mirrors.GetIdleDuration(); isKnown {
		writeTime = m.Namespace.Now() - int64(idleDuration)
	}
	return mirrors.LimitCommittedLength(end), writeTime
}

func (m *Manager) sendFlushQueries(entry *filestate.Entry, grant *flushbarrier.Grant, timeout time.Duration, announcesFence bool) flushbarrier.Mirrors {
	return m.flushes.QueryMirrors(entry, grant, timeout, control.FlushQuery{AnnouncesFence: announcesFence})
}
