package transfer

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// The stored form of a POSIX ACL is a version and a list of aclEntry (linux/posix_acl_xattr.h).
const (
	accessACLName  = aclXattrPrefix + "access"
	aclHeaderBytes = 4
	aclEntryBytes  = 8

	aclNamedUser   = 0x02
	aclOwningGroup = 0x04
	aclNamedGroup  = 0x08
)

type aclEntry struct {
	Tag, Permissions uint16
	ID               uint32
}

// GetModeWithoutACL implements FileSystem.
func (Local) GetModeWithoutACL(path string, mode fs.FileMode) (fs.FileMode, error) {
	if mode.Type() == fs.ModeSymlink {
		return mode, nil
	}
	entries, err := readAccessACL(path)
	return restrictMode(mode, entries), wrapPathError("read the ACL of", path, err)
}

func readAccessACL(path string) ([]aclEntry, error) {
	if _, err := unix.Getxattr(path, accessACLName, nil); errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	value := make([]byte, maxXattrSize)
	size, err := unix.Getxattr(path, accessACLName, value)
	if err != nil {
		return nil, err
	}
	entries := make([]aclEntry, (size-aclHeaderBytes)/aclEntryBytes)
	_, err = binary.Decode(value[aclHeaderBytes:], binary.LittleEndian, entries)
	return entries, err
}

// restrictMode removes what the ACL denies. With an ACL, the group bits of mode are only the upper
// limit of its entries. Without it, a named user falls into the group or the others, and the
// members of a named group fall into the others.
func restrictMode(mode fs.FileMode, entries []aclEntry) fs.FileMode {
	const groupShift, allPermissions = 3, 0o7
	mask := mode >> groupShift & allPermissions
	for _, entry := range entries {
		denied := allPermissions &^ (fs.FileMode(entry.Permissions) & mask)
		switch entry.Tag {
		case aclOwningGroup:
			mode &^= denied << groupShift
		case aclNamedUser:
			mode &^= denied<<groupShift | denied
		case aclNamedGroup:
			mode &^= denied
		}
	}
	return mode
}
