package nfsserver

import (
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// After its RENAME, REMOVE, SETXATTR or REMOVEXATTR of a file, Linux sets an attribute barrier: it discards the size from each
// GETATTR that it began earlier. An append sends only one GETATTR, and would then write at the cached size.
// So a GETATTR that may overlap such an operation gets NFS4ERR_DELAY, and further operations wait for its retry.
// The file that a RENAME replaces gets a barrier too, as does one whose silly-renamed link is closed.

const (
	// replyProcessingMargin is the time allowed for a reply to reach the process that waits for it.
	// It is shorter than the 100 ms after which Linux first retries.
	replyProcessingMargin = 50 * time.Millisecond
	// getAttrRetryTimeout limits how long an operation waits for the retry of a refused GETATTR.
	getAttrRetryTimeout = time.Second
	// minRetryWait covers the first two backoffs of Linux, because an admitted GETATTR may be another process's.
	minRetryWait = 250 * time.Millisecond
)

type attributeBarrierKey struct {
	client clientstate.Key
	file   object.FileID
}

type attributeBarrier struct {
	referenceCount int
	// operationCount is the number of running operations that set the barrier.
	operationCount int
	// refusalEndTime is the earliest arrival of a GETATTR that follows all completed operations.
	refusalEndTime time.Time
	// admissionTime is the earliest start of another operation.
	admissionTime time.Time
	// lastRefusalTime is when a GETATTR last got NFS4ERR_DELAY.
	lastRefusalTime time.Time
}

// attributeBarrierTable holds the barriers that are in use. Its mutex guards their fields too.
type attributeBarrierTable struct {
	mutex        sync.Mutex
	barrierByKey map[attributeBarrierKey]*attributeBarrier
}

// acquireBarrier returns the entry for key, which exists until getAttrRetryTimeout after the call of release.
func (t *attributeBarrierTable) acquireBarrier(key attributeBarrierKey) (barrier *attributeBarrier, release func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.barrierByKey == nil {
		t.barrierByKey = map[attributeBarrierKey]*attributeBarrier{}
	}
	if barrier = t.barrierByKey[key]; barrier == nil {
		barrier = new(attributeBarrier)
		t.barrierByKey[key] = barrier
	}
	barrier.referenceCount++
	return barrier, func() {
		time.AfterFunc(getAttrRetryTimeout, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if barrier.referenceCount--; barrier.referenceCount == 0 {
				delete(t.barrierByKey, key)
			}
		})
	}
}

// beginOperation waits for the admissionTime of each of keys, for at most getAttrRetryTimeout in total. Call finish when its reply is sent.
func (t *attributeBarrierTable) beginOperation(keys ...attributeBarrierKey) (finish func()) {
	barriers, releases := make([]*attributeBarrier, len(keys)), make([]func(), len(keys))
	for index, key := range keys {
		barriers[index], releases[index] = t.acquireBarrier(key)
	}
	deadline := time.Now().Add(getAttrRetryTimeout)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for time.Now().Before(deadline) {
		var delay time.Duration
		for _, barrier := range barriers {
			delay = max(delay, time.Until(barrier.admissionTime))
		}
		if delay == 0 {
			break
		}
		t.mutex.Unlock()
		time.Sleep(min(delay, replyProcessingMargin))
		t.mutex.Lock()
	}
	for _, barrier := range barriers {
		barrier.operationCount++
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for index, barrier := range barriers {
			barrier.operationCount--
			barrier.refusalEndTime = time.Now().Add(replyProcessingMargin)
			releases[index]()
		}
	}
}

// admitGetAttr reports whether a completed GETATTR that arrived at startTime overlapped no operation.
func (t *attributeBarrierTable) admitGetAttr(barrier *attributeBarrier, startTime time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if barrier.operationCount > 0 || startTime.Before(barrier.refusalEndTime) {
		barrier.admissionTime = time.Now().Add(getAttrRetryTimeout)
		barrier.lastRefusalTime = time.Now()
		return false
	}
	barrier.admissionTime = time.Now().Add(max(replyProcessingMargin, minRetryWait-time.Since(barrier.lastRefusalTime)))
	return true
}

// beginBarrierOperation precedes each operation, and waits if args makes a Linux host set an attribute barrier.
func (c *compound) beginBarrierOperation(args nfs4.Args) {
	if c.finishBarrierOperation != nil {
		return
	}
	if keys := c.listAttributeBarriers(args); len(keys) > 0 {
		c.finishBarrierOperation = c.attributeBarriers.beginOperation(keys...)
	}
}

// listAttributeBarriers returns the barriers that args may make a Linux host set.
func (c *compound) listAttributeBarriers(args nfs4.Args) (keys []attributeBarrierKey) {
	var locations []namespace.Location
	switch args := args.(type) {
	case *nfs4.SetXattrArgs, *nfs4.RemoveXattrArgs:
		if c.profile.Has(clientstate.CachesAttributes) {
			return []attributeBarrierKey{{c.client, c.current.file}}
		}
	case *nfs4.CloseArgs, *nfs4.OpenDowngradeArgs:
		// Linux sets that barrier before it sends the REMOVE of the temporary name.
		if c.profile.Has(clientstate.CachesAttributes) && c.mayHaveSillyRenamedLink(c.current.file) {
			return []attributeBarrierKey{{c.client, c.current.file}}
		}
	case *nfs4.RenameArgs:
		locations = []namespace.Location{{Directory: c.saved.file, Name: args.OldName}, {Directory: c.current.file, Name: args.NewName}}
	case *nfs4.RemoveArgs:
		locations = []namespace.Location{{Directory: c.current.file, Name: args.Name}}
	}
	for _, location := range locations {
		if location.Directory == 0 || !c.profile.Has(clientstate.CachesAttributes) {
			return nil
		}
		if inode, err := c.namespace.Lookup(c.credentials, location.Directory, location.Name); err == nil {
			keys = append(keys, attributeBarrierKey{c.client, inode.ID})
		}
	}
	return keys
}

// mayHaveSillyRenamedLink reports whether file has lost a name, and has a link for an appender besides a possible temporary one.
func (c *compound) mayHaveSillyRenamedLink(file object.FileID) bool {
	inode, err := c.namespace.GetInode(file)
	return err == nil && inode.LinkCount > 1 && inode.NameRemovalCount > 0
}

// mayReadSizeUnderLock reports whether the compound is a lone GETATTR for the size of file,
// from a Linux host that has it open. The host's lock can be on another file.
func (c *compound) mayReadSizeUnderLock(file object.FileID, mask nfs4.Bitmap) bool {
	const operationCount = 3 // SEQUENCE, PUTFH, GETATTR
	return len(c.operations) == operationCount && mask.Has(nfs4.AttrSize) && c.profile.Has(clientstate.CachesAttributes) &&
		c.opens.CountLocks(c.client) > 0 && c.opens.GetAccess(c.client, file) != 0
}

// executeOrderedGetAttr is executeGetAttr, but refuses a result that an attribute barrier may withhold from the holder of a lock.
func (c *compound) executeOrderedGetAttr(args *nfs4.GetAttrArgs) (*nfs4.GetAttrResult, error) {
	file, err := c.getCurrentFile()
	if err != nil || !c.mayReadSizeUnderLock(file, args.Mask) {
		return c.executeGetAttr(args)
	}
	barrier, release := c.attributeBarriers.acquireBarrier(attributeBarrierKey{c.client, file})
	defer release()
	result, err := c.executeGetAttr(args)
	if err == nil && !c.attributeBarriers.admitGetAttr(barrier, c.startTime) {
		return nil, nfs4.ErrDelay
	}
	return result, err
}
