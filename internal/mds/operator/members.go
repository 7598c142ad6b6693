package operator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
)

const (
	maxMemberCount = 3
	// adviceDuration is the time in which each connected Go or FUSE client asks the leader for the members.
	adviceDuration = route.QueryInterval * 3 / 2
)

// MemberChanges is the state of admin.Members in one term.
type MemberChanges struct {
	// GetMembership returns the stored members, or the configured ones with version 0.
	GetMembership func() metastore.Membership
	// CheckRaftAddress returns an error if a single member could not listen for peers that dial address.
	CheckRaftAddress func(address string) error
	// AdviceTime is when clients began to learn the latest member.
	AdviceTime time.Time

	mutex sync.Mutex
}

// DescribeMembers sets only the state admin.MemberVacant.
func DescribeMembers(members []metastore.Member) (described []admin.Member) {
	for _, member := range members {
		next := admin.Member{ID: member.ID, Name: member.Name, NFSAddress: member.NFSAddress, AdminAddress: member.AdminAddress, RaftAddress: member.RaftAddress}
		if member.IsVacant() {
			next.State = admin.MemberVacant
		}
		described = append(described, next)
	}
	return described
}

// AddMembers implements admin.Backend.
func (b *Backend) AddMembers(ctx context.Context, added []admin.Member) error {
	b.Members.mutex.Lock()
	defer b.Members.mutex.Unlock()
	current := b.Members.GetMembership()
	members, err := insertMembers(current.Members, added)
	if err == nil && len(current.Members) == 1 {
		err = b.Members.CheckRaftAddress(members[0].RaftAddress)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", admin.ErrBadRequest, err)
	}
	b.Members.AdviceTime = time.Now()
	return b.setMembers(ctx, current, members)
}

func (b *Backend) setMembers(ctx context.Context, current metastore.Membership, members []metastore.Member) error {
	if slices.Equal(members, current.Members) {
		return b.finishCall(ctx, nil)
	}
	return b.storeMembers(current, members)
}

func (b *Backend) storeMembers(current metastore.Membership, members []metastore.Member) error {
	if !b.Registry.IsConfirmed() {
		return fmt.Errorf("%w: the data servers have not confirmed the metadata", admin.ErrUnavailable)
	}
	if err := b.Leader.SetMembers(current, members); err != nil {
		return fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	}
	return nil
}

// insertMembers keeps the order of current.
func insertMembers(current []metastore.Member, added []admin.Member) ([]metastore.Member, error) {
	members := slices.Clone(current)
	for _, request := range added {
		next := metastore.Member{ID: request.ID, Name: request.Name, NFSAddress: request.NFSAddress, AdminAddress: request.AdminAddress, RaftAddress: request.RaftAddress}
		if next.IsVacant() {
			return nil, fmt.Errorf("member %q has no operator address", next.Name)
		}
		if next.ID == 0 {
			next.ID = selectMemberID(members, next.AdminAddress)
		}
		switch index := slices.IndexFunc(members, func(member metastore.Member) bool { return member.ID == next.ID }); {
		case index < 0:
			members = append(members, next)
		case members[index] == next, members[index].IsVacant(), len(current) == 1 && index == 0:
			members[index] = next
		default:
			return nil, fmt.Errorf("member %d is %s; remove it first", next.ID, members[index].Name)
		}
	}
	if len(members) != maxMemberCount {
		return nil, fmt.Errorf("the cluster would have %d members, expected %d: add two to a single member at once, or remove one of three first", len(members), maxMemberCount)
	}
	return members, checkMemberAddresses(members)
}

// selectMemberID returns the ID that has adminAddress, or else a vacant one, or else the lowest unused one.
func selectMemberID(members []metastore.Member, adminAddress string) uint64 {
	for _, address := range []string{adminAddress, ""} {
		if index := slices.IndexFunc(members, func(member metastore.Member) bool { return member.AdminAddress == address }); index >= 0 {
			return members[index].ID
		}
	}
	id := uint64(1)
	for slices.ContainsFunc(members, func(member metastore.Member) bool { return member.ID == id }) {
		id++
	}
	return id
}

func checkMemberAddresses(members []metastore.Member) error {
	isUsed, addressByIsLoopback := map[string]bool{}, map[bool]string{}
	for _, member := range slices.DeleteFunc(slices.Clone(members), metastore.Member.IsVacant) {
		if member.ID >= 1<<63 || member.Name == "" || isUsed[member.Name] {
			return fmt.Errorf("member %d has the name %q, expected an ID below 2^63 and a unique name", member.ID, member.Name)
		}
		isUsed[member.Name] = true
		for _, address := range []string{member.NFSAddress, member.AdminAddress, member.RaftAddress} {
			host, port, err := net.SplitHostPort(address)
			ip, _ := netip.ParseAddr(host) // A name gives the zero value.
			if err != nil || host == "" || port == "0" || ip.IsUnspecified() || isUsed[address] {
				return fmt.Errorf("member %d has the address %q, expected a unique HOST:PORT that other hosts can reach; pass it as %d=NFS,ADMIN,RAFT", member.ID, address, member.ID)
			}
			isUsed[address], addressByIsLoopback[ip.IsLoopback() || host == "localhost"] = true, address
		}
	}
	if len(addressByIsLoopback) > 1 {
		return fmt.Errorf("the member at %s could not reach the loopback address %s", addressByIsLoopback[false], addressByIsLoopback[true])
	}
	return nil
}

// RemoveMember implements admin.Backend.
func (b *Backend) RemoveMember(ctx context.Context, id uint64) error {
	b.Members.mutex.Lock()
	defer b.Members.mutex.Unlock()
	current := b.Members.GetMembership()
	members := slices.Clone(current.Members)
	index := slices.IndexFunc(members, func(member metastore.Member) bool { return member.ID == id })
	switch {
	case index < 0:
		return fmt.Errorf("%w: member %d", admin.ErrNotFound, id)
	case len(members) == 1 || id == current.SoleVoterID:
		return fmt.Errorf("%w: member %d has the only complete metadata; first add two members, and wait until they are followers", admin.ErrBadRequest, id)
	case current.SoleVoterID == 0 && !members[index].IsVacant():
		if current.Version == 0 {
			var err error
			if current, err = b.storeConfiguredMembers(ctx, current, id); err != nil {
				return err
			}
		}
		// Until then, the removed member may be the only one that a client knows.
		if !contexttime.Sleep(ctx, adviceDuration-time.Since(b.Members.AdviceTime)) {
			return errors.Join(admin.ErrUnavailable, ctx.Err())
		}
		if err := b.checkRemainingMembers(ctx, id); err != nil {
			return err
		}
	}
	members[index] = metastore.Member{ID: id}
	return b.setMembers(ctx, current, members)
}

// storeConfiguredMembers precedes the first removal, because clients learn only stored members. It does nothing if that removal would be refused.
func (b *Backend) storeConfiguredMembers(ctx context.Context, configured metastore.Membership, removedID uint64) (stored metastore.Membership, err error) {
	if err = b.checkRemainingMembers(ctx, removedID); err == nil {
		err = b.storeMembers(configured, configured.Members)
		b.Members.AdviceTime = time.Now()
	}
	return b.Members.GetMembership(), err
}

func (b *Backend) checkRemainingMembers(ctx context.Context, removedID uint64) error {
	members, err := b.listMembers(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	}
	for _, member := range members {
		if member.ID == removedID || member.State == admin.MemberLeader || member.State == admin.MemberFollower {
			continue
		}
		cause := admin.ErrBadRequest
		if member.State == admin.MemberCatchingUp {
			cause = admin.ErrUnavailable // The caller tries again.
		}
		return fmt.Errorf("%w: both other members must be in sync, but member %d is %s", cause, member.ID, member.State)
	}
	if !b.Registry.GetWitnesses().IsCommitQuorum(b.Registry.GetOnlineWitnesses()) {
		return fmt.Errorf("%w: two members could not serve, because too few witnesses are online", admin.ErrBadRequest)
	}
	return nil
}
