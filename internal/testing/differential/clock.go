package differential

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// stepClock converts a timestamp to the step that set it. Two file systems that
// agree on the step of each mtime also agree on the order of all mtimes.
type stepClock struct {
	startNanoseconds []int64
}

// beginStep waits until the kernel's coarse clock, from which a local file
// system takes its timestamps, has passed the end of the previous step.
func (c *stepClock) beginStep() {
	start := time.Now().UnixNano()
	c.startNanoseconds = append(c.startNanoseconds, start)
	for coarse := new(unix.Timespec); unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, coarse) == nil && coarse.Nano() < start; {
		time.Sleep(time.Millisecond)
	}
}

// findStep returns the index of the step during which timestamp was the present, or -1 for an earlier time.
func (c *stepClock) findStep(timestamp unix.Timespec) int {
	laterIndex, _ := slices.BinarySearch(c.startNanoseconds, timestamp.Nano()+1)
	return laterIndex - 1
}
