package workload

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/mountpoint"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	mountPollInterval = 20 * time.Millisecond
	// unmountTimeout is how long a mount process may take to exit after SIGTERM.
	unmountTimeout = time.Minute
)

// mount is a fileSystem that makes system calls on a mirrorfs mount process with default options.
type mount struct {
	root, directory string
	terminate       context.CancelFunc
	// exited is closed once exitErr is set and root is removed.
	exited  chan struct{}
	exitErr error
}

// moveToMount replaces the session of c by that of a new mount, until leaveMount.
func (t Target) moveToMount(ctx context.Context, c *Client) error {
	if err := c.Shutdown(ctx); err != nil {
		return err
	}
	parent, err := filepath.EvalSymlinks(os.TempDir())
	if err != nil {
		return err
	}
	root, err := os.MkdirTemp(parent, "mirrorfs-mount-")
	if err != nil {
		return err
	}
	lifetime, terminate := context.WithCancel(context.Background())
	c.mount = &mount{root: root, directory: filepath.Join(root, c.directoryPath), terminate: terminate, exited: make(chan struct{})}
	c.files = c.mount
	go c.mount.runProcess(exec.CommandContext(lifetime, t.MountExecutable, "mount", "--mds-address", strings.Join(t.MDSAddresses, ","), "--certificate-file", t.CertificatePath, root))
	for !mountpoint.IsMounted(root) {
		select {
		case <-time.After(mountPollInterval):
		case <-c.mount.exited:
			return fmt.Errorf("the mount process of %s has exited: %w", c.directoryPath, c.mount.exitErr)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// leaveMount stops the mount of c, if it has one, and connects a Go client for the final check.
func (t Target) leaveMount(ctx context.Context, c *Client) error {
	if c.mount == nil {
		return nil
	}
	return errors.Join(c.mount.stopProcess(), t.dialClient(ctx, c))
}

func (m *mount) runProcess(command *exec.Cmd) {
	defer close(m.exited)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = unmountTimeout
	// context.Canceled stands for exit status 0 after SIGTERM.
	if output, err := command.CombinedOutput(); err != nil && !errors.Is(err, context.Canceled) {
		m.exitErr = fmt.Errorf("%w: %s", err, output)
	}
	if mountpoint.IsMounted(m.root) {
		m.exitErr = errors.Join(m.exitErr, mountpoint.Detach(m.root))
	}
	m.exitErr = errors.Join(m.exitErr, os.Remove(m.root))
}

func (m *mount) stopProcess() error {
	m.terminate()
	<-m.exited
	return m.exitErr
}

func (m *mount) createFile(_ context.Context, name string) (*File, error) {
	open, err := os.OpenFile(filepath.Join(m.directory, name), createFlags, createMode)
	if err != nil {
		return nil, err
	}
	info, err := open.Stat()
	if err != nil {
		return nil, errors.Join(err, open.Close())
	}
	return &File{ID: object.FileID(info.Sys().(*syscall.Stat_t).Ino), open: mountedFile{open}}, nil
}

func (m *mount) openForReading(_ context.Context, path string) (openFile, error) {
	open, err := os.Open(filepath.Join(m.root, path))
	return mountedFile{open}, err
}

func (m *mount) renameFile(_ context.Context, oldName, newName string) error {
	// os.Rename would add a lookup of newName to the load.
	return syscall.Rename(filepath.Join(m.directory, oldName), filepath.Join(m.directory, newName))
}

func (m *mount) removeFile(_ context.Context, name string) error {
	return os.Remove(filepath.Join(m.directory, name))
}

// mountedFile ignores contexts, because a system call cannot be canceled.
type mountedFile struct{ *os.File }

func (f mountedFile) ReadAtContext(_ context.Context, data []byte, offset int64) (int, error) {
	return f.ReadAt(data, offset)
}

func (f mountedFile) WriteAtContext(_ context.Context, data []byte, offset int64) (int, error) {
	return f.WriteAt(data, offset)
}

func (f mountedFile) SyncContext(context.Context) error { return f.Sync() }

func (f mountedFile) CloseContext(context.Context) error { return f.Close() }
