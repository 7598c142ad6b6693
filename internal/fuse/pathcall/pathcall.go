// Package pathcall makes a system call on the process's own FUSE mount. It uses a child process, because
// a thread that waits for its own mount would keep the process from exiting after SIGKILL.
//
// The child is the running program, so it needs no other file. It exits during its initialization.
package pathcall

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Call selects what the child does with its path.
type Call string

// The calls.
const (
	// LookUp walks the path.
	LookUp Call = "look-up"
	// RefreshSize requests the attributes until the kernel has taken a size that is not too large.
	RefreshSize Call = "refresh-size"
	// SendSetAttr sends an empty SETATTR, under the inode's lock.
	SendSetAttr Call = "send-setattr"
	// ForceSize is RefreshSize and then, on a writable mount, SendSetAttr.
	ForceSize       Call = "force-size"
	checkSize       Call = "check-size"
	checkAccessTime Call = "check-access-time"
)

const (
	childName = "mirrorfs-path-call"
	// maxWalkCount bounds the walks that fail to move a dentry.
	maxWalkCount = 100
	// maxRefreshCount bounds the replies that the kernel ignores.
	maxRefreshCount = 100
)

// During init, the thread ID is the process ID.
func init() {
	if len(os.Args) >= 3 && os.Args[0] == childName {
		errno, _ := errors.AsType[syscall.Errno](makeCall(Call(os.Args[1]), os.Args[2], os.Args[3:]))
		syscall.Exit(int(errno))
	}
}

func makeCall(call Call, path string, arguments []string) error {
	flags := unix.O_PATH
	if call == LookUp {
		flags |= unix.O_NOFOLLOW
	}
	descriptor, err := unix.Open(path, flags, 0)
	for attempt := 1; errors.Is(err, unix.ESTALE) && attempt < maxWalkCount; attempt++ {
		descriptor, err = unix.Open(path, flags, 0)
	}
	if err != nil || call == LookUp {
		return err
	}
	if call == checkSize || call == checkAccessTime {
		return checkCachedAttribute(call, descriptor, arguments[0])
	}
	var refreshErr error
	if call != SendSetAttr {
		refreshErr = refreshSize(descriptor)
	}
	if call != RefreshSize {
		if err := unix.Fchownat(descriptor, "", -1, -1, unix.AT_EMPTY_PATH); !errors.Is(err, unix.EROFS) {
			return err
		}
	}
	return refreshErr
}

func checkCachedAttribute(call Call, descriptor int, argument string) error {
	var cached unix.Statx_t
	if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE|unix.STATX_ATIME, &cached); err != nil {
		return err
	}
	expected, err := strconv.ParseUint(argument, 10, 64)
	if err != nil || call == checkSize && cached.Size > expected || call == checkAccessTime && uint64(cached.Atime.Nsec) != expected {
		return syscall.ERANGE
	}
	return nil
}

func refreshSize(descriptor int) error {
	for range maxRefreshCount {
		var replied, cached unix.Statx_t
		err := errors.Join(unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_SIZE, &replied),
			unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached))
		if err != nil || cached.Size <= replied.Size {
			return err
		}
	}
	return syscall.EAGAIN
}

// Runner starts the children, and recognizes their requests. The zero value is ready for use.
type Runner struct {
	// startMutex is held until a new child is in childIDs.
	startMutex sync.RWMutex
	childIDs   sync.Map
}

// RunCall returns the syscall.Errno of a failed call. A nil user is that of the process.
func (r *Runner) RunCall(ctx context.Context, call Call, path string, user *syscall.Credential, arguments ...string) error {
	child := exec.CommandContext(ctx, "/proc/self/exe", append([]string{string(call), path}, arguments...)...)
	child.Args[0], child.SysProcAttr = childName, &syscall.SysProcAttr{Credential: user}
	// The environment can hold secrets that user may not read.
	child.Env = []string{"GOMAXPROCS=1"}
	r.startMutex.Lock()
	err := child.Start()
	if err == nil {
		r.childIDs.Store(uint32(child.Process.Pid), child)
		defer r.childIDs.CompareAndDelete(uint32(child.Process.Pid), child)
	}
	r.startMutex.Unlock()
	if err == nil {
		err = child.Wait()
	}
	if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited && failure.ExitCode() > 0 {
		err = syscall.Errno(failure.ExitCode())
	}
	if err != nil {
		return fmt.Errorf("child process for %s %s: %w", call, path, err)
	}
	return nil
}

// CheckSize returns ERANGE if the size that the kernel has cached for path exceeds limit. It waits for no page.
func (r *Runner) CheckSize(ctx context.Context, path string, limit uint64) error {
	return r.RunCall(ctx, checkSize, path, nil, strconv.FormatUint(limit, 10))
}

// CheckAccessTime returns ERANGE unless the atime that the kernel has cached for path has these nanoseconds.
func (r *Runner) CheckAccessTime(ctx context.Context, path string, nanoseconds uint32) error {
	return r.RunCall(ctx, checkAccessTime, path, nil, strconv.FormatUint(uint64(nanoseconds), 10))
}

// IsChild reports whether a FUSE request comes from RunCall.
func (r *Runner) IsChild(threadID uint32) bool {
	r.startMutex.RLock()
	defer r.startMutex.RUnlock()
	_, found := r.childIDs.Load(threadID)
	return found
}
