package namespace

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// InvalidateFunc receives the inodes that a change has locked or whose boundary it crosses, and its subjects. It
// runs under those locks, before the change is readable, so a read that begins after the call
// returns the changed value. It must not block, call the Namespace or retain its arguments.
type InvalidateFunc func(files []object.FileID, subjects []coherence.Subject)

// SetInvalidateFunc makes every later change call invalidate.
func (n *Namespace) SetInvalidateFunc(invalidate InvalidateFunc) { n.invalidate.Store(&invalidate) }

func (i *Inode) hasSamePermissions(other *Inode) bool {
	return i.Mode == other.Mode && i.UID == other.UID && i.GID == other.GID && i.ACLs == other.ACLs
}

// invalidateSubjects completes changedSubjects, which already has the entries and boundaries, and reports them.
func (t *transaction) invalidateSubjects() {
	invalidate := t.namespace.invalidate.Load()
	if invalidate == nil {
		return
	}
	files := t.fileBuffer[:0]
	for _, subject := range t.changedSubjects {
		if subject == coherence.NewBoundarySubject(subject.File) {
			files = append(files, subject.File)
		}
	}
	for i := range t.members {
		m := &t.members[i]
		files = append(files, m.node.id)
		if !m.isChanged {
			continue
		}
		t.changedSubjects = append(t.changedSubjects, coherence.NewAttributesSubject(m.node.id))
		if old := &m.node.inode; old.Type == TypeDirectory && (!m.exists || !old.hasSamePermissions(&m.inode)) {
			t.changedSubjects = append(t.changedSubjects, coherence.NewPermissionsSubject(m.node.id))
		}
	}
	(*invalidate)(files, t.changedSubjects)
}
