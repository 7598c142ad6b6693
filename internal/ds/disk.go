package ds

import (
	"context"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

func (s controlService) DescribeDisk(_ context.Context, header control.Header) (control.Disk, error) {
	if err := s.admission.checkHeader(header); err != nil {
		return control.Disk{}, err
	}
	id, err := computeDiskID(s.config.Directory)
	if err != nil {
		return control.Disk{}, err
	}
	space, err := vfs.Default.GetDiskUsage(s.config.Directory)
	return control.Disk{ID: id, TotalBytes: space.TotalBytes, AvailableBytes: space.AvailBytes}, err
}

// computeDiskID identifies the file system of directory. A device number is unique only in one run
// of one kernel, and virtual machines that resume from one snapshot differ only in their host names.
func computeDiskID(directory string) (uint64, error) {
	var status syscall.Stat_t
	if err := syscall.Stat(directory, &status); err != nil {
		return 0, fmt.Errorf("stat %q: %w", directory, err)
	}
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0, err
	}
	hostName, err := os.Hostname()
	return xxh3.Hash(fmt.Appendf(bootID, "%s %d", hostName, status.Dev)), err
}
