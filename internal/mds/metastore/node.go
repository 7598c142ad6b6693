package metastore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
)

const (
	// Timeouts count ticks, and a ticker drops the ticks that a starved or paused process misses,
	// so a member never mistakes its own delay for a peer's.
	tickInterval   = 25 * time.Millisecond
	heartbeatTicks = 2
	// electionTicks gives a randomized election timeout of 600 to 1200 ms.
	electionTicks = 24
	// idleFrameTicks is the idle time after which a frame records the commit index. That frame also
	// lets recovery tell corruption of the last entries from a torn write.
	idleFrameTicks = 4

	maxAppendBytes = 1 << 20
	// Raft regards an entry as in flight until the quorum.CommitGate permits its commit,
	// so the limits exceed all uncommitted entries.
	maxInflightBytes    = maxMessageBytes
	maxInflightCount    = 1024
	maxUncommittedCount = maxInflightCount / 2
	eventQueueLength    = 256
)

// node drives raft on one goroutine, which never waits for the network, nor for a write if it has
// peers. Other goroutines call it through postEvent and read only the fields of the first block.
type node struct {
	config     *Config
	supervisor *supervisor
	logger     *slog.Logger
	index      *logIndex
	writer     *logWriter
	applier    *applier
	transport  *transport
	events     chan func()
	// wakeup receives a signal when a commit group opens or the applier advances.
	wakeup         chan struct{}
	leader         observable[*Leader]
	report         observable[memberReport]
	status         observable[Status]
	membership     observable[Membership]
	committedIndex atomic.Uint64
	// leaderID repeats status.LeaderID, but is set only when it changes.
	leaderID observable[uint64]
	// addressByWitness maps an ID to the argument of SetWitnessAddress.
	addressByWitness sync.Map

	// raft is nil until admission lets the member join.
	raft      *raft.RawNode
	admission admission
	// isTrusted is defined in package quorum.
	isTrusted bool
	// isDirectoryCopy is that of config until the member is trusted.
	isDirectoryCopy bool
	// waitReason says why the member has not joined, or why its latest campaign was blocked.
	waitReason string
	// divergenceReason is empty unless the commits of a peer contradict those of this member.
	divergenceReason string
	incarnation      uint64
	joinIndex        uint64
	peersByID        map[uint64]*peer
	// state and lastID include changes that are not durable yet.
	state  memberState
	lastID entryID
	// requestedState is the state in the latest request that syncs.
	requestedState memberState
	// isVoterDurable means that the member keeps its right to vote through a crash.
	isVoterDurable      bool
	pendingRequestCount int
	// logAgeTicks is the time since the log writer last became busy or finished a request.
	logAgeTicks int
	// leaderlessTicks is the time for which raft has known no leader.
	leaderlessTicks int
	// leadership is nil unless raft is in the leader state.
	leadership  *leadership
	election    earlyElection
	leaderProbe leaderProbe
	slowLeader  slowLeaderDetector
	// campaign is nil unless raft is in the candidate state. wonConfig is that of the latest successful one.
	campaign  *campaign
	wonConfig quorum.Config
	// wasCampaignBlocked applies blockedTickDivisor.
	wasCampaignBlocked bool
	blockWarningLimit  rate.Sometimes
	tickCount          int
	// lossByWitness is the argument of ResumeCampaign.
	lossByWitness map[uint64]quorum.Loss
	// decisiveHandoverRound is the offer that follows the latest one for which this member reached more servers than the leader.
	decisiveHandoverRound handoverRound
	// receivedSnapshot is the database of the snapshot message that is being stepped.
	receivedSnapshot *database
}

func newNode(config *Config, supervisor *supervisor, writer *logWriter, state memberState) *node {
	n := &node{
		config: config, supervisor: supervisor, logger: config.Logger.With("member", config.MemberID),
		index: &writer.log.index, writer: writer, applier: writer.applier,
		events: make(chan func(), eventQueueLength), wakeup: make(chan struct{}, 1),
		admission: admission{floorsByPeer: map[uint64]memberReport{}}, incarnation: rand.Uint64() | 1,
		peersByID: map[uint64]*peer{}, state: state, requestedState: state, isVoterDurable: state.IsVoter, lastID: writer.log.index.getLastID(),
	}
	for _, id := range config.getMemberIDs() {
		if id != config.MemberID {
			n.admission.peerIDs = append(n.admission.peerIDs, id)
			n.peersByID[id] = &peer{}
		}
	}
	n.isDirectoryCopy = config.isDirectoryCopy
	n.membership.setValue(config.membership)
	n.admission.isSoleVoter = config.isSoleVoter()
	n.slowLeader.roundTripsByPeer = map[uint64]roundTrips{}
	n.blockWarningLimit.Interval = warningInterval
	n.transport = newTransport(config, n)
	n.tryJoin()
	n.publishState()
	return n
}

// postEvent runs event on the node goroutine, unless the store stops first.
func (n *node) postEvent(event func()) {
	select {
	case n.events <- event:
	case <-n.supervisor.ctx.Done():
	}
}

func (n *node) run(ctx context.Context) error {
	defer n.endLeadership()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		n.advanceRaft()
		if !n.config.isReplicated() && n.pendingRequestCount > 0 {
			n.writeLogInline(ctx)
		}
		var isTickDue bool
		select {
		case event := <-n.events:
			event()
		case <-n.wakeup:
		case <-ticker.C:
			isTickDue = true
		case <-ctx.Done():
		}
		for range len(n.events) {
			(<-n.events)()
		}
		if isTickDue && n.raft != nil {
			n.handleTick()
		}
	}
	return nil
}

// writeLogInline saves each commit two hand-offs in a one-member cluster, which sends no heartbeats.
func (n *node) writeLogInline(ctx context.Context) {
	if err := n.writer.writePending(ctx, n.handleDurableRequests); err != nil {
		n.supervisor.stop(err)
	}
	sendSignal(n.wakeup)
}

// tryJoin starts raft if admission permits it.
func (n *node) tryJoin() {
	state, err := n.admission.tryJoin(n.state, n.lastID)
	if err != nil {
		for _, id := range n.admission.peerIDs {
			// Such a member is not lost, so the advice to replace it must not appear.
			err = cmp.Or(n.peersByID[id].versionErr, err)
		}
		if n.waitReason != err.Error() {
			n.waitReason = err.Error()
			n.logger.Info("metadata member is waiting", "reason", n.waitReason)
		}
		return
	}
	n.state, n.waitReason = state, ""
	n.joinIndex = max(n.lastID.Index, n.admission.getFloor().Last.Index)
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID: n.config.MemberID, Storage: raftStorage{n.index, n}, Applied: n.applier.applied.getValue().id.Index,
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, ReadOnlyOption: raft.ReadOnlySafe,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightCount, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: math.MaxUint64, Logger: libraryLogger{n.logger},
	})
	if err != nil {
		n.supervisor.stop(fmt.Errorf("start raft: %w", err))
		return
	}
	n.updateCaughtUp()
	n.startEarlyElection()
}

func (n *node) updateCaughtUp() {
	if n.admission.updateCaughtUp(n.index.getLastID()) && !n.isVoterDurable {
		n.state.IsVoter = true
		n.requestLogWrite(logRequest{mustSync: true})
	}
}

func (n *node) handleTick() {
	n.tickCount++
	if !n.isRecordingTerm() && (!n.wasCampaignBlocked || n.tickCount%blockedTickDivisor == 0) {
		n.raft.Tick()
	}
	if n.campaign != nil {
		n.campaign.ageTicks++
	}
	if n.leadership != nil {
		n.tickLeadership()
	}
	n.tickEarlyElection()
	n.tickLeaderProbe()
	n.tickSlowLeaderDetector()
	n.pinLog()
	n.leaveFormerLineage()
	n.logAgeTicks++
	if n.leaderlessTicks++; n.leaderID.getValue() != raft.None {
		n.leaderlessTicks = 0
	} else if n.leaderlessTicks%electionTicks == 0 {
		n.compareAllCommits() // This member may have applied a conflicting entry since a peer's summary.
	}
	if n.pendingRequestCount == 0 && n.logAgeTicks >= idleFrameTicks && n.state != n.requestedState {
		n.requestLogWrite(logRequest{mustSync: true})
	}
}

// isLogStalled reports whether the disk hangs. Such a member stops communicating, so that the
// other two replace it as the leader and its queues stay bounded.
func (n *node) isLogStalled() bool {
	return n.pendingRequestCount > 0 && time.Duration(n.logAgeTicks)*tickInterval > n.config.tuning.stallTimeout
}

// advanceRaft handles raft's output and proposes commit groups until nothing is left to do.
func (n *node) advanceRaft() {
	if n.raft != nil {
		for n.advanceRole(); n.raft.HasReady(); n.advanceRole() {
			n.handleReady(n.raft.Ready())
		}
	}
	n.publishState()
}

func (n *node) advanceRole() {
	n.updateTrust()
	n.advanceCampaign()
	n.advanceLeadership()
}

func (n *node) handleReady(ready raft.Ready) {
	if !raft.IsEmptyHardState(ready.HardState) {
		n.state.Term, n.state.Vote, n.state.Commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		n.lastID, n.state.Generation = n.receivedSnapshot.initialID, n.receivedSnapshot.generation
	}
	if len(ready.Entries) > 0 {
		n.lastID = getEntryID(ready.Entries[len(ready.Entries)-1])
	}
	// A report must cover every message that has been sent.
	n.publishState()
	n.updateTrust()
	n.updateCampaign()
	n.updateLeadership(ready.ReadStates)
	for _, message := range ready.Messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			n.handleStorageAppend(message)
		case raft.LocalApplyThread:
			// The applier has its own backpressure, so raft regards the entries as applied.
			n.applier.enqueueEntries(message.Entries)
			n.deliverResponses(message.Responses)
		default:
			n.sendMessage(message)
		}
	}
}

func (n *node) handleStorageAppend(message *raftpb.Message) {
	request := logRequest{entries: message.Entries, responses: message.Responses}
	if !raft.IsEmptySnap(message.Snapshot) {
		request.snapshot, n.receivedSnapshot = n.receivedSnapshot, nil
	}
	unchangedState := n.requestedState
	unchangedState.Commit = n.state.Commit
	request.mustSync = len(request.entries) > 0 || n.state != unchangedState
	if request.mustSync || n.pendingRequestCount > 0 && len(request.responses) > 0 {
		n.requestLogWrite(request)
	} else {
		n.deliverResponses(request.responses)
	}
}

func (n *node) requestLogWrite(request logRequest) {
	if request.mustSync {
		n.requestedState = n.state
	}
	if n.pendingRequestCount++; n.pendingRequestCount == 1 {
		n.logAgeTicks = 0
	}
	request.state = n.state
	n.writer.requests.pushItem(request)
}

// onLogDurable runs on the log writer's goroutine.
func (n *node) onLogDurable(requests []logRequest) {
	n.postEvent(func() { n.handleDurableRequests(requests) })
}

func (n *node) handleDurableRequests(requests []logRequest) {
	n.pendingRequestCount, n.logAgeTicks = n.pendingRequestCount-len(requests), 0
	n.updateCaughtUp()
	for _, request := range requests {
		n.isVoterDurable = n.isVoterDurable || request.mustSync && request.state.IsVoter
		n.deliverResponses(request.responses)
	}
}

// onApplied runs on the applier's goroutine.
func (n *node) onApplied(index uint64) {
	n.index.evictCache(index)
	if leader := n.leader.getValue(); leader != nil {
		leader.queue.releaseApplied(index)
	} else {
		sendSignal(n.wakeup)
	}
}

func (n *node) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == n.config.MemberID {
			n.markTrust(response)
			n.stepMessage(response)
		} else {
			n.sendMessage(response)
		}
	}
}

// stepMessage passes message to raft, through the rules that are stricter than a majority.
func (n *node) stepMessage(message *raftpb.Message) {
	isGated := n.leadership != nil && n.leadership.term == message.GetTerm()
	switch {
	case message.GetType() == raftpb.MsgAppResp && !message.GetReject() && isGated:
		n.handleAcknowledgment(message)
	case message.GetType() == raftpb.MsgHeartbeatResp && isGated:
		n.handleHeartbeatResponse(message)
	case message.GetType() == raftpb.MsgVoteResp && !message.GetReject():
		n.holdVote(message)
	case message.GetType() == storedCommitMessageType:
		n.handleStoredCommit(message)
	case message.GetType() == pingMessageType:
		n.handlePing(message)
	case message.GetType() == raftpb.MsgTransferLeader:
		n.handleTransferRequest(message)
	case message.GetType() == raftpb.MsgTimeoutNow && len(message.Context) == 0:
		n.acceptTransfer(message)
	case message.GetType() == raftpb.MsgTimeoutNow:
		n.handleHandoverOffer(message)
	default:
		n.stepRaft(message)
	}
}

func (n *node) stepRaft(message *raftpb.Message) {
	if err := n.raft.Step(message); err != nil {
		n.logger.Warn("raft refused a message", "type", message.GetType(), "from", message.GetFrom(), "error", err)
	}
}

func (n *node) publishState() {
	if n.raft != nil && n.raft.BasicStatus().Lead != raft.None {
		n.waitReason, n.wasCampaignBlocked, n.lossByWitness = "", false, nil
	}
	n.committedIndex.Store(n.state.Commit)
	n.report.setValue(memberReport{
		Version: ownVersion, ConnectedPeerIDs: n.listConnectedPeers(),
		Incarnation: n.incarnation, Term: n.state.Term, Last: n.lastID, LineageID: n.state.LineageID,
		IsSeed:  n.state.SeedIndex != 0 && n.state.SeedIndex == n.lastID.Index,
		IsVoter: n.state.IsVoter, IsStalled: n.isLogStalled(), IsBlocked: n.isBlocked(),
	})
	status := Status{MemberID: n.config.MemberID, Role: RoleWaiting, Term: n.state.Term, WaitReason: cmp.Or(n.divergenceReason, n.waitReason)}
	if n.raft != nil && n.divergenceReason == "" {
		if status.LeaderID = n.raft.BasicStatus().Lead; status.LeaderID == raft.None {
			status.BlockedCandidateID = n.findBlockedCandidate()
		}
		switch {
		case status.LeaderID == status.MemberID:
			status.Role = RoleLeader
		case n.isTrusted && n.isVoterDurable:
			status.Role = RoleFollower
		default:
			status.Role = RoleCatchingUp
		}
	}
	if previous := n.status.getValue(); previous.Role != status.Role || previous.LeaderID != status.LeaderID {
		n.logger.Info("metadata member changed role", "role", status.Role, "leader", status.LeaderID, "term", status.Term)
	}
	n.status.setValue(status)
	if n.leaderID.getValue() != status.LeaderID {
		if status.LeaderID != raft.None && status.Role != RoleLeader {
			n.addressByWitness.Clear() // The leader stores each later address.
		}
		n.leaderID.setValue(status.LeaderID)
	}
}
