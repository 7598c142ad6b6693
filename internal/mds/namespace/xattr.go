package namespace

import (
	"strings"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Limits of the extended attributes of one file. Names omit the "user." prefix, as in RFC 8276.
// The names of MaxXattrCount attributes fit the 64 KiB list that Linux accepts.
const (
	MaxXattrNameLength  = 255
	MaxXattrValueLength = 64 << 10
	MaxXattrCount       = 250
	MaxXattrTotalBytes  = 1 << 20
)

// XattrMode is the precondition of SetXattr. The values equal those of setxattr_option4.
type XattrMode uint32

// The preconditions of SetXattr.
const (
	XattrCreateOrReplace XattrMode = iota
	XattrCreate
	XattrReplace
)

func checkXattrName(name string) error {
	switch {
	case len(name) > MaxXattrNameLength:
		return syscall.ENAMETOOLONG
	case name == "" || strings.ContainsRune(name, 0):
		return syscall.EINVAL
	}
	return nil
}

// CheckXattrWrite returns nil if c may change the extended attributes of inode, by the Linux rules
// for the user namespace.
func (c Credentials) CheckXattrWrite(inode *Inode) error {
	isSticky := inode.Type == TypeDirectory && inode.Mode&ModeSticky != 0
	if inode.Type != TypeRegular && inode.Type != TypeDirectory || isSticky && !c.canActAsOwner(inode) {
		return syscall.EPERM
	}
	return c.CheckPermission(inode, PermissionWrite)
}

// GetXattr returns the value of an extended attribute, or ENODATA.
func (n *Namespace) GetXattr(caller Credentials, id object.FileID, name string) ([]byte, error) {
	if err := checkXattrName(name); err != nil {
		return nil, err
	}
	inode, err := n.GetInode(id)
	if err != nil {
		return nil, err
	}
	if err := caller.CheckPermission(&inode, PermissionRead); err != nil {
		return nil, err
	}
	if inode.xattrCount > 0 {
		if value, found, err := n.readXattr(id, name); err != nil || found {
			return value, err
		}
	}
	return nil, syscall.ENODATA
}

func (n *Namespace) readXattr(id object.FileID, name string) (value []byte, found bool, err error) {
	if !IsInSnapshot(id) {
		return n.leader.Get(makeXattrKey(id, name))
	}
	records, err := n.readSnapshotRecords(id)
	value, found = records.findXattr(name)
	return value, found, err
}

// ListXattrs returns the names of the extended attributes of inode id in ascending order. As on
// Linux, it needs no permission.
func (n *Namespace) ListXattrs(id object.FileID) (names []string, err error) {
	inode, err := n.GetInode(id)
	if err != nil || inode.xattrCount == 0 {
		return nil, err
	}
	if IsInSnapshot(id) {
		records, err := n.readSnapshotRecords(id)
		return records.listXattrNames(), err
	}
	err = scanFileKeys(n.leader, xattrTable, id, func(name []byte) bool {
		names = append(names, string(name))
		return true
	})
	return names, err
}

// SetXattr stores an extended attribute. It returns E2BIG for a value above MaxXattrValueLength, and
// ENOSPC above the other limits.
func (n *Namespace) SetXattr(
	caller Credentials, id object.FileID, name string, value []byte, mode XattrMode, hook BatchHook,
) (ChangeInfo, error) {
	return n.changeXattr(caller, id, name, hook, func(t *transaction, inode *Inode, exists bool) error {
		switch {
		case mode > XattrReplace:
			return syscall.EINVAL
		case len(value) > MaxXattrValueLength:
			return syscall.E2BIG
		case mode == XattrCreate && exists:
			return syscall.EEXIST
		case mode == XattrReplace && !exists:
			return syscall.ENODATA
		}
		inode.xattrCount++
		inode.xattrBytes += uint32(len(value))
		if inode.xattrCount > MaxXattrCount || inode.xattrBytes > MaxXattrTotalBytes {
			return syscall.ENOSPC
		}
		t.batch.Set(makeXattrKey(id, name), value)
		return nil
	})
}

// RemoveXattr removes an extended attribute, or returns ENODATA.
func (n *Namespace) RemoveXattr(caller Credentials, id object.FileID, name string, hook BatchHook) (ChangeInfo, error) {
	return n.changeXattr(caller, id, name, hook, func(t *transaction, _ *Inode, exists bool) error {
		if !exists {
			return syscall.ENODATA
		}
		t.batch.Delete(makeXattrKey(id, name))
		return nil
	})
}

// changeXattr checks permission, subtracts any present value of name from the inode's totals, and
// commits what change writes.
func (n *Namespace) changeXattr(
	caller Credentials, id object.FileID, name string, hook BatchHook,
	change func(t *transaction, inode *Inode, exists bool) error,
) (ChangeInfo, error) {
	if err := checkXattrName(name); err != nil {
		return ChangeInfo{}, err
	}
	t, inode, err := n.lockInode(id)
	if err != nil {
		return ChangeInfo{}, err
	}
	defer t.release()
	if err := caller.CheckXattrWrite(inode); err != nil {
		return ChangeInfo{}, err
	}
	var exists bool
	if inode.xattrCount > 0 {
		var previous []byte
		if previous, exists, err = n.leader.Get(makeXattrKey(id, name)); err != nil {
			return ChangeInfo{}, err
		}
		if exists {
			inode.xattrCount--
			inode.xattrBytes -= uint32(len(previous))
		}
	}
	if err := change(t, inode, exists); err != nil {
		return ChangeInfo{}, err
	}
	inode.ChangeTime = n.Now()
	result := t.markChanged(inode)
	t.commit(hook, id)
	return result, nil
}
