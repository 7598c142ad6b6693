package namespace

// NameRemovalFunc receives each name that any change removes, replaces or renames. It runs under the lock of file, so
// it precedes every read of the new Inode.NameRemovalCount. It must not block or call the Namespace.
type NameRemovalFunc func(location Location, file TypedID)

// SetNameRemovalFunc makes every later change call report.
func (n *Namespace) SetNameRemovalFunc(report NameRemovalFunc) { n.reportNameRemoval.Store(&report) }

type removedName struct {
	location Location
	file     TypedID
}

func (t *transaction) reportRemovedNames() {
	if report := t.namespace.reportNameRemoval.Load(); report != nil {
		for _, removed := range t.removedNames {
			(*report)(removed.location, removed.file)
		}
	}
}
