package namespace

import (
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// View reads names and inodes for one request, and tracks whether its results are durable. It is
// not safe for concurrent use.
//
// While IsDurable is true, a directory with a pending change is read as it was before that change,
// which nobody has been told about yet. A file is always read as last submitted, because Linux can
// return from close before its LAYOUTCOMMIT is answered. See journal/read-only-replies.md.
type View struct {
	namespace              *Namespace
	isDurable              bool
	needsLatestPermissions bool
}

// BeginView returns a View of all submitted changes, whose IsDurable is false.
func (n *Namespace) BeginView() View { return View{namespace: n} }

// BeginReadOnlyView returns a View for a request that changes nothing.
func (n *Namespace) BeginReadOnlyView() View { return View{namespace: n, isDurable: true} }

// IsDurable reports whether all results so far, errors included, depend only on durable changes.
// The caller may then reveal them after Leader.RunAfterConfirmed instead of Leader.WaitDurable.
func (v *View) IsDurable() bool { return v.isDurable }

// IncludePendingChanges makes IsDurable false, for a request that reads metadata in another way.
func (v *View) IncludePendingChanges() { v.isDurable = false }

// IncludePendingPermissions is IncludePendingChanges from the first read of a directory whose mode,
// ACL, owner or group has a pending change.
func (v *View) IncludePendingPermissions() { v.needsLatestPermissions = true }

// IncludePendingChangeOf is IncludePendingChanges if inode id has one. It has the errors of GetInode.
func (v *View) IncludePendingChangeOf(id object.FileID) error {
	// The read waits for a transaction that has locked the inode but has not been submitted yet.
	_, err := v.namespace.GetInode(id)
	v.isDurable = v.isDurable && !v.namespace.leader.HasPendingWrite(makeFileKey(inodeTable, id))
	return err
}

// GetInode returns the inode id.
func (v *View) GetInode(id object.FileID) (Inode, error) {
	inode, err := v.namespace.GetInode(id)
	if v.isDurable = v.isDurable && !IsInSnapshot(id); !v.isDurable {
		return inode, err
	}
	// The check follows the read, so it covers the change that the read saw.
	key := makeFileKey(inodeTable, id)
	if !v.namespace.leader.HasPendingWrite(key) {
		return inode, err
	}
	if err == nil && inode.Type == TypeDirectory {
		value, found, err := v.namespace.leader.GetDurable(key)
		if found {
			durable := Inode{ID: id}
			err = decodeRecord(key, value, (*inodeRecord)(&durable))
			if err != nil || !v.needsLatestPermissions || durable.hasSamePermissions(&inode) {
				return durable, err
			}
		} else if err != nil {
			return Inode{}, err
		}
	}
	v.isDurable = false
	return inode, err
}

func (v *View) getDirectory(caller Credentials, id object.FileID, required Permission) (Inode, error) {
	directory, err := v.GetInode(id)
	if err != nil {
		return Inode{}, err
	}
	return directory, caller.checkDirectory(&directory, required)
}

// Lookup returns the inode that name refers to in directory. It returns ELOOP if directory is a
// symbolic link.
func (v *View) Lookup(caller Credentials, directory object.FileID, name string) (Inode, error) {
	r := resolution{Location: Location{directory, name}}
	for {
		previousID := r.fileID
		if _, err := v.getDirectory(caller, directory, PermissionExecute); err != nil {
			return Inode{}, err
		}
		// The deletion of a tree's last snapshot may be pending too.
		v.isDurable = v.isDurable && name != coherence.SnapshotDirectoryName
		if v.namespace.isSnapshotLookup(r.Location) {
			return v.namespace.lookUpInSnapshot(r.Location)
		}
		if err := v.namespace.resolveLocation(&r); err != nil {
			return Inode{}, err
		}
		v.isDurable = v.isDurable && !v.namespace.leader.HasPendingWrite(makeBucketKey(directory, r.bucket.nameHash))
		if r.fileID == 0 {
			return Inode{}, syscall.ENOENT
		}
		inode, err := v.GetInode(r.fileID)
		isUnlinked := errors.Is(err, syscall.ESTALE) || err == nil && inode.LinkCount == 0
		if !isUnlinked {
			return inode, err
		}
		// The name was removed or replaced after its entry was read.
		if r.fileID == previousID {
			return Inode{}, newDanglingEntryError(&r)
		}
	}
}

// LookupParent returns the parent of directory. The root is its own parent.
func (v *View) LookupParent(caller Credentials, directory object.FileID) (object.FileID, error) {
	inode, err := v.getDirectory(caller, directory, PermissionExecute)
	if err != nil {
		return 0, err
	}
	return inode.Parent, nil
}
