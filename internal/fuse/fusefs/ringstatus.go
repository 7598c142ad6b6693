package fusefs

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
)

// ringStatus is the fdinfo of an io_uring ring. It is incomplete while a thread holds the ring's lock.
type ringStatus string

// pathEscaper gives a path the form that it has in a ringStatus.
var pathEscaper = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

// readRingStatuses returns the status of each ring for which the thread has a descriptor, by inode number.
func readRingStatuses(threadID uint32) map[uint64]ringStatus {
	statusByInode := make(map[uint64]ringStatus)
	directory := fmt.Sprintf("/proc/%d/fd/", threadID)
	// After an error, the list is incomplete or empty.
	descriptors, _ := os.ReadDir(directory)
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(directory + descriptor.Name()); target != ringFileName {
			continue
		}
		status := ringStatus(readThreadFile(threadID, "fdinfo/"+descriptor.Name()))
		if inode, err := strconv.ParseUint(status.getField("ino"), 10, 64); err == nil {
			statusByInode[inode] = status
		}
	}
	return statusByInode
}

// getField returns "" if the field is missing.
func (s ringStatus) getField(name string) string {
	_, rest, _ := strings.Cut(string(s), "\n"+name+":")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

// isIdle reports whether the kernel has posted as many completions as it has consumed entries.
func (s ringStatus) isIdle() bool {
	consumedCount := s.getField("CachedSqHead")
	return consumedCount != "" && consumedCount == s.getField("CqTail")
}

// newRegistrationCheck returns a function that reports whether the registered descriptor of a transfer is known to be n. The status
// has only its path, and on older kernels only its name, so the thread must have a plain descriptor of n too. It reads /proc at most once.
func (fs *fileSystem) newRegistrationCheck(threadID uint32, n *node) func(transfer) bool {
	getPath := sync.OnceValues(func() (string, error) {
		link, _ := fs.findDescriptorPath(n, threadID)
		return os.Readlink(link)
	})
	getStatuses := sync.OnceValue(func() map[uint64]ringStatus { return readRingStatuses(threadID) })
	return func(requested transfer) bool {
		path, err := getPath()
		return err == nil && strings.Contains(string(getStatuses()[requested.ringInode]), fmt.Sprintf("\n%5d: %s\n", requested.descriptor, pathEscaper.Replace(path)))
	}
}

// findDescriptorPath returns the link in /proc of a descriptor that the thread has open for n.
func (fs *fileSystem) findDescriptorPath(n *node, threadID uint32) (path string, found bool) {
	directory := fmt.Sprintf("/proc/%d/fd", threadID)
	// After an error, the list is incomplete or empty.
	descriptors, _ := os.ReadDir(directory)
	for _, descriptor := range descriptors {
		path = filepath.Join(directory, descriptor.Name())
		if fs.leadsToNode(path, n) {
			return path, true
		}
	}
	return "", false
}
