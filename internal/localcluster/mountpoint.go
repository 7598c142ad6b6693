package localcluster

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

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
	if !isMounted(path) || unix.Unmount(path, unix.MNT_DETACH) == nil {
		return nil
	}
	// Without root, only the setuid helper may unmount.
	output, err := exec.Command("fusermount3", "-u", "-z", path).CombinedOutput()
	if err != nil && isMounted(path) {
		return fmt.Errorf("unmount %s: %w: %s", path, err, bytes.TrimSpace(output))
	}
	return nil
}
