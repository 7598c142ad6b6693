package layoutstate

import (
	"encoding/binary"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// MakeDeviceID names one run of a server, so that a device's address never changes.
func MakeDeviceID(store object.StoreID, boot object.BootID) (id nfs4.DeviceID) {
	binary.BigEndian.PutUint64(id[:8], uint64(store))
	binary.BigEndian.PutUint64(id[8:], uint64(boot))
	return id
}

// ParseDeviceID is the inverse of MakeDeviceID.
func ParseDeviceID(id nfs4.DeviceID) (object.StoreID, object.BootID) {
	return object.StoreID(binary.BigEndian.Uint64(id[:8])), object.BootID(binary.BigEndian.Uint64(id[8:]))
}
