// Package watchdog makes the kernel kill a process that no longer runs, which closes its connections.
// Linux's NFS client otherwise waits forever for a call that no recall can cancel.
package watchdog

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	minimumTimeout   = time.Second
	resetsPerTimeout = 10
)

// signalEvent is struct sigevent. Its zero notification type is SIGEV_SIGNAL.
type signalEvent struct {
	_      uintptr
	signal int32
	_      [56]byte
}

// Start makes the kernel send SIGKILL once this process has not run for timeout.
// Unlike the watchdog of a service manager, it covers each child process of a service.
func Start(timeout time.Duration) error {
	if timeout < minimumTimeout {
		return fmt.Errorf("timeout %v, expected at least %v", timeout, minimumTimeout)
	}
	event := signalEvent{signal: int32(unix.SIGKILL)}
	var timerID int32
	if _, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timerID))); errno != 0 {
		return fmt.Errorf("timer_create: %w", errno)
	}
	go func() {
		for range time.Tick(timeout / resetsPerTimeout) {
			_ = resetTimer(timerID, timeout) // Start returns the result for the same arguments.
		}
	}()
	return resetTimer(timerID, timeout)
}

func resetTimer(timerID int32, timeout time.Duration) error {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(timeout.Nanoseconds())}
	if _, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(timerID), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		return fmt.Errorf("timer_settime: %w", errno)
	}
	return nil
}
