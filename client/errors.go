package client

import (
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
)

var (
	// ErrNotAdmitted is the error of Dial if the export rules refuse the connection.
	ErrNotAdmitted = fsclient.ErrNotAdmitted
	// ErrClientClosed is the result of calls that Close or Abort interrupted, and of later ones.
	ErrClientClosed = fsclient.ErrClientClosed
	// ErrDataLost means that unsaved writes were discarded, because another client may have
	// changed the file while this one was cut off or stalled. It wraps syscall.EIO.
	ErrDataLost = fsclient.ErrDataLost
	// ErrAppendInterrupted means that unsaved appends may or may not be in the file,
	// because other clients wrote to it while this one was cut off. It wraps syscall.EIO.
	ErrAppendInterrupted = fsclient.ErrAppendInterrupted
	// ErrLockLost is the result of I/O on a file after one of its locks could not
	// be reclaimed. Open the file again to continue. It wraps syscall.EIO.
	ErrLockLost = fsclient.ErrLockLost
)

// ToErrno returns the errno that describes err: 0 for nil, EINTR for a context's
// error, and EIO if there is no closer one.
func ToErrno(err error) syscall.Errno { return fsclient.ToErrno(err) }
