package pathcall

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// idleTimeout ends an unused child, so that an idle mount is one process.
const idleTimeout = 10 * time.Second

var errChildEnded = errors.New("the child process has ended")

// Runner starts and reuses the children, and recognizes their requests. A call can wait for another
// one, so each gets a child of its own. The zero value is ready for use.
type Runner struct {
	// FindOtherPath may be nil. It returns a replacement for a path that does not exist, or that path.
	FindOtherPath func(path string) string
	// childByID holds the *child of each process ID.
	childByID sync.Map

	mutex sync.Mutex
	// idleChildren is a stack, so that the surplus children reach idleTimeout.
	idleChildren []*child
}

type child struct {
	process   *os.Process
	input     io.Writer
	output    io.Reader
	idleTimer *time.Timer
	// callEnd is closed when latestCall, a Call, has returned.
	latestCall atomic.Uint32
	callEnd    atomic.Pointer[chan struct{}]
}

// RunCall returns the syscall.Errno of a failed call.
func (r *Runner) RunCall(ctx context.Context, call Call, path string) error {
	return r.runRequest(ctx, call, path, 0)
}

// LookUpAsUser is LookUp with other credentials. A nil user is that of the process.
func (r *Runner) LookUpAsUser(ctx context.Context, path string, user *syscall.Credential) error {
	started, err := r.startChild(user)
	if err != nil {
		return err
	}
	defer started.killProcess()
	return started.sendRequest(ctx, LookUp, path, 0)
}

// CheckSize returns ERANGE if the size that the kernel has cached for path exceeds limit. It waits for no page.
func (r *Runner) CheckSize(ctx context.Context, path string, limit uint64) error {
	return r.runRequest(ctx, checkSize, path, limit)
}

// CheckAccessTime returns ERANGE unless the atime that the kernel has cached for path has these nanoseconds.
func (r *Runner) CheckAccessTime(ctx context.Context, path string, nanoseconds uint32) error {
	return r.runRequest(ctx, checkAccessTime, path, uint64(nanoseconds))
}

// CheckPageMissing returns EEXIST if the page at offset holds data. It does not wait for the lock of that page.
func (r *Runner) CheckPageMissing(ctx context.Context, path string, offset uint64) error {
	return r.runRequest(ctx, checkPageMissing, path, offset)
}

// IsChild reports whether a FUSE request comes from a call of r.
func (r *Runner) IsChild(threadID uint32) bool {
	_, found := r.childByID.Load(threadID)
	return found
}

// IsRefreshingSize reports whether a FUSE request comes from RefreshSize or ForceSize.
func (r *Runner) IsRefreshingSize(threadID uint32) bool {
	sender, found := r.childByID.Load(threadID)
	return found && slices.Contains([]Call{RefreshSize, ForceSize}, Call(sender.(*child).latestCall.Load()))
}

// WatchCall returns a channel that is closed at the end of the call that has sent a FUSE request. It is nil unless IsChild.
func (r *Runner) WatchCall(threadID uint32) <-chan struct{} {
	if sender, found := r.childByID.Load(threadID); found {
		if callEnd := sender.(*child).callEnd.Load(); callEnd != nil {
			return *callEnd
		}
	}
	return nil
}

func (r *Runner) runRequest(ctx context.Context, call Call, path string, argument uint64) error {
	err := r.runInChild(ctx, call, path, argument)
	if errors.Is(err, syscall.ENOENT) && r.FindOtherPath != nil {
		if otherPath := r.FindOtherPath(path); otherPath != path {
			return r.runInChild(ctx, call, otherPath, argument)
		}
	}
	return err
}

func (r *Runner) runInChild(ctx context.Context, call Call, path string, argument uint64) (err error) {
	for ctx.Err() == nil {
		current := r.takeIdleChild()
		isReused := current != nil
		if !isReused {
			if current, err = r.startChild(nil); err != nil {
				return err
			}
		}
		if err = current.sendRequest(ctx, call, path, argument); ctx.Err() == nil && !errors.Is(err, errChildEnded) {
			r.addIdleChild(current)
			return err
		}
		current.killProcess()
		// A signal to the mount's process group ends the idle children too. Every call is idempotent.
		if !isReused {
			return cmp.Or(ctx.Err(), err)
		}
	}
	return ctx.Err()
}

func (r *Runner) startChild(user *syscall.Credential) (*child, error) {
	// The environment can hold secrets that user may not read.
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{childName}, Env: []string{"GOMAXPROCS=1"}, SysProcAttr: &syscall.SysProcAttr{Credential: user},
	}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	err := errors.Join(inputErr, outputErr)
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start a child process: %w", err)
	}
	processID := uint32(command.Process.Pid)
	started := &child{process: command.Process, input: input, output: output}
	r.childByID.Store(processID, started)
	go func() {
		_ = command.Wait() // It closes the pipes, so sendRequest reports the exit.
		r.childByID.CompareAndDelete(processID, started)
	}()
	return started, nil
}

// takeIdleChild returns nil if there is none.
func (r *Runner) takeIdleChild() *child {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, idle := range slices.Backward(r.idleChildren) {
		if r.idleChildren = slices.Delete(r.idleChildren, index, index+1); idle.idleTimer.Stop() {
			return idle
		}
	}
	return nil
}

func (r *Runner) addIdleChild(idle *child) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	idle.idleTimer = time.AfterFunc(idleTimeout, idle.killProcess)
	r.idleChildren = append(r.idleChildren, idle)
}

func (c *child) killProcess() { _ = c.process.Kill() } // It fails only after the exit.

// sendRequest kills the child if ctx ends.
func (c *child) sendRequest(ctx context.Context, call Call, path string, argument uint64) error {
	defer context.AfterFunc(ctx, c.killProcess)()
	callEnd := make(chan struct{})
	defer close(callEnd)
	c.latestCall.Store(uint32(call))
	c.callEnd.Store(&callEnd)
	request, err := binary.Append(nil, binary.NativeEndian, requestHeader{call, uint32(len(path)), argument})
	if err != nil {
		return err
	}
	var errno [1]byte
	if _, err = c.input.Write(append(request, path...)); err == nil {
		_, err = io.ReadFull(c.output, errno[:])
	}
	switch {
	case err != nil:
		return fmt.Errorf("call %d on %s: %w: %w", call, path, errChildEnded, err)
	case errno[0] != 0:
		return fmt.Errorf("call %d of a child process on %s: %w", call, path, syscall.Errno(errno[0]))
	}
	return nil
}
