package namespace

import (
	"maps"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A retired root is the root of an audited tree that a restore has replaced and removed. It stays in
// the set of roots, which keeps its versions in snapshots audited, until the last live root is disabled.

// RetireAuditRoot removes the empty directory at location, although it is the root of an audited tree.
func (n *Namespace) RetireAuditRoot(location Location, root object.FileID) (RemoveResult, error) {
	n.audit.retiringRoots.Store(root, nil)
	defer n.audit.retiringRoots.Delete(root)
	return n.RemoveOfType(Credentials{}, location, TypeDirectory, nil)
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
