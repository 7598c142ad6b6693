package rpc

import (
	"syscall"
	"unsafe"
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
