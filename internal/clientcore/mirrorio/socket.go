package mirrorio

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxRetransmissionTimeout is the lowest limit that Linux accepts, from 6.15 on. The default is 120 s.
const maxRetransmissionTimeout = time.Second

// limitLossRecovery shortens the stalls that lost packets cause on a connection to a data server;
// see journal/overload.md. It ignores errors: an option that the kernel lacks or refuses costs only time.
func limitLossRecovery(transport net.Conn) {
	connection, isSocket := transport.(syscall.Conn)
	if !isSocket {
		return
	}
	socket, err := connection.SyscallConn()
	if err != nil {
		return
	}
	_ = socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds()))
		// BBR does not slow down after a loss, so many streams from one host keep the queue of its link overflowing.
		if algorithm, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); algorithm == "bbr" {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
		}
	})
}
