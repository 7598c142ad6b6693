package namespace

import (
	"context"
	"encoding/binary"
	"math"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// RaiseChangeAttributes makes the Change of every inode at least minimum. Clients ignore attributes with a
// lower Change than they have seen, so a restore must not take it back. No other call may run meanwhile.
func (n *Namespace) RaiseChangeAttributes(ctx context.Context, minimum uint64) error {
	// The snapshots may see the higher values too, and would otherwise get a history record of every inode.
	defer n.snapshots.Store(n.snapshots.Swap(new(snapshotTable)))
	const pageLength = 16384
	for next := object.FileID(0); ; {
		var ids []object.FileID
		err := n.leader.Scan(makeFileKey(inodeTable, next), makeFileKey(inodeTable, math.MaxUint64), func(key, _ []byte) bool {
			ids = append(ids, object.FileID(binary.BigEndian.Uint64(key[fileKeyLength-8:])))
			return len(ids) < pageLength
		})
		if err != nil || len(ids) == 0 {
			return err
		}
		for _, id := range ids {
			if err := n.amendInode(id, func(inode *Inode) { inode.Change = max(inode.Change, minimum) }); err != nil {
				return err
			}
			next = id + 1
		}
		if err := n.leader.WaitDurable(ctx); err != nil {
			return err
		}
	}
}
