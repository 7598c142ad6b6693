package cachesimulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/leasecache"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/kernelcache"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

const sweepInterval = kernelcache.Timeout

// mount calls the tracker in the order that package fusefs does.
type mount struct {
	*kernel
	tracker         *kernelcache.Tracker
	requestByThread [threadCount + 1]*fuseRequest
	// replyDeadline is shared by all replies that it has not refused yet.
	replyDeadline *time.Time
	// isInvalidating means that an invalidation waits under the lock of the cache.
	isInvalidating bool
}

func startMount(h *host) {
	m := &mount{kernel: &kernel{host: h, lateThreadInterval: 2 + h.random.IntN(8), hasSweeps: h.drawChance(2)}, replyDeadline: new(time.Time)}
	m.tracker = kernelcache.NewTracker(tick, m.invalidateAttributes)
	h.mount = m
	h.cache = leasecache.New(subjectCount, m.handleRemoval)
	for index := range uint32(threadCount) {
		m.runThread(1 + index)
	}
	m.repeatEvent(3*tick, m.checkCache)
	m.repeatEvent(coherence.LeaseDuration, m.evictInode)
	if m.hasSweeps {
		m.runSweeps()
	}
}

// runStep runs step after delay, and after any pause.
func (m *mount) runStep(delay time.Duration, step func()) {
	m.scheduleEvent(delay, func() {
		if m.elapsed < m.pauseEnd {
			m.runStep(m.pauseEnd-m.elapsed+m.drawDuration(tick), step)
		} else {
			step()
		}
	})
}

func (m *mount) receiveRequest(r *fuseRequest) {
	m.runStep(m.drawDuration(tick/4), func() {
		m.tracker.ConfirmThread(m.readTickClock(), r.ThreadID)
		m.requestByThread[r.ThreadID] = r
		m.answerRequest(r)
	})
}

func (m *mount) answerRequest(r *fuseRequest) {
	if m.isInvalidating || !m.decideGrants(r) {
		m.confirmConsumedReplies(0)
		m.runStep(tick, func() { m.answerRequest(r) })
		return
	}
	deadline := m.replyDeadline
	if m.drawChance(100) {
		m.scheduleEvent(m.drawDuration(tick/2), func() { m.pauseEnd = m.elapsed + m.drawDuration(3*coherence.LeaseDuration) })
	}
	m.runStep(m.drawDuration(tick/4), func() {
		if m.readClock().After(*deadline) {
			r.attributes = nil
			r.entry = nil
		}
		r.wakeThread()
		m.tracker.RecordSending(m.readTickClock(), r.Request)
	})
}

// decideGrants leaves the filling of the cache to the host's other calls.
func (m *mount) decideGrants(r *fuseRequest) (canReply bool) {
	remainingLease := m.cache.GetRemainingLease(m.readClock())
	moment := kernelcache.Moment{Now: m.readTickClock(), LeaseEnd: m.readTickClock() + remainingLease}
	nodeID := r.nodeID
	if r.isLookup {
		nodeID = getTargetID(r.nodeID)
		canReply = m.tracker.CanReplyToLookup(moment, nodeID)
	} else {
		canReply = m.tracker.CanReplyToGetAttr(moment, nodeID, false)
	}
	if !canReply {
		return false
	}
	if value := m.cache.Get(getSubject(getAttributesIndex(nodeID))); value != nil && m.tracker.GrantAttributes(moment, r.Request, nodeID, false) {
		r.attributes = value
	}
	name := kernelcache.Name{DirectoryID: r.nodeID}
	if value := m.cache.Get(getSubject(getEntryIndex(r.nodeID))); value != nil && r.isLookup && m.tracker.GrantEntry(moment, r.Request, name, nodeID) {
		r.entry = value
	}
	if r.attributes != nil || r.entry != nil {
		if m.readClock().After(*m.replyDeadline) {
			m.replyDeadline = new(time.Time)
		}
		*m.replyDeadline = m.readClock().Add(remainingLease - m.tracker.GetRequiredLease())
	}
	return true
}

func (m *mount) handleRemoval(subject coherence.Subject, _ *versions) {
	if subject != coherence.NewAttributesSubject(subject.File) {
		m.tracker.InvalidateEntry(m.readTickClock(), kernelcache.Name{DirectoryID: uint64(subject.File)})
		return
	}
	m.isInvalidating = true
	for !m.tracker.InvalidateAttributes(m.readTickClock(), uint64(subject.File)) {
		m.runNextEvent()
		m.confirmConsumedReplies(0)
	}
	m.isInvalidating = false
}

// confirmConsumedReplies returns the other requests whose replies have at least minAge.
func (m *mount) confirmConsumedReplies(minAge time.Duration) (unconfirmed []kernelcache.Request) {
	requests := m.tracker.ListUnconfirmed(m.readTickClock() - minAge)
	slices.SortFunc(requests, func(a, b kernelcache.Request) int { return cmp.Compare(a.ID, b.ID) })
	for _, request := range requests {
		if m.requestByThread[request.ThreadID].isConsumed {
			m.tracker.ConfirmReply(m.readTickClock(), request)
		} else {
			unconfirmed = append(unconfirmed, request)
		}
	}
	return unconfirmed
}

func (m *mount) runSweeps() {
	m.runStep(sweepInterval, func() {
		m.tracker.RevokeLateGrants(m.readTickClock())
		for _, request := range m.confirmConsumedReplies(sweepInterval / 2) {
			m.tracker.RevokeReply(m.readTickClock(), request)
		}
		m.tracker.RemoveExpired(m.readTickClock())
		m.runSweeps()
	})
}
