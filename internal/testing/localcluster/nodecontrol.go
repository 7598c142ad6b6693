package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/mountpoint"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/activation"
)

var (
	// ErrNotRunning means that a node has no live process.
	ErrNotRunning = errors.New("not running")
	// ErrAlreadyRunning means that a node has a live process, which may be paused.
	ErrAlreadyRunning = errors.New("already running")
)

const (
	// signalTimeout limits the wait for SIGKILL or SIGSTOP to take effect.
	signalTimeout = time.Minute
	// startTimeout limits the wait for a new process to listen or to mount.
	startTimeout = time.Minute
	dialTimeout  = time.Second
	// exitLogLineCount is how much of a log the error for an unexpected exit includes.
	exitLogLineCount = 10
)

// NodeState is the state of a node's process.
type NodeState string

const (
	// NodeStopped means that the node has no live process.
	NodeStopped NodeState = "stopped"
	// NodeRunning means that the node's process is alive and not paused.
	NodeRunning NodeState = "running"
	// NodePaused means that SIGSTOP has stopped the node's process.
	NodePaused NodeState = "paused"
)

// NodeStatus describes a node's process. PID is zero if the node is stopped.
type NodeStatus struct {
	State NodeState `json:"state"`
	PID   int       `json:"pid,omitempty"`
}

// GetNodeStatus returns the state of the named node's process.
func (c *Cluster) GetNodeStatus(name string) (NodeStatus, error) {
	status := NodeStatus{State: NodeStopped}
	err := c.applyToProcess(name, func(nodeProcess *process) error {
		status = NodeStatus{State: NodeRunning, PID: nodeProcess.pid}
		if nodeProcess.isPaused() {
			status.State = NodePaused
		}
		return nil
	})
	return status, ignoreError(err, ErrNotRunning)
}

// KillNode sends SIGKILL to the named node and returns once its process has
// exited. A killed mount stays in the mount table, so that writes below its
// mount point fail instead of reaching the local disk.
func (c *Cluster) KillNode(name string) error {
	node, err := c.GetNode(name)
	if err != nil {
		return err
	}
	return c.applyToProcess(name, func(nodeProcess *process) error { return killNodeProcess(node, nodeProcess) })
}

// PauseNode sends SIGSTOP to the named node and returns once all its threads have stopped.
func (c *Cluster) PauseNode(name string) error { return c.applyToProcess(name, (*process).pause) }

// ResumeNode sends SIGCONT to the named node.
func (c *Cluster) ResumeNode(name string) error {
	return c.applyToProcess(name, func(nodeProcess *process) error { return nodeProcess.sendSignal(unix.SIGCONT) })
}

func (c *Cluster) applyToProcess(name string, apply func(*process) error) error {
	if _, err := c.GetNode(name); err != nil {
		return err
	}
	nodeProcess, err := openProcess(c.getPIDFilePath(name))
	if err == nil {
		err = apply(nodeProcess)
		nodeProcess.close()
	}
	if err != nil {
		return fmt.Errorf("node %s: %w", name, err)
	}
	return nil
}

func (c *Cluster) getPIDFilePath(name string) string { return c.getRunPath(name + ".pid") }

// StartNode starts the named node. It returns once a server listens, which is
// before it is admitted or elected, or once a mount is mounted.
func (c *Cluster) StartNode(name string) error {
	node, err := c.GetNode(name)
	if err != nil {
		return err
	}
	return c.startNode(context.Background(), node, nil)
}

// RestartNode is KillNode followed by StartNode, except that the NFS port of an
// MDS refuses no connection in between, as under systemd.
func (c *Cluster) RestartNode(name string) error {
	node, err := c.GetNode(name)
	if err != nil {
		return err
	}
	var nfsSocket *os.File
	if node.Kind == KindMDS {
		if nfsSocket, err = listenShared(node.NFSAddress); err != nil {
			return fmt.Errorf("node %s: %w", name, err)
		}
		defer nfsSocket.Close()
	}
	if err := c.KillNode(name); err != nil {
		return err
	}
	return c.startNode(context.Background(), node, nfsSocket)
}

// startNode gives an MDS nfsSocket, or a new socket if that is nil.
func (c *Cluster) startNode(ctx context.Context, node Node, nfsSocket *os.File) error {
	unlock, err := c.acquireLock(node.Name)
	if err != nil {
		return err
	}
	defer unlock()
	err = c.applyToProcess(node.Name, func(*process) error { return ErrAlreadyRunning })
	if !errors.Is(err, ErrNotRunning) {
		return err
	}
	if err := c.spawnNode(node, nfsSocket); err != nil {
		return fmt.Errorf("start node %s: %w", node.Name, err)
	}
	err = c.applyToProcess(node.Name, func(nodeProcess *process) error { return waitUntilStarted(ctx, node, nodeProcess) })
	if errors.Is(err, ErrNotRunning) {
		return newExitError(node)
	}
	return err
}

func (c *Cluster) spawnNode(node Node, nfsSocket *os.File) error {
	command := exec.Command(cmp.Or(c.options.Executable, findOwnExecutable()), c.buildArguments(node)...)
	command.Env = c.buildEnvironment(node)
	command.Dir = c.directory
	var err error
	if node.Kind == KindMount {
		if err = detachMount(node.Directory); err == nil {
			err = os.MkdirAll(node.Directory, 0o755)
		}
	} else if command.ExtraFiles, err = c.getMarkers(); err == nil && nfsSocket == nil && node.NFSAddress != "" && isListening(node.NFSAddress) {
		err = fmt.Errorf("another process listens on %s", node.NFSAddress)
	}
	if err != nil {
		return err
	}
	if node.Kind == KindMDS {
		if nfsSocket == nil {
			if nfsSocket, err = listenShared(node.NFSAddress); err != nil {
				return err
			}
			defer nfsSocket.Close()
		}
		command.ExtraFiles = append([]*os.File{nfsSocket}, command.ExtraFiles...)
		command.Env = append(command.Env, activation.CountVariable+"=1")
	}
	if err := os.MkdirAll(filepath.Dir(node.LogPath), 0o755); err != nil {
		return err
	}
	logFile, err := os.OpenFile(node.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	return spawnProcess(command, c.getPIDFilePath(node.Name), c.options.Detach, c.getTimerSlack(node))
}

// waitUntilStarted returns ErrNotRunning if the process exits first.
func waitUntilStarted(ctx context.Context, node Node, nodeProcess *process) error {
	startTime := time.Now()
	for {
		elapsed := time.Since(startTime)
		switch {
		case nodeProcess.waitForExit(time.Millisecond + elapsed/16):
			return ErrNotRunning
		case node.Kind == KindMount && mountpoint.IsMounted(node.Directory), node.Kind == KindDS && isListening(node.NFSAddress),
			node.Kind == KindMDS && isListening(node.AdminAddress), node.Kind == KindWitness && isListening(node.ControlAddress):
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case elapsed > startTimeout:
			return fmt.Errorf("not started after %s; its log is %s", startTimeout, node.LogPath)
		}
	}
}

func newExitError(node Node) error {
	return fmt.Errorf("node %s exited; %s ends with:\n%s", node.Name, node.LogPath, node.ReadLogTail(exitLogLineCount))
}

// ReadLogTail returns up to lineCount of the last lines of the node's log, or
// the reason why the log is unreadable.
func (n Node) ReadLogTail(lineCount int) string {
	const maxTailBytes = 64 << 10
	file, err := os.Open(n.LogPath)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err.Error()
	}
	tail, err := io.ReadAll(io.NewSectionReader(file, max(size-maxTailBytes, 0), maxTailBytes))
	if err != nil {
		return err.Error()
	}
	lines := bytes.Split(bytes.TrimSpace(tail), []byte("\n"))
	return string(bytes.Join(lines[max(len(lines)-lineCount, 0):], []byte("\n")))
}

// ignoreError returns nil if err matches ignored, and err otherwise.
func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}
