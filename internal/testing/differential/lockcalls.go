package differential

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// releaseTimeout bounds the wait for the locks of a closed descriptor. The kernel
// tells a FUSE mount of the last close only after the call has returned.
const releaseTimeout = 10 * time.Second

// makeLockCall returns a call that a mount repeats, if it fails where the local file system succeeded.
func (r *run) makeLockCall(description string, tryLock func(descriptor int) error) call {
	var localErr error
	return r.makeDescriptorCall(description, func(t *target, descriptor int) (any, error) {
		err := tryLock(descriptor)
		if t == r.local {
			localErr = err
		}
		for start := time.Now(); localErr == nil && errors.Is(err, unix.EAGAIN) && time.Since(start) < releaseTimeout; {
			time.Sleep(time.Millisecond)
			err = tryLock(descriptor)
		}
		return nil, err
	})
}

// generateRangeLock uses open file description locks. The locks of one process would
// never conflict on a local disk, but they do on two hosts.
func (r *run) generateRangeLock() call {
	lock := unix.Flock_t{Type: choose[int16](r, unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK), Start: r.random.Int64N(4), Len: r.random.Int64N(4)}
	return r.makeLockCall(fmt.Sprintf("F_OFD_SETLK type %d, start %d, length %d", lock.Type, lock.Start, lock.Len), func(descriptor int) error {
		return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLK, &lock)
	})
}

func (r *run) generateFileLock() call {
	operation := choose(r, unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN)
	return r.makeLockCall(fmt.Sprint("flock ", operation), func(descriptor int) error { return unix.Flock(descriptor, operation|unix.LOCK_NB) })
}
