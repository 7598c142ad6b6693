package metastore

import (
	"runtime"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
)

// A leader on a throttled host or behind a slow link still sends its heartbeats in time, but delays every client. So each
// follower compares its round trips to the leader with those to the other follower, and asks for the role
// if they differ widely. The leader agrees if both ask, unless its own load explains the delay. See journal/slow-leader.md.
const (
	// pingMessageType carries the sender's time in Index, and Reject marks the answer. Earlier releases ignore it.
	pingMessageType = raftpb.MsgReadIndexResp
	pingTicks       = 5
	pingWindowTicks = 40
	// The leader is slow if its mean round trip has exceeded both limits in slowWindowCount consecutive windows.
	minSlowRoundTrip = 40 * time.Millisecond
	minSlowFactor    = 10
	slowWindowCount  = 6
	// busyCPUFraction is the share of its cores from which a leader counts as loaded. A successor would be as slow.
	busyCPUFraction = 0.25
	// A leader that has taken over in this way keeps its role for successorInterval, which bounds the cost of a wrong
	// verdict. A transfer pauses the proposals, so the next attempt waits for transferInterval.
	successorInterval = 10 * time.Minute
	transferInterval  = 30 * time.Second
)

// roundTrips has the pings of one peer in one window.
type roundTrips struct {
	total time.Duration
	count int
}

func (r roundTrips) getMean() time.Duration { return r.total / time.Duration(max(1, r.count)) }

// slowLeaderDetector performs no I/O.
type slowLeaderDetector struct {
	// The fields of this block are a follower's.
	roundTripsByPeer map[uint64]roundTrips
	slowTerm         uint64
	slowWindowCount  int

	// requesterID has sent the latest request, at requestTime.
	requesterID      uint64
	requestTime      time.Time
	nextTransferTime time.Time
	// cpuTime was that of this process for each of its cores at sampleTime.
	sampleTime time.Time
	cpuTime    time.Duration
}

// finishWindow reports whether the leader of term is slow.
func (d *slowLeaderDetector) finishWindow(term, leaderID, otherID uint64) bool {
	leader, other := d.roundTripsByPeer[leaderID], d.roundTripsByPeer[otherID]
	clear(d.roundTripsByPeer)
	d.slowWindowCount++
	if term != d.slowTerm || other.count == 0 || leader.getMean() < max(minSlowRoundTrip, minSlowFactor*other.getMean()) {
		d.slowTerm, d.slowWindowCount = term, 0
	}
	return d.slowWindowCount >= slowWindowCount
}

// recordCPUTime refuses requests for as long as a busy window may be part of them.
func (d *slowLeaderDetector) recordCPUTime(now time.Time, cpuTime time.Duration) {
	if float64(cpuTime-d.cpuTime) >= busyCPUFraction*float64(now.Sub(d.sampleTime)) {
		d.delayTransfers(now.Add(slowWindowCount * pingWindowTicks * tickInterval))
	}
	d.sampleTime, d.cpuTime = now, cpuTime
}

func (d *slowLeaderDetector) delayTransfers(until time.Time) {
	if until.After(d.nextTransferTime) {
		d.nextTransferTime = until
	}
}

// acceptRequest reports whether the leader must transfer its role to requesterID.
func (d *slowLeaderDetector) acceptRequest(now time.Time, requesterID uint64) bool {
	haveBothAsked := requesterID != d.requesterID && now.Sub(d.requestTime) < 2*pingWindowTicks*tickInterval
	d.requesterID, d.requestTime = requesterID, now
	if !haveBothAsked || now.Before(d.nextTransferTime) {
		return false
	}
	d.delayTransfers(now.Add(transferInterval))
	return true
}

var processStartTime = time.Now()

func readCPUTimePerCore() time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) // That clock always exists.
	return time.Duration(cpuTime.Nano() / int64(runtime.GOMAXPROCS(0)))
}

func (n *node) tickSlowLeaderDetector() {
	status, peerIDs, isWindowEnd := n.status.getValue(), n.admission.peerIDs, n.tickCount%pingWindowTicks == 0
	if isWindowEnd {
		n.slowLeader.recordCPUTime(time.Now(), n.config.tuning.readCPUTime())
	}
	if status.Role != RoleFollower || status.LeaderID == raft.None || !n.mayCampaign() || n.tickCount%pingTicks != 0 {
		return
	}
	for _, id := range peerIDs {
		n.sendMessage(&raftpb.Message{Type: pingMessageType.Enum(), From: new(n.config.MemberID), To: &id, Index: new(uint64(time.Since(processStartTime)))})
		if isWindowEnd && id != status.LeaderID && n.slowLeader.finishWindow(status.Term, status.LeaderID, id) {
			n.sendMessage(&raftpb.Message{Type: raftpb.MsgTransferLeader.Enum(), From: new(n.config.MemberID), To: &status.LeaderID, Term: &status.Term})
		}
	}
}

func (n *node) handlePing(ping *raftpb.Message) {
	if !ping.GetReject() {
		n.sendMessage(&raftpb.Message{Type: ping.Type, From: ping.To, To: ping.From, Index: ping.Index, Reject: new(true)})
		return
	}
	trips := n.slowLeader.roundTripsByPeer[ping.GetFrom()]
	n.slowLeader.roundTripsByPeer[ping.GetFrom()] = roundTrips{trips.total + time.Since(processStartTime) - time.Duration(ping.GetIndex()), trips.count + 1}
}

// handleTransferRequest starts raft's transfer, which first sends the whole log to the successor.
func (n *node) handleTransferRequest(request *raftpb.Message) {
	if n.leadership != nil && n.leadership.term == request.GetTerm() && n.slowLeader.acceptRequest(time.Now(), request.GetFrom()) {
		n.logger.Warn("this member hands over, because it answers both followers slowly although it is not busy", "successor", request.GetFrom())
		n.stepRaft(request)
	}
}

// acceptTransfer campaigns at the end of that transfer.
func (n *node) acceptTransfer(message *raftpb.Message) {
	n.slowLeader.delayTransfers(time.Now().Add(successorInterval))
	n.stepRaft(message)
}
