package nfsserver

import (
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// After its RENAME, REMOVE, SETXATTR or REMOVEXATTR of a file, Linux sets an attribute barrier: it discards the size from each
// GETATTR that it began earlier. An append sends only one GETATTR, and would then write at the cached size.
// So a GETATTR that may overlap such an operation gets NFS4ERR_DELAY, and further operations wait for its retry.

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

// beginOperation waits for the admissionTime of key, for at most getAttrRetryTimeout. Call finish when its reply is sent.
func (t *attributeBarrierTable) beginOperation(key attributeBarrierKey) (finish func()) {
	barrier, release := t.acquireBarrier(key)
	deadline := time.Now().Add(getAttrRetryTimeout)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for time.Now().Before(barrier.admissionTime) && time.Now().Before(deadline) {
		delay := min(time.Until(barrier.admissionTime), replyProcessingMargin)
		t.mutex.Unlock()
		time.Sleep(delay)
		t.mutex.Lock()
	}
	barrier.operationCount++
	return func() {
		defer release()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		barrier.operationCount--
		barrier.refusalEndTime = time.Now().Add(replyProcessingMargin)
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

// findAttributeBarrierFile returns the file for which args makes a Linux host set an attribute barrier.
func (c *compound) findAttributeBarrierFile(args nfs4.Args) (file object.FileID, found bool) {
	var location namespace.Location
	switch args := args.(type) {
	case *nfs4.SetXattrArgs, *nfs4.RemoveXattrArgs:
		return c.current.file, c.sessions.IsLinuxClient(c.client)
	case *nfs4.RenameArgs:
		location = namespace.Location{Directory: c.saved.file, Name: args.OldName}
	case *nfs4.RemoveArgs:
		location = namespace.Location{Directory: c.current.file, Name: args.Name}
	}
	if location.Directory == 0 || !c.sessions.IsLinuxClient(c.client) {
		return 0, false
	}
	inode, err := c.namespace.Lookup(c.credentials, location.Directory, location.Name)
	return inode.ID, err == nil
}

// mayPrecedeLockedAppend reports whether the compound is a lone GETATTR for the size of file,
// from a Linux host that has it open for writing. The host's lock can be on another file.
func (c *compound) mayPrecedeLockedAppend(file object.FileID, mask nfs4.Bitmap) bool {
	const operationCount = 3 // SEQUENCE, PUTFH, GETATTR
	return len(c.operations) == operationCount && mask.Has(nfs4.AttrSize) && c.sessions.IsLinuxClient(c.client) &&
		c.opens.CountLocks(c.client) > 0 && c.opens.GetAccess(c.client, file)&openstate.ShareWrite != 0
}

// executeOrderedGetAttr is executeGetAttr, but refuses a result that an attribute barrier may withhold from a locked append.
func (c *compound) executeOrderedGetAttr(args *nfs4.GetAttrArgs) (*nfs4.GetAttrResult, error) {
	file, err := c.getCurrentFile()
	if err != nil || !c.mayPrecedeLockedAppend(file, args.Mask) {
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
