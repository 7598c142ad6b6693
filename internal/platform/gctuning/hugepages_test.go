package gctuning

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// getMappingFlags returns the VmFlags of proc_pid_smaps(5) for the mapping that contains address.
func getMappingFlags(t *testing.T, address uintptr) []string {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	isInside := false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			isInside = start <= address && address < end
		} else if flags, found := strings.CutPrefix(line, "VmFlags:"); found && isInside {
			return strings.Fields(flags)
		}
	}
	return nil
}

func TestHugePageAdviceAppliesToLaterAllocations(t *testing.T) {
	const regionBytes = 1 << 30
	err := RequestHugePages(regionBytes)
	if errors.Is(err, syscall.EINVAL) {
		t.Skip("the kernel has no transparent huge pages")
	}
	require.NoError(t, err)
	// No range that another test has freed is this large.
	later := make([]byte, regionBytes/4)
	require.Contains(t, getMappingFlags(t, uintptr(unsafe.Pointer(&later[len(later)-1]))), "hg")
	runtime.KeepAlive(later)
}

func TestHugePageRequestBeyondTheHostsMemoryIsAnError(t *testing.T) {
	require.ErrorIs(t, RequestHugePages(1<<58), syscall.ENOMEM)
}
