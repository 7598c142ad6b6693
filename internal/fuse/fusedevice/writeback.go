package fusedevice

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// KillPollInterval is how often a blocked request checks whether its caller was killed.
const KillPollInterval = 200 * time.Millisecond

// waitingWriteBackMinorVersion is the protocol version of Linux 6.16, the first in
// which munmap and exit wait for the replies to the write-back of a mapping.
const waitingWriteBackMinorVersion = 44

// writeBackOrder makes each change wait for the write-backs that an older kernel sent
// before it. A task's exit code then cannot become visible before its mapped data.
// Only the reader uses it.
type writeBackOrder struct {
	isEnabled bool
	// lastDone is nil, or is closed when all write-backs so far have their replies.
	lastDone chan struct{}
}

// requestOrder is the position of one request in a writeBackOrder. The zero value has no constraint.
type requestOrder struct {
	previousDone <-chan struct{}
	// done is not nil for a write-back.
	done chan struct{}
}

func (o *writeBackOrder) addRequest(added request) requestOrder {
	if !o.isEnabled || !added.isChange() {
		return requestOrder{}
	}
	select {
	case <-o.lastDone:
		o.lastDone = nil
	default:
	}
	order := requestOrder{previousDone: o.lastDone}
	if added.isWriteBack() {
		order.done = make(chan struct{})
		o.lastDone = order.done
	}
	return order
}

// awaitStart lets write-backs run in parallel. It returns false once isKilled is true.
func (o requestOrder) awaitStart(isKilled func() bool) (mayStart bool) {
	if o.done != nil || o.previousDone == nil {
		return true
	}
	for {
		select {
		case <-o.previousDone:
			return true
		case <-time.After(KillPollInterval):
			if isKilled() {
				return false
			}
		}
	}
}

func (o requestOrder) markDone() {
	if o.done != nil {
		o.awaitPrevious()
		close(o.done)
	}
}

func (o requestOrder) awaitPrevious() {
	if o.previousDone != nil {
		<-o.previousDone
	}
}

// KernelAwaitsWriteBacks reports whether the kernel's wait for the write-back of a page lasts until its reply.
func (c *Connection) KernelAwaitsWriteBacks() bool { return !c.writeBacks.isEnabled }

// AwaitWriteBacks follows InvalidateInode, which in an older kernel does not wait for the write-backs that began
// before it. The kernel answers a retrieval with a request, which it queues behind those.
// It has the errors of InvalidateInode.
func (c *Connection) AwaitWriteBacks(nodeID uint64) error {
	if !c.writeBacks.isEnabled {
		return nil
	}
	markerID, found := c.lastMarkerID.Add(1), make(chan requestOrder, 1)
	c.markerByID.Store(markerID, found)
	defer c.markerByID.Delete(markerID)
	c.ReleaseReader()
	if err := c.sendNotification(fuse.NOTIFY_RETRIEVE_CACHE, &fuse.NotifyRetrieveOut{NotifyUnique: markerID, Nodeid: nodeID}, 0); err != nil {
		return err
	}
	(<-found).awaitPrevious()
	return nil
}

// passMarker takes the request that AwaitWriteBacks has caused, which needs no reply.
func (c *Connection) passMarker(marker request) {
	if found, isAwaited := c.markerByID.Load(marker.getID()); isAwaited {
		found.(chan requestOrder) <- requestOrder{previousDone: c.writeBacks.lastDone}
	}
}
