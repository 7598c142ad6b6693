package namespace

import (
	"encoding/binary"
	"maps"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A retired root is the root of an audited tree that a restore has replaced and removed. It stays in
// the set of roots, which keeps its versions in snapshots audited, until the last live root is disabled.

// RetireAuditRoot removes the empty directory at location, although it is the root of an audited tree. Its record then holds the ID of successor.
func (n *Namespace) RetireAuditRoot(location Location, root, successor object.FileID) (RemoveResult, error) {
	n.audit.retiringRoots.Store(root, nil)
	defer n.audit.retiringRoots.Delete(root)
	return n.RemoveOfType(Credentials{}, location, TypedID{Type: TypeDirectory}, func(batch *metastore.Batch, removed object.FileID) {
		if removed == root && n.GetAuditRoots()[root] {
			batch.Set(makeAuditRootKey(root), binary.BigEndian.AppendUint64(nil, uint64(successor)))
		}
	})
}

// FindLiveAuditRoot returns root, or the root that has succeeded a retired one. It returns 0 if that is no root any longer.
func (n *Namespace) FindLiveAuditRoot(root object.FileID) (object.FileID, error) {
	for {
		value, isRoot, err := n.leader.Get(makeAuditRootKey(root))
		if err != nil || !isRoot {
			return 0, err
		} else if len(value) != binary.Size(root) {
			return root, nil
		}
		root = object.FileID(binary.BigEndian.Uint64(value))
	}
}

// isProtectedAuditRoot reports whether the removal of directory must fail.
func (n *Namespace) isProtectedAuditRoot(directory object.FileID) bool {
	if !n.GetAuditRoots()[directory] {
		return false
	}
	_, isRetiring := n.audit.retiringRoots.Load(directory)
	return !isRetiring
}

// IsRetiredAuditRoot reports whether an element of GetAuditRoots no longer exists.
func (n *Namespace) IsRetiredAuditRoot(root object.FileID) bool {
	_, err := n.ReadUnlockedInode(root)
	return isAbsent(err)
}

// deleteRetiredRoots empties roots if all of them are retired.
func (t *transaction) deleteRetiredRoots(roots map[object.FileID]bool) {
	for root := range roots {
		if !t.namespace.IsRetiredAuditRoot(root) {
			return
		}
	}
	maps.DeleteFunc(roots, func(root object.FileID, _ bool) bool {
		t.batch.Delete(makeAuditRootKey(root))
		return true
	})
}
