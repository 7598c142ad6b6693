package metastore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

const (
	// lateWitnessTicks is how long a member that has just started waits for the witnesses beyond
	// a quorum. They reveal a rollback that has included the disks of that quorum.
	lateWitnessTicks = 44
	// blockedTickDivisor slows the election timeout of a member whose campaign was blocked.
	// The latest candidate keeps calling the witnesses, so further ones would only use up terms.
	blockedTickDivisor = 8
)

type campaignStage int

const (
	// campaignNew waits until the log is durable, so that its witness sets can be read.
	campaignNew campaignStage = iota
	// campaignRecording waits for the witnesses to store the term.
	campaignRecording
	// campaignVoting follows the verdicts of the election.
	campaignVoting
	// campaignAbandoned waits for the next campaign.
	campaignAbandoned
)

// campaign performs the I/O of a quorum.Election while raft is a candidate.
type campaign struct {
	term     uint64
	stage    campaignStage
	ageTicks int
	// config is the latest in the log. It, election and endCalls are set after campaignNew.
	config   quorum.Config
	election *quorum.Election
	endCalls context.CancelFunc
	// votes are held back from raft until the election is won. untriedCount is the number of witnesses whose first call has not ended.
	untriedCount int
	votes        []*raftpb.Message
}

// updateCampaign follows raft's role.
func (n *node) updateCampaign() {
	isCandidate := n.raft.BasicStatus().RaftState == raft.StateCandidate
	if n.campaign != nil && (!isCandidate || n.campaign.term != n.state.Term) {
		n.campaign.endCalls()
		n.campaign = nil
	}
	if isCandidate && n.campaign == nil {
		n.campaign, n.wasCampaignBlocked = &campaign{term: n.state.Term, endCalls: func() {}}, false
	}
}

// isRecordingTerm reports whether this member's campaign waits for its first witnesses. Meanwhile it starts
// and supports no other election, so that witnesses with slow disks cannot prevent all of them.
func (n *node) isRecordingTerm() bool {
	return n.campaign != nil && n.campaign.stage <= campaignRecording
}

func (n *node) holdVote(vote *raftpb.Message) {
	if current := n.campaign; current != nil && current.term == vote.GetTerm() {
		current.votes = append(current.votes, vote)
	}
}

func (n *node) advanceCampaign() {
	current := n.campaign
	// Raft may have left the term in a step whose Ready is still unhandled.
	if current == nil || n.raft.HasReady() {
		return
	}
	isLogDurable := n.index.getLastID() == n.lastID && n.applier.applied.getValue().database.generation == n.state.Generation
	if current.stage == campaignNew && isLogDurable {
		n.beginRecording(current)
	}
	if current.stage == campaignRecording && (current.untriedCount == 0 || n.canSkipLateWitnesses(current)) {
		current.stage = campaignVoting
	}
	if current.stage == campaignVoting {
		n.followVerdict(current)
	}
}

func (n *node) canSkipLateWitnesses(current *campaign) bool {
	return current.election.IsTermOnQuorum() && (n.isTrusted || current.ageTicks >= lateWitnessTicks)
}

func (n *node) beginRecording(current *campaign) {
	configs, err := n.loadWitnessConfigs()
	if err != nil {
		n.supervisor.stop(err)
		return
	}
	var sets []quorum.Set
	for _, current.config = range configs {
		sets = append(sets, current.config.ListSets()...)
	}
	ctx, endCalls := context.WithCancel(n.supervisor.ctx)
	current.stage, current.election, current.endCalls = campaignRecording, quorum.NewElection(current.term, len(n.config.listVoterIDs()), sets), endCalls
	if n.isDirectoryCopy {
		current.election.RecordLogCopy()
	}
	witnesses := current.election.ListWitnesses()
	current.untriedCount = len(witnesses)
	for _, target := range witnesses {
		go n.recordTerm(ctx, current, target, witness.Record{LineageID: n.state.LineageID, ElectionTerm: current.term})
	}
}

// recordTerm calls target until it answers or the campaign ends.
func (n *node) recordTerm(ctx context.Context, current *campaign, target quorum.Witness, update witness.Record) {
	for isFirstCall := true; ctx.Err() == nil; isFirstCall = false {
		reply, err := n.callWitness(ctx, target, update)
		n.postEvent(func() {
			if isFirstCall {
				current.untriedCount--
			}
			if err == nil {
				current.election.RecordAnswer(target.ID, reply.Previous)
			}
			if reply.IsCopy {
				current.election.RecordCopy(target.ID)
			}
		})
		if err == nil {
			return
		}
		waitForDuration(ctx, witnessRetryDelay)
	}
}

func (n *node) followVerdict(current *campaign) {
	for _, vote := range current.votes {
		current.election.RecordVote(vote.GetFrom(), isSenderTrusted(vote))
	}
	emptyCount := 0
	for id, other := range n.peersByID {
		hasVoted := slices.ContainsFunc(current.votes, func(vote *raftpb.Message) bool { return vote.GetFrom() == id })
		if other.outbox != nil && !other.report.IsVoter && !hasVoted {
			emptyCount++
		}
	}
	log := quorum.Log{Last: witness.Position(n.lastID), CommittedIndex: n.state.Commit, Contains: func(position witness.Position) bool {
		term, err := n.index.Term(position.Index)
		return err == nil && term == position.Term
	}}
	switch current.election.Decide(log, emptyCount, n.lossByWitness) {
	case quorum.NeedsVotes:
	case quorum.NeedsWitnesses:
		n.blockCampaign(n.describeMissingWitnesses(current))
	case quorum.NeedsOtherMember:
		n.blockCampaign("the witnesses have seen metadata that this member and its peer lack; start the third member")
	case quorum.NeedsLaterTerm:
		current.stage = campaignAbandoned
		n.adoptTerm(current.election.GetPreviousTerm())
		n.startEarlyElection()
	case quorum.NeedsReplay:
		tail, _ := current.election.GetReplay(log)
		n.replayTail(tail)
	case quorum.Outdated:
		n.supervisor.stop(fmt.Errorf("%w: the witnesses have seen a log beyond index %d of term %d, at which this directory ends", ErrOutdated, n.lastID.Index, n.lastID.Term))
	case quorum.Won:
		n.wonConfig = current.config
		for _, vote := range current.votes {
			n.stepRaft(vote)
		}
	}
}

// replayTail appends the entries as if their leader had sent them. That ends raft's candidacy, so another begins.
func (n *node) replayTail(tail witness.Tail) {
	n.logger.Info("replaying log entries of the witnesses", "first_index", tail.Base.Index+1, "entry_count", len(tail.Entries))
	message := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(n.config.MemberID), To: new(n.config.MemberID), Term: new(n.state.Term),
		LogTerm: new(tail.Base.Term), Index: new(tail.Base.Index),
	}
	for offset, entry := range tail.Entries {
		message.Entries = append(message.Entries, &raftpb.Entry{Term: new(entry.Term), Index: new(tail.GetPosition(offset + 1).Index), Data: entry.Data})
	}
	n.stepRaft(message)
	n.startCampaign()
}

// adoptTerm makes raft a follower if term is later than its own.
func (n *node) adoptTerm(term uint64) {
	if term > n.state.Term {
		n.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(n.config.MemberID), To: new(n.config.MemberID), Term: &term})
	}
}

func (n *node) blockCampaign(reason string) {
	n.waitReason, n.wasCampaignBlocked = reason, true
	if n.isBlocked() {
		n.blockWarningLimit.Do(func() { n.logger.Warn("metadata member cannot lead", "reason", reason) })
	}
}

func (n *node) describeMissingWitnesses(current *campaign) string {
	var names []string
	for _, target := range current.election.ListWitnesses() {
		if !current.election.HasRecord(target.ID) {
			names = append(names, cmp.Or(target.Name, target.Address))
		}
	}
	if len(names) == 0 {
		return "the witnesses cannot confirm the metadata of two members; start the third"
	}
	remedy := "start them, or declare them dead"
	if len(current.votes) < len(n.config.listVoterIDs()) {
		remedy = "start them, or the third member"
	}
	if n.isDirectoryCopy {
		remedy += "; a start needs more of them because this member's files were copied, or changed as by chown or a backup that restores the atime"
	}
	return fmt.Sprintf("too few witnesses confirm the metadata, because [%s] do not answer; %s", strings.Join(names, ", "), remedy)
}
