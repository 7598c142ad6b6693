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

	"github.com/hanwen/go-fuse/v2/fuse"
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
	// tickCount is the processor time, in hundredths of a second. userTickCount is its part in user space.
	tickCount, userTickCount uint64
	readAt                   time.Time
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
	progress.tickCount, progress.userTickCount = userTickCount+systemTickCount, userTickCount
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

// hasRunInUserSpace needs more than one tick, because the kernel estimates the user time from samples.
func (p threadProgress) hasRunInUserSpace(first threadProgress) bool {
	return first.state != "" && p.userTickCount > first.userTickCount+consumptionTickCount
}

// watchedReply is a reply that its caller applies at some time after it has woken.
type watchedReply struct {
	threadID uint32
	// sent is closed once the reply has woken the thread. getFirstProgress requires that.
	sent             <-chan struct{}
	getFirstProgress func() threadProgress
	// childCallEnd is nil unless the thread is a child, whose state can be that of its next call.
	childCallEnd <-chan struct{}
}

func (fs *fileSystem) watchReply(header *fuse.InHeader) *watchedReply {
	reply := &watchedReply{threadID: header.Pid, sent: fs.connection.WatchReply(header.Unique), childCallEnd: fs.pathCalls.WatchCall(header.Pid)}
	reply.getFirstProgress = sync.OnceValue(reply.readProgress)
	return reply
}

func (r *watchedReply) readProgress() threadProgress {
	if isClosed(r.childCallEnd) {
		return threadProgress{state: "X", readAt: time.Now()}
	}
	return readThreadProgress(r.threadID)
}

// hasSleptOrFinished reports whether the thread has updated the inode's size and link count, which it does without sleeping.
func (r *watchedReply) hasSleptOrFinished() bool {
	if !isClosed(r.sent) {
		return false
	}
	progress := r.readProgress()
	return progress.state == "D" || progress.hasConsumedReply(r.getFirstProgress())
}

// hasUpdatedSize is hasSleptOrFinished, except that a sent reply must suffice without /proc.
func (r *watchedReply) hasUpdatedSize() bool {
	return r.hasSleptOrFinished() || isClosed(r.sent) && r.readProgress().state == ""
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// hasOwnProc reports whether /proc belongs to the mount's PID namespace, whose thread IDs FUSE requests have.
var hasOwnProc = sync.OnceValue(func() bool {
	ownID, err := os.Readlink("/proc/self")
	return err == nil && ownID == strconv.Itoa(os.Getpid())
})
