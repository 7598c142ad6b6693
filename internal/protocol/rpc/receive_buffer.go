package rpc

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Calls that wait for a MemoryPool stay in the kernel's receive buffers. Those need a bound
// too: at its own limit the kernel drops packets, and connections fall silent for minutes.
const (
	// A pool is overloaded while overloadCallCount large calls wait for its memory.
	overloadCallCount = 16
	// overloadBufferBytes is the receive buffer of a connection to an overloaded pool.
	overloadBufferBytes = 160 << 10
	// maxGrowingCount buffers at a time grow to hold a whole call, so that a burst of
	// connections reveals an overload before all of them have grown. A call that
	// is incomplete after growthTimeout no longer counts.
	maxGrowingCount = 32
	growthTimeout   = 100 * time.Millisecond
)

func (p *MemoryPool) isOverloaded() bool {
	return p.budgetByClass[largeCalls].CountQueuedRequests() >= overloadCallCount
}

// awaitInput returns once the next length bytes can be read without a wait. It returns
// earlier if the receive buffer cannot hold them, or the transport is not a plain socket.
func (c *Conn) awaitInput(length int) error {
	missingLength := length - len(c.reader.unread)
	if c.reader.encrypted != nil {
		missingLength -= maxTLSBufferedSize
	}
	if c.reader.socket == nil || missingLength <= 0 {
		return nil
	}
	if pool := c.memory.pool.Load(); pool != nil {
		if err := pool.growingBuffers.Wait(c.ctx, 1); err != nil {
			return err
		}
		endGrowth := sync.OnceFunc(func() { pool.growingBuffers.Release(1) })
		defer endGrowth()
		defer time.AfterFunc(growthTimeout, endGrowth).Stop()
		c.adjustReceiveBuffer()
	}
	return c.reader.socket.Read(func(descriptor uintptr) bool { return pollInput(int(descriptor), missingLength) })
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

// adjustReceiveBuffer fixes the size of the receive buffer while the pool is overloaded, and
// afterwards returns it to the kernel's tuning. It ignores errors, which cost only speed.
func (c *Conn) adjustReceiveBuffer() {
	pool := c.memory.pool.Load()
	if pool == nil || c.reader.socket == nil || pool.isOverloaded() == c.memory.isBufferFixed {
		return
	}
	_ = c.reader.socket.Control(func(descriptor uintptr) {
		if c.memory.isBufferFixed {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0)
			c.memory.isBufferFixed = false
		} else {
			c.memory.isBufferFixed = shrinkReceiveBuffer(int(descriptor))
		}
	})
}

// shrinkReceiveBuffer reports whether it has set the buffer to overloadBufferBytes. It leaves
// one with much free space, because the kernel would drop data for which it has offered a window.
func shrinkReceiveBuffer(descriptor int) bool {
	sizeBytes, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	// The first value of SO_MEMINFO is the memory of the received data.
	usedBytes, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO)
	if sizeBytes-usedBytes > max(overloadBufferBytes, sizeBytes/4) {
		return false
	}
	// The kernel doubles the value.
	return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, overloadBufferBytes/2) == nil
}

// getMaxPeerBackoff bounds the peer's retransmission timeout. That is about the time since the loss, which followed the latest data.
func (c *Conn) getMaxPeerBackoff() time.Duration {
	backoff := maxRetransmissionTimeout
	if c.reader.socket != nil {
		_ = c.reader.socket.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				backoff = min(backoff, time.Duration(info.Last_data_recv)*time.Millisecond)
			}
		})
	}
	return backoff
}
