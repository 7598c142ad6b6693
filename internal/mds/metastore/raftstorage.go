package metastore

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftStorage is raft's view of a member's durable state. It is used on the node goroutine.
type raftStorage struct {
	*logIndex
	node *node
}

var _ raft.Storage = raftStorage{}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.node.state
	hardState := &raftpb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: new(state.Commit)}
	members := &raftpb.ConfState{Voters: s.node.config.listVoterIDs(), AutoLeave: new(false)}
	if s.node.config.isSoleVoter() {
		members.Learners = s.node.admission.peerIDs
	}
	return hardState, members, nil
}

// Entries stops the store on a read error. Raft panics on any error but ErrCompacted, which it
// tolerates for the applied entries that are read from disk.
func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := s.readEntries(low, high, maxBytes)
	if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
		s.node.supervisor.stop(err)
		return nil, raft.ErrCompacted
	}
	return entries, err
}

// Snapshot returns only metadata. The transport streams the database separately.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	applied := s.node.applier.applied.getValue().id
	if applied.Index == 0 || applied.Index+1 < s.getFirstIndex() {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return buildSnapshot(applied, s.node.config), nil
}

func buildSnapshot(applied entryID, config *Config) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Term: new(applied.Term), Index: new(applied.Index),
		ConfState: &raftpb.ConfState{Voters: config.getMemberIDs(), AutoLeave: new(false)},
	}}
}
