package namespace

import (
	"math"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Timestamp is a new value for a timestamp. The zero value selects the server's time.
type Timestamp struct {
	IsExplicit  bool
	Nanoseconds int64
}

func (t *Timestamp) isExplicit() bool { return t != nil && t.IsExplicit }

// assignTo stores the timestamp in field, unless t is nil.
func (t *Timestamp) assignTo(field *int64, now int64) {
	if t.isExplicit() {
		*field = t.Nanoseconds
	} else if t != nil {
		*field = now
	}
}

// Attributes is a change of attributes. A nil field is left unchanged.
type Attributes struct {
	Mode, UID, GID         *uint32
	AccessTime, ModifyTime *Timestamp
	// AccessACL and DefaultACL must be normalized. An empty one removes the ACL. AccessACL overrides the permission bits of Mode.
	AccessACL, DefaultACL *acl.ACL
	// IsTruncation states that the caller also sets the size. That needs write permission, updates
	// ModifyTime, and clears the setuid and setgid bits as a write does.
	IsTruncation bool
	// HasWriteOpen states that the caller has the file open for writing, which replaces the check of
	// write permission.
	HasWriteOpen bool
}

func (a Attributes) hasACL() bool { return a.AccessACL != nil || a.DefaultACL != nil }

// ChangesPermissions reports whether a sets the owner, the group, the mode or the access ACL.
func (a Attributes) ChangesPermissions() bool {
	return a.Mode != nil || a.UID != nil || a.GID != nil || a.AccessACL != nil
}

func isNonEmpty(list *acl.ACL) bool { return list != nil && len(*list) > 0 }

// CheckAttributes returns nil if c may apply changes to inode, by the POSIX rules for truncate,
// chown, chmod, setfacl and utimensat.
func (c Credentials) CheckAttributes(inode *Inode, changes Attributes) error {
	isOwner := c.canActAsOwner(inode)
	canWrite := changes.HasWriteOpen || c.CheckPermission(inode, PermissionWrite) == nil
	switch {
	case changes.Mode != nil && *changes.Mode&^ModeMask != 0:
		return syscall.EINVAL
	case changes.IsTruncation && inode.Type == TypeDirectory:
		return syscall.EISDIR
	case changes.IsTruncation && inode.Type != TypeRegular:
		return syscall.EINVAL
	case changes.IsTruncation && !canWrite:
		return syscall.EACCES
	case changes.hasACL() && inode.Type == TypeSymlink:
		return syscall.EOPNOTSUPP
	case isNonEmpty(changes.DefaultACL) && inode.Type != TypeDirectory:
		return syscall.EACCES
	case changes.hasACL() && !isOwner,
		changes.UID != nil && !c.canChangeOwner(inode, *changes.UID, inode.GID),
		changes.GID != nil && !c.canChangeOwner(inode, inode.UID, *changes.GID),
		changes.Mode != nil && !isOwner && (!canWrite || !c.isSetIDRemoval(inode, *changes.Mode)),
		(changes.AccessTime.isExplicit() || changes.ModifyTime.isExplicit()) && !isOwner:
		return syscall.EPERM
	case (changes.AccessTime != nil || changes.ModifyTime != nil) && !isOwner && !canWrite:
		return syscall.EACCES
	}
	return nil
}

// isSetIDRemoval reports whether mode differs from inode.Mode only by bits that a write by c would
// clear. A FUSE kernel sends that change with the credentials of the writer.
func (c Credentials) isSetIDRemoval(inode *Inode, mode uint32) bool {
	difference := inode.Mode ^ mode
	return difference != 0 && difference&^c.getBitsClearedByWrite(inode) == 0
}

// ApplyAttributes checks changes and applies them to inode, in memory only. It is meant for the
// change function of Update.
func (n *Namespace) ApplyAttributes(caller Credentials, inode *Inode, changes Attributes) error {
	if err := caller.CheckAttributes(inode, changes); err != nil {
		return err
	}
	now := n.Now()
	inode.ChangeTime = now
	if changes.IsTruncation {
		inode.Mode &^= caller.getBitsClearedByWrite(inode)
		inode.ModifyTime = now
	}
	if changes.UID != nil || changes.GID != nil {
		inode.Mode &^= caller.getSetIDBits(inode)
	}
	changes.assignTo(inode, now)
	if (changes.Mode != nil || isNonEmpty(changes.AccessACL)) && !caller.canKeepSetGID(inode) && !caller.keepsSetGIDByHiddenGroup(inode, changes) {
		inode.Mode &^= ModeSetGID
	}
	return nil
}

// assignTo stores the given attributes in inode.
func (a Attributes) assignTo(inode *Inode, now int64) {
	a.AssignPermissions(inode)
	a.AccessTime.assignTo(&inode.AccessTime, now)
	a.ModifyTime.assignTo(&inode.ModifyTime, now)
}

// AssignPermissions stores the given owner, group, mode and ACLs in inode, without a check. The mode of a symbolic link never changes.
func (a Attributes) AssignPermissions(inode *Inode) {
	if a.UID != nil {
		inode.UID = *a.UID
	}
	if a.GID != nil {
		inode.GID = *a.GID
	}
	if a.Mode != nil && inode.Type != TypeSymlink {
		inode.Mode = *a.Mode
	}
	if a.AccessACL != nil {
		inode.ACLs, inode.Mode = inode.ACLs.ReplaceAccess(*a.AccessACL, inode.Mode)
	}
	if a.DefaultACL != nil {
		inode.ACLs = inode.ACLs.ReplaceDefault(*a.DefaultACL)
	}
}

// SetAttributes applies changes to inode id.
func (n *Namespace) SetAttributes(caller Credentials, id object.FileID, changes Attributes, hook BatchHook) (Inode, error) {
	return n.updateInode(id, nil, hook, func(inode *Inode) error { return n.ApplyAttributes(caller, inode, changes) })
}

// ClearSetIDBits clears the setuid and setgid bits of inode id as a write by caller does.
func (n *Namespace) ClearSetIDBits(caller Credentials, id object.FileID) error {
	if caller.isSuperuser() {
		return nil
	}
	inode, err := n.GetInode(id)
	if err != nil || caller.getBitsClearedByWrite(&inode) == 0 {
		return err
	}
	_, err = n.Update(id, nil, func(inode *Inode) error {
		inode.Mode &^= caller.getBitsClearedByWrite(inode)
		inode.ChangeTime = n.Now()
		return nil
	})
	return err
}

// accessTimeResolution is the age from which a read updates the atime. It limits the cost of reads
// to one metadata write for each file and day.
const accessTimeResolution = 24 * time.Hour

// RecordAccess updates the atime of inode id if it is older than accessTimeResolution.
func (n *Namespace) RecordAccess(id object.FileID) error {
	return n.RecordAccessSince(id, math.MaxInt64)
}

// RecordAccessSince is RecordAccess at the end of an open that has permitted reads since startTime. It keeps an atime
// that was already too old at startTime if the ctime is later, because utimensat(2) has then set it, as for cp -a.
func (n *Namespace) RecordAccessSince(id object.FileID, startTime int64) error {
	if IsInSnapshot(id) {
		return nil
	}
	current, err := n.GetInode(id)
	if err != nil || n.hasRecentAccessTime(&current) {
		return err
	}
	if current.ChangeTime >= startTime && current.AccessTime <= startTime-accessTimeResolution.Nanoseconds() {
		return nil
	}
	return n.amendInode(id, func(inode *Inode) {
		if inode.AccessTime == current.AccessTime {
			inode.AccessTime = n.Now()
		}
	})
}

// hasRecentAccessTime reports whether the atime of inode is within accessTimeResolution, by the wall clock and by its history.
// A future atime beside a future ctime means that the wall clock is behind, so its age is unknown.
func (n *Namespace) hasRecentAccessTime(inode *Inode) bool {
	now := n.clock.readClock()
	return inode.AccessTime > now.Add(-accessTimeResolution).UnixNano() && n.GetAge(inode.AccessTime) < accessTimeResolution &&
		min(inode.AccessTime, inode.ChangeTime) <= now.Add(maxClockLead).UnixNano()
}

// amendInode is Update without a new Change, which would make clients discard the file's cached data.
func (n *Namespace) amendInode(id object.FileID, amend func(*Inode)) error {
	t, inode, err := n.lockInode(id)
	if err != nil {
		return err
	}
	defer t.release()
	previous := *inode
	if amend(inode); *inode != previous {
		t.getMember(id).isChanged = true
		t.commit(nil, id)
	}
	return nil
}
