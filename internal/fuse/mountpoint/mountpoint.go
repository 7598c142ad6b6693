// Package mountpoint finds and detaches FUSE mounts without a request to their server.
package mountpoint

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

// pathEscaper escapes a path as the kernel does in /proc/self/mounts.
var pathEscaper = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

// IsMounted reports whether a FUSE file system is mounted at path, which must
// be absolute and contain no symbolic link. It does not access path, so it
// does not block on a paused or killed mount.
func IsMounted(path string) bool {
	mounts, err := os.ReadFile("/proc/self/mounts")
	return err == nil && bytes.Contains(mounts, []byte(" "+pathEscaper.Replace(path)+" fuse"))
}

// Detach removes the mount at mountPoint from the file tree, even if it is busy.
func Detach(mountPoint string) error {
	if unix.Unmount(mountPoint, unix.MNT_DETACH) == nil {
		return nil
	}
	// Without root, only the setuid helper may unmount.
	if output, err := exec.Command("fusermount3", "-u", "-z", mountPoint).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %s: %w: %s", mountPoint, err, bytes.TrimSpace(output))
	}
	return nil
}
