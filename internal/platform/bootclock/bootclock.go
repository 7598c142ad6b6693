// Package bootclock reads a clock that no step of the wall clock changes, and that runs while the host is suspended.
package bootclock

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadClock returns the time since the boot of the host.
func ReadClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}
