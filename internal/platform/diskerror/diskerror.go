// Package diskerror classifies the errors of a local disk.
package diskerror

import (
	"errors"
	"slices"
	"syscall"
)

// Direct I/O returns the status of the block layer: ENODATA for a medium error, EILSEQ for a failed integrity
// check and EREMOTEIO for a target error. File systems report their own corruption as EBADMSG or EUCLEAN.
var unreadableErrors = []error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EREMOTEIO, syscall.EBADMSG, syscall.EUCLEAN}

// IsUnreadable reports whether err means that the disk cannot return the requested bytes, at least
// for now. Any other error, such as a lack of descriptors, is no evidence about the stored data.
func IsUnreadable(err error) bool {
	return slices.ContainsFunc(unreadableErrors, func(target error) bool { return errors.Is(err, target) })
}

// IsOutOfDescriptors reports whether err means that the process or the machine cannot open another file.
func IsOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// IsFull reports whether err means that the disk or its user's quota has no space.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
