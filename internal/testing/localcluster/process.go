package localcluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// processRecord is the content of a node's pid file. The kernel reuses a PID,
// but never with the same start time in one boot.
type processRecord struct {
	PID       int    `json:"pid"`
	StartTime string `json:"start_time"`
	BootID    string `json:"boot_id"`
	// FileInode is the inode number of the pid file, so that a copy of a
	// running cluster's directory does not control the original's processes.
	FileInode uint64 `json:"file_inode"`
}

// process is a reference to one process. It holds a pidfd, so a signal can
// never reach a later process with the same PID.
type process struct {
	pid   int
	pidfd int
}

// spawnProcess starts command in its own process group and records it in pidFilePath.
func spawnProcess(command *exec.Cmd, pidFilePath string, isDetached bool, timerSlack time.Duration) error {
	// Linux shares the CPU equally between sessions. With one session for each node,
	// the metadata server and the owner's clients would each get 1/92 of a busy machine.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if isDetached {
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	}
	started := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the thread that forked exits, so
		// that thread is reserved for as long as the child lives.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := startWithTimerSlack(command, timerSlack); err != nil {
			started <- err
			return
		}
		// The PID cannot be reused before Wait.
		err := writePIDFile(pidFilePath, command.Process.Pid)
		if err != nil {
			err = errors.Join(err, command.Process.Kill())
		}
		started <- err
		// The node's log holds the cause of its exit.
		_ = command.Wait()
	}()
	return <-started
}

// startWithTimerSlack starts command from a locked thread, whose timer slack it
// inherits. A slack of 0 is the default.
func startWithTimerSlack(command *exec.Cmd, slack time.Duration) error {
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	return errors.Join(command.Start(), unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0))
}

func writePIDFile(path string, pid int) error {
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	record, err := describeProcess(pid, file)
	if err == nil {
		err = json.NewEncoder(file).Encode(record)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

func describeProcess(pid int, pidFile *os.File) (processRecord, error) {
	var fileStatus unix.Stat_t
	if err := unix.Fstat(int(pidFile.Fd()), &fileStatus); err != nil {
		return processRecord{}, fmt.Errorf("stat %s: %w", pidFile.Name(), err)
	}
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return processRecord{}, err
	}
	_, startTime, err := readTaskStatus(fmt.Sprintf("/proc/%d/stat", pid))
	return processRecord{
		PID: pid, StartTime: startTime, BootID: strings.TrimSpace(string(bootID)), FileInode: fileStatus.Ino,
	}, err
}

// readTaskStatus returns fields 3 and 22 of a proc_pid_stat(5) file.
func readTaskStatus(path string) (state, startTime string, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", "", err
	}
	// Field 2 is the command name in parentheses, which may contain any character.
	const firstFieldNumber, startTimeFieldNumber = 3, 22
	fields := strings.Fields(string(content[bytes.LastIndexByte(content, ')')+1:]))
	if len(fields) <= startTimeFieldNumber-firstFieldNumber {
		return "", "", fmt.Errorf("%s has no field %d", path, startTimeFieldNumber)
	}
	return fields[0], fields[startTimeFieldNumber-firstFieldNumber], nil
}

func isTaskGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) }

// openProcess returns the live process that pidFilePath records, or ErrNotRunning.
func openProcess(pidFilePath string) (*process, error) {
	file, err := os.Open(pidFilePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotRunning
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var recorded processRecord
	if json.NewDecoder(file).Decode(&recorded) != nil {
		// Pid files are not synced, so a power failure can leave an empty one.
		return nil, ErrNotRunning
	}
	pidfd, err := unix.PidfdOpen(recorded.PID, 0)
	if isTaskGone(err) || errors.Is(err, unix.EINVAL) { // EINVAL: the PID now names a thread.
		return nil, ErrNotRunning
	}
	if err != nil {
		return nil, fmt.Errorf("pidfd_open of PID %d: %w", recorded.PID, err)
	}
	opened := &process{pid: recorded.PID, pidfd: pidfd}
	actual, err := describeProcess(recorded.PID, file)
	if isTaskGone(err) || err == nil && (actual != recorded || opened.waitForExit(0)) {
		err = ErrNotRunning
	}
	if err != nil {
		opened.close()
		return nil, err
	}
	return opened, nil
}

func (p *process) close() { unix.Close(p.pidfd) }

// sendSignal succeeds without effect if the process has exited.
func (p *process) sendSignal(signal unix.Signal) error {
	if err := unix.PidfdSendSignal(p.pidfd, signal, nil, 0); err != nil && !isTaskGone(err) {
		return fmt.Errorf("send %s to PID %d: %w", unix.SignalName(signal), p.pid, err)
	}
	return nil
}

// waitForExit reports whether every thread exited within timeout. The process
// then holds no port and no file lock.
func (p *process) waitForExit(timeout time.Duration) bool {
	deadline := time.Now().Add(timeout)
	for {
		remaining := unix.NsecToTimespec(max(time.Until(deadline), 0).Nanoseconds())
		readyCount, err := unix.Ppoll([]unix.PollFd{{Fd: int32(p.pidfd), Events: unix.POLLIN}}, &remaining, nil)
		if !errors.Is(err, unix.EINTR) {
			return readyCount > 0
		}
	}
}

// kill sends SIGKILL and waits for the exit.
func (p *process) kill() error {
	if err := p.sendSignal(unix.SIGKILL); err != nil {
		return err
	}
	if !p.waitForExit(signalTimeout) {
		return fmt.Errorf("PID %d has not exited %s after SIGKILL", p.pid, signalTimeout)
	}
	return nil
}

// terminate sends SIGTERM, and kills the process if it has not exited after timeout.
func (p *process) terminate(timeout time.Duration) error {
	if err := p.sendSignal(unix.SIGTERM); err != nil {
		return err
	}
	if p.waitForExit(timeout) {
		return nil
	}
	return p.kill()
}

// pause sends SIGSTOP and waits until no thread runs.
func (p *process) pause() error {
	if err := p.sendSignal(unix.SIGSTOP); err != nil {
		return err
	}
	for deadline := time.Now().Add(signalTimeout); !p.isPaused(); {
		if p.waitForExit(time.Millisecond) {
			return ErrNotRunning
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("PID %d has not stopped %s after SIGSTOP", p.pid, signalTimeout)
		}
	}
	return nil
}

// isPaused reports whether a signal has stopped every thread.
func (p *process) isPaused() bool {
	taskDirectory := fmt.Sprintf("/proc/%d/task/", p.pid)
	tasks, err := os.ReadDir(taskDirectory)
	if err != nil {
		return false
	}
	for _, task := range tasks {
		if state, _, err := readTaskStatus(taskDirectory + task.Name() + "/stat"); err != nil || state != "T" && (state != "D" || !isInFUSENotification(taskDirectory+task.Name())) {
			return false
		}
	}
	return true
}

// isInFUSENotification reports whether a thread is blocked in a write to /dev/fuse. It can be waiting
// for a page that its stopped process must fill, and stops before it returns to user space.
func isInFUSENotification(taskPath string) bool {
	call, _ := os.ReadFile(taskPath + "/syscall") // After an error, Sscan fails.
	var number, descriptor int
	if _, err := fmt.Sscan(string(call), &number, &descriptor); err != nil || number != unix.SYS_WRITEV {
		return false
	}
	target, err := os.Readlink(fmt.Sprintf("%s/fd/%d", taskPath, descriptor))
	return err == nil && target == "/dev/fuse"
}

// findOwnExecutable returns a path that executes this process's binary, even if
// its file has been removed or replaced.
func findOwnExecutable() string {
	const procPath = "/proc/self/exe"
	path, pathError := os.Executable()
	pathInfo, statError := os.Stat(path)
	procInfo, procError := os.Stat(procPath)
	if errors.Join(pathError, statError, procError) == nil && os.SameFile(pathInfo, procInfo) {
		return path
	}
	return procPath
}
