package metastore

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

type campaignState int

const (
	// campaignNew waits until the log is durable, so that its witness sets can be read.
	campaignNew campaignState = iota
	// campaignRecording waits for the witnesses to store the term.
	campaignRecording
	// campaignForMajority has recorded the term, and needs one more vote.
	campaignForMajority
	// campaignForAllVotes could not record it, and needs the vote of every member that has one.
	campaignForAllVotes
)

// campaign is this member's candidacy in one term.
//
// A member with a rolled-back disk has forgotten its votes, and may join while the member that it
// voted for is absent. So that it cannot elect a second leader of that term, each won term is
// known to the witnesses or to all three members. The witnesses learn it before any vote is
// requested, because a voter could otherwise restart and read them too early.
type campaign struct {
	term      uint64
	state     campaignState
	witnesses *witnessWriter
	// requests and votes are the messages that are held back.
	requests, votes []*raftpb.Message
}

// isRecordingTerm reports whether this member's vote requests are held back. Meanwhile it starts
// and supports no other election, so that witnesses with slow disks cannot prevent all of them.
func (n *node) isRecordingTerm() bool {
	return n.campaign != nil && n.campaign.term == n.state.Term && n.campaign.state <= campaignRecording
}

func (n *node) holdVoteRequest(request *raftpb.Message) {
	if n.campaign == nil || n.campaign.term != request.GetTerm() {
		n.campaign = &campaign{term: request.GetTerm()}
	}
	n.campaign.requests = append(n.campaign.requests, request)
}

// advanceCampaign records the term of a new campaign, and then sends its vote requests.
func (n *node) advanceCampaign() {
	current := n.campaign
	if !n.isRecordingTerm() || current.state != campaignNew || n.index.getLastID() != n.lastID ||
		n.applier.applied.getValue().database.generation != n.state.Generation {
		return
	}
	sets, err := n.loadWitnessSets()
	if err != nil {
		n.supervisor.stop(err)
		return
	}
	current.state = campaignRecording
	current.witnesses = newWitnessWriter(n.config.CallWitness, sets, n.state.LineageID)
	n.startWitnessTask(func(ctx context.Context) error {
		_, err := current.witnesses.writeRecord(ctx, witness.Record{ElectionTerm: current.term})
		return err
	}, func(err error) {
		current.state = campaignForMajority
		if err != nil {
			current.state = campaignForAllVotes
		}
		for _, request := range current.requests {
			n.sendMessage(request)
		}
	})
}

// handleVote passes a granted vote to raft once the campaign has enough of them.
func (n *node) handleVote(vote *raftpb.Message) {
	current := n.campaign
	if current == nil || current.term != vote.GetTerm() {
		return
	}
	current.votes = append(current.votes, vote)
	for id, other := range n.peersByID {
		hasVoted := slices.ContainsFunc(current.votes, func(held *raftpb.Message) bool { return held.GetFrom() == id })
		// An empty member is the one lost disk that is tolerated, so no voter is rolled back.
		isEmpty := other.outbox != nil && !other.report.IsVoter
		if current.state != campaignForMajority && !hasVoted && !isEmpty {
			return
		}
	}
	for _, held := range current.votes {
		n.stepRaft(held)
	}
}
