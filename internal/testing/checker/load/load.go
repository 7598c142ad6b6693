// Package load makes seeded calls through the public client, records what they
// send and receive, and has package model check the record. Its memory and the
// data that it keeps in the cluster do not grow with the length of a run.
package load

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/verify"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

const actorsPerWorker = 3

// MinimumClientCount is the number of clients that runs each of testCaseKinds once.
var MinimumClientCount = actorsPerWorker * len(testCaseKinds)

// Config describes a load.
type Config struct {
	MDSAddresses []string
	// CertificatePath, if not empty, makes every client use TLS.
	CertificatePath string
	Operator        *admin.Client
	// Prefix is the top-level directory and the start of the client names. Loads
	// that share a cluster need different ones.
	Prefix string
	// ClientCount is rounded up to a multiple of 3, and to MinimumClientCount. The clients of operatorKinds are additional.
	ClientCount int
	// FaultyWorkerCount is the number of further groups of 3 clients for each kind of test case that causes faults.
	FaultyWorkerCount int
	Seed              uint64
	// Timeout limits each step of a client, and the wait for settled files.
	Timeout time.Duration
	// LeasePeriod and RecallTimeout are those of the cluster.
	LeasePeriod, RecallTimeout time.Duration
	// HasExternalFaults means that faults of unknown kind may occur at any time.
	HasExternalFaults bool
	Recorder          *Recorder
	// Mounts serve some of the clients.
	Mounts []Mount
	// Logger receives the log of the clients.
	Logger *slog.Logger
	// WrapClient, if not nil, decorates each client.
	WrapClient func(Client) Client
}

// Load is a set of clients. The methods that inject faults may run concurrently with Run.
type Load struct {
	config   Config
	verifier *verify.Verifier
	workers  []*worker
	actors   []*actor
	// The actors of these workers cause their own faults, and are not among actors.
	faultyWorkers, stagedWorkers []*worker

	// stepGate is held shared by each step of an actor.
	stepGate sync.RWMutex
	// drainCount is positive while something waits for all steps to end.
	drainCount      atomic.Int32
	evictions       sync.WaitGroup
	hasClientFaults atomic.Bool
	// lowSpaceGeneration is odd while a fault keeps the space of a data server low.
	lowSpaceGeneration atomic.Uint64
	reclaims           reclaimWatcher
}

// New returns a Load, whose clients connect when they are first used.
func New(config Config) *Load {
	l := &Load{config: config, verifier: verify.New(nil, config.Operator)}
	_ = l.verifier.LoadCertificate(config.CertificatePath) // Each client reports the same error.
	l.reclaims.isOpen = map[uint64]bool{}
	if !config.HasExternalFaults {
		l.reclaims.isClean = map[object.FileID]bool{}
	}
	for index := 0; len(l.actors) < max(config.ClientCount, MinimumClientCount); index++ {
		kind := testCaseKinds[index%len(testCaseKinds)]
		if index/len(testCaseKinds) >= kind.maxWorkerCount {
			continue
		}
		l.addWorker(kind, index/len(testCaseKinds))
	}
	workersPerKind := len(l.workers) / len(testCaseKinds)
	for _, kind := range operatorKinds {
		for index := range min(workersPerKind, kind.maxWorkerCount) {
			l.addWorker(kind, index)
		}
	}
	l.addJobWorkers()
	for _, kind := range faultyKinds {
		for index := range min(config.FaultyWorkerCount, kind.maxWorkerCount) {
			w := l.newWorker(fmt.Sprintf("%s%d", kind.name, index), kind)
			// The first actor must be a Go client, because a mount can be neither crashed nor cut off.
			if mounts := config.Mounts; len(mounts) > 0 && mounts[index%len(mounts)].canRunTestCase(kind.name) {
				w.actors[1].mount = &mounts[index%len(mounts)]
			}
			l.faultyWorkers = append(l.faultyWorkers, w)
		}
	}
	return l
}

func (l *Load) addWorker(kind testCaseKind, index int) {
	w := l.newWorker(fmt.Sprintf("%s%d", kind.name, index), kind)
	w.assignMounts(l.config.Mounts, index)
	l.workers = append(l.workers, w)
	l.actors = append(l.actors, w.actors...)
}

func (l *Load) newWorker(name string, kind testCaseKind) *worker {
	newRandom := func(name string) *rand.Rand {
		hash := fnv.New64a()
		hash.Write([]byte(name))
		return rand.New(rand.NewPCG(l.config.Seed, hash.Sum64()))
	}
	w := &worker{load: l, kind: kind, name: name, random: newRandom(name), mdsAddresses: l.config.MDSAddresses, pathsByDirectory: map[client.Handle]string{}}
	for index := range actorsPerWorker {
		name := fmt.Sprintf("%s.%d", w.name, index)
		w.actors = append(w.actors, &actor{load: l, worker: w, name: name, random: newRandom(name), network: network{mdsAddresses: w.mdsAddresses}})
	}
	return w
}

// assignMounts gives the actors different hosts, among the mounts and the Go client.
// Workers with different values of rotation give the mounts different roles.
func (w *worker) assignMounts(mounts []Mount, rotation int) {
	hostCount := max(len(mounts)+1, actorsPerWorker)
	for index, a := range w.actors {
		if host := (rotation + index) % hostCount; host < len(mounts) && mounts[host].canRunTestCase(w.kind.name) {
			a.mount = &mounts[host]
		}
	}
}

func (l *Load) listWorkers() []*worker {
	return slices.Concat(l.workers, l.faultyWorkers, l.stagedWorkers)
}

func runWorkers(workers []*worker, body func(*worker)) {
	var group sync.WaitGroup
	for _, w := range workers {
		group.Go(func() { body(w) })
	}
	group.Wait()
}

// Run starts test cases until stop is closed, and waits for them. Each worker runs at least one,
// except that those of faultyKinds wait for EnableClientFaults.
func (l *Load) Run(ctx context.Context, stop <-chan struct{}) {
	go func() {
		<-stop
		l.drainCount.Add(1)
	}()
	defer l.evictions.Wait()
	runWorkers(slices.Concat(l.workers, l.faultyWorkers), func(w *worker) {
		for ctx.Err() == nil {
			if l.hasClientFaults.Load() || slices.Contains(l.workers, w) {
				w.runTestCase(ctx)
			} else {
				time.Sleep(deliveryTime)
			}
			select {
			case <-stop:
				return
			default:
			}
		}
	})
}

// AuditFiles reads every retained file, from each mirror and through a client. It must follow Run.
func (l *Load) AuditFiles(ctx context.Context) {
	deadline := time.Now().Add(l.config.Timeout)
	runWorkers(l.listWorkers(), func(w *worker) { w.auditRetained(ctx, deadline) })
}

// Close disconnects the clients. It must not run concurrently with Run or AuditFiles.
func (l *Load) Close(ctx context.Context) {
	runWorkers(l.listWorkers(), func(w *worker) {
		for _, a := range w.actors {
			if a.client != nil {
				a.runStep(ctx, a.name, a.client.Shutdown)
			}
		}
	})
	l.verifier.Close()
}

// GetClientCount returns the number of clients.
func (l *Load) GetClientCount() int { return len(l.actors) }

// EnableClientFaults lets clients die at random points of their calls, and starts the test cases that cause faults.
func (l *Load) EnableClientFaults() { l.hasClientFaults.Store(true) }

// sleepWhileRunning sleeps for the duration of a client's fault, but ends early once the load is suspended or stopped.
func (l *Load) sleepWhileRunning(duration time.Duration) {
	for deadline := time.Now().Add(duration); l.drainCount.Load() == 0 && time.Now().Before(deadline); {
		time.Sleep(min(deliveryTime, time.Until(deadline)))
	}
}

// PartitionClient cuts off the client with the given index until heal is called.
// The client must not be cut off already.
func (l *Load) PartitionClient(index int, partition Partition) (heal func()) {
	return l.actors[index].startPartition(partition)
}

// retryOperatorCall repeats call, through MDS outages too, until it succeeds or ctx ends.
func (l *Load) retryOperatorCall(ctx context.Context, call func() error) error {
	_, err := l.config.Operator.WaitForStatus(ctx, func(admin.Status) error { return call() })
	return err
}

// evictClient ends the lease or the grace period of a client, unless that has ended by itself.
func (l *Load) evictClient(ctx context.Context, name string) error {
	if err := l.config.Operator.EvictClient(ctx, name); !errors.Is(err, admin.ErrNotFound) {
		return err
	}
	return nil
}

// TakeCleanFiles returns the private files that have been reclaimed for writing
// without an error report. Only the first call returns any.
func (l *Load) TakeCleanFiles() map[object.FileID]bool { return l.reclaims.takeCleanFiles() }

// WaitUntilVerified suspends the load until the cluster has no write intent and no
// pending work, and reports whether that happened. A timeout is a violation.
func (l *Load) WaitUntilVerified(ctx context.Context) bool {
	l.drainCount.Add(1)
	defer l.drainCount.Add(-1)
	l.stepGate.Lock()
	defer l.stepGate.Unlock()
	waitCtx, cancel := context.WithTimeout(ctx, l.config.Timeout)
	defer cancel()
	_, err := l.config.Operator.WaitForStatus(waitCtx, func(status admin.Status) error {
		if status.IsVerified() && status.WriteIntentCount == 0 {
			return nil
		}
		return fmt.Errorf("grace %+v, %d write intents, %d pending verifications, %d pending repairs, blocked repairs %+v",
			status.Grace, status.WriteIntentCount, status.PendingVerificationCount, status.PendingRepairCount, status.BlockedRepairs)
	})
	if err != nil && ctx.Err() == nil {
		l.config.Recorder.AddViolations("cluster", model.NewViolation(model.CheckLiveness, "not settled after %v without load: %v", l.config.Timeout, err))
	}
	return err == nil
}
