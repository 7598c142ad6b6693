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

// writeSocket writes vectors, which must not be empty. Unlike writev, sendmsg bypasses the file layer.
func writeSocket(descriptor uintptr, vectors []syscall.Iovec) (int, syscall.Errno) {
	header := unix.Msghdr{Iov: (*unix.Iovec)(&vectors[0])}
	header.SetIovlen(len(vectors))
	for {
		count, _, errno := syscall.RawSyscall(syscall.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&header)), syscall.MSG_NOSIGNAL)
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
