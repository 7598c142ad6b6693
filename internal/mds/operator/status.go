package operator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/release"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
)

// GetStatus implements admin.Backend.
func (b *Backend) GetStatus(ctx context.Context) (admin.Status, error) {
	// Work moves from grace and from server scans into the queue, so the queue is read last.
	sessions := b.Sessions.GetStatus()
	hasUndecidedIntents := b.Layouts.HasUndecidedIntents()
	domainScanCount := b.Repairs.CountPendingDomainScans()
	pendingServerCount := b.Repairs.CountPendingServers() + domainScanCount
	counts, counters := b.Files.GetCounts(), b.Layouts.GetCounters()
	dataServers, serversErr := b.listDataServers()
	// Counting after the listing covers every server that the listing shows as offline.
	census := b.Files.TakeCensus()
	if pendingServerCount > 0 {
		counts.PendingRepairs, counts.RepairBytes = max(counts.PendingRepairs, census.RepairCount), max(counts.RepairBytes, census.RepairBytes)
	}
	status := admin.Status{
		DataServers: dataServers,
		MDSAddress:  b.NFSAddress, LeaderID: b.MemberID, Term: b.Leader.Term(), IsUnconfirmed: !b.Registry.IsConfirmed(),
		Grace: admin.GraceStatus{
			IsActive:       sessions.IsGraceActive || hasUndecidedIntents,
			RemainingMS:    sessions.GraceRemaining.Milliseconds(),
			ClientCount:    sessions.GraceClientCount,
			MissingClients: sessions.MissingClients,
		},
		ClientCount:              sessions.ClientCount,
		WriteIntentCount:         counts.WriteIntents,
		PendingVerificationCount: counts.PendingVerifications,
		PendingRepairCount:       max(counts.PendingRepairs, pendingServerCount),
		PendingDeletionCount:     b.Registry.CountPendingDeletions(),
		RepairBytesCopied:        b.Repairs.GetBytesCopied(),
		LinkSampleBytes:          b.Registry.GetLinkSampleBytes(),
		ReclaimedIntentCount:     counters.ReclaimedIntents,
		UnreclaimedIntentCount:   counters.UnreclaimedIntents,
		AcceptedReportCount:      counters.AcceptedReports,
		RejectedReportCount:      counters.RejectedReports,
		CompletedRepairCount:     counts.CompletedRepairs,
		ReclaimDurationMS:        float64(counters.ReclaimDuration) / float64(time.Millisecond),
	}
	rate := b.Repairs.GetRate()
	status.Repair = admin.RepairProgress{
		BacklogBytes: counts.RepairBytes, BytesPerSecond: rate.BytesPerSecond, FilesPerSecond: rate.FilesPerSecond,
		RemainingMS: rate.EstimateDuration(counts.PendingRepairs, counts.RepairBytes).Milliseconds(),
	}
	status.Rebalance = admin.RebalanceStatus(b.Repairs.GetRebalanceStatus())
	blockers := b.Repairs.ListBlockers()
	for _, file := range slices.Sorted(maps.Keys(blockers)) {
		path, _ := b.Namespace.FindPath(file) // An unlinked file has no path.
		status.BlockedRepairs = append(status.BlockedRepairs, admin.BlockedRepair{File: file, Path: path, Reason: b.describeBlocker(blockers[file])})
		// A recall has a timeout, and only a verification waits for a server for long.
		if cause := blockers[file].Cause; cause != recovery.BlockedByRecall && cause != recovery.BlockedByServer {
			status.Repair.RemainingMS = 0
		}
	}
	b.addInterruptedFlushes(&status)
	status.RelayedHosts = b.listRelayedHosts()
	status.Repair.OfflineMirrorFileCount = census.OfflineCount
	status.Repair.AtRiskFileCount = census.AtRiskCount + max(0, counts.LastCopies-census.LastCopyCount)
	status.Repair.IsLowerBound = counts.IsLowerBound || census.IsLowerBound || domainScanCount > 0
	var membersErr error
	if status.Members, membersErr = b.listMembers(ctx); membersErr != nil {
		return status, fmt.Errorf("%w: %w", admin.ErrUnavailable, membersErr) // The store has stopped, as for a change of the members.
	}
	b.addMemberDisks(&status)
	status.CapacityBytes, status.FreeBytes = b.Registry.GetSpace()
	b.Registry.AwaitWitnessSelection(ctx)
	b.addWitnesses(&status)
	status.Health = status.AssessHealth()
	return status, b.finishCall(ctx, serversErr)
}

func (b *Backend) addWitnesses(status *admin.Status) {
	set, isOnline := b.Registry.GetWitnesses(), b.Registry.GetOnlineWitnesses()
	status.LacksLogWitnesses, status.WitnessDomainCount = !b.Registry.AcceptsChanges() && !set.IsWriteQuorum(isOnline), set.DomainCount
	for _, member := range set.Witnesses {
		status.Witnesses = append(status.Witnesses, describeWitness(member, true, isOnline(member.ID)))
	}
	for _, view := range b.Registry.ListDedicatedWitnesses() {
		if spare := view.DescribeWitness(); !set.Contains(spare.ID) && !view.IsReplaced && view.Policy != serverregistry.PolicyDead {
			status.Witnesses = append(status.Witnesses, describeWitness(spare, false, isOnline(spare.ID)))
		}
	}
}

func describeWitness(member quorum.Witness, isSelected, isOnline bool) admin.Witness {
	return admin.Witness{
		Name: cmp.Or(member.Name, member.Address), Store: object.StoreID(member.ID), FailureDomain: member.FailureDomain, ControlAddress: member.Address,
		IsOnline: isOnline, IsDedicated: member.IsDedicated, IsSelected: isSelected,
	}
}

func (b *Backend) listDataServers() (servers []admin.DataServer, err error) {
	for _, view := range b.Registry.ListViews() {
		if view.Boot == 0 || view.IsReplaced {
			continue
		}
		if b.Registry.AwaitsConfirmation(view.Store) {
			view = new(*view)
			view.State = recovery.ServerUp
		}
		server := describeServer(view)
		server.TimeoutRemainingMS = b.Registry.GetRemainingTimeout(view).Milliseconds()
		if view.IsEvacuated() {
			if server.IsEmpty, err = b.Files.IsStoreEmpty(view.Store); err != nil {
				return nil, err
			}
		}
		servers = append(servers, server)
	}
	return servers, nil
}

func (b *Backend) listMembers(ctx context.Context) ([]admin.Member, error) {
	peers, err := b.Store.GetPeerStatuses(ctx)
	areAllCurrent, areAllConnected := true, true
	for _, peer := range peers {
		areAllCurrent = areAllCurrent && peer.IsReachable && peer.IsCaughtUp
		areAllConnected = areAllConnected && peer.ReachesAllPeers
	}
	members := DescribeMembers(b.Members.GetMembership().Members)
	for index := range members {
		member := &members[index]
		member.Version = peers[member.ID].Version
		switch peer := peers[member.ID]; {
		case member.State == admin.MemberVacant:
		case member.ID == b.MemberID:
			member.State = admin.MemberLeader
			member.Version = release.GetVersion()
		case !peer.IsReachable:
			member.State = admin.MemberUnreachable
		case !peer.IsCaughtUp:
			member.State = admin.MemberCatchingUp
		case areAllCurrent && !areAllConnected:
			member.State = admin.MemberPartitioned
		default:
			member.State = admin.MemberFollower
		}
	}
	return members, err
}

func describeServer(view *serverregistry.View) admin.DataServer {
	state := admin.ServerActive
	switch {
	case view.State == recovery.ServerDead || view.Policy == serverregistry.PolicyDead:
		state = admin.ServerDead
	case view.Policy == serverregistry.PolicyDraining:
		state = admin.ServerDraining
	case view.Policy == serverregistry.PolicyMaintenance:
		state = admin.ServerMaintenance
	}
	return admin.DataServer{
		Name: view.Name, State: state, StateChangeCount: view.PolicyChangeCount, IsOnline: view.State == recovery.ServerUp, FailureDomain: view.FailureDomain,
		NFSAddress: view.NFSAddress, ControlAddress: view.ControlAddress, Store: view.Store, Boot: view.Boot,
		CapacityBytes: view.Health.CapacityBytes, FreeBytes: view.Health.FreeBytes, ObjectCount: view.Health.ObjectCount, LiveBytes: view.Health.LiveBytes,
		LinkFault: view.LinkFault, IsSlow: view.HasSlowDisk || view.IsHung(), IsFull: view.IsFull, Version: view.Version, IsWitnessed: view.AreFlushesRecorded,
		IsTimedOut: state == admin.ServerDead && view.Policy != serverregistry.PolicyDead && view.Policy != serverregistry.PolicyDraining,
	}
}

func (b *Backend) getClientName(client clientstate.Key) string {
	if client == recovery.ServerWriter {
		return "the metadata server"
	}
	return b.Sessions.GetClientName(client)
}

func (b *Backend) describeBlocker(blocker recovery.Blocker) string {
	switch blocker.Cause {
	case recovery.BlockedByGrace:
		return fmt.Sprintf("client %q holds the write intent and is still in grace", b.getClientName(blocker.Client))
	case recovery.BlockedByRecall:
		return fmt.Sprintf("client %q has not returned its recalled layout", b.getClientName(blocker.Client))
	case recovery.BlockedByServer:
		return fmt.Sprintf("data server %q is unreachable", b.Registry.GetView(blocker.Store).Name)
	case recovery.BlockedByNoSource:
		return "no reachable mirror holds all saved data"
	case recovery.BlockedByRevokedWrites:
		return fmt.Sprintf("the remaining mirror on data server %q has unsaved writes of a revoked client; see mirrorfs accept-unsaved",
			b.Registry.GetView(blocker.Store).Name)
	case recovery.BlockedByUnconfirmedMirrors:
		return fmt.Sprintf("the mirrors differ after a restart or the others are dead, and data server %q may have an old disk; see mirrorfs accept-unsaved",
			b.Registry.GetView(blocker.Store).Name)
	case recovery.BlockedByFailedCopy:
		return fmt.Sprintf("copies to data server %q keep failing; the metadata server logs the error", b.Registry.GetView(blocker.Store).Name)
	case recovery.BlockedByNoTarget:
		return "no data server can take another mirror"
	}
	return "some blocks are damaged on every mirror"
}
