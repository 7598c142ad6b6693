package namespace

import (
	"encoding/binary"

	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

const (
	handleVersion = 1
	handleLength  = 9
)

// EncodeHandle returns the persistent filehandle of inode id: a version byte and the ID. IDs are
// never reused, so a handle needs no generation number.
func EncodeHandle(id object.FileID) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, handleLength), handleVersion), uint64(id))
}

// DecodeHandle is the inverse of EncodeHandle. It does not check that the inode exists.
func DecodeHandle(handle []byte) (id object.FileID, isValid bool) {
	if len(handle) != handleLength || handle[0] != handleVersion {
		return 0, false
	}
	id = object.FileID(binary.BigEndian.Uint64(handle[1:]))
	return id, id != 0
}
