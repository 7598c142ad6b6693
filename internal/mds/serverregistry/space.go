package serverregistry

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

const diskPollInterval = time.Second

// pollDisk keeps View.Disk current until admitted ends.
func (s *server) pollDisk(ctx context.Context, admitted *connection) {
	for {
		if disk, err := admitted.DescribeDisk(ctx, admitted.header); err == nil {
			s.update(func() { s.disk = disk })
		}
		select {
		case <-time.After(diskPollInterval):
		case <-admitted.Done():
			return
		}
	}
}

// GetSpace returns the raw capacity and free space of the servers that are not dead.
func (r *Registry) GetSpace() (totalBytes, freeBytes uint64) {
	viewsByDisk := map[uint64][]*View{}
	for _, s := range r.servers.Load().list {
		if view := s.view.Load(); view.State != recovery.ServerDead && view.Policy != PolicyDead {
			viewsByDisk[view.Disk.ID] = append(viewsByDisk[view.Disk.ID], view)
		}
	}
	for _, views := range viewsByDisk {
		diskTotal, diskFree := sumDiskSpace(views)
		totalBytes += diskTotal
		freeBytes += diskFree
	}
	return totalBytes, freeBytes
}

// sumDiskSpace limits the sums of the servers with one Disk.ID by that disk, whose space each of them reports.
func sumDiskSpace(views []*View) (totalBytes, freeBytes uint64) {
	var reclaimableBytes uint64
	disk := views[0].Disk
	for _, view := range views {
		health := &view.Health
		totalBytes += health.CapacityBytes
		freeBytes += health.FreeBytes
		reclaimableBytes += health.UsedBytes - min(health.UsedBytes, health.LiveBytes)
		if view.State == recovery.ServerUp {
			disk = view.Disk
		}
	}
	if disk.ID == 0 {
		return totalBytes, freeBytes // The disks are unknown.
	}
	return min(totalBytes, disk.TotalBytes), min(freeBytes, disk.AvailableBytes+reclaimableBytes, disk.TotalBytes)
}
