package mirrorio

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxRetransmissionTimeout is the lowest limit that Linux accepts, from 6.15 on. The default is 120 s.
const maxRetransmissionTimeout = time.Second

// The kernel repeats a lost SYN only after 1 s, so dialAttemptCount attempts start dialAttemptDelay apart.
const (
	dialAttemptCount = 3
	dialAttemptDelay = 200 * time.Millisecond
)

// addDialAttempts returns a DialFunc with the result of the first of several attempts of dial to end.
func addDialAttempts(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (first net.Conn, firstErr error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var isDecided atomic.Bool
		attemptDial := func() {
			transport, err := dial(ctx, network, address)
			if !isDecided.Swap(true) {
				first = transport
				firstErr = err
				cancel()
			} else if err == nil {
				transport.Close()
			}
		}
		var laterAttempts sync.WaitGroup
		for index := 1; index < dialAttemptCount; index++ {
			laterAttempts.Go(func() {
				select {
				case <-time.After(time.Duration(index) * dialAttemptDelay):
					attemptDial()
				case <-ctx.Done():
				}
			})
		}
		attemptDial()
		laterAttempts.Wait()
		return first, firstErr
	}
}

// limitLossRecovery shortens the stalls that lost packets cause on a connection to a data server;
// see journal/overload.md. It ignores errors: an option that the kernel lacks or refuses costs only time.
func limitLossRecovery(transport net.Conn) {
	controlSocket(transport, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds()))
		// BBR does not slow down after a loss, so many streams from one host keep the queue of its link overflowing.
		if algorithm, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); algorithm == "bbr" {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
		}
	})
}

// getBackoffTimeout returns the retransmission timeout of transport while the kernel is repeating a lost packet, and otherwise zero.
func getBackoffTimeout(transport net.Conn) (timeout time.Duration) {
	controlSocket(transport, func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Backoff > 0 {
			timeout = time.Duration(info.Rto) * time.Microsecond
		}
	})
	return timeout
}

// controlSocket calls control if transport is an open socket.
func controlSocket(transport net.Conn, control func(descriptor uintptr)) {
	if connection, isSocket := transport.(syscall.Conn); isSocket {
		if socket, err := connection.SyscallConn(); err == nil {
			_ = socket.Control(control)
		}
	}
}
