package localcluster

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/mountpoint"
)

const mountAbortDelay = time.Second

// detachMount lazily unmounts what a killed mount process left at path.
func detachMount(path string) error {
	if !mountpoint.IsMounted(path) {
		return nil
	}
	if err := mountpoint.Detach(path); err != nil && mountpoint.IsMounted(path) {
		return err
	}
	return nil
}

// killNodeProcess kills the process of node. A mount process cannot exit while it
// waits in the kernel for a page that one of its own unanswered reads has locked,
// so its connection is aborted if the exit is late. That needs root.
func killNodeProcess(node Node, nodeProcess *process) error {
	if node.Kind == KindMount {
		abort := time.AfterFunc(mountAbortDelay, func() { _ = unix.Unmount(node.Directory, unix.MNT_FORCE) })
		defer abort.Stop()
	}
	return nodeProcess.kill()
}
