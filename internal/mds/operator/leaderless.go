package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

// LeaderlessBackend implements admin.LeaderlessBackend.
type LeaderlessBackend struct {
	GetMembership func() metastore.Membership
	Servers       *serverregistry.Leaderless
}

// GetWaitReason implements admin.LeaderlessBackend.
func (b LeaderlessBackend) GetWaitReason() string {
	return cmp.Or(b.Servers.Store.GetStatus().WaitReason, "too few witnesses confirm the metadata")
}

// Announce implements admin.LeaderlessBackend.
func (b LeaderlessBackend) Announce(ctx context.Context, identity control.Identity) error {
	return b.Servers.Announce(ctx, identity)
}

// SetServerState implements admin.LeaderlessBackend.
func (b LeaderlessBackend) SetServerState(ctx context.Context, serverName string, state admin.ServerState) error {
	if state != admin.ServerDead {
		return fmt.Errorf("%w: %s", admin.ErrUnavailable, b.GetWaitReason())
	}
	err := b.Servers.DeclareDead(ctx, serverName)
	if errors.Is(err, serverregistry.ErrUnknownServer) {
		return fmt.Errorf("%w: %w", admin.ErrNotFound, err)
	} else if errors.Is(err, serverregistry.ErrLeaderElected) {
		return fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	}
	return err
}

// GetStatus implements admin.LeaderlessBackend.
func (b LeaderlessBackend) GetStatus(ctx context.Context) (admin.Status, error) {
	store := b.Servers.Store
	views, err := b.Servers.ProbeServers(ctx)
	status := admin.Status{Term: store.GetStatus().Term, IsUnconfirmed: true, WaitReason: b.GetWaitReason(), Members: DescribeMembers(b.GetMembership().Members)}
	// Nobody has counted the files, so no count may suggest that they are safe.
	status.Repair = admin.RepairProgress{IsLowerBound: true, AtRiskFileCount: 1, OfflineMirrorFileCount: 1}
	for index, member := range status.Members {
		if status.Members[index].State = cmp.Or(member.State, admin.MemberUnreachable); store.IsReachable(member.ID) {
			status.Members[index].State = admin.MemberWaiting
		}
	}
	isOnline := map[uint64]bool{}
	for _, view := range views {
		isOnline[uint64(view.Store)] = view.State == recovery.ServerUp
		if !view.IsReplaced && !view.DescribeWitness().IsDedicated {
			status.DataServers = append(status.DataServers, describeServer(view))
		}
	}
	witnesses, witnessErr := store.ListRequiredWitnesses(ctx)
	for _, required := range witnesses {
		status.Witnesses = append(status.Witnesses, describeWitness(required, true, isOnline[required.ID]))
	}
	status.Health = status.AssessHealth()
	if store.GetStatus().LeaderID != 0 {
		return status, fmt.Errorf("%w: %w", admin.ErrUnavailable, serverregistry.ErrLeaderElected)
	}
	return status, errors.Join(err, witnessErr)
}
