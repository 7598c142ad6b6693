// Package supervisor runs child processes that fail independently. A data server
// has one for each disk, because a disk error is fatal to the process that meets it.
package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	restartDelay = time.Second
	// maxNotReadyDelay limits the delay, which doubles so that a removed disk does not flood the log.
	maxNotReadyDelay = 16 * time.Second
	// A child that fails maxFailureCount times, with runs shorter than stableDuration, stays
	// stopped. A failing disk then becomes dead to the metadata server, and does not flap.
	maxFailureCount = 3
	stableDuration  = time.Hour
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout = 30 * time.Second
)

// ErrNotReady means that a child lacked something that can be late, such as its address or its disk, and has served
// nothing. It then exits with NotReadyExitCode, which counts as no failure: a server that never starts cannot flap.
var ErrNotReady = errors.New("not ready")

// NotReadyExitCode is EX_TEMPFAIL of sysexits.h.
const NotReadyExitCode = 75

// ErrAllStopped means that every child has reached its failure limit.
var ErrAllStopped = errors.New("every process has failed repeatedly")

// Supervisor runs one executable with several argument lists.
type Supervisor struct {
	executable string
	logger     *slog.Logger
	children   []*child
	// stoppedCount is the number of children that have failed and wait for Reload.
	stoppedCount atomic.Int32
}

type child struct {
	name      string
	arguments []string
	reloads   chan struct{}
}

// New returns a Supervisor without children.
func New(executable string, logger *slog.Logger) *Supervisor {
	return &Supervisor{executable: executable, logger: logger}
}

// AddChild must precede Run and Reload.
func (s *Supervisor) AddChild(name string, arguments []string) {
	s.children = append(s.children, &child{name: name, arguments: arguments, reloads: make(chan struct{}, 1)})
}

// Reload sends SIGHUP to each running child, and starts each stopped one.
func (s *Supervisor) Reload() {
	for _, c := range s.children {
		select {
		case c.reloads <- struct{}{}:
		default:
		}
	}
}

// Run returns ErrAllStopped or the cause of the end of ctx, once every child has exited.
func (s *Supervisor) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var tasks sync.WaitGroup
	for _, c := range s.children {
		tasks.Go(func() { s.superviseChild(ctx, c, cancel) })
	}
	tasks.Wait()
	return context.Cause(ctx)
}

func (s *Supervisor) superviseChild(ctx context.Context, c *child, fail func(error)) {
	// The kernel sends Pdeathsig when the thread that started the child exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	notReadyDelay := restartDelay
	for failureCount := 0; ctx.Err() == nil; {
		startTime := time.Now()
		err := s.runChild(ctx, c)
		if ctx.Err() != nil {
			return
		}
		if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.ExitCode() == NotReadyExitCode {
			s.logger.Warn("process is not ready and will be restarted", "name", c.name, "delay", notReadyDelay)
			delayCtx, cancel := context.WithTimeout(ctx, notReadyDelay)
			c.awaitReload(delayCtx)
			cancel()
			notReadyDelay = min(2*notReadyDelay, maxNotReadyDelay)
			continue
		}
		notReadyDelay = restartDelay
		if err == nil {
			s.logger.Info("process was stopped, and starts again after SIGHUP", "name", c.name)
			c.awaitReload(ctx)
			continue
		}
		if failureCount++; time.Since(startTime) > stableDuration {
			failureCount = 1
		}
		if failureCount < maxFailureCount {
			s.logger.Warn("process exited and will be restarted", "name", c.name, "error", err)
			contexttime.Sleep(ctx, restartDelay)
			continue
		}
		s.logger.Error("process stays stopped until SIGHUP", "name", c.name, "failure_count", failureCount, "error", err)
		if int(s.stoppedCount.Add(1)) == len(s.children) {
			fail(ErrAllStopped)
		}
		c.awaitReload(ctx)
		s.stoppedCount.Add(-1)
		failureCount = 0
	}
}

func (c *child) awaitReload(ctx context.Context) {
	select {
	case <-c.reloads:
	case <-ctx.Done():
	}
}

func (s *Supervisor) runChild(ctx context.Context, c *child) error {
	command := exec.CommandContext(ctx, s.executable, c.arguments...)
	command.Args[0] = os.Args[0]
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	// In its own group, a child gets a terminal's SIGINT only as this one SIGTERM.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = stopTimeout
	if err := command.Start(); err != nil {
		return err
	}
	s.logger.Info("process started", "name", c.name, "pid", command.Process.Pid)
	result := make(chan error, 1)
	go func() { result <- command.Wait() }()
	for {
		select {
		case <-c.reloads:
			_ = command.Process.Signal(syscall.SIGHUP) // It fails only after an exit, which result reports.
		case err := <-result:
			return err
		}
	}
}
