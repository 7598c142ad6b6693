package metastore

import (
	"context"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
)

// peer is the node's view of another member.
//
// Invariant: raft exchanges messages only with the incarnation in report, and its replication
// progress for the peer comes from that incarnation alone.
type peer struct {
	report memberReport
	// firstReportedID was the end of the log of that incarnation at some time after this member had started.
	firstReportedID entryID
	// outbox feeds the connection on which report arrived, and is nil while there is none.
	outbox chan<- *raftpb.Message
	// cancelSnapshot ends the latest snapshot transfer, or is nil.
	cancelSnapshot context.CancelFunc
	// versionErr is set from a refused greeting of another release until the next report.
	versionErr error
	comparison
}

// The node implements transportHandler.

func (n *node) getReport() memberReport { return n.report.getValue() }

func (n *node) onReport(peerID uint64, address string, report memberReport, outbox chan<- *raftpb.Message) {
	n.postEvent(func() {
		if address != n.getPeerAddress(peerID) {
			n.transport.closeLink(peerID)
			return
		}
		sender := n.peersByID[peerID]
		if sender.report.Incarnation != report.Incarnation {
			// Messages that are based on the old progress must not reach the new incarnation.
			sender.outbox = nil
			n.advanceRaft()
			n.resetProgress(peerID)
			sender.firstReportedID = report.Last
		}
		wasConnected := sender.outbox != nil
		sender.report, sender.outbox = report, outbox
		if sender.versionErr = nil; !wasConnected {
			n.sendCommitSummary(peerID)
		}
		if n.raft == nil {
			n.admission.recordReport(peerID, report)
			n.tryJoin()
		}
		if n.updateFloors(); !wasConnected {
			n.retryBlockedElection()
		}
	})
}

// updateFloors gives the admission of a member that has joined the reports of the peers that could be elected.
func (n *node) updateFloors() {
	reportsByPeer := map[uint64]memberReport{}
	for id, other := range n.peersByID {
		if other.outbox != nil && n.canCommunicate(other) && other.report.IsVoter && !other.report.IsStalled {
			reportsByPeer[id] = other.report
		}
	}
	if len(reportsByPeer) > 0 && !n.isTrusted {
		n.admission.replaceFloors(reportsByPeer)
	}
	n.updateCaughtUp()
}

func (n *node) onDisconnect(peerID uint64) {
	n.postEvent(func() {
		if lost := n.peersByID[peerID]; lost.outbox != nil {
			lost.outbox = nil
			n.updateFloors()
			n.retryBlockedElection()
		}
		if n.raft != nil && n.raft.BasicStatus().Lead == peerID && n.raft.ForgetLeader() == nil {
			n.startEarlyElection()
		}
	})
}

func (n *node) onVersionMismatch(peerID uint64, err error) {
	n.postEvent(func() {
		if sender := n.peersByID[peerID]; sender != nil && n.raft == nil {
			sender.versionErr = fmt.Errorf("member %d runs another release (%w); restart all members with the same release", peerID, err)
			n.tryJoin()
		}
	})
}

func (n *node) onMessage(incarnation uint64, message *raftpb.Message) {
	n.postEvent(func() {
		if message.GetFrom() == n.leaderID.getValue() {
			n.leaderProbe.silentTicks = 0
		}
		switch {
		case message.GetType() == summaryMessageType:
			n.handleCommitSummary(incarnation, message)
		case !n.acceptsMessage(incarnation, message):
		case message.GetType() == storeCommitMessageType:
			n.advanceRaft()
			n.storeCommit(message)
		default:
			n.stepMessage(message)
		}
	})
}

// resetProgress makes the leader forget which entries a restarted peer has acknowledged. Raft
// never lowers that index itself, and would tell a rolled-back peer to commit entries that it
// lacks. Removing and adding the voter locally is the only interface for this. It is safe because
// the intermediate quorum, both other members, is also a quorum of all three.
func (n *node) resetProgress(peerID uint64) {
	switch {
	case n.leadership == nil:
	case n.config.isSoleVoter():
		*n.leadership.learners.GetMember(peerID) = quorum.MemberProgress{ID: peerID}
		n.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(peerID)})
		n.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(peerID)})
	case !n.leadership.gate.RecordRestart(peerID, n.config.MemberID, n.leadership.limitIndex):
		n.adoptTerm(n.state.Term + 1)
		n.advanceRaft()
		n.startEarlyElection()
	default:
		n.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(peerID)})
		n.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(peerID)})
	}
}

func (n *node) canCommunicate(other *peer) bool {
	return n.raft != nil && other.report.LineageID == n.state.LineageID && !n.isLogStalled() && n.divergenceReason == ""
}

func (n *node) acceptsMessage(incarnation uint64, message *raftpb.Message) bool {
	sender := n.peersByID[message.GetFrom()]
	if sender.report.Incarnation != incarnation || !n.canCommunicate(sender) {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if message.GetType() == raftpb.MsgPreVote && n.isRecordingTerm() {
			return false
		}
		return n.admission.allowsVote(n.state.IsVoter, entryID{message.GetLogTerm(), message.GetIndex()})
	case raftpb.MsgApp:
		if err := n.checkLeaderLog(message); err != nil {
			n.supervisor.stop(err)
			return false
		}
		return n.applier.queuedBytes.Load() < maxQueuedBytes
	case raftpb.MsgSnap:
		return n.receivedSnapshot != nil
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow,
		raftpb.MsgTransferLeader, pingMessageType, storeCommitMessageType, storedCommitMessageType:
		return true
	default:
		return false
	}
}

// sendMessage drops a message that cannot be queued; raft sends again what it needs.
func (n *node) sendMessage(message *raftpb.Message) {
	receiver := n.peersByID[message.GetTo()]
	isReachable := receiver.outbox != nil && n.canCommunicate(receiver)
	switch messageType := message.GetType(); {
	case messageType == raftpb.MsgSnap && isReachable:
		n.startSnapshotTransfer(receiver, message)
	case messageType == raftpb.MsgSnap:
		n.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
	case (messageType == raftpb.MsgPreVote || messageType == raftpb.MsgVote) && (!n.admission.isCaughtUp || !n.mayCampaign()):
	case isReachable && len(receiver.outbox) < cap(receiver.outbox):
		n.markTrust(message)
		receiver.outbox <- message
	default:
		n.raft.ReportUnreachable(message.GetTo())
	}
}

// pinLog keeps the entries that connected followers need, so that one snapshot is enough even if
// its transfer takes long. A follower whose disk hangs is not catching up.
func (n *node) pinLog() {
	pinnedIndex := uint64(math.MaxUint64)
	if n.leadership != nil {
		firstIndex := n.index.getFirstIndex()
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if follower := n.peersByID[id]; follower == nil || follower.outbox == nil || follower.report.IsStalled {
				return
			}
			if progress.Match+1 >= firstIndex {
				pinnedIndex = min(pinnedIndex, progress.Match+1)
			} else if nextIndex := max(progress.Next, progress.PendingSnapshot+1); nextIndex >= firstIndex {
				pinnedIndex = min(pinnedIndex, nextIndex)
			}
		})
	}
	n.writer.pinnedIndex.Store(pinnedIndex)
}
