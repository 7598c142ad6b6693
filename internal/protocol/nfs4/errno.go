package nfs4

import (
	"errors"
	"syscall"
)

// errnoMappings relates statuses and errnos. The first entry for an errno is
// the status that it converts to.
var errnoMappings = []struct {
	status Status
	errno  syscall.Errno
}{
	{ErrPerm, syscall.EPERM},
	{ErrNoEnt, syscall.ENOENT},
	{ErrIO, syscall.EIO},
	{ErrNXIO, syscall.ENXIO},
	{ErrAccess, syscall.EACCES},
	{ErrExist, syscall.EEXIST},
	{ErrXDev, syscall.EXDEV},
	{ErrNotDir, syscall.ENOTDIR},
	{ErrIsDir, syscall.EISDIR},
	{ErrInval, syscall.EINVAL},
	{ErrFBig, syscall.EFBIG},
	{ErrNoSpc, syscall.ENOSPC},
	{ErrROFS, syscall.EROFS},
	{ErrMLink, syscall.EMLINK},
	{ErrNameTooLong, syscall.ENAMETOOLONG},
	{ErrNotEmpty, syscall.ENOTEMPTY},
	{ErrDQuot, syscall.EDQUOT},
	{ErrStale, syscall.ESTALE},
	{ErrNotSupp, syscall.EOPNOTSUPP},
	{ErrTooSmall, syscall.ERANGE},
	{ErrDelay, syscall.EAGAIN},
	{ErrSymlink, syscall.ELOOP},
	{ErrDeadlock, syscall.EDEADLK},
	{ErrFileOpen, syscall.EBUSY},
	{ErrNoXattr, syscall.ENODATA},
	{ErrXattr2Big, syscall.E2BIG},
	{ErrOpenMode, syscall.EBADF},
	{ErrBadHandle, syscall.ESTALE},
	{ErrFHExpired, syscall.ESTALE},
	{ErrDenied, syscall.EAGAIN},
	{ErrGrace, syscall.EAGAIN},
	{ErrLocked, syscall.EAGAIN},
	{ErrShareDenied, syscall.ETXTBSY},
	{ErrWrongSec, syscall.EPERM},
	{ErrAttrNotSupp, syscall.EOPNOTSUPP},
	{ErrLockNotSupp, syscall.EOPNOTSUPP},
	{ErrBadType, syscall.EINVAL},
	{ErrWrongType, syscall.EINVAL},
	{ErrBadName, syscall.EINVAL},
	{ErrBadChar, syscall.EINVAL},
	{ErrBadOwner, syscall.EINVAL},
	{ErrBadCookie, syscall.EINVAL},
	{ErrBadRange, syscall.EINVAL},
}

// Errno returns the errno that an application sees for s: 0 for OK, and EIO for
// a status without a POSIX equivalent.
func (s Status) Errno() syscall.Errno {
	if s == OK {
		return 0
	}
	for _, mapping := range errnoMappings {
		if mapping.status == s {
			return mapping.errno
		}
	}
	return syscall.EIO
}

// ToStatus returns OK for nil, the Status that err wraps, the equivalent of the
// syscall.Errno that err wraps, or else ErrServerFault.
func ToStatus(err error) Status {
	if err == nil {
		return OK
	}
	if status, found := errors.AsType[Status](err); found {
		return status
	}
	if errno, found := errors.AsType[syscall.Errno](err); found {
		for _, mapping := range errnoMappings {
			if mapping.errno == errno {
				return mapping.status
			}
		}
	}
	return ErrServerFault
}
