package metastore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

// A cluster has one or three member IDs, and a change never gives it two different majorities (journal/membership.md).
//
//   - A removal leaves the ID vacant, which counts like a member that is down. A new member takes
//     that ID, like the same member with an empty disk.
//   - One member grows to three by adding both others without a vote. Once they have caught up, it
//     stops, and starts again under the rules of three members before either of them may campaign.
//
// A leader commits each change under membershipKey before it adopts it. Members pass it on at the start
// of each link, ahead of any entry, and keep it in a file, because they need it to reach the log.
const (
	membershipKey      = minimumKey + "membership"
	membershipFileName = "members.json"
)

var (
	// ErrMembersChanged stops a store that must be opened again, because the number of members or votes has changed, or their lineage.
	ErrMembersChanged = errors.New("the members have changed")
	// ErrRemoved stops the store of a member that the operator has removed.
	ErrRemoved = errors.New("this member has been removed from the cluster; empty its directory before it is added again")
)

// Member holds the addresses of one member. A vacant one has only an ID.
type Member struct {
	ID uint64 `json:"id"`
	// Name identifies the member to the operator.
	Name         string `json:"name"`
	NFSAddress   string `json:"nfs_address"`
	AdminAddress string `json:"admin_address"`
	RaftAddress  string `json:"raft_address"`
}

// IsVacant reports whether the member has been removed.
func (m Member) IsVacant() bool { return m.AdminAddress == "" }

// Membership replaces Config.Peers, unless its Version is 0.
type Membership struct {
	// LineageID is that of the log, so a restore returns to the configured members.
	LineageID uint64   `json:"lineage_id"`
	Version   uint64   `json:"version"`
	Members   []Member `json:"members"`
	// SoleVoterID is the former single member while the other two catch up, and otherwise 0.
	SoleVoterID uint64 `json:"sole_voter_id,omitempty"`
	// LastSoleEntry ends the log of that time. Only a member that holds it may campaign.
	LastSoleEntry entryID `json:"last_sole_entry"`
}

func (m Membership) getMember(id uint64) (member Member) {
	if index := slices.IndexFunc(m.Members, func(member Member) bool { return member.ID == id }); index >= 0 {
		member = m.Members[index]
	}
	return member
}

// membershipFile is the content of membershipFileName.
type membershipFile struct {
	Membership json.RawMessage `json:"membership"`
	Checksum   uint64          `json:"checksum"`
}

// LoadMembership returns what the member in directoryPath has adopted last.
func LoadMembership(directoryPath string) (Membership, error) {
	return directory{vfs.Default, directoryPath}.loadMembership()
}

func (d directory) loadMembership() (membership Membership, _ error) {
	path := d.getChild(membershipFileName).path
	file, err := d.fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return membership, nil
	} else if err != nil {
		return membership, err
	}
	content, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return membership, err
	}
	var stored membershipFile
	if json.Unmarshal(content, &stored) != nil || xxh3.Hash(stored.Membership) != stored.Checksum {
		return membership, fmt.Errorf("%w: %s fails its checksum", ErrCorrupt, path)
	}
	err = json.Unmarshal(stored.Membership, &membership)
	return membership, err
}

func (d directory) saveMembership(membership Membership) error {
	encoded, _ := json.Marshal(membership) // Both types always encode.
	content, _ := json.Marshal(membershipFile{encoded, xxh3.Hash(encoded)})
	return durabledir.ReplaceLockedFile(d.fileSystem, d.getChild(membershipFileName).path, content)
}

// loadMembership replaces Peers with the stored members, if there are any.
func (c *Config) loadMembership() (err error) {
	if c.membership, err = (directory{c.FileSystem, c.Directory}).loadMembership(); err != nil || c.membership.Version == 0 {
		return err
	}
	c.Peers = map[uint64]string{}
	for _, member := range c.membership.Members {
		if c.Peers[member.ID] = member.RaftAddress; member.ID == c.MemberID && member.IsVacant() {
			return ErrRemoved
		}
	}
	return nil
}

// listVoterIDs returns the members whose votes and acknowledgments this one counts.
func (c *Config) listVoterIDs() []uint64 {
	if c.isSoleVoter() {
		return []uint64{c.MemberID}
	}
	return c.getMemberIDs()
}

func (c *Config) isSoleVoter() bool {
	return !c.isReplicated() || c.membership.SoleVoterID == c.MemberID
}

// WatchMembership returns the adopted members, and a channel that is closed when they change.
func (s *Store) WatchMembership() (Membership, <-chan struct{}) {
	return s.node.membership.watchValue()
}

// getPeerAddress returns "" for a vacant member. It is safe for concurrent use.
func (n *node) getPeerAddress(id uint64) string {
	if membership := n.membership.getValue(); membership.Version != 0 {
		return membership.getMember(id).RaftAddress
	}
	return n.config.Peers[id]
}

// SetMembers replaces the members of previous, and has no effect if these have changed meanwhile. members must have three IDs, the
// previous ones among them, and give no ID a new address before it has been vacant. Calls must not be concurrent.
func (l *Leader) SetMembers(previous Membership, members []Member) error {
	n, next := l.witnesses.node, previous
	next.LineageID, next.Version, next.Members = l.GetWitnessConfig().LineageID, previous.Version+1, members
	if !n.config.isReplicated() {
		next.SoleVoterID = n.config.MemberID
	}
	l.membershipMutex.Lock()
	defer l.membershipMutex.Unlock()
	if version := n.membership.getValue().Version; version != previous.Version {
		return fmt.Errorf("%w: version %d, expected %d", ErrMembersChanged, version, previous.Version)
	}
	var batch Batch
	encoded, _ := json.Marshal(next) // The type always encodes.
	batch.Set([]byte(membershipKey), encoded)
	l.Submit(&batch)
	// The caller cannot cancel these waits, because a committed change must also be adopted.
	if err := l.WaitDurable(context.Background()); err != nil {
		return err
	}
	n.postEvent(func() { n.adoptMembership(next) })
	_, err := n.membership.waitUntil(n.supervisor.ctx, func(adopted Membership) bool { return adopted.Version >= next.Version })
	return err
}

// adoptCommittedMembership completes the change of a leader that has failed after its commit.
func (n *node) adoptCommittedMembership(applied *database) {
	var committed Membership
	if err := applied.decodeJSON(membershipKey, &committed); err != nil {
		n.supervisor.stop(fmt.Errorf("read the members: %w", err))
	} else {
		n.adoptMembership(committed)
	}
}

// adoptMembership ignores next unless it is later than the adopted one.
func (n *node) adoptMembership(next Membership) {
	isOtherLineage := next.LineageID != n.state.LineageID && n.lastID.Index > 0
	// Only a single member becomes the sole voter. Otherwise it has lost its disk, and would lead with an empty log.
	hasLostSoleLog := next.SoleVoterID == n.config.MemberID && !n.config.isSoleVoter()
	if next.Version <= n.membership.getValue().Version || isOtherLineage || hasLostSoleLog || n.supervisor.ctx.Err() != nil {
		return
	}
	if err := (directory{n.config.FileSystem, n.config.Directory}).saveMembership(next); err != nil {
		n.supervisor.stop(fmt.Errorf("save the members: %w", err))
		return
	}
	n.logger.Info("the members have changed", "version", next.Version, "members", next.Members, "sole_voter", next.SoleVoterID)
	changedIDs := slices.DeleteFunc(slices.Clone(n.admission.peerIDs), func(id uint64) bool { return n.getPeerAddress(id) == next.getMember(id).RaftAddress })
	n.membership.setValue(next)
	for id, other := range n.peersByID {
		if other.outbox != nil {
			n.sendCommitSummary(id)
		}
	}
	for _, id := range changedIDs {
		n.forgetPeer(id)
	}
	switch {
	case next.getMember(n.config.MemberID).IsVacant():
		n.supervisor.stop(ErrRemoved)
	case !n.config.isReplicated() || n.config.isSoleVoter() != (next.SoleVoterID == n.config.MemberID):
		n.supervisor.stop(ErrMembersChanged)
	}
}

// forgetPeer refuses all further messages of the process that had the ID. Its link ends at its next report.
func (n *node) forgetPeer(id uint64) {
	former := n.peersByID[id]
	*former = peer{cancelSnapshot: former.cancelSnapshot}
	n.divergenceReason = n.describeDivergence()
	n.resetProgress(id)
}

// mayCampaign is false for a new member until it holds all that a sole voter has committed.
func (n *node) mayCampaign() bool {
	membership := n.membership.getValue()
	return membership.SoleVoterID == 0 && n.lastID.compare(membership.LastSoleEntry) >= 0
}

// promoteLearners gives the other members their votes once they have caught up. The log must be durable, so that neither has a longer one.
func (n *node) promoteLearners() {
	const maxLagEntryCount = 64
	current := n.leadership
	if len(current.learners) == 0 || n.pendingRequestCount > 0 || !current.leader.membershipMutex.TryLock() {
		return
	}
	defer current.leader.membershipMutex.Unlock()
	for _, learner := range current.learners {
		other := n.peersByID[learner.ID]
		isConnected := other.outbox != nil && !slices.Contains(other.report.ConnectedPeerIDs[:], 0)
		if !isConnected || !other.report.IsVoter || !learner.IsTrusted || learner.DurableIndex+maxLagEntryCount < n.lastID.Index {
			return
		}
	}
	next := n.membership.getValue()
	next.Version, next.SoleVoterID, next.LastSoleEntry = next.Version+1, 0, n.lastID
	n.adoptMembership(next)
}
