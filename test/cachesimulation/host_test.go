package cachesimulation

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/leasecache"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

type host struct {
	*simulation
	key clientstate.Key
	// cache is nil on a host with the Linux NFS client.
	cache                  *leasecache.Cache[*versions]
	clockRate              float64
	partitionEnd, pauseEnd time.Duration
	// Until callbackLossEnd the host has no backchannel, but can renew its lease.
	callbackLossEnd time.Duration
}

// request changes the subjects in changedIndexes, if any, and then reads one.
type request struct {
	host           *host
	key            clientstate.Key
	renewal        leasecache.Renewal
	changedIndexes []int
	readIndex      int

	// answers holds the renewal before the read, and usually one after it.
	answers             []coherence.Invalidations
	changeResult, value versions
}

func newHost(s *simulation, index int) *host {
	h := &host{simulation: s, key: clientstate.Key(index), clockRate: []float64{0.91, 1, 1.1}[s.random.IntN(3)]}
	if index > 0 {
		h.cache = leasecache.New[*versions](subjectCount-s.random.IntN(2), func(coherence.Subject, *versions) {})
	}
	return h
}

func (h *host) readClock() time.Time { return toTime(time.Duration(float64(h.elapsed) * h.clockRate)) }

func (h *host) startCall() {
	if h.elapsed < h.pauseEnd {
		return
	}
	r := &request{host: h, key: h.key, readIndex: h.random.IntN(subjectCount)}
	if h.drawChance(30) {
		r.changedIndexes = h.random.Perm(subjectCount)[:1+h.random.IntN(2)]
	} else if h.readCache(r.readIndex) && !h.cache.IsRenewalDue(h.readClock()) {
		return
	}
	if h.cache != nil {
		r.renewal = h.cache.BeginRenewal(h.readClock())
	}
	h.sendMessage(h, func() { h.leader.executeRequest(r) })
}

func (h *host) readCache(index int) (isHit bool) {
	if h.cache == nil || !h.cache.HasLease(h.readClock()) {
		return false
	}
	value := h.cache.Get(getSubject(index))
	if value == nil {
		return false
	}
	if value[index] < h.revealed[index] {
		h.t.Fatalf("seed %d at %v: stale cached value: client %d has version %d of subject %d, expected at least %d",
			h.seed, h.elapsed, h.key, value[index], index, h.revealed[index])
	}
	h.hitCount++
	return true
}

func (h *host) receiveReply(r *request) {
	isWatched := false
	for index, answer := range r.answers {
		if h.cache.ApplyRenewal(r.renewal, answer) && index == 0 {
			isWatched = true
		}
	}
	if subject := getSubject(r.readIndex); isWatched && h.cache.IsUnchangedSince(subject, r.answers[0].End) {
		h.cache.Put(subject, &r.value, 1)
	} else if isWatched {
		h.overtakenValueCount++
	}
	h.revealed.include(r.changeResult)
	h.revealed.include(r.value)
}
