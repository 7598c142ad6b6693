package fusefs

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/capability"
)

// readNamespaceCapabilities returns nil unless a thread has capabilities for files in another user namespace than the mount's.
func readNamespaceCapabilities(threadID uint32, status threadStatus) *capability.Set {
	effective, err := strconv.ParseUint(status.getField("CapEff"), 16, 64)
	mask := capability.Mask(effective) & capability.All
	if err != nil || mask == 0 {
		return nil
	}
	// The link ns/user would identify the namespace, but only for a mount that may trace the thread.
	userMap := readThreadFile(threadID, "uid_map")
	if userMap == readThreadFile(uint32(os.Getpid()), "uid_map") {
		return nil
	}
	return &capability.Set{Mask: mask, Users: parseIDMap(userMap), Groups: parseIDMap(readThreadFile(threadID, "gid_map"))}
}

// parseIDMap takes uid_map or gid_map of another namespace, and returns the mapped IDs as the reader's namespace knows them.
func parseIDMap(content string) (ranges []capability.IDRange) {
	for line := range strings.Lines(content) {
		var innerID uint32
		var mapped capability.IDRange
		if _, err := fmt.Sscan(line, &innerID, &mapped.First, &mapped.Count); err == nil {
			ranges = append(ranges, mapped)
		}
	}
	return ranges
}
