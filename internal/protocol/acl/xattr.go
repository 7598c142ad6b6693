package acl

import (
	"encoding/binary"
	"math/bits"
)

// The names of the xattrs in which Linux passes ACLs.
const (
	AccessXattrName  = "system.posix_acl_access"
	DefaultXattrName = "system.posix_acl_default"
)

// An xattr is a 32-bit version and a list of entries, in little-endian order (linux/posix_acl_xattr.h).
// An entry is a 16-bit tag, whose value is 1 << Tag, 16 bits of permissions and a 32-bit ID.
const (
	xattrVersion     = 2
	xattrHeaderBytes = 4
	xattrEntryBytes  = 8
)

// EncodeXattr returns the value of the xattr for a.
func (a ACL) EncodeXattr() []byte {
	value := binary.LittleEndian.AppendUint32(make([]byte, 0, xattrHeaderBytes+len(a)*xattrEntryBytes), xattrVersion)
	for _, entry := range a {
		if !entry.Tag.IsNamed() {
			entry.ID = undefinedID
		}
		value = binary.LittleEndian.AppendUint16(value, 1<<entry.Tag)
		value = binary.LittleEndian.AppendUint16(value, uint16(entry.Permissions))
		value = binary.LittleEndian.AppendUint32(value, entry.ID)
	}
	return value
}

// DecodeXattr reverses EncodeXattr, and has the errors of Normalize. An empty value is an empty ACL.
func DecodeXattr(value []byte) (ACL, error) {
	if len(value) == 0 {
		return nil, nil
	}
	if len(value)%xattrEntryBytes != xattrHeaderBytes {
		return nil, newInvalidError("xattr of %d bytes has a partial entry", len(value))
	}
	if version := binary.LittleEndian.Uint32(value); version != xattrVersion {
		return nil, newInvalidError("xattr has version %d, expected %d", version, xattrVersion)
	}
	var decoded ACL
	for rest := value[xattrHeaderBytes:]; len(rest) > 0; rest = rest[xattrEntryBytes:] {
		tagBit, permissions := binary.LittleEndian.Uint16(rest), binary.LittleEndian.Uint16(rest[2:])
		if bits.OnesCount16(tagBit) != 1 || permissions > uint16(AllPermissions) {
			return nil, newInvalidError("xattr has an entry with tag %#x and permissions %#o", tagBit, permissions)
		}
		entry := Entry{Tag: Tag(bits.TrailingZeros16(tagBit)), Permissions: Permissions(permissions)}
		if entry.Tag.IsNamed() {
			entry.ID = binary.LittleEndian.Uint32(rest[4:])
		}
		decoded = append(decoded, entry)
	}
	return decoded.Normalize()
}
