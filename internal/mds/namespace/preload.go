package namespace

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// PreloadInodes reads the inodes with the ascending ids into the cache.
func (n *Namespace) PreloadInodes(ids []object.FileID) error {
	// The pins precede the read, so a node that is still unloaded afterwards has not changed since.
	nodes, keys := make([]*cacheNode, len(ids)), make([][]byte, len(ids))
	for index, id := range ids {
		nodes[index], keys[index] = n.cache.pin(id, false), makeFileKey(inodeTable, id)
	}
	defer func() {
		for _, node := range nodes {
			n.cache.unpin(node)
		}
	}()
	return n.leader.GetSorted(keys, func(index int, value []byte) error {
		node := nodes[index]
		node.loadOnce.Do(func() {
			node.inode.ID = node.id
			node.loadError = decodeRecord(keys[index], value, (*inodeRecord)(&node.inode))
			node.exists = node.loadError == nil
		})
		return node.loadError
	})
}
