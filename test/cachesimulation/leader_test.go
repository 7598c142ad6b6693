package cachesimulation

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/cachelease"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const waitPollInterval = 3 * time.Millisecond

// leader is one term. It calls the table in the order that package nfsserver does.
type leader struct {
	*simulation
	table *cachelease.Table
}

func newLeader(s *simulation) *leader {
	// The small limit holds 4 subjects.
	maxWatchBytes := []int{600, 1 << 20}[s.random.IntN(2)]
	return &leader{s, cachelease.NewTable(s.getServerTime(), uint64(s.random.Int64()), maxWatchBytes)}
}

// runSteps lets other events run between the steps of a request. The end of the term abandons it.
func (l *leader) runSteps(steps ...func()) {
	if l.leader == l && len(steps) > 0 {
		steps[0]()
		l.scheduleEvent(l.drawDuration(time.Millisecond), func() { l.runSteps(steps[1:]...) })
	}
}

func (l *leader) executeRequest(r *request) {
	subject := getSubject(r.readIndex)
	files := []object.FileID{subject.File}
	var delivered coherence.Position
	renewLease := func() {
		if r.host.cache != nil {
			answer := l.table.RenewLease(l.getServerTime(), r.key, r.renewal.Applied)
			r.answers = append(r.answers, answer)
			delivered = answer.End
		}
	}
	l.runSteps(
		func() { files = append(files, l.applyChange(r)...) },
		renewLease,
		func() {
			if r.host.cache != nil && delivered.StreamID == r.renewal.Applied.StreamID {
				l.table.Watch(l.getServerTime(), r.key, subject)
			}
		},
		func() { r.value = l.valueBySubject[r.readIndex] },
		func() {
			// A compound ends before its second renewal if the name is missing.
			if !l.drawChance(3) {
				renewLease()
			}
		},
		func() {
			var barriers []*cachelease.Barrier
			if l.table.MayTrack(files) {
				barriers = l.table.ListBarriers(l.getServerTime(), files, delivered)
			}
			l.replyAfterWaits(r, barriers, delivered, l.elapsed)
		},
	)
}

func (l *leader) applyChange(r *request) (files []object.FileID) {
	var subjects []coherence.Subject
	for _, index := range r.changedIndexes {
		subject := getSubject(index)
		subjects = append(subjects, subject)
		files = append(files, subject.File)
		r.changeResult.include(l.historyByFile[subject.File])
	}
	if l.table.MayTrack(files) {
		l.table.Invalidate(l.getServerTime(), files, subjects)
	}
	for _, index := range r.changedIndexes {
		r.changeResult[index]++
	}
	for _, index := range r.changedIndexes {
		l.valueBySubject[index] = r.changeResult
		l.historyByFile[getSubject(index).File] = r.changeResult
	}
	return files
}

func (l *leader) replyAfterWaits(r *request, barriers []*cachelease.Barrier, delivered coherence.Position, waitStart time.Duration) {
	if l.leader != l {
		return
	}
	now := l.getServerTime()
	waitDuration := l.elapsed - waitStart
	hadWaits := len(barriers) > 0
	var waits []cachelease.Wait
	for _, barrier := range barriers {
		if wait, found := barrier.FindWait(now, delivered); found {
			waits = append(waits, wait)
		}
	}
	if len(waits) == 0 && !now.Before(l.table.GetInheritedExpiry()) {
		if hadWaits && waitDuration < coherence.LeaseDuration/2 {
			l.acknowledgedWaitCount++
		} else if hadWaits {
			l.expiredWaitCount++
		}
		l.sendMessage(r.host, func() { r.host.receiveReply(r) })
		return
	}
	if waitDuration >= coherence.LeaseDuration {
		l.t.Fatalf("seed %d at %v: reply waits for more than one lease: %v", l.seed, l.elapsed, waitDuration)
	}
	for _, wait := range waits {
		l.sendCallback(wait.GetClient())
	}
	l.scheduleEvent(waitPollInterval, func() { l.replyAfterWaits(r, barriers, delivered, waitStart) })
}

// findHost returns nil for the key of a released client.
func (l *leader) findHost(key clientstate.Key) *host {
	if h := l.hosts[key%hostCount]; h.key == key {
		return h
	}
	return nil
}

func (l *leader) sendCallback(key clientstate.Key) {
	callback, isNeeded := l.table.PlanCallback(l.getServerTime(), key, 1+l.random.IntN(3))
	if h := l.findHost(key); h != nil && isNeeded && l.elapsed >= h.callbackLossEnd {
		l.sendMessage(h, func() {
			applied := h.cache.ApplyInvalidations(callback)
			l.sendMessage(h, func() { l.table.Acknowledge(key, applied) })
		})
	}
}

func (l *leader) removeExpired() {
	l.table.RemoveExpired(l.getServerTime(), func(key clientstate.Key) bool { return l.findHost(key) != nil })
}

// overflowStream follows one change with enough changes of another file to fill the stream of h.
func (l *leader) overflowStream(h *host) {
	l.executeRequest(&request{host: l.hosts[0], changedIndexes: []int{l.random.IntN(subjectCount)}})
	subject := getSubject(subjectCount)
	for range coherence.MaxInvalidationCount - l.random.IntN(3) {
		l.table.Watch(l.getServerTime(), h.key, subject)
		l.table.Invalidate(l.getServerTime(), []object.FileID{subject.File}, []coherence.Subject{subject})
	}
}
