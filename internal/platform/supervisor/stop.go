package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

const exitPollInterval = 20 * time.Millisecond

// StopLockHolder sends SIGTERM to the process that has an fcntl lock on lockPath, and waits for its exit.
func StopLockHolder(ctx context.Context, lockPath string) error {
	file, err := os.Open(lockPath)
	if err != nil {
		return err
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil {
		return fmt.Errorf("query the lock on %s: %w", lockPath, err)
	}
	// The PID is 0 for a process in another namespace.
	if lock.Type == syscall.F_UNLCK || lock.Pid <= 0 {
		return fmt.Errorf("no process holds %s", lockPath)
	}
	process, err := os.FindProcess(int(lock.Pid))
	if err == nil {
		err = process.Signal(syscall.SIGTERM)
	}
	for err == nil {
		time.Sleep(exitPollInterval)
		err = errors.Join(context.Cause(ctx), process.Signal(syscall.Signal(0)))
	}
	if errors.Is(err, os.ErrProcessDone) {
		return nil
	}
	return fmt.Errorf("process %d: %w", lock.Pid, err)
}
