package fusedevice

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// deadlineTimer makes the kernel refuse a reply after a deadline. A check of the clock would not
// do, because the process can be stopped between that check and the write.
//
// An asynchronous poll (io_submit(2)) waits for a timer. When the timer expires, its interrupt stores
// the poll's event in this process's memory, even if the process is stopped. A reply takes the error
// field of its header from that memory: 0 before the deadline, and an invalid value after it.
type deadlineTimer struct {
	mutex      sync.Mutex
	descriptor int
	// ring is nil unless the timer is open.
	ring     *aioRing
	deadline time.Duration
	// errorField is the memory that the latest poll sets.
	errorField          *atomic.Int32
	errorFieldByRequest map[uint64][]byte
}

// aioRing is the kernel's struct aio_ring, which its events follow.
type aioRing struct {
	_, eventCount uint32
	head, tail    atomic.Uint32
	_             [4]uint32
}

// aioEvent is struct io_event.
type aioEvent struct {
	dataHalf atomic.Int32
	_        [7]uint32
}

// aioControlBlock is struct iocb.
type aioControlBlock struct {
	dataHalves [2]int32
	_          uint64
	opcode, _  uint16
	descriptor uint32
	pollEvents uint64
	_          [4]uint64
}

const (
	aioPollOpcode = 5
	// invalidErrorField is positive, which no error of a reply is.
	invalidErrorField = 1
)

// EnableReplyDeadlines must succeed before SetReplyDeadline is used.
func (c *Connection) EnableReplyDeadlines() (err error) {
	t := &c.deadlines
	if t.descriptor, err = unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC); err != nil {
		return os.NewSyscallError("timerfd_create", err)
	}
	if _, _, errno := syscall.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&t.ring)), 0); errno != 0 {
		return errors.Join(os.NewSyscallError("io_setup", errno), unix.Close(t.descriptor))
	}
	t.errorFieldByRequest = make(map[uint64][]byte)
	return nil
}

// SetReplyDeadline sets the timeouts in the reply to a LOOKUP, GETATTR or READDIRPLUS to 0 unless the
// kernel gets it before deadline, a time of CLOCK_BOOTTIME. It also extends the earlier deadlines that
// have not passed yet.
func (c *Connection) SetReplyDeadline(requestID uint64, deadline time.Duration) {
	t := &c.deadlines
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ring == nil {
		return
	}
	if deadline > t.deadline {
		t.deadline = deadline
		if err := t.startTimer(); err != nil {
			c.logger.Printf("the kernel caches nothing from request %d: %v", requestID, err)
			t.errorField = new(atomic.Int32)
			t.errorField.Store(invalidErrorField)
		}
	}
	t.errorFieldByRequest[requestID] = unsafe.Slice((*byte)(unsafe.Pointer(t.errorField)), unsafe.Sizeof(int32(0)))
}

// startTimer requires the mutex.
func (t *deadlineTimer) startTimer() error {
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(t.deadline.Nanoseconds())}
	if err := unix.TimerfdSettime(t.descriptor, unix.TFD_TIMER_ABSTIME, &expiry, nil); err != nil {
		return os.NewSyscallError("timerfd_settime", err)
	}
	if t.errorField != nil && t.errorField.Load() == 0 {
		return nil
	}
	// The next event has its own memory, so a reply whose deadline has passed stays invalid.
	index := t.ring.tail.Load()
	t.ring.head.Store(index)
	events := unsafe.Slice((*aioEvent)(unsafe.Add(unsafe.Pointer(t.ring), unsafe.Sizeof(aioRing{}))), t.ring.eventCount)
	t.errorField = &events[index].dataHalf
	t.errorField.Store(0)
	poll := &aioControlBlock{
		dataHalves: [2]int32{invalidErrorField, invalidErrorField},
		opcode:     aioPollOpcode,
		descriptor: uint32(t.descriptor),
		pollEvents: unix.POLLIN,
	}
	if _, _, errno := syscall.Syscall(unix.SYS_IO_SUBMIT, uintptr(unsafe.Pointer(t.ring)), 1, uintptr(unsafe.Pointer(&poll))); errno != 0 {
		return os.NewSyscallError("io_submit", errno)
	}
	return nil
}

// takeErrorField returns nil if the reply to current has no deadline.
func (t *deadlineTimer) takeErrorField(current request) []byte {
	if !current.mayGetTimeouts() {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	errorField := t.errorFieldByRequest[current.getID()]
	delete(t.errorFieldByRequest, current.getID())
	return errorField
}

// close may run during a write. That write then fails, because only the kernel reads its error field.
func (t *deadlineTimer) close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ring == nil {
		return nil
	}
	_, _, _ = syscall.Syscall(unix.SYS_IO_DESTROY, uintptr(unsafe.Pointer(t.ring)), 0, 0) // It fails only for an unknown ring.
	t.ring = nil
	t.errorField = nil
	clear(t.errorFieldByRequest)
	return unix.Close(t.descriptor)
}
