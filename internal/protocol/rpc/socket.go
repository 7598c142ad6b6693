package rpc

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The descriptors of package net never block, so these calls do not tell the Go
// scheduler. That would wake its monitor thread for each message of an otherwise
// idle process; see journal/nightly-speed.md.

// readSocket reads into destination, which must not be empty.
func readSocket(descriptor uintptr, destination []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, descriptor,
			uintptr(unsafe.Pointer(&destination[0])), uintptr(len(destination)), 0, 0, 0)
		if errno != syscall.EINTR {
			return int(count), errno
		}
	}
}

// pollInput reports whether the socket holds length bytes, or as many as it will get without
// a read. If not, it leaves the low-water mark raised, so the socket becomes readable only then.
// It ignores errors, which the following read reports.
func pollInput(descriptor, length int) bool {
	// The low-water mark also enlarges the receive buffer, and the peek announces that window.
	// It needs slack, because a socket whose buffer is nearly full counts as readable.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, length+length/2)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, length)
	_, _, _ = unix.Recvfrom(descriptor, make([]byte, 1), unix.MSG_PEEK)
	readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
	if err == nil && readyCount == 0 {
		return false
	}
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	return true
}

// writeSocket writes vectors, which must not be empty.
func writeSocket(descriptor uintptr, vectors []syscall.Iovec) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(syscall.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vectors[0])), uintptr(len(vectors)))
		if errno != syscall.EINTR {
			return int(count), errno
		}
	}
}

func makeVector(segment []byte) syscall.Iovec {
	vector := syscall.Iovec{Base: &segment[0]}
	vector.SetLen(len(segment))
	return vector
}
