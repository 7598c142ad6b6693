// Package mountpoint finds and detaches FUSE mounts without a request to their server.
package mountpoint

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// pathEscaper escapes a path as the kernel does in /proc/self/mounts.
var pathEscaper = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

var pathUnescaper = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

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

// DetachDeadMount is Detach if mountPoint is a mount of fileSystemType whose server has ended. A running server gets a request.
func DetachDeadMount(mountPoint, fileSystemType string) error {
	device, err := ReadDevice(mountPoint)
	if err != nil {
		return nil //nolint:nilerr // It is no mount, and its user reports the error.
	}
	mounts, _ := os.ReadFile("/proc/self/mountinfo") // After an error, no mount is known.
	for line := range strings.Lines(string(mounts)) {
		if strings.Fields(line)[2] != formatDevice(device) || !strings.Contains(line, " - "+fileSystemType+" ") {
			continue
		}
		if _, err := os.Stat(mountPoint); errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED) {
			return DetachDevice(mountPoint, device)
		}
		break
	}
	return nil
}

func formatDevice(device uint64) string {
	return fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
}

// ReadDevice returns the device number of the file system that path leads to.
func ReadDevice(path string) (uint64, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
		return 0, fmt.Errorf("statx %s: %w", path, err)
	}
	return unix.Mkdev(status.Dev_major, status.Dev_minor), nil
}

// DetachDevice is Detach unless the mount of device has been detached already. Another can have taken its path.
func DetachDevice(mountPoint string, device uint64) error {
	if current, err := ReadDevice(mountPoint); errors.Is(err, unix.ENOENT) || err == nil && current != device {
		return nil
	}
	return Detach(mountPoint)
}

// LeadsToDevice reports whether path is a directory on device.
func LeadsToDevice(path string, device uint64) bool {
	current, err := ReadDevice(path + "/")
	return err == nil && current == device
}

// HasMountOption reports whether mountInfo, the content of /proc/ID/mountinfo, has a mount of device with option.
func HasMountOption(mountInfo string, device uint64, option string) bool {
	for fields := range listDeviceMounts(mountInfo, device) {
		if slices.Contains(strings.Split(fields[5], ","), option) {
			return true
		}
	}
	return false
}

// listDeviceMounts yields the fields of each line of mountInfo that describes a mount of device.
func listDeviceMounts(mountInfo string, device uint64) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		deviceField := formatDevice(device)
		for line := range strings.Lines(mountInfo) {
			if fields := strings.Split(line, " "); len(fields) >= 6 && fields[2] == deviceField && !yield(fields) {
				return
			}
		}
	}
}

// FindDevice returns a path to a mount of device in the mount namespace of one of threadIDs. It prefers a writable mount.
func FindDevice(device uint64, threadIDs []uint32) (path string, isFound bool) {
	for _, threadID := range threadIDs {
		mounts, _ := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", threadID)) // The thread may have ended.
		for fields := range listDeviceMounts(string(mounts), device) {
			if candidate := fmt.Sprintf("/proc/%d/root%s", threadID, pathUnescaper.Replace(fields[4])); LeadsToDevice(candidate, device) {
				if path = candidate; strings.HasPrefix(fields[5], "rw") {
					return path, true
				}
			}
		}
	}
	return path, path != ""
}
