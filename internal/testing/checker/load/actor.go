package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

const (
	crashProbability = 0.02
	maxCrashDelay    = 5 * time.Millisecond
	// With a longer lease than maxAwaitedLease, a crashed client is evicted within maxEvictionDelay.
	// Otherwise most workers would spend the run waiting for the locks and files of dead clients.
	maxAwaitedLease  = 15 * time.Second
	maxEvictionDelay = 8 * time.Second
	// leaseRiskMargin is the time that a client gets to reach the MDS after an outage.
	leaseRiskMargin = 2 * time.Second
	// longCallDuration is the shortest call that is logged.
	longCallDuration = 2 * time.Second
)

// leaseRisk tracks the outages in which a lease may expire.
type leaseRisk struct {
	activeCount atomic.Int32
	lastEnd     atomic.Int64
}

func (r *leaseRisk) startOutage() (end func()) {
	r.activeCount.Add(1)
	return func() {
		r.lastEnd.Store(int64(model.Now()))
		r.activeCount.Add(-1)
	}
}

func (r *leaseRisk) hasOutageSince(start model.Time) bool {
	return r.activeCount.Load() > 0 || r.lastEnd.Load() > int64(start)-int64(leaseRiskMargin)
}

// actor is one client host, which runs one step at a time and reboots after a
// crash. Other goroutines use only the fields up to mount.
type actor struct {
	load      *Load
	name      string
	random    *rand.Rand
	network   network
	leaseRisk leaseRisk
	trace     writerTrace
	worker    *worker
	// callMonitorsByAddress holds a *callMonitor for each data server.
	callMonitorsByAddress sync.Map
	// stepStart is the model.Time at which the latest step began.
	stepStart atomic.Int64
	// cutoff runs while isCutOff is set.
	cutoff   sync.WaitGroup
	isCutOff atomic.Bool
	// mount is nil if the actor uses only the Go client.
	mount *Mount

	// client is nil before the first step and after a crash.
	client          Client
	clientName      string
	nameCount       int
	sessionCount    int
	hasCutoffInStep bool
	// crashTimer is set if the current step has scheduled a crash, which closes crashed.
	crashTimer *time.Timer
	crashed    chan struct{}
}

func (a *actor) connectClient(ctx context.Context) error {
	if a.client != nil {
		return nil
	}
	// The same name replaces the crashed client at once. With a new one, its lease must expire.
	if a.clientName == "" || a.random.IntN(2) == 0 {
		a.nameCount++
		a.clientName = fmt.Sprintf("%s-%s-%d", a.load.config.Prefix, a.name, a.nameCount)
	}
	trace := a.trace.extendTrace(a.load.reclaims.getTrace(), a.checkErrorReport)
	options := client.Options{Name: a.clientName, DialContext: a.dialServer, Trace: trace, Logger: a.load.config.Logger.With("client", a.name)}
	// Unlike a mount, a Go client is also cut off and crashed while it has a cache.
	options.CachesDirectories = a.sessionCount%2 == 0
	options.CertificateFile = a.load.config.CertificatePath
	connected, err := client.Dial(ctx, a.worker.mdsAddresses, options)
	if err != nil {
		return err
	}
	a.client = realClient{connected}
	if a.mount != nil {
		a.client = mountClient{a.client, *a.mount, a.worker}
	}
	if wrap := a.load.config.WrapClient; wrap != nil {
		a.client = wrap(a.client)
	}
	return nil
}

func (a *actor) dialServer(ctx context.Context, protocol, address string) (net.Conn, error) {
	if a.isMDSAddress(address) {
		return a.network.dialContext(ctx, protocol, address)
	}
	return a.dialDataServer(ctx, protocol, address)
}

func (a *actor) usesNFSMount() bool { return a.mount != nil && a.mount.IsNFS }

func (a *actor) isMDSAddress(address string) bool {
	return slices.Contains(a.worker.mdsAddresses, address)
}

// startPartition cuts the client off until heal is called. A client that still reaches the MDS may get no error.
func (a *actor) startPartition(partition Partition) (heal func()) {
	if !slices.ContainsFunc(partition.Addresses, a.isMDSAddress) {
		return a.network.startPartition(partition)
	}
	endOutage := a.leaseRisk.startOutage()
	endPartition := a.network.startPartition(partition)
	return func() {
		endPartition()
		endOutage()
	}
}

// runStep runs step with a connected client and reports whether it succeeded. An
// error is a violation unless a crash or an expired lease explains it.
func (a *actor) runStep(ctx context.Context, subject string, step func(context.Context) error) bool {
	a.load.stepGate.RLock()
	defer a.load.stepGate.RUnlock()
	stepCtx, cancel := context.WithTimeout(ctx, a.load.config.Timeout)
	defer cancel()
	start := model.Now()
	a.stepStart.Store(int64(start))
	a.hasCutoffInStep = false
	err := a.connectClient(stepCtx)
	if err == nil {
		err = step(stepCtx)
	}
	hasCrashed := a.finishCrash(ctx)
	recorder := a.load.config.Recorder
	switch {
	case err == nil || ctx.Err() != nil || errors.Is(err, errProcessKilled) || (hasCrashed && errors.Is(err, client.ErrClientClosed)):
	case stepCtx.Err() != nil:
		recorder.AddViolations(subject, model.NewViolation(model.CheckLiveness, "the step of %s that began at %v did not end within %v: %v", a.name, start, a.load.config.Timeout, err))
	case errors.Is(err, errUnlinkedFileLost) && !a.hasStepLasted(a.load.config.LeasePeriod):
		recorder.AddViolations(subject, model.NewViolation(model.CheckError, "the step of %s from %v to %v is too short for a lease expiry, but failed: %v", a.name, start, model.Now(), err))
	case isLeaseError(err) && a.worker.kind.hasCutoffs && a.leaseRisk.hasOutageSince(start):
		recorder.updateTotals(func(totals *Totals) { totals.CutoffErrorCount++ })
	case isLeaseError(err) && a.mayHaveLostLease(start):
		a.load.config.Logger.Info("lease error", "client", a.name, "subject", subject, "error", err)
		recorder.updateTotals(func(totals *Totals) { totals.LeaseErrorCount++ })
	default:
		recorder.AddViolations(subject, model.NewViolation(model.CheckError, "the step of %s from %v to %v failed: %v", a.name, start, model.Now(), err))
	}
	return err == nil
}

// recordCall counts a call that began at start and ends now, and logs a long one.
func (a *actor) recordCall(name string, start model.Time) {
	a.load.config.Recorder.recordCall(name, start, a.mount != nil)
	if duration := time.Duration(model.Now() - start); duration >= longCallDuration {
		a.load.config.Logger.Info("long call", "client", a.name, "call", name, "duration", duration)
	}
}

// errUnlinkedFileLost marks ESTALE from an open file without a name, which only the lease keeps.
var errUnlinkedFileLost = fmt.Errorf("open file was deleted: %w", syscall.ESTALE)

func isLeaseError(err error) bool {
	return errors.Is(err, client.ErrDataLost) || errors.Is(err, client.ErrLockLost) ||
		errors.Is(err, client.ErrAppendInterrupted) || errors.Is(err, errUnlinkedFileLost)
}

func (a *actor) mayHaveLostLease(since model.Time) bool {
	return a.leaseRisk.hasOutageSince(since) || a.mayHaveExternalCutoff()
}

// mayHaveExternalCutoff reports whether a fault of unknown kind can have cost the client its state in the current step.
func (a *actor) mayHaveExternalCutoff() bool {
	config := &a.load.config
	return config.HasExternalFaults && a.hasStepLasted(min(config.LeasePeriod, config.RecallTimeout, recovery.DefaultTiming.ReservationTimeout))
}

// hasStepLasted reports whether a timeout of the MDS can have expired in the current step. A step opens its own files,
// so a cutoff that costs it their state also delays it. Half of timeout is required, which leaves a margin for clocks and late recalls.
func (a *actor) hasStepLasted(timeout time.Duration) bool {
	return time.Duration(model.Now()-model.Time(a.stepStart.Load())) >= timeout/2
}

// drawCrash sometimes schedules a crash of the client within the current step.
func (a *actor) drawCrash() {
	isDrawn, delay := a.random.Float64() < crashProbability, a.drawDuration(maxCrashDelay)
	if isDrawn && a.crashTimer == nil && a.load.hasClientFaults.Load() {
		a.scheduleCrash(delay)
	}
}

// scheduleCrash ends the client after delay. A step calls it at most once.
func (a *actor) scheduleCrash(delay time.Duration) { a.scheduleCrashAfter(delay, func() {}) }

// scheduleCrashAfter is scheduleCrash that also waits for the return of wait.
func (a *actor) scheduleCrashAfter(delay time.Duration, wait func()) {
	crashing, crashed := a.client, make(chan struct{})
	a.crashed, a.crashTimer = crashed, time.AfterFunc(delay, func() {
		wait()
		crashing.Abort()
		close(crashed)
	})
}

// finishCrash waits for a scheduled crash, and reports whether there was one.
func (a *actor) finishCrash(ctx context.Context) bool {
	if a.crashTimer == nil {
		return false
	}
	<-a.crashed
	a.client, a.crashTimer = nil, nil
	a.load.config.Logger.Info("client crashed", "client", a.name, "name", a.clientName)
	a.load.config.Recorder.updateTotals(func(totals *Totals) { totals.ClientCrashCount++ })
	if a.load.config.LeasePeriod > maxAwaitedLease && a.load.hasClientFaults.Load() {
		a.scheduleEviction(ctx)
	}
	return true
}

// scheduleEviction releases the state of the crashed client after a delay. The actor continues under a new name.
func (a *actor) scheduleEviction(ctx context.Context) {
	name := a.clientName
	a.clientName = ""
	delay := a.drawDuration(maxEvictionDelay)
	a.load.evictions.Go(func() {
		a.load.sleepWhileRunning(delay)
		evictionCtx, cancel := context.WithTimeout(ctx, a.load.config.Timeout)
		defer cancel()
		err := a.load.retryOperatorCall(evictionCtx, func() error { return a.load.evictClient(evictionCtx, name) })
		if err != nil && ctx.Err() == nil {
			a.load.config.Recorder.AddViolations(name, model.NewViolation(model.CheckError, "evict the crashed client: %v", err))
		}
	})
}

// drawSize returns 1 to limit, and favors small values.
func (a *actor) drawSize(limit int64) int64 {
	for limit > 1 && a.random.IntN(3) > 0 {
		limit = (limit + 3) / 4
	}
	return 1 + a.random.Int64N(limit)
}

func (a *actor) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(a.drawSize(int64(limit)))
}

// sleepBriefly keeps files open and data unsaved for long enough to meet a fault.
func (a *actor) sleepBriefly() {
	time.Sleep(a.drawDuration(60 * time.Millisecond))
}
