package fusefs

// The kernel forgets a node only when it lacks memory itself, so a walk of a large tree would grow the mount without a bound.
const (
	// maxShardSize is the size from which a shard loses the nodes without cached pages.
	maxShardSize = (16 << 10) / nodeShardCount
	// maxCachedShardSize is the size from which it loses the others too.
	maxCachedShardSize = (256 << 10) / nodeShardCount
	// pruneInterval is the number of new nodes in a shard between two prunings, each of which examines twice as many.
	pruneInterval = 64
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
		_ = fs.connection.PruneNodes(nodeIDs) // After a failure, the nodes stay until the kernel needs their memory.
	}()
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
