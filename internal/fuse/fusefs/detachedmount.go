package fusefs

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
)

// detachedMount leads the children to the open files once no file tree does, as after a lazy unmount. It lasts
// until the last of those files is closed, and so delays no unmount. The zero value is ready for use.
type detachedMount struct {
	openCount atomic.Int64
	mutex     sync.Mutex
	root      *os.File
}

// useDetachedMount sets childMountPoint, unless no file is open.
func (fs *fileSystem) useDetachedMount() error {
	m := &fs.detachedMount
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// Getpid would not do, because /proc can belong to another PID namespace.
	processID, err := os.Readlink("/proc/self")
	if err != nil || m.openCount.Load() == 0 {
		return err
	}
	if m.root == nil {
		if m.root, err = fs.connection.MountDetached(); err != nil {
			return err
		}
	}
	fs.childMountPoint.Store(new(fmt.Sprintf("/proc/%s/fd/%d", processID, m.root.Fd())))
	return nil
}

// adjustDetachedMountUsers counts the open files.
func (fs *fileSystem) adjustDetachedMountUsers(delta int64) {
	m := &fs.detachedMount
	if m.openCount.Add(delta) > 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.root != nil && m.openCount.Load() == 0 {
		fs.childMountPoint.Store(nil)
		_ = m.root.Close() // Nothing was written.
		m.root = nil
	}
}
