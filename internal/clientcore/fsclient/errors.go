package fsclient

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

var (
	// ErrNotAtEnd means that File.WriteAtEndContext found another size than its offset.
	ErrNotAtEnd = errors.New("the offset is not the end of the file")
	// ErrClientClosed is the result of calls that Close or Abort interrupted, and of later ones.
	ErrClientClosed = errors.New("mirrorfs client is closed")
	// ErrDataLost means that unsaved writes were discarded, because another client
	// changed the file while this one was cut off. It wraps syscall.EIO.
	ErrDataLost = fmt.Errorf("unsaved writes were discarded because another client has changed the file since: %w", syscall.EIO)
	// ErrAppendInterrupted means that unsaved appends may or may not be in the file,
	// because other clients wrote to it while this one was cut off. It wraps syscall.EIO.
	ErrAppendInterrupted = fmt.Errorf("an append was interrupted and other clients have written since: %w", syscall.EIO)
	// ErrLockLost is the result of I/O on a file after one of its locks could not
	// be reclaimed. Open the file again to continue. It wraps syscall.EIO.
	ErrLockLost = fmt.Errorf("a byte-range lock on the file was lost: %w", syscall.EIO)
)

// errOutsideExport is the result for a directory that still exists.
var errOutsideExport = fmt.Errorf("the directory is outside the path in the export rule of this host: %w", syscall.ESTALE)

// IsRemoved reports whether err means that the file of a handle no longer exists.
func IsRemoved(err error) bool {
	return errors.Is(err, syscall.ESTALE) && !errors.Is(err, errOutsideExport)
}

// ToErrno returns the errno that describes err: 0 for nil, EINTR for a context's
// error, and EIO if there is no closer one.
func ToErrno(err error) syscall.Errno {
	if errno, found := errors.AsType[syscall.Errno](err); found || err == nil {
		return errno
	}
	switch {
	case errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return syscall.EINTR
	case errors.Is(err, fs.ErrClosed):
		return syscall.EBADF
	default:
		return syscall.EIO
	}
}

// translateError converts an error of the session to this package's conventions.
func translateError(err error) error {
	if errors.Is(err, nfs4client.ErrClosed) {
		return ErrClientClosed
	}
	status, found := errors.AsType[nfs4.Status](err)
	if !found {
		return err
	}
	if status == nfs4.ErrMoved {
		return errOutsideExport
	}
	errno := status.Errno()
	if errno == syscall.EIO {
		return fmt.Errorf("metadata server answered %s: %w", status.Error(), errno)
	}
	return errno
}

func isStateIDError(err error) bool {
	switch nfs4.ToStatus(err) {
	case nfs4.ErrBadStateID, nfs4.ErrOldStateID, nfs4.ErrStaleStateID, nfs4.ErrExpired, nfs4.ErrAdminRevoked, nfs4.ErrDelegRevoked:
		return true
	default:
		return false
	}
}
