package rpc

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// enableLinearTimeouts keeps TCP from doubling its timeout for the first six retransmissions while
// fewer than four packets are in flight. No packet follows the end of a message, so only a timeout
// reveals its loss, and five losses on a congested link would otherwise stall a call for over 6 s.
// It ignores errors, which mean that socket does not use TCP.
func enableLinearTimeouts(socket syscall.RawConn) {
	_ = socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
}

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
