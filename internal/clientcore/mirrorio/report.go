package mirrorio

import (
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// ToDeviceError returns the failure as it is reported to the metadata server (RFC 8435 section 9.1.1).
func (f Failure) ToDeviceError(device nfs4.DeviceID) nfs4.DeviceError {
	report := nfs4.DeviceError{DeviceID: device, Opcode: nfs4.OpWrite}
	if f.Operation == OperationRead {
		report.Opcode = nfs4.OpRead
	}
	switch status, found := errors.AsType[nfs3.Status](f.Err); {
	case !found:
		report.Status = nfs4.ErrNXIO
	case status == nfs3.ErrNoDev, status == nfs3.ErrRemote, status == nfs3.ErrNotSync:
		report.Status = nfs4.ErrIO
	default:
		report.Status = nfs4.Status(status) // The other statuses have the same number in NFSv4.
	}
	return report
}
