package metastore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
)

// Role is a member's part in the cluster.
type Role string

const (
	// RoleWaiting is a member that has not yet compared its disk with the other members.
	RoleWaiting Role = "waiting"
	// RoleCatchingUp is a member that holds no commit from after its start yet.
	RoleCatchingUp Role = "catching-up"
	// RoleFollower is a full member that is not the leader.
	RoleFollower Role = "follower"
	// RoleLeader is a member that has won the latest election that it knows of.
	RoleLeader Role = "leader"
	// RoleStopped is a member that was closed or has failed.
	RoleStopped Role = "stopped"
)

// Status is a member's view of the cluster.
type Status struct {
	MemberID uint64
	Role     Role
	// WaitReason explains RoleWaiting, or a blocked campaign, to an operator.
	WaitReason string
	// BlockedCandidateID is 0 unless a majority of the members runs, but can elect no leader. It is then
	// the member with the most up-to-date log, which the operator and the witnesses should reach.
	BlockedCandidateID uint64
	// LeaderID is 0 if no leader is known.
	LeaderID                           uint64
	Term, CommittedIndex, AppliedIndex uint64
}

// Store is one member. It is safe for concurrent use.
type Store struct {
	config     Config
	supervisor *supervisor
	lock       io.Closer
	log        *raftLog
	databases  *databaseSet
	applier    *applier
	node       *node
	latencies  stageLatencies
	closeOnce  sync.Once
	closeErr   error
}

// Open recovers or creates the member's files and starts it. It does not wait for other members.
// It refuses another formatversion.Store before it changes any file.
func Open(config Config) (*Store, error) {
	config.applyDefaults()
	s := &Store{config: config, supervisor: newSupervisor()}
	state, err := s.recoverState()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open metadata store %s: %w", config.Directory, err), s.Close())
	}
	writer := &logWriter{log: s.log, applier: s.applier, requests: newMailbox[logRequest](), retainedCount: 1, latencies: &s.latencies}
	if s.config.isReplicated() {
		writer.retainedCount = config.tuning.retainedSegmentCount
	}
	s.node = newNode(&s.config, s.supervisor, writer, state)
	if s.config.isReplicated() {
		s.supervisor.startTask(func(ctx context.Context) error { return writer.run(ctx, s.node.onLogDurable) })
	}
	s.supervisor.startTask(func(ctx context.Context) error { return s.applier.run(ctx, s.node.onApplied) })
	s.supervisor.startTask(s.node.transport.run)
	s.supervisor.startTask(s.node.run)
	return s, nil
}

// recoverState opens the log and the database and applies the entries known to be committed.
func (s *Store) recoverState() (state memberState, err error) {
	if err := s.config.loadMembership(); err != nil {
		return state, err
	}
	if err := s.config.validate(); err != nil {
		return state, err
	}
	root := directory{s.config.FileSystem, s.config.Directory}
	if s.lock, err = root.acquireLock(); err != nil {
		return state, err
	}
	if s.log, err = openInspectedRaftLog(root.getChild(logDirectoryName), s.config.tuning.segmentBytes, s.config.detectLogCopy); err != nil {
		return state, err
	}
	if err := s.shrinkLog(); err != nil {
		return state, err
	}
	s.supervisor.startTask(s.log.pool.run)
	if err := s.bindIdentity(root); err != nil {
		return state, err
	}
	if err := s.config.loadOrigin(); err != nil {
		return state, err
	}
	state = s.log.state
	s.databases = newDatabaseSet(&s.config, s.supervisor.stop)
	current, position, err := s.databases.openCurrent(state.Generation)
	if err != nil {
		return state, err
	}
	if err := s.log.index.attachToDatabase(position.Applied); err != nil {
		return state, err
	}
	lastIndex := s.log.index.getLastID().Index
	if state.Commit = max(state.Commit, position.TargetIndex); state.Commit > lastIndex {
		return state, fmt.Errorf("%w: committed index %d is beyond the last log index %d", ErrCorrupt, state.Commit, lastIndex)
	}
	if s.config.isSoleVoter() {
		state.Commit = lastIndex
	}
	s.applier = &applier{
		supervisor: s.supervisor, databases: s.databases, latencies: &s.latencies,
		checkpointCost: s.config.tuning.checkpointCost, requests: newMailbox[applyRequest](),
	}
	s.applier.switchDatabase(current)
	tail, err := s.log.index.readEntries(position.Applied.Index+1, state.Commit+1, math.MaxUint64)
	if err != nil {
		return state, err
	}
	return state, s.applier.applyEntries(tail)
}

// bindIdentity records the configured identity in a new or restored log, and refuses to change
// it: a member that was reopened alone, for example, could lead with an incomplete log.
func (s *Store) bindIdentity(root directory) error {
	if s.log.frameNumber == 0 {
		generations, err := root.listNumbers(statePrefix)
		if err != nil {
			return err
		}
		if len(generations) > 0 {
			return fmt.Errorf("%w: database generation %d has no log; the log was lost or a restore was interrupted", ErrCorrupt, generations[0])
		}
	}
	state, configured := s.log.state, s.config.getIdentity()
	hasGrown := s.config.membership.Version != 0 && state.Identity.MemberID == configured.MemberID
	switch {
	case state.Identity == configured:
		return nil
	case state.Identity == identity{}, hasGrown:
		state.Identity = configured
		return s.log.appendFrame(s.supervisor.ctx, state, entryID{}, nil)
	default:
		return fmt.Errorf("directory belongs to %v, but the configuration is %v; add members with mirrorfs member add; any other change requires a backup and restore", state.Identity, configured)
	}
}

// AwaitLeadership blocks until this member leads and returns the Leader of that term. It fails
// with Err once the store has stopped.
func (s *Store) AwaitLeadership(ctx context.Context) (*Leader, error) {
	ctx, cancel := s.bindContext(ctx)
	defer cancel()
	leader, err := s.node.leader.waitUntil(ctx, func(leader *Leader) bool { return leader != nil })
	if stopErr := s.Err(); stopErr != nil {
		return nil, stopErr
	}
	return leader, err
}

// bindContext returns a context that also ends when the store stops.
func (s *Store) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	unregister := context.AfterFunc(s.supervisor.ctx, func() { cancel(s.Err()) })
	return ctx, func() {
		unregister()
		cancel(nil)
	}
}

// queryNode returns the results of query, which runs on the node goroutine.
func queryNode[Value any](ctx context.Context, s *Store, query func() (Value, error)) (Value, error) {
	ctx, cancel := s.bindContext(ctx)
	defer cancel()
	var value Value
	result := make(chan error, 1)
	s.node.postEvent(func() {
		var err error
		value, err = query()
		result <- err
	})
	select {
	case err := <-result:
		return value, err
	case <-ctx.Done():
		return *new(Value), context.Cause(ctx)
	}
}

// WatchLeaderID returns the member that this one believes to be the leader, or 0, and a channel
// that is closed when that changes.
func (s *Store) WatchLeaderID() (uint64, <-chan struct{}) { return s.node.leaderID.watchValue() }

// GetStatus returns this member's view of the cluster.
func (s *Store) GetStatus() Status {
	status := s.node.status.getValue()
	status.AppliedIndex = s.applier.applied.getValue().id.Index
	status.CommittedIndex = s.node.committedIndex.Load()
	if s.Err() != nil {
		status.Role, status.LeaderID = RoleStopped, 0
	}
	return status
}

// Done returns a channel that is closed when the store stops: at Close, or at the first disk
// error, after which it acknowledges nothing more.
func (s *Store) Done() <-chan struct{} { return s.supervisor.ctx.Done() }

// Err returns nil while the store runs, and then ErrClosed or the failure that stopped it.
func (s *Store) Err() error { return context.Cause(s.supervisor.ctx) }

// Close stops the member and releases its directory. Batches for which WaitDurable has not
// returned may be lost. Further calls return the same result.
func (s *Store) Close() error {
	s.closeOnce.Do(func() {
		s.Stop()
		if s.config.Listener != nil {
			_ = s.config.Listener.Close() // The transport may have closed it already.
		}
		s.supervisor.goroutines.Wait()
		if s.databases != nil {
			s.closeErr = s.databases.close()
		}
		if s.log != nil {
			s.closeErr = errors.Join(s.closeErr, s.log.close())
		}
		if s.lock != nil {
			s.closeErr = errors.Join(s.closeErr, s.lock.Close())
		}
	})
	return s.closeErr
}

// Stop ends the leadership and every wait for a commit, as a failure of the store does. Close must still follow.
func (s *Store) Stop() { s.supervisor.stop(ErrClosed) }
