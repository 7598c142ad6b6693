package layout

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
)

// Linux can neither lose a write layout nor be refused one safely: a recall can cancel a flush
// without a trace, and a refusal can hang the rest of that flush. An indirect layout avoids both.
// The host goes on using it, but its data servers pass each call to the metadata server.
//
// Invariant: a client with an indirect grant has a layout without HasWrite, and a durable record
// that a restart turns into a mark. See journal/linux-indirect-layouts.md.

// indirectPollInterval separates the checks for the failure of an indirect layout.
const indirectPollInterval = 250 * time.Millisecond

func (m *Manager) addIndirectGrant(entry *filestate.Entry, client clientstate.Key, grant flushbarrier.Grant) *flushbarrier.IndirectGrant {
	grant.Time = time.Now()
	m.FlushRecords.StoreIndirectGrant(entry.File.ID, client, grant.Epoch)
	indirect := entry.Barrier.AddIndirectGrant(m.ctx, client, grant)
	m.watchIndirectGrant(entry, client, indirect)
	return indirect
}

func (m *Manager) removeIndirectGrant(entry *filestate.Entry, client clientstate.Key) {
	if entry.Barrier.RemoveIndirectGrant(client) {
		m.FlushRecords.DeleteIndirectGrant(entry.File.ID, client)
	}
}

// canBecomeIndirect reports whether the write layout of a Linux host can give way without a recall.
// That needs the certainty that no flush under it was interrupted. mirrors describes its grant.
func (m *Manager) canBecomeIndirect(entry *filestate.Entry, layout *filestate.Layout, mirrors flushbarrier.Mirrors) bool {
	// The layout commit that a recall causes clears set-ID bits.
	if inode, err := m.Namespace.GetInode(entry.File.ID); err != nil || inode.Mode&(namespace.ModeSetUID|namespace.ModeSetGID) != 0 {
		return false
	}
	grant := layout.LinuxGrant
	needsReturn := layout.Returned != nil || layout.IsFlushExcluded || grant.NeedsServerWrites() || entry.File.Intent.IsClosed
	return !needsReturn && !grant.IsRepeated && !layout.MayBeShared && entry.File.Evidence == 0 && !mirrors.HasUnfinishedFlush()
}

// makeIndirect takes the intent from writer, which keeps its layout. The fence that follows redirects its calls.
func (m *Manager) makeIndirect(entry *filestate.Entry, writer clientstate.Key, layout *filestate.Layout) {
	m.addIndirectGrant(entry, writer, flushbarrier.Grant{Epoch: layout.LinuxGrant.Epoch, Locations: layout.LinuxGrant.Locations})
	layout.HasWrite = false
	entry.File.AbandonIntent(writer)
	m.Scheduler.Schedule(entry)
}

// grantIndirectLayout answers the LAYOUTGET of a flush with one mirror that passes every call to the metadata server.
func (m *Manager) grantIndirectLayout(ctx context.Context, entry *filestate.Entry, client clientstate.Key) (*nfs4.LayoutGetResult, error) {
	holder, err := m.getCertificate(client)
	if err != nil {
		return nil, err
	}
	layout, grant := entry.Layouts[client], entry.Barrier.IndirectGrants[client]
	switch {
	case layout != nil && layout.Returned != nil:
		m.marks.RecordFlushResult(entry, client, nfs4.ErrRecallConflict)
		return nil, nfs4.ErrRecallConflict
	case grant != nil:
		grant.IsRepeated = true
		m.marks.MarkPossibleInterruption(entry, client)
	default:
		location, isFound := m.chooseIndirectLocation(entry.File, client)
		if !isFound {
			m.marks.RecordFlushResult(entry, client, recovery.ErrMustWait)
			return nil, nfs4.ErrDelay
		}
		grant = m.addIndirectGrant(entry, client, flushbarrier.Grant{Epoch: m.Registry.AllocateEpoch(), Locations: []recovery.Location{location}, IsForFlush: true})
	}
	body, err := m.describeLayout(holder, entry.File.ID, grant.Locations[:1], grant.Epoch, filehandle.AccessIndirect)
	if err != nil {
		return nil, err
	}
	setFlushUser(&body, grant.Policy)
	body.Mirrors[0].DataServers[0].Group = usage.GetAccount(ctx).FormatGroup()
	return m.grantWithoutIntent(entry, client, body), nil
}

// chooseIndirectLocation returns a mirror on a running server, if possible one on which client has not failed.
func (m *Manager) chooseIndirectLocation(file *recovery.File, client clientstate.Key) (location recovery.Location, isFound bool) {
	if len(file.Mirrors) == 0 && !file.PlaceMirrors() {
		return location, false
	}
	file.ObserveServers()
	state := m.getClient(client)
	for index := range file.Mirrors {
		if candidate := file.Locate(&file.Mirrors[index]); !m.hasRunEnded(candidate) && (!isFound || state.hasFault(file.ID, location.Store)) {
			location, isFound = candidate, true
		}
	}
	return location, isFound
}

// hasBetterLocation reports whether client keeps failing on the only server in locations, and not on another mirror.
func (m *Manager) hasBetterLocation(file *recovery.File, client clientstate.Key, locations []recovery.Location) bool {
	state := m.getClient(client)
	return len(locations) == 1 && slices.Contains(state.listAvoidedServers(), locations[0].Store) &&
		slices.ContainsFunc(file.Mirrors, func(mirror recovery.Mirror) bool {
			return !state.hasFault(file.ID, mirror.Store) && !m.hasRunEnded(file.Locate(&mirror))
		})
}

func (m *Manager) hasRunEnded(location recovery.Location) bool {
	server := m.Registry.GetServer(location.Store)
	return server.State == recovery.ServerDown || server.State == recovery.ServerDead || server.Boot != location.Boot
}

// watchIndirectGrant recalls the layout once one of its servers fails, or a write does.
// Only a WRITE to the metadata server can give the program EDQUOT or ENOSPC.
func (m *Manager) watchIndirectGrant(entry *filestate.Entry, client clientstate.Key, grant *flushbarrier.IndirectGrant) {
	m.ScheduleTask(entry, indirectPollInterval, func() {
		isCurrent := func() bool { return entry.Barrier.IndirectGrants[client] == grant }
		if !isCurrent() {
			return
		}
		isDue := slices.ContainsFunc(grant.Locations, m.hasRunEnded) || m.hasBetterLocation(entry.File, client, grant.Locations) ||
			grant.Policy == object.FailAllWrites && m.isRecallDue(entry, client, &grant.Grant, m.flushes.QueryFlush(entry, &grant.Grant))
		if !isDue {
			m.watchIndirectGrant(entry, client, grant)
		} else if isCurrent() {
			m.startRecall(entry, client, entry.Layouts[client])
		}
	})
}

// checkIndirectWriters precedes a change by client. It recalls, and so marks, each other
// host whose indirect layout may have failed a flush. It unlocks entry meanwhile.
func (m *Manager) checkIndirectWriters(entry *filestate.Entry, client clientstate.Key) {
	for writer, grant := range maps.Clone(entry.Barrier.IndirectGrants) {
		if writer == client {
			continue
		}
		if m.flushes.QueryFlush(entry, &grant.Grant).HasFailure() && entry.Barrier.IndirectGrants[writer] == grant {
			m.startRecall(entry, writer, entry.Layouts[writer])
		}
	}
}

// recallOwnIndirectLayout precedes a truncate by client, or a change of the mtime, and reports whether that
// must wait. Only the LAYOUTRETURN shows whether the flush of that call has succeeded.
func (m *Manager) recallOwnIndirectLayout(entry *filestate.Entry, client clientstate.Key) bool {
	if entry.Barrier.IndirectGrants[client] == nil {
		return false
	}
	m.startRecall(entry, client, entry.Layouts[client])
	return true
}

// mayReadUnfencedMirror reports whether effects make the indirect layout of client stale, because the fence has missed a mirror.
func mayReadUnfencedMirror(entry *filestate.Entry, client clientstate.Key, effects *recovery.Effects) bool {
	return effects.AreReadersStale && entry.Barrier.IndirectGrants[client] != nil && (effects.RevokedWriter == client || entry.File.IsHeldBy(client))
}
