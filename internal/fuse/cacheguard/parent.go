package cacheguard

import (
	"os"
	"strconv"
	"strings"
	"syscall"
)

// isParentExiting reports whether the mount's process has been killed, but still exists. A thread of it can sleep in a notification for
// a page whose READ it will never answer. That thread keeps the process's descriptors open, and so that READ unfinished.
func isParentExiting() bool {
	// The field is that of the namespace of /proc, which need not be the guard's.
	status := readStatusFields(readStatusFields("self")["PPid"])
	pending, _ := strconv.ParseUint(status["ShdPnd"], 16, 64) // After an error, no signal counts as pending.
	return strings.HasPrefix(status["State"], "Z") || pending&(1<<(syscall.SIGKILL-1)) != 0
}

// readStatusFields returns no field for a process that has ended.
func readStatusFields(processID string) map[string]string {
	content, _ := os.ReadFile("/proc/" + processID + "/status")
	valueByName := make(map[string]string)
	for line := range strings.Lines(string(content)) {
		name, value, _ := strings.Cut(line, ":")
		valueByName[name] = strings.TrimSpace(value)
	}
	return valueByName
}
