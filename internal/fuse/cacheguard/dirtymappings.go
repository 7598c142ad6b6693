package cacheguard

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// The drop of a dirty page waits for the mount, and loses the data of a direct read that has pinned it. Only /proc shows such pages without a request.

// CanInspect reports whether the guard can find the mappings of a thread. ScopeCleanPages requires that.
func CanInspect(threadID uint32) bool {
	_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", threadID)) // It needs the same permission as maps.
	return err == nil
}

// visitMappingProcesses passes the file name, which is maps or smaps, of each process with a mapping on device. It skips those that CanInspect excludes.
func visitMappingProcesses(device uint64, name string, visit func(mappings string)) error {
	directories, err := filepath.Glob("/proc/[0-9]*")
	if err != nil || len(directories) == 0 {
		return errors.Join(err, fs.ErrNotExist)
	}
	for _, directory := range directories {
		// smaps walks the page tables, so it is read only for a process with such a mapping.
		mappings, err := os.ReadFile(directory + "/maps")
		if err == nil && strings.Contains(string(mappings), formatDeviceField(device)) {
			if mappings, err = os.ReadFile(filepath.Join(directory, name)); err == nil {
				visit(string(mappings))
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.ESRCH) {
			return err
		}
	}
	return nil
}

func formatDeviceField(device uint64) string {
	return fmt.Sprintf(" %02x:%02x ", unix.Major(device), unix.Minor(device))
}

// mapping is a line of maps.
type mapping struct {
	length, inode uint64
	permissions   string
}

func parseMapping(line string, device uint64) (parsed mapping, isOnDevice bool) {
	var start, end, offset uint64
	_, err := fmt.Sscanf(line, "%x-%x %s %x"+formatDeviceField(device)+"%d", &start, &end, &parsed.permissions, &offset, &parsed.inode)
	parsed.length = end - start
	return parsed, err == nil
}

// findDirtyFiles returns the inode numbers on device that have a dirty page in a shared mapping.
func findDirtyFiles(device uint64) (isDirtyByInode map[uint64]bool, _ error) {
	isDirtyByInode = make(map[uint64]bool)
	return isDirtyByInode, visitMappingProcesses(device, "smaps", func(mappings string) {
		var current mapping
		var isOnDevice bool
		for line := range strings.Lines(mappings) {
			switch name, value, _ := strings.Cut(line, " "); {
			case !strings.HasSuffix(name, ":"):
				current, isOnDevice = parseMapping(line, device)
			case isOnDevice && strings.HasSuffix(current.permissions, "s") && strings.HasSuffix(name, "_Dirty:") && strings.TrimSpace(value) != "0 kB":
				isDirtyByInode[current.inode] = true
			}
		}
	})
}
