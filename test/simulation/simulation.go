// Package simulation runs the production packages recovery, layoutstate, clientstate,
// fencing and writeback against in-memory models of the metadata log, the data servers
// and the network, in virtual time. One schedule has one file, a phase of random
// faults, and a phase without faults in which everything must converge. A Config
// determines the schedule completely.
package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	clientCount = 3
	// sharedDomainCount is the largest mirror count, so that a repair often has no spare domain.
	sharedDomainCount = 3
	// livenessTimeout is the virtual time that each stage of the liveness phase may take.
	livenessTimeout = 2 * time.Minute
	// maxEventCount detects a loop that takes no virtual time.
	maxEventCount = 500_000
)

// Config selects one schedule.
type Config struct {
	Seed     uint64
	Workload Workload
	// CrashSyncNumber, if positive, also crashes the metadata server at that sync of its log.
	CrashSyncNumber int
	// IsolatesRevokedWriter replaces the random kinds of fault by isolateRevokedWriter.
	IsolatesRevokedWriter bool
	// LosesSourceOfTail replaces them by loseSourceOfTail, and lets the last block of a copy overtake the others.
	LosesSourceOfTail bool
	// SharesFailureDomains adds stores, and spreads all over sharedDomainCount failure domains. Otherwise each has its own.
	SharesFailureDomains bool
	// HasUnrecordedRuns makes half of all runs acknowledge Linux flushes without the metadata server, and lets the operator accept such mirrors.
	HasUnrecordedRuns bool
	// HasClones also clones the file, several times a second.
	HasClones bool
	// Trace, if not nil, receives one line for each step.
	Trace io.Writer
}

// Coverage counts the situations that schedules have reached, by name.
type Coverage map[string]int

// Counters that callers need by name.
const (
	CounterEvents   = "events"
	CounterLogSyncs = "log syncs"
)

// Violation is a broken invariant.
type Violation struct {
	Invariant, Detail string
}

func (v *Violation) Error() string { return v.Invariant + ": " + v.Detail }

// world is the state of one schedule.
type world struct {
	Config
	random   *rand.Rand
	coverage Coverage
	now      time.Duration
	// events is sorted by falling time; events with equal times run in the order of their creation.
	events     []event
	eventCount int
	// longDelayPercent is the share of messages that are delayed by seconds.
	longDelayPercent int
	isFaulty         bool
	leaseDuration    time.Duration
	// These settings apply to hosts only.
	appendPercent  int
	maxDiskLatency time.Duration

	log     metadataLog
	mds     *metadataServer // nil while it is down
	term    uint64
	stores  []*store
	clients [clientCount]*client
	oracle  oracle
	changes history
	// lastID is the latest epoch, client key or boot ID.
	lastID uint64
	loss   dataLoss
}

type event struct {
	time time.Duration
	run  func()
}

// Run executes one schedule and adds to coverage. It returns the first violation, or nil.
func Run(config Config, coverage Coverage) (violation *Violation) {
	w := &world{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), coverage: coverage, lastID: 1, isFaulty: true}
	defer func() {
		coverage[CounterEvents] += w.eventCount
		switch cause := recover().(type) {
		case nil:
		case *Violation:
			violation = cause
		default:
			violation = &Violation{Invariant: "no panic", Detail: fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
	}()
	w.startCluster()
	if w.HasClones {
		w.scheduleClones()
	}
	w.runFaultPhase()
	w.runLivenessPhase()
	return nil
}

func (w *world) startCluster() {
	w.longDelayPercent = pickValue(w, 0, 1, 5)
	w.leaseDuration = leasePeriod
	storeCount := 3 + w.random.IntN(3)
	if w.SharesFailureDomains {
		storeCount += 2
	}
	for index := range storeCount {
		w.addStore(w.getInitialDomain(index))
	}
	w.log.initialize(w, pickValue[uint32](w, 2, 2, 3))
	w.startMetadataServer()
	activeCount := 1 + w.random.IntN(clientCount)
	if w.Workload != WorkloadBlocks {
		w.configureHosts()
		activeCount = max(activeCount, 2)
	}
	for index := range w.clients {
		w.clients[index] = newClient(w, index, index < activeCount)
	}
}

func (w *world) getInitialDomain(storeIndex int) string {
	if !w.SharesFailureDomains {
		return ""
	}
	return fmt.Sprint("domain", storeIndex%sharedDomainCount)
}

// runLivenessPhase requires that a repair completes while a writer keeps the
// file open, that every client saves a write, and that all activity then ends.
func (w *world) runLivenessPhase() {
	w.trace("no new faults from here on")
	for _, c := range w.clients {
		c.setGoal(goalSaveOnce)
	}
	w.clients[0].setGoal(goalKeepWriting)
	w.runUntil("writers make progress", func() bool {
		return !slices.ContainsFunc(w.clients[:], func(c *client) bool { return !c.hasSaved })
	})
	w.runUntil("repair converges", func() bool { return w.mds != nil && w.log.durable.record.Evidence == 0 })
	w.clients[0].setGoal(goalClose)
	w.runUntil("activity ends", func() bool { return len(w.events) == 0 })
	w.checkFinalState()
}

func (w *world) runUntil(invariant string, isReached func() bool) {
	for deadline := w.now + livenessTimeout; !isReached(); {
		if len(w.events) == 0 || w.now > deadline {
			w.fail(invariant, "not reached; record %v", describeRecord(w.log.durable.record))
		}
		w.runNextEvent()
	}
}

func (w *world) runNextEvent() {
	next := w.events[len(w.events)-1]
	w.events = w.events[:len(w.events)-1]
	w.now = next.time
	if w.eventCount++; w.eventCount > maxEventCount {
		w.fail("no loop", "more than %d events; record %v", maxEventCount, describeRecord(w.log.durable.record))
	}
	next.run()
}

func (w *world) schedule(delay time.Duration, run func()) {
	index := len(w.events)
	for index > 0 && w.events[index-1].time <= w.now+delay {
		index--
	}
	w.events = slices.Insert(w.events, index, event{w.now + delay, run})
}

func (w *world) getTime() time.Time { return time.Unix(1, int64(w.now)) }

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

// drawLatency returns the delay of one message. Independent delays reorder messages.
func (w *world) drawLatency() time.Duration {
	if w.isFaulty && w.drawChance(w.longDelayPercent) {
		return w.drawDuration(3 * time.Second)
	}
	return w.drawDuration(20 * time.Millisecond)
}

// sendRepeatable delivers a message, and sometimes a late duplicate of it.
func (w *world) sendRepeatable(deliver func()) {
	w.schedule(w.drawLatency(), deliver)
	if w.isFaulty && w.drawChance(5) {
		w.count("duplicated messages")
		w.schedule(w.drawDuration(3*time.Second), deliver)
	}
}

func (w *world) drawChance(percent int) bool { return w.random.IntN(100) < percent }

func pickValue[T any](w *world, values ...T) T { return values[w.random.IntN(len(values))] }

func (w *world) allocateID() uint64 {
	w.lastID++
	return w.lastID
}

func (w *world) getStore(id object.StoreID) *store { return w.stores[id-1] }

func (w *world) count(name string) { w.coverage[name]++ }

func (w *world) trace(format string, arguments ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%8.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// fail ends the schedule with a violation.
func (w *world) fail(invariant, format string, arguments ...any) {
	panic(&Violation{Invariant: invariant, Detail: fmt.Sprintf(format, arguments...)})
}
