package localcluster

import (
	"bytes"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/fusefs"
)

const mountAbortDelay = time.Second

// mountPathEscaper escapes a path as the kernel does in /proc/self/mounts.
var mountPathEscaper = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

// isMounted reports whether a FUSE file system is mounted at path, which must
// be absolute and contain no symbolic link. It does not access path, so it
// does not block on a paused or killed mount.
func isMounted(path string) bool {
	mounts, err := os.ReadFile("/proc/self/mounts")
	return err == nil && bytes.Contains(mounts, []byte(" "+mountPathEscaper.Replace(path)+" fuse"))
}

// detachMount lazily unmounts what a killed mount process left at path.
func detachMount(path string) error {
	if !isMounted(path) {
		return nil
	}
	if err := fusefs.Detach(path); err != nil && isMounted(path) {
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
