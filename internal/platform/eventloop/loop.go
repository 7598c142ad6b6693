// Package eventloop reads many mostly idle sockets from a few goroutines.
//
// Waking one goroutine for each message costs a pass through the scheduler, a stack that is no
// longer in the CPU's cache, and a second read that finds nothing. A loop saves all three.
package eventloop

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 256
	endEvents     = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// loop is an edge-triggered epoll instance and its goroutine. Both last as long as the process.
// The goroutine waits in the runtime's poller, so it occupies no thread while it is idle.
type loop struct {
	descriptor int
	events     [maxEventCount]unix.EpollEvent
	ready      [maxEventCount]*Conn

	mutex            sync.Mutex
	connByDescriptor []*Conn
}

var (
	loopsMutex sync.Mutex
	// Half of the threads remain for the goroutines that the loops wake.
	loops         = make([]*loop, (runtime.GOMAXPROCS(0)+1)/2)
	nextLoopIndex int
)

// selectLoop returns the loops in turn, and starts each at its first use.
func selectLoop() (*loop, error) {
	loopsMutex.Lock()
	defer loopsMutex.Unlock()
	nextLoopIndex = (nextLoopIndex + 1) % len(loops)
	var err error
	if loops[nextLoopIndex] == nil {
		loops[nextLoopIndex], err = startLoop()
	}
	return loops[nextLoopIndex], err
}

func startLoop() (*loop, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// The runtime polls only a non-blocking file. Neither call fails on a valid descriptor.
	_ = unix.SetNonblock(descriptor, true)
	file := os.NewFile(uintptr(descriptor), "epoll")
	poller, _ := file.SyscallConn()
	if err := file.SetDeadline(time.Time{}); err != nil {
		return nil, errors.Join(fmt.Errorf("add an event loop to the runtime's poller: %w", err), file.Close())
	}
	l := &loop{descriptor: descriptor}
	go func() { panic(fmt.Sprintf("eventloop: wait for events: %v", poller.Read(l.dispatchEvents))) }()
	return l, nil
}

// dispatchEvents returns false, to be called again once there are new events.
func (l *loop) dispatchEvents(descriptor uintptr) bool {
	for {
		// With a timeout of zero, the call neither blocks nor is interrupted.
		count, _, errno := syscall.RawSyscall6(syscall.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&l.events)), maxEventCount, 0, 0, 0)
		if errno != 0 {
			panic(fmt.Sprintf("eventloop: epoll_pwait: %v", errno))
		}
		l.mutex.Lock()
		for index, event := range l.events[:count] {
			l.ready[index] = l.connByDescriptor[event.Fd]
		}
		l.mutex.Unlock()
		// An event may belong to an earlier socket with the same descriptor. It then causes a read that finds nothing.
		for index, c := range l.ready[:count] {
			if c != nil {
				c.handleEvents(l.events[index].Events)
			}
		}
		clear(l.ready[:count])
		if count < maxEventCount {
			return false
		}
		runtime.Gosched()
	}
}

// setConn directs the events of descriptor to c, which may be nil.
func (l *loop) setConn(descriptor int, c *Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if missingCount := descriptor + 1 - len(l.connByDescriptor); missingCount > 0 {
		l.connByDescriptor = append(l.connByDescriptor, make([]*Conn, missingCount)...)
	}
	l.connByDescriptor[descriptor] = c
}
