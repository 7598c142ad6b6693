package serverregistry

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// hedgeDelay is the time after which another log witness is asked as well.
	hedgeDelay = 10 * time.Millisecond
	// waitersPerGoroutine balances the cost of a goroutine against the delay of its last reply.
	waitersPerGoroutine = 16
)

// ErrNoQuorum means that a committed change cannot be acknowledged until a log witness returns or is declared dead.
var ErrNoQuorum = errors.New("log witnesses are up in too few failure domains")

// witnessWaiter waits until log witnesses have synced index.
type witnessWaiter struct {
	index uint64
	run   func(error)
}

// witnessQueue holds the waiters in the order of their indexes.
type witnessQueue struct {
	mutex   sync.Mutex
	waiters []witnessWaiter
}

// takeWaiters removes the waiters up to the first for whose index isDone is false.
func (q *witnessQueue) takeWaiters(isDone func(index uint64) bool) (taken []witnessWaiter, nextIndex uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var doneIndex uint64
	count := 0
	for ; count < len(q.waiters); count++ {
		if index := q.waiters[count].index; index > doneIndex {
			if !isDone(index) {
				nextIndex = index
				break
			}
			doneIndex = index
		}
	}
	taken, q.waiters = q.waiters[:count:count], q.waiters[count:]
	return taken, nextIndex
}

func runWaiters(waiters []witnessWaiter, err error) {
	for chunk := range slices.Chunk(waiters, waitersPerGoroutine) {
		go func() {
			for _, waiter := range chunk {
				waiter.run(err)
			}
		}()
	}
}

func (q *witnessQueue) failWaiters(err error) {
	waiters, _ := q.takeWaiters(func(uint64) bool { return true })
	runWaiters(waiters, err)
}

func (q *witnessQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiters) == 0
}

// runAfterWitnessed calls run once the log witnesses that q needs have synced the committed position, or with commitErr.
func (r *Registry) runAfterWitnessed(q *witnessQueue, commitErr error, run func(error)) {
	q.mutex.Lock()
	if commitErr == nil {
		commitErr = context.Cause(r.ctx)
	}
	if commitErr == nil {
		if q.waiters = append(q.waiters, witnessWaiter{r.config.Leader.GetCommittedIndex(), run}); len(q.waiters) == 1 {
			signal(r.waiterAdded)
		}
	}
	q.mutex.Unlock()
	if commitErr != nil {
		run(commitErr)
	}
}

// RunWhenAcknowledgeable follows the commit of a change, whose result is commitErr. It calls run once a quorum of log
// witnesses has the change, or with the error that ends the term. run must not wait for another such call.
func (r *Registry) RunWhenAcknowledgeable(commitErr error, run func(error)) {
	r.runAfterWitnessed(&r.quorumWaiters, commitErr, run)
}

// RunWhenAcknowledgeableOrBlocked is RunWhenAcknowledgeable, but ends with ErrNoQuorum once AcceptsChanges is false.
func (r *Registry) RunWhenAcknowledgeableOrBlocked(commitErr error, run func(error)) {
	r.runAfterWitnessed(&r.heldReplies, commitErr, run)
}

// AwaitAcknowledgeable returns nil once all submitted changes are durable, and their rollback would be detected.
func (r *Registry) AwaitAcknowledgeable(ctx context.Context) error {
	return r.awaitWitnesses(ctx, &r.quorumWaiters)
}

// AwaitHeldReplies returns once neither the log nor a witness that counts as up holds back an earlier reply.
func (r *Registry) AwaitHeldReplies(ctx context.Context) error {
	if r.heldReplies.isEmpty() {
		return r.config.Leader.WaitDurable(ctx)
	}
	if err := r.awaitWitnesses(ctx, &r.heldReplies); !errors.Is(err, ErrNoQuorum) {
		return err
	}
	return nil
}

// SavePositionOnServer gives the committed position to the stores of the named server that are up.
// One that has been declared dead then confirms no metadata from before that, however soon it stops.
func (r *Registry) SavePositionOnServer(ctx context.Context, name string) {
	for _, view := range r.ListViews() {
		if view.Name != name || view.connection == nil {
			continue
		}
		request := control.PositionRequest{Header: view.connection.header, History: r.history.getPosition()}
		if err := view.connection.SavePosition(ctx, request); err != nil {
			r.config.Logger.Warn("data server has not stored the log position", "server", name, "error", err)
		}
	}
}

func (r *Registry) awaitWitnesses(ctx context.Context, q *witnessQueue) error {
	result := make(chan error, 1)
	r.runAfterWitnessed(q, r.config.Leader.WaitDurable(ctx), func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// positionSave is a call that syncs a log index on one server.
type positionSave struct {
	store object.StoreID
	index uint64
	err   error
}

// saveState describes the latest positionSave of a server.
type saveState struct {
	savedIndex uint64
	// pendingIndex is zero unless the call is in progress. After hedgeDelay the call isLate.
	pendingIndex uint64
	isLate       bool
	startTime    time.Time
	latency      time.Duration
	// retryTime is zero unless the latest call has failed.
	retryTime time.Time
}

// positionSaver sends the committed position to log witnesses while a waiter needs it. One goroutine uses it.
type positionSaver struct {
	*Registry
	stateByStore map[object.StoreID]saveState
	results      chan positionSave
}

func (r *Registry) savePositions() {
	p := positionSaver{Registry: r, stateByStore: map[object.StoreID]saveState{}, results: make(chan positionSave, MaxServerCount)}
	var hedge <-chan time.Time
	for r.ctx.Err() == nil {
		finished, quorumIndex := r.quorumWaiters.takeWaiters(p.isWitnessed)
		replies, replyIndex := r.heldReplies.takeWaiters(p.isWitnessed)
		if replyIndex != 0 && !r.AcceptsChanges() {
			r.heldReplies.failWaiters(ErrNoQuorum)
		}
		nextIndex := max(quorumIndex, replyIndex)
		runWaiters(replies, nil)
		if runWaiters(finished, nil); len(finished)+len(replies) > 0 {
			hedge = nil
		}
		if nextIndex != 0 {
			if p.startSaves(nextIndex); hedge == nil {
				hedge = time.After(hedgeDelay)
			}
		}
		select {
		case <-r.waiterAdded:
		case result := <-p.results:
			p.recordResult(result)
		case <-hedge:
			hedge = nil
			p.markLateSaves()
		case <-r.ctx.Done():
		}
	}
	r.quorumWaiters.failWaiters(context.Cause(r.ctx))
	r.heldReplies.failWaiters(context.Cause(r.ctx))
}

// hasEnoughDomains adds a third failure domain to the quorum if a fourth could replace it. The change
// is then also revealed if the disks of one domain are rolled back together with the metadata.
func (p *positionSaver) hasEnoughDomains(isMatch func(*View) bool) bool {
	const extendedCount = quorumDomainCount + 1
	isHealthy := func(view *View) bool {
		return view.State == recovery.ServerUp && !view.IsSlow && p.stateByStore[view.Store].retryTime.IsZero()
	}
	return p.countWitnessDomains(extendedCount, isMatch) == extendedCount ||
		p.countWitnessDomains(extendedCount+1, isHealthy) <= extendedCount && p.hasQuorum(isMatch)
}

func (p *positionSaver) isWitnessed(index uint64) bool {
	return p.hasEnoughDomains(func(view *View) bool { return p.stateByStore[view.Store].savedIndex >= index })
}

// startSaves calls the fastest idle witnesses, until a quorum has index or is expected to have it soon.
func (p *positionSaver) startSaves(index uint64) {
	isExpected := func(view *View) bool {
		state := p.stateByStore[view.Store]
		return state.savedIndex >= index || state.pendingIndex >= index && !state.isLate
	}
	for now := time.Now(); !p.hasEnoughDomains(isExpected); {
		var expectedDomains []string
		var fastest *View
		servers, hasOneDomain := p.servers.Load().list, p.countWitnessDomains(quorumDomainCount, matchAll) < quorumDomainCount
		for _, s := range servers {
			if view := s.view.Load(); view.witnessRole.isInQuorums() && isExpected(view) {
				expectedDomains = append(expectedDomains, view.FailureDomain)
			}
		}
		for _, s := range servers {
			view := s.view.Load()
			state := p.stateByStore[view.Store]
			isWitness := view.witnessRole.isInQuorums() || hasOneDomain && (view.witnessRole == roleOptional || view.recordedRole == roleJoining)
			isIdle := isWitness && view.connection != nil && state.pendingIndex == 0 && now.After(state.retryTime)
			isUseful := !isExpected(view) && (hasOneDomain || !slices.Contains(expectedDomains, view.FailureDomain))
			if isIdle && isUseful && (fastest == nil || state.latency < p.stateByStore[fastest.Store].latency) {
				fastest = view
			}
		}
		if fastest == nil {
			return
		}
		p.startSave(fastest)
	}
}

func (p *positionSaver) startSave(view *View) {
	request := control.PositionRequest{Header: view.connection.header, History: p.history.getPosition()}
	state := p.stateByStore[view.Store]
	state.pendingIndex, state.isLate, state.startTime = request.History.Index, false, time.Now()
	p.stateByStore[view.Store] = state
	p.tasks.Go(func() {
		p.results <- positionSave{view.Store, request.History.Index, view.connection.SavePosition(p.ctx, request)}
	})
}

func (p *positionSaver) recordResult(result positionSave) {
	state := p.stateByStore[result.store]
	state.pendingIndex, state.latency = 0, time.Since(state.startTime)
	if result.err == nil {
		state.savedIndex, state.retryTime = result.index, time.Time{}
	} else {
		state.latency, state.retryTime = probeInterval, time.Now().Add(probeInterval)
	}
	p.stateByStore[result.store] = state
}

func (p *positionSaver) markLateSaves() {
	for store, state := range p.stateByStore {
		state.isLate = true
		p.stateByStore[store] = state
	}
}
