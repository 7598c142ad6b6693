package fusefs

import (
	"context"
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/pathcall"
)

// The kernel forgets a node only when it lacks memory itself, so a walk of a large tree would grow the mount without a bound.
const (
	// maxShardSize is the size from which a shard loses the nodes without cached pages.
	maxShardSize = (16 << 10) / nodeShardCount
	// maxCachedShardSize is the size from which it loses the others too.
	maxCachedShardSize = (256 << 10) / nodeShardCount
	// pruneInterval is the number of new nodes in a shard between two prunings, each of which examines twice as many.
	pruneInterval = 64
	// maxUnprunedCount is the number of nodes that a kernel without pruning may keep in addition.
	maxUnprunedCount = 16 << 10
)

// pruneNodes follows the acquisition of the node with id.
func (fs *fileSystem) pruneNodes(id uint64) {
	candidates, includesCached := fs.nodes.selectPrunedNodes(id)
	if len(candidates) == 0 {
		return
	}
	go func() {
		var nodeIDs []uint64
		for _, n := range candidates {
			if !n.isOpen() && (includesCached || !n.pages.hasPages()) {
				nodeIDs = append(nodeIDs, n.id)
			}
		}
		// Each new node is examined twice.
		if errors.Is(fs.connection.PruneNodes(nodeIDs), syscall.EINVAL) && fs.unprunedCount.Add(int64(len(nodeIDs)/2)) > maxUnprunedCount {
			fs.shrinkKernelCaches()
		}
	}()
}

// shrinkKernelCaches replaces the pruning before Linux 6.18. It frees every unused inode with its pages, and needs root.
func (fs *fileSystem) shrinkKernelCaches() {
	if !fs.isShrinking.CompareAndSwap(false, true) {
		return
	}
	defer fs.isShrinking.Store(false)
	if err := fs.pathCalls.RunCall(context.Background(), pathcall.Reconfigure, fs.getPrivateDirectory()); err != nil {
		fs.logger.Debug("the nodes stay until the kernel needs their memory", "error", err)
	}
	fs.unprunedCount.Store(0)
}

// selectPrunedNodes returns random nodes of the shard of id, if a pruning of that is due.
func (t *nodeTable) selectPrunedNodes(id uint64) (candidates []*node, includesCached bool) {
	shard := &t[id%nodeShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if len(shard.nodeByID) <= maxShardSize || shard.addedCount < pruneInterval {
		return nil, false
	}
	shard.addedCount = 0
	for _, n := range shard.nodeByID {
		if candidates = append(candidates, n); len(candidates) == 2*pruneInterval {
			break
		}
	}
	return candidates, len(shard.nodeByID) > maxCachedShardSize
}
