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

// mappingState is the largest one among the shared mappings of a file.
type mappingState int

const (
	mappingReadOnly mappingState = iota
	mappingWritable
	mappingDirty
)

// findMappingStates takes the device of the mount. It skips the processes that CanInspect excludes.
func findMappingStates(device uint64) (stateByInode map[uint64]mappingState, err error) {
	directories, err := filepath.Glob("/proc/[0-9]*")
	if err != nil || len(directories) == 0 {
		return nil, errors.Join(err, fs.ErrNotExist)
	}
	deviceField := fmt.Sprintf(" %02x:%02x ", unix.Major(device), unix.Minor(device))
	stateByInode = make(map[uint64]mappingState)
	for _, directory := range directories {
		// smaps walks the page tables, so it is read only for a process with such a mapping.
		mappings, err := os.ReadFile(directory + "/maps")
		if err == nil && strings.Contains(string(mappings), deviceField) {
			if mappings, err = os.ReadFile(directory + "/smaps"); err == nil {
				addMappingStates(stateByInode, string(mappings), deviceField)
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.ESRCH) {
			return nil, err
		}
	}
	return stateByInode, nil
}

// addMappingStates takes the content of a process's smaps.
func addMappingStates(stateByInode map[uint64]mappingState, mappings, deviceField string) {
	var inode uint64
	for line := range strings.Lines(mappings) {
		name, value, _ := strings.Cut(line, " ")
		switch {
		case !strings.HasSuffix(name, ":"):
			var permissions string
			var offset uint64
			if _, err := fmt.Sscanf(value, "%s %x"+deviceField+"%d", &permissions, &offset, &inode); err != nil || !strings.HasSuffix(permissions, "s") {
				inode = 0
			} else if strings.Contains(permissions, "w") {
				stateByInode[inode] = max(stateByInode[inode], mappingWritable)
			}
		case inode != 0 && (name == "Shared_Dirty:" || name == "Private_Dirty:") && strings.TrimSpace(value) != "0 kB":
			stateByInode[inode] = mappingDirty
		}
	}
}
