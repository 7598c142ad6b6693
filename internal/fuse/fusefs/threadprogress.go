package fusefs

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// A growth by more than consumptionTickCount, of two rounded times, takes 10 ms of processor time. No reply needs as much.
	consumptionTickCount = 2
	// maxUninterruptibleDuration bounds the wait for a thread that is frozen, or hangs in another file
	// system. While it consumes a reply, a thread can only sleep for memory or for an inode's eviction.
	maxUninterruptibleDuration = 5 * time.Second
)

// threadProgress shows whether a thread that a reply has woken is done with that reply.
type threadProgress struct {
	// state is the letter in /proc/ID/stat, or "" if it is unknown.
	state string
	// tickCount is the processor time, in hundredths of a second.
	tickCount uint64
	readAt    time.Time
}

func readThreadProgress(threadID uint32) threadProgress {
	const stateIndex, userTimeIndex, systemTimeIndex = 0, 11, 12
	progress := threadProgress{readAt: time.Now()}
	// /proc/ID/stat would have the processor time of the whole process.
	fields := splitThreadStat(readThreadFile(threadID, fmt.Sprintf("task/%d/stat", threadID)))
	if len(fields) <= systemTimeIndex {
		if errors.Is(syscall.Kill(int(threadID), 0), syscall.ESRCH) {
			progress.state = "X"
		}
		return progress
	}
	progress.state = fields[stateIndex]
	userTickCount, _ := strconv.ParseUint(fields[userTimeIndex], 10, 64)
	systemTickCount, _ := strconv.ParseUint(fields[systemTimeIndex], 10, 64)
	progress.tickCount = userTickCount + systemTickCount
	return progress
}

// isAtRest reports whether the thread sleeps interruptibly, is stopped or has exited.
func (p threadProgress) isAtRest() bool { return strings.ContainsAny(p.state, "SITtZX") }

// hasConsumedReply takes the first reading after the reply.
func (p threadProgress) hasConsumedReply(first threadProgress) bool {
	return p.isAtRest() ||
		(first.state != "" && p.tickCount > first.tickCount+consumptionTickCount) ||
		(p.state != "R" && p.readAt.Sub(first.readAt) > maxUninterruptibleDuration)
}

// checkProcNamespace returns nil if /proc uses the thread IDs that FUSE requests have.
var checkProcNamespace = sync.OnceValue(func() error {
	ownID, err := os.Readlink("/proc/self")
	if err == nil && ownID != strconv.Itoa(os.Getpid()) {
		return fmt.Errorf("/proc belongs to another PID namespace: /proc/self is %s, expected %d", ownID, os.Getpid())
	}
	return err
})

// checkThreadsVisible returns nil if /proc shows all threads of the mount's PID namespace.
func checkThreadsVisible() error {
	_, err := os.ReadFile("/proc/1/stat")
	return errors.Join(checkProcNamespace(), err)
}
