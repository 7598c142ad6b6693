package fusefs

import (
	"context"
	"errors"
	"sync"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/fusedevice"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/kernelcache"
)

const (
	// An unconfirmed reply is checked after one half to three halves of sweepInterval, which is within its lease.
	sweepInterval = kernelcache.Timeout
	// confirmationPollInterval is the period of a wait for another thread to consume its reply.
	confirmationPollInterval = 200 * time.Microsecond
)

// kernelCache gives a kernelcache.Tracker its lock, its clock and its confirmations.
type kernelCache struct {
	client     *client.Client
	connection *fusedevice.Connection
	isEnabled  bool
	// confirmationMutex lets one of many waiting requests read /proc for all of them.
	confirmationMutex sync.Mutex

	// mutex may be taken under the lock of the client's cache.
	mutex      sync.Mutex
	tracker    *kernelcache.Tracker
	isSweeping bool
}

// newKernelCache also returns a usable cache with an error. That cache grants nothing.
func newKernelCache(files *client.Client, connection *fusedevice.Connection) (*kernelCache, error) {
	var tick unix.Timespec
	err := errors.Join(unix.ClockGetres(unix.CLOCK_MONOTONIC_COARSE, &tick), checkThreadsVisible(), connection.EnableReplyDeadlines())
	k := &kernelCache{
		client:     files,
		connection: connection,
		isEnabled:  err == nil,
		tracker: kernelcache.NewTracker(time.Duration(tick.Nano()), func(nodeID uint64) bool {
			return connection.InvalidateAttributes(nodeID) == nil
		}),
	}
	files.SetCacheObserver(k)
	connection.SetThreadObserver(k)
	return k, err
}

func readClock(clockID int32) time.Duration {
	var now unix.Timespec
	// unix.ClockGettime would wake the runtime's monitor thread. The call fails only for an unknown clock.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clockID), uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}

func readTickClock() kernelcache.Time { return readClock(unix.CLOCK_MONOTONIC_COARSE) }

func toRequest(header *fuse.InHeader) kernelcache.Request {
	return kernelcache.Request{ID: header.Unique, ThreadID: header.Pid}
}

// lockTracker returns the time.
func (k *kernelCache) lockTracker() kernelcache.Time {
	k.mutex.Lock()
	return readTickClock()
}

// ObserveRequest implements fusedevice.ThreadObserver.
func (k *kernelCache) ObserveRequest(threadID uint32) {
	now := k.lockTracker()
	defer k.mutex.Unlock()
	k.tracker.ConfirmThread(now, threadID)
}

// ObserveReply implements fusedevice.ThreadObserver.
func (k *kernelCache) ObserveReply(threadID uint32, requestID uint64) {
	now := k.lockTracker()
	defer k.mutex.Unlock()
	k.tracker.RecordSending(now, kernelcache.Request{ID: requestID, ThreadID: threadID})
}

// DropAttributes implements client.CacheObserver. It waits at most until the end of the lease, and
// only if the invalidation overtakes the first reply about a node.
func (k *kernelCache) DropAttributes(fileID uint64) {
	for {
		now := k.lockTracker()
		isDone := k.tracker.InvalidateAttributes(now, fileID)
		k.mutex.Unlock()
		if isDone {
			return
		}
		time.Sleep(confirmationPollInterval)
		k.confirmSleepingThreads()
	}
}

// DropEntry implements client.CacheObserver.
func (k *kernelCache) DropEntry(directoryID uint64, name string) {
	now := k.lockTracker()
	defer k.mutex.Unlock()
	k.tracker.InvalidateEntry(now, kernelcache.Name{DirectoryID: directoryID, Name: name})
}

func (k *kernelCache) revokeAttributes(nodeID uint64) {
	now := k.lockTracker()
	defer k.mutex.Unlock()
	k.tracker.RevokeAttributes(now, nodeID)
}

func (k *kernelCache) recordRemoval(header *fuse.InHeader, name string) {
	now := k.lockTracker()
	defer k.mutex.Unlock()
	k.tracker.RecordRemoval(now, toRequest(header), kernelcache.Name{DirectoryID: header.NodeId, Name: name})
}

func (k *kernelCache) recordRename(in *fuse.RenameIn, oldName, newName string) {
	now := k.lockTracker()
	defer k.mutex.Unlock()
	k.tracker.RecordRename(now, toRequest(&in.InHeader),
		kernelcache.Name{DirectoryID: in.NodeId, Name: oldName}, kernelcache.Name{DirectoryID: in.Newdir, Name: newName})
}

// decideGrants calls decide while no invalidation can arrive. It should be a request's last use of
// the client, because DropAttributes can wait for the reply.
func (k *kernelCache) decideGrants(header *fuse.InHeader, decide func(*grantDecision)) {
	k.client.InspectCache(func(view client.CacheView) {
		now := k.lockTracker()
		defer k.mutex.Unlock()
		// The clocks are read before the lease, so that a pause in between makes its end earlier.
		bootTime := readClock(unix.CLOCK_BOOTTIME)
		var remainingLease time.Duration
		if k.isEnabled {
			remainingLease = view.GetRemainingLease()
		}
		decision := grantDecision{
			tracker: k.tracker,
			view:    view,
			request: toRequest(header),
			moment:  kernelcache.Moment{Now: now, LeaseEnd: now + remainingLease},
		}
		if decide(&decision); !decision.hasGrants {
			return
		}
		// The truncation gives all replies under one lease the same deadline, which saves a system call.
		k.connection.SetReplyDeadline(header.Unique, (bootTime + remainingLease - k.tracker.GetRequiredLease()).Truncate(time.Millisecond))
		if !k.isSweeping {
			k.isSweeping = true
			go k.runSweeps()
		}
	})
}

// retryDecision repeats decideGrants until decide reports that the request may be answered.
func (k *kernelCache) retryDecision(ctx context.Context, header *fuse.InHeader, decide func(*grantDecision) (canReply bool)) error {
	for {
		var canReply bool
		if k.decideGrants(header, func(decision *grantDecision) { canReply = decide(decision) }); canReply {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(confirmationPollInterval):
		}
		k.confirmSleepingThreads()
	}
}

func (k *kernelCache) listUnconfirmed(minAge time.Duration) []kernelcache.Request {
	now := k.lockTracker()
	defer k.mutex.Unlock()
	return k.tracker.ListUnconfirmed(now - minAge)
}

func (k *kernelCache) confirmSleepingThreads() {
	if !k.confirmationMutex.TryLock() {
		return
	}
	defer k.confirmationMutex.Unlock()
	for _, request := range k.listUnconfirmed(0) {
		if readThreadProgress(request.ThreadID).isAtRest() {
			now := k.lockTracker()
			k.tracker.ConfirmReply(now, request)
			k.mutex.Unlock()
		}
	}
}

// runSweeps confirms the threads that send no further request. It ends when the tracker is empty.
func (k *kernelCache) runSweeps() {
	var firstProgressByRequest map[kernelcache.Request]threadProgress
	for isSweeping := true; isSweeping; {
		time.Sleep(sweepInterval)
		k.tracker.RevokeLateGrants(k.lockTracker())
		k.mutex.Unlock()

		unconfirmed := make(map[kernelcache.Request]threadProgress)
		for _, request := range k.listUnconfirmed(sweepInterval / 2) {
			progress := readThreadProgress(request.ThreadID)
			first, found := firstProgressByRequest[request]
			if !found || first.state == "" {
				first = progress
			}
			now := k.lockTracker()
			if progress.hasConsumedReply(first) {
				k.tracker.ConfirmReply(now, request)
			} else {
				k.tracker.RevokeReply(now, request)
				unconfirmed[request] = first
			}
			k.mutex.Unlock()
		}
		firstProgressByRequest = unconfirmed

		now := k.lockTracker()
		isSweeping = k.tracker.RemoveExpired(now)
		k.isSweeping = isSweeping
		k.mutex.Unlock()
	}
}
