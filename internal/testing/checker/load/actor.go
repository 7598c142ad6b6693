package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

const (
	crashProbability = 0.02
	maxCrashDelay    = 5 * time.Millisecond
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
// crash. Other goroutines use only network, leaseRisk and trace.
type actor struct {
	load      *Load
	name      string
	random    *rand.Rand
	network   network
	leaseRisk leaseRisk
	trace     writerTrace
	worker    *worker
	// mount is nil if the actor uses only the Go client.
	mount *Mount

	// client is nil before the first step and after a crash.
	client       Client
	clientName   string
	sessionCount int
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
		a.clientName = fmt.Sprintf("%s-%s-%d", a.load.config.Prefix, a.name, a.sessionCount)
	}
	options := client.Options{Name: a.clientName, DialContext: a.network.dialContext, Trace: a.trace.extendTrace(a.load.reclaims.getTrace()), Logger: a.load.config.Logger.With("client", a.name)}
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

// runStep runs step with a connected client and reports whether it succeeded. An
// error is a violation unless a crash or an expired lease explains it.
func (a *actor) runStep(ctx context.Context, subject string, step func(context.Context) error) bool {
	a.load.stepGate.RLock()
	defer a.load.stepGate.RUnlock()
	stepCtx, cancel := context.WithTimeout(ctx, a.load.config.Timeout)
	defer cancel()
	start := model.Now()
	err := a.connectClient(stepCtx)
	if err == nil {
		err = step(stepCtx)
	}
	hasCrashed := a.finishCrash()
	recorder := a.load.config.Recorder
	switch {
	case err == nil || ctx.Err() != nil || (hasCrashed && errors.Is(err, client.ErrClientClosed)):
	case stepCtx.Err() != nil:
		recorder.AddViolations(subject, model.NewViolation(model.CheckLiveness, "the step of %s that began at %v did not end within %v: %v", a.name, start, a.load.config.Timeout, err))
	case isLeaseError(err) && a.mayHaveLostLease(start):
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
	return a.leaseRisk.hasOutageSince(since) || a.load.leaseRisk.hasOutageSince(since)
}

// drawCrash sometimes schedules a crash of the client within the current step.
func (a *actor) drawCrash() {
	isDrawn, delay := a.random.Float64() < crashProbability, a.drawDuration(maxCrashDelay)
	if isDrawn && a.crashTimer == nil && a.load.hasClientCrashes.Load() {
		a.scheduleCrash(delay)
	}
}

// scheduleCrash ends the client after delay. A step calls it at most once.
func (a *actor) scheduleCrash(delay time.Duration) {
	crashing, crashed := a.client, make(chan struct{})
	a.crashed, a.crashTimer = crashed, time.AfterFunc(delay, func() {
		crashing.Abort()
		close(crashed)
	})
}

// finishCrash waits for a scheduled crash, and reports whether there was one.
func (a *actor) finishCrash() bool {
	if a.crashTimer == nil {
		return false
	}
	<-a.crashed
	a.client, a.crashTimer = nil, nil
	a.load.config.Logger.Info("client crashed", "client", a.name, "name", a.clientName)
	a.load.config.Recorder.updateTotals(func(totals *Totals) { totals.ClientCrashCount++ })
	return true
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
