package fusefs

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/client"
)

const nodeShardCount = 64

// node is an inode that the kernel knows.
//
// Unless isStale is set, all attributes and pages that the kernel has cached are
// at least as new as the change attribute in cachedChange.
type node struct {
	id     uint64
	handle client.Handle
	// lookupCount is guarded by the mutex of the node's shard.
	lookupCount uint64
	// parentID is the directory in which the node was last seen.
	parentID atomic.Uint64
	// mode is the st_mode that the kernel was last given.
	mode atomic.Uint32
	// symlinkTarget is set by lookupAndPin.
	symlinkTarget atomic.Pointer[string]

	// cacheMutex is held during a revalidation, so that none overtakes another.
	cacheMutex   sync.Mutex
	cachedChange atomic.Uint64
	isStale      atomic.Bool
	// mayHavePages is a hint that the kernel has read the file since the last revalidation that dropped its pages.
	mayHavePages atomic.Bool
	// readerCount counts the opens that can fill the page cache, and
	// readWriterCount those of them that can dirty it through a mapping.
	readerCount, readWriterCount atomic.Int32

	locks lockOwners
}

// observeChange records that the kernel is given attributes with this change attribute.
func (n *node) observeChange(change uint64) {
	if change != n.cachedChange.Load() {
		n.isStale.Store(true)
	}
}

// revalidate drops the kernel's attributes and pages of n, unless they are as new as change.
func (fs *fileSystem) revalidate(n *node, change uint64) error {
	n.cacheMutex.Lock()
	defer n.cacheMutex.Unlock()
	if n.cachedChange.Swap(change) != change {
		n.isStale.Store(true)
	}
	if !n.isStale.Swap(false) {
		return nil
	}
	n.mayHavePages.Store(false)
	err := fs.invalidate(n, 0, 0)
	if err != nil {
		n.isStale.Store(true)
	}
	return err
}

// invalidate makes the kernel write back and drop the pages of a range, mapped or
// not, and drop the attributes. A length of 0 extends to the end. The kernel locks
// each page, so a request that holds page locks (READ, a cached WRITE) must not call it.
func (fs *fileSystem) invalidate(n *node, offset, length uint64) error {
	// ENOENT means that the kernel has no such inode, and so no cache.
	if err := fs.connection.InvalidateInode(n.id, int64(offset), int64(length)); err != nil && !errors.Is(err, syscall.ENOENT) {
		return fmt.Errorf("invalidate the kernel cache of file %d: %s: %w", n.id, err.Error(), syscall.EIO)
	}
	return nil
}

// nodeTable holds each node from the first reply that names it until the kernel
// has forgotten all of them. The zero value is ready for use.
type nodeTable [nodeShardCount]struct {
	mutex    sync.Mutex
	nodeByID map[uint64]*node
}

// get returns the node of an ID that the kernel holds.
func (t *nodeTable) get(id uint64) *node {
	shard := &t[id%nodeShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.nodeByID[id]
}

// acquire counts one reply that names the node with these attributes.
func (t *nodeTable) acquire(attributes *client.Attributes) *node {
	shard := &t[attributes.FileID%nodeShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	acquired := shard.nodeByID[attributes.FileID]
	if acquired == nil {
		if shard.nodeByID == nil {
			shard.nodeByID = make(map[uint64]*node)
		}
		acquired = &node{id: attributes.FileID, handle: attributes.Handle}
		acquired.cachedChange.Store(attributes.Change)
		shard.nodeByID[acquired.id] = acquired
	}
	acquired.lookupCount++
	return acquired
}

func (t *nodeTable) release(id, lookupCount uint64) {
	shard := &t[id%nodeShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	released := shard.nodeByID[id]
	if released == nil || id == fuse.FUSE_ROOT_ID {
		return
	}
	if released.lookupCount -= lookupCount; released.lookupCount == 0 {
		delete(shard.nodeByID, id)
	}
}

func (fs *fileSystem) Forget(nodeID, lookupCount uint64) { fs.nodes.release(nodeID, lookupCount) }

func (fs *fileSystem) getHandle(nodeID uint64) client.Handle { return fs.nodes.get(nodeID).handle }
