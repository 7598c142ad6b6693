package cachesimulation

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first run")
	seedCount = flag.Uint64("seed-count", 250, "number of runs")
)

const (
	runDuration  = 5 * time.Second
	hostCount    = 4
	subjectCount = 6
)

// getSubject gives each file two subjects.
func getSubject(index int) coherence.Subject {
	file := object.FileID(1 + index/2)
	if index%2 == 0 {
		return coherence.NewAttributesSubject(file)
	}
	return coherence.NewEntrySubject(file, "name")
}

// versions is the value of a subject: the number of changes of each subject that its reader can infer.
type versions [subjectCount]int

func (v *versions) include(other versions) {
	for index := range v {
		v[index] = max(v[index], other[index])
	}
}

type event struct {
	time     time.Duration
	sequence int
	run      func()
}

// coverage counts the cases that the runs must reach.
type coverage struct {
	hitCount, acknowledgedWaitCount, expiredWaitCount, overtakenValueCount int
}

type simulation struct {
	*coverage
	t          *testing.T
	seed       uint64
	random     *rand.Rand
	elapsed    time.Duration
	events     *btree.BTreeG[event]
	eventCount int

	hosts  []*host
	leader *leader
	// The metadata survives a change of the leader.
	valueBySubject [subjectCount]versions
	historyByFile  map[object.FileID]versions
	// revealed covers every result that a host has received.
	revealed versions
}

func toTime(elapsed time.Duration) time.Time { return time.Unix(1<<30, 0).Add(elapsed) }

func (s *simulation) getServerTime() time.Time { return toTime(s.elapsed) }

func (s *simulation) drawChance(oneIn int) bool { return s.random.IntN(oneIn) == 0 }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) scheduleEvent(delay time.Duration, run func()) {
	s.eventCount++
	s.events.Set(event{s.elapsed + delay, s.eventCount, run})
}

func (s *simulation) runNextEvent() {
	next, _ := s.events.PopMin()
	s.elapsed = next.time
	next.run()
}

func (s *simulation) repeatEvent(maxInterval time.Duration, run func()) {
	s.scheduleEvent(s.drawDuration(maxInterval), func() {
		run()
		s.repeatEvent(maxInterval, run)
	})
}

// sendMessage carries a message to or from h, unless it is lost.
func (s *simulation) sendMessage(h *host, receive func()) {
	if s.elapsed < h.partitionEnd || s.drawChance(50) {
		return
	}
	delay := s.drawDuration(4 * time.Millisecond)
	if s.drawChance(12) {
		delay = s.drawDuration(3 * coherence.LeaseDuration)
	}
	s.scheduleEvent(delay+max(h.pauseEnd-s.elapsed, 0), receive)
}

func (s *simulation) injectFault() {
	h := s.hosts[s.random.IntN(hostCount)]
	end := s.elapsed + s.drawDuration(3*coherence.LeaseDuration)
	switch s.random.IntN(15) {
	case 0, 1, 2:
		h.partitionEnd = end
	case 3, 4:
		h.pauseEnd = end
	case 5, 6, 7:
		s.leader = newLeader(s)
	case 8, 9, 10:
		h.key += hostCount // The server has released the host's state, and it starts a new session.
	case 11, 12, 13:
		h.callbackLossEnd = s.elapsed + s.drawDuration(runDuration)
	default:
		s.leader.overflowStream(h)
	}
}

func runSeed(t *testing.T, seed uint64, reached *coverage) {
	s := &simulation{
		coverage: reached, t: t, seed: seed,
		random:        rand.New(rand.NewPCG(seed, 0)),
		historyByFile: make(map[object.FileID]versions),
		events: btree.NewBTreeG(func(a, b event) bool {
			return a.time < b.time || (a.time == b.time && a.sequence < b.sequence)
		}),
	}
	s.leader = newLeader(s)
	for index := range hostCount {
		h := newHost(s, index)
		s.hosts = append(s.hosts, h)
		s.repeatEvent(10*time.Millisecond, h.startCall)
	}
	// Frequent faults give short terms, whose streams have similar sequence numbers.
	s.repeatEvent(time.Duration(1+s.random.IntN(5))*coherence.LeaseDuration, s.injectFault)
	s.repeatEvent(100*time.Millisecond, func() { s.leader.removeExpired() })
	for s.elapsed < runDuration {
		s.runNextEvent()
	}
}

func TestCacheIsExactUnderFaults(t *testing.T) {
	var reached coverage
	for offset := range *seedCount {
		runSeed(t, *firstSeed+offset, &reached)
	}
	t.Logf("%+v", reached)
	require.Positive(t, min(reached.hitCount, reached.acknowledgedWaitCount, reached.expiredWaitCount, reached.overtakenValueCount))
}
