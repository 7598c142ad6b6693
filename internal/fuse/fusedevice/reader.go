package fusedevice

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// spinDuration covers the wake-up of a caller and its next system call.
	spinDuration = 100 * time.Microsecond
	// maxSpinPenalty is the most spins that one failed spin suppresses.
	maxSpinPenalty = 64
)

// deviceReader reads a non-blocking FUSE descriptor, for one goroutine at a time.
//
// The runtime's poller watches an epoll instance, which watches the descriptor only
// while the reader waits. Otherwise each request would wake the poller's thread.
type deviceReader struct {
	descriptor uintptr
	poller     *os.File
	rawPoller  syscall.RawConn
	// spinPenalty doubles after a failed spin, and halves after a successful one.
	spinPenalty, suppressedSpinCount int
}

func (r *deviceReader) initialize(descriptor int) error {
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	// NewFile registers a non-blocking descriptor with the runtime's poller.
	err = errors.Join(unix.SetNonblock(poller, true), unix.SetNonblock(descriptor, true),
		unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, descriptor, new(unix.EpollEvent)))
	r.descriptor, r.poller = uintptr(descriptor), os.NewFile(uintptr(poller), "epoll")
	if err == nil {
		r.rawPoller, err = r.poller.SyscallConn()
	}
	return err
}

// read returns the size of the next request. isExpectedSoon means that a caller has
// just got a reply. Polling for its next request then saves a wake-up of this thread.
func (r *deviceReader) read(buffer []byte, isExpectedSoon bool) (int, error) {
	size, errno := readDevice(r.descriptor, buffer)
	if errno == syscall.EAGAIN && isExpectedSoon {
		size, errno = r.spin(buffer)
	}
	for errno == syscall.EAGAIN {
		if err := r.waitUntilReadable(); err != nil {
			return 0, err
		}
		size, errno = readDevice(r.descriptor, buffer)
	}
	if errno != 0 {
		return 0, os.NewSyscallError("read /dev/fuse", errno)
	}
	return size, nil
}

func (r *deviceReader) spin(buffer []byte) (size int, errno syscall.Errno) {
	if r.suppressedSpinCount > 0 {
		r.suppressedSpinCount--
		return 0, syscall.EAGAIN
	}
	for start := time.Now(); time.Since(start) < spinDuration; {
		if size, errno = readDevice(r.descriptor, buffer); errno != syscall.EAGAIN {
			r.spinPenalty /= 2
			return size, errno
		}
	}
	r.suppressedSpinCount, r.spinPenalty = r.spinPenalty, min(2*r.spinPenalty+1, maxSpinPenalty)
	return 0, syscall.EAGAIN
}

func (r *deviceReader) waitUntilReadable() error {
	var errno syscall.Errno
	isWatched := false
	err := r.rawPoller.Read(func(poller uintptr) (isDone bool) {
		if !isWatched {
			isWatched = true
			// epoll always watches for the end of the connection, and signals it only once. That may have preceded this wait.
			if errno = r.setWatchedEvents(poller, unix.EPOLLIN); errno != 0 || !r.hasEnded() {
				return errno != 0
			}
		}
		errno = r.setWatchedEvents(poller, 0)
		return true
	})
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return err
}

func (r *deviceReader) setWatchedEvents(poller uintptr, events uint32) syscall.Errno {
	event := unix.EpollEvent{Events: events}
	_, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_CTL, poller, unix.EPOLL_CTL_MOD, r.descriptor, uintptr(unsafe.Pointer(&event)), 0, 0)
	return errno
}

// hasEnded is also true if the check was interrupted, after which the caller reads and waits again.
func (r *deviceReader) hasEnded() bool {
	device, timeout := unix.PollFd{Fd: int32(r.descriptor)}, unix.Timespec{}
	readyCount, _, _ := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&device)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return readyCount != 0
}
