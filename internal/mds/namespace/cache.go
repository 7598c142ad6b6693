package namespace

import (
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	cacheShardCount         = 256
	sharedDirectoryBitCount = 16
	// fibonacciMultiplier spreads IDs, which share a counter with epochs and can have any stride, over the high bits.
	fibonacciMultiplier = 0x9e3779b97f4a7c15
)

// cacheNode holds the lock and the latest submitted value of one inode.
//
// Invariant: only the holder of a pin loads, locks or changes a node, and a pinned node is never
// evicted. So an ID has at most one node, and a load cannot overlap a change of its inode.
type cacheNode struct {
	id        object.FileID
	loadOnce  sync.Once
	loadError error

	// mutex is the inode lock. It guards inode and exists.
	mutex  sync.RWMutex
	inode  Inode
	exists bool

	// The shard's mutex guards the remaining fields. A node is in the idle list if pinCount is 0.
	pinCount int32
	// wasRead means that the idle node was read since it took its position in the list.
	wasRead bool
	// isUnclaimed is set from the creation of the inode until ClaimNewInode.
	isUnclaimed  bool
	older, newer *cacheNode
}

// inodeCache holds all pinned nodes and a bounded number of the most recently used idle ones.
type inodeCache struct {
	shardCapacity int
	shards        [cacheShardCount]cacheShard
	// sharedDirectories holds immutable copies of directories, by a hash of the ID. Every path starts
	// with the same few directories, so their readers must take no lock.
	//
	// Invariant: a copy is stored only while its inode has no writer, and lockNode removes it.
	sharedDirectories [1 << sharedDirectoryBitCount]atomic.Pointer[Inode]
}

func (c *inodeCache) getSharedSlot(id object.FileID) *atomic.Pointer[Inode] {
	return &c.sharedDirectories[uint64(id)*fibonacciMultiplier>>(64-sharedDirectoryBitCount)]
}

// findSharedDirectory returns a read-only inode, or nil.
func (c *inodeCache) findSharedDirectory(id object.FileID) *Inode {
	if inode := c.getSharedSlot(id).Load(); inode != nil && inode.ID == id {
		return inode
	}
	return nil
}

func (c *inodeCache) shareIfDirectory(node *cacheNode) {
	if node.inode.Type == TypeDirectory {
		c.getSharedSlot(node.id).Store(new(node.inode))
	}
}

// lockNode locks a pinned node for a change.
func (c *inodeCache) lockNode(node *cacheNode) {
	node.mutex.Lock()
	if node.inode.Type == TypeDirectory && c.findSharedDirectory(node.id) != nil {
		c.getSharedSlot(node.id).Store(nil)
	}
}

// copyPinnedInode waits for the writer of node, if it has one.
func (c *inodeCache) copyPinnedInode(node *cacheNode) (Inode, error) {
	node.mutex.RLock()
	defer node.mutex.RUnlock()
	if !node.exists {
		return Inode{}, syscall.ESTALE
	}
	c.shareIfDirectory(node)
	return node.inode, nil
}

type cacheShard struct {
	mutex     sync.Mutex
	nodesByID map[object.FileID]*cacheNode
	// idleList is the sentinel of a circular list; idleList.newer is the least recently used node.
	idleList  cacheNode
	idleCount int
}

func (c *inodeCache) initialize(capacity int) {
	c.shardCapacity = capacity / cacheShardCount
	for i := range c.shards {
		shard := &c.shards[i]
		shard.nodesByID = make(map[object.FileID]*cacheNode)
		shard.idleList.older, shard.idleList.newer = &shard.idleList, &shard.idleList
	}
}

func (c *inodeCache) getShard(id object.FileID) *cacheShard {
	return &c.shards[(uint64(id)*fibonacciMultiplier>>56)%cacheShardCount]
}

// pin returns the node of id, which may not be loaded yet. isNew means that id has never been stored.
func (c *inodeCache) pin(id object.FileID, isNew bool) *cacheNode {
	shard := c.getShard(id)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	node := shard.nodesByID[id]
	if node == nil {
		node = &cacheNode{id: id, isUnclaimed: isNew}
		shard.nodesByID[id] = node
	} else if node.pinCount == 0 {
		shard.removeIdleNode(node)
	}
	node.pinCount++
	return node
}

func (c *inodeCache) unpin(node *cacheNode) {
	shard := c.getShard(node.id)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if node.pinCount--; node.pinCount > 0 {
		return
	}
	if !node.exists {
		delete(shard.nodesByID, node.id)
		return
	}
	if shard.appendIdleNode(node); shard.idleCount > c.shardCapacity {
		shard.evictIdleNode()
	}
}

func (c *inodeCache) hasNode(id object.FileID) bool {
	shard := c.getShard(id)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.nodesByID[id] != nil
}

// copyIdleInode returns inode id if its node is idle. It postpones the node's eviction if isUse is set.
func (c *inodeCache) copyIdleInode(id object.FileID, isUse bool) (inode Inode, found bool) {
	shard := c.getShard(id)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if node := shard.nodesByID[id]; node != nil && node.pinCount == 0 {
		if node.wasRead && isUse {
			c.shareIfDirectory(node)
		}
		node.wasRead = node.wasRead || isUse
		return node.inode, true
	}
	return Inode{}, false
}

// evictIdleNode drops the oldest node that was not read, and gives the older ones a second chance.
func (s *cacheShard) evictIdleNode() {
	for {
		oldest := s.idleList.newer
		s.removeIdleNode(oldest)
		if !oldest.wasRead {
			delete(s.nodesByID, oldest.id)
			return
		}
		s.appendIdleNode(oldest)
	}
}

func (s *cacheShard) appendIdleNode(node *cacheNode) {
	node.older, node.newer, node.wasRead = s.idleList.older, &s.idleList, false
	node.older.newer, node.newer.older = node, node
	s.idleCount++
}

func (s *cacheShard) removeIdleNode(node *cacheNode) {
	node.older.newer, node.newer.older = node.newer, node.older
	node.older, node.newer = nil, nil
	s.idleCount--
}

// IsInodeIdle reports whether inode id is in memory and unlocked. It never blocks.
func (n *Namespace) IsInodeIdle(id object.FileID) bool {
	_, isIdle := n.cache.copyIdleInode(id, false)
	return isIdle
}

// pinInode returns the loaded node of id. The caller must unpin it, and must hold no inode lock,
// because a load can read the disk.
func (n *Namespace) pinInode(id object.FileID) (*cacheNode, error) {
	node := n.cache.pin(id, false)
	node.loadOnce.Do(func() {
		found, err := n.readInode(id, &node.inode)
		node.exists, node.loadError = found && err == nil, err
	})
	if node.loadError != nil {
		n.cache.unpin(node)
		return nil, node.loadError
	}
	return node, nil
}

// pinNewInode is pinInode for an ID that has never been stored.
func (n *Namespace) pinNewInode(id object.FileID) *cacheNode {
	node := n.cache.pin(id, true)
	node.loadOnce.Do(func() {})
	return node
}

// ClaimNewInode reports whether inode id was created in this term and this is the first call for it.
// It may also return false for such an inode. A caller that stores records of a file only after this
// call need not look for them if it returns true.
func (n *Namespace) ClaimNewInode(id object.FileID) bool {
	shard := n.cache.getShard(id)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	node := shard.nodesByID[id]
	if node == nil || !node.isUnclaimed {
		return false
	}
	node.isUnclaimed = false
	return true
}

// awaitTransactions returns once every transaction that held its locks before the call has ended.
func (c *inodeCache) awaitTransactions() {
	var pinned []*cacheNode
	for i := range c.shards {
		shard := &c.shards[i]
		shard.mutex.Lock()
		if len(shard.nodesByID) > shard.idleCount {
			for _, node := range shard.nodesByID {
				if node.pinCount > 0 {
					pinned = append(pinned, node)
				}
			}
		}
		shard.mutex.Unlock()
	}
	for _, node := range pinned {
		node.mutex.RLock()
		node.mutex.RUnlock() //nolint:staticcheck // Only the wait is needed.
	}
}
