package fusefs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
)

// A WRITE has the flags of its descriptor, but not RWF_APPEND or RWF_NOAPPEND. For an append, its
// offset is the size that the kernel knows. Where the difference matters, the mount
// therefore reads the caller's system call from /proc; see journal/fuse-correctness.md.

const (
	// blockTimeout bounds the wait for a caller that was preempted after it sent its request.
	blockTimeout      = time.Second
	blockPollInterval = 10 * time.Microsecond
)

// writeOrAppend passes data to the client, and returns its offset in the file. It requires node.writeLock.
func (f *openFile) writeOrAppend(ctx context.Context, in *fuse.WriteIn, data []byte) (offset uint64, count int, err error) {
	n := f.node
	isAppend := in.Flags&syscall.O_APPEND != 0
	if isAppend || in.Offset >= n.pages.getSizes().minAppendOffset {
		// At the end of the file, both modes have the same effect.
		count, err = f.file.WriteAtEndContext(ctx, data, in.Offset, isAppend)
		if !errors.Is(err, client.ErrNotAtEnd) {
			return in.Offset, count, err
		}
		call := readSystemCall(in.Pid)
		isAppend = call.isAppend(isAppend)
		if isAppend && call.isSecondPart(in, len(data)) {
			// After an error the kernel returns the count of the first part, so the caller sees the split.
			count, err = f.file.WriteAtEndContext(ctx, data, n.lastWriteEnd, true)
			return n.lastWriteEnd, count, err
		}
	}
	if isAppend {
		return f.file.AppendContext(ctx, data)
	}
	count, err = f.file.WriteAtContext(ctx, data, int64(in.Offset))
	return in.Offset, count, err
}

// systemCall is the call in which a thread is blocked.
type systemCall struct {
	// number is -1 if the call is unknown.
	number    int
	arguments [6]uint64
}

// readSystemCall returns the system call that sent a thread's request. That needs the right to trace the thread.
func readSystemCall(threadID uint32) systemCall {
	line := readThreadFile(threadID, "syscall")
	for start := time.Now(); line == "running\n" && time.Since(start) < blockTimeout; line = readThreadFile(threadID, "syscall") {
		// time.Sleep would take a millisecond in an idle process. EINTR only shortens the interval.
		_ = unix.Nanosleep(new(unix.NsecToTimespec(blockPollInterval.Nanoseconds())), nil)
	}
	var call systemCall
	fields := []any{&call.number}
	for index := range call.arguments {
		fields = append(fields, &call.arguments[index])
	}
	if _, err := fmt.Sscan(line, fields...); err != nil {
		return systemCall{number: -1}
	}
	return call
}

// isAppend applies the flags of pwritev2 to hasAppendFlag, which is the descriptor's O_APPEND.
func (c systemCall) isAppend(hasAppendFlag bool) bool {
	if c.number != unix.SYS_PWRITEV2 {
		return hasAppendFlag
	}
	flags := c.arguments[5]
	return flags&unix.RWF_APPEND != 0 || hasAppendFlag && flags&unix.RWF_NOAPPEND == 0
}

// isSecondPart reports whether in, with byteCount bytes, continues a write(2) that would fit
// in one request. Through the page cache, the kernel ends a request at an incomplete page.
func (c systemCall) isSecondPart(in *fuse.WriteIn, byteCount int) bool {
	pageSize := uint64(os.Getpagesize())
	totalCount := c.arguments[2]
	return c.number == unix.SYS_WRITE && !bypassesPageCache(in) && in.Offset%pageSize == 0 &&
		uint64(byteCount) < totalCount && totalCount <= maxRequestSize-pageSize
}
