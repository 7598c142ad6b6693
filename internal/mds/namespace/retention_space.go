package namespace

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// SetSpaceExhausted states whether the members' disks lack space for further history records and trash entries.
func (n *Namespace) SetSpaceExhausted(isExhausted bool) { n.isSpaceExhausted.Store(isExhausted) }

// LacksSpaceToChange reports whether space is exhausted, and a change of file would add a
// history record. It leaves the errors of an invalid argument to that change.
func (n *Namespace) LacksSpaceToChange(file object.FileID) bool {
	if !n.isSpaceExhausted.Load() {
		return false
	}
	t, inode, err := n.lockInode(file)
	if err != nil {
		return false
	}
	defer t.release()
	return len(t.findHolders(file, inode.getHistory().changedAfter)) > 0
}

// LacksSpaceToRemove is LacksSpaceToChange for the removal of a name, which a snapshot can hold, or which can add a trash entry.
func (n *Namespace) LacksSpaceToRemove(location Location, entersTrash bool) bool {
	if !n.isSpaceExhausted.Load() {
		return false
	}
	target := resolution{Location: location}
	if n.resolveLocation(&target) != nil || target.fileID == 0 {
		return false
	}
	if destination, err := n.findTrashDestination(location); entersTrash && err == nil && destination.retention > 0 {
		return true
	}
	t, _, err := n.lockInode(location.Directory)
	if err != nil {
		return false
	}
	defer t.release()
	return len(t.findHolders(location.Directory, target.bucket.entries[target.bucket.findIndex(location.Name)].createdAfter)) > 0
}
