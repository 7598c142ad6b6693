package serverregistry

import (
	"context"
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

const (
	diskPollInterval = time.Second
	diskPollTimeout  = 4 * time.Second
	// maxUnansweredPollCount is above 1, because a pause of this process can expire one poll.
	maxUnansweredPollCount = 2
)

// pollDisk keeps View.Disk current until admitted ends. It closes admitted if the polls get no reply, so
// that the monitor dials again: the network can lose this connection and keep that of the probes.
func (s *server) pollDisk(ctx context.Context, admitted *connection) {
	for unansweredCount := 0; ; {
		pollCtx, cancel := context.WithTimeout(ctx, diskPollTimeout)
		disk, err := admitted.DescribeDisk(pollCtx, admitted.header)
		cancel()
		if err == nil {
			s.update(func() { s.disk = disk })
		}
		if unansweredCount++; !errors.Is(err, context.DeadlineExceeded) {
			unansweredCount = 0
		} else if unansweredCount == maxUnansweredPollCount {
			s.registry.config.Logger.Warn("control connection gets no reply and is dialed again", "server", s.view.Load().Name)
			admitted.Close()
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
