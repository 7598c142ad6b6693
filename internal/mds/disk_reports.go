package mds

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/diskspace"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	diskCheckInterval = 100 * time.Millisecond
	// diskReportInterval applies while the level and the term stay the same.
	diskReportInterval = 5 * time.Second
)

// monitorDisk maintains the reserve file and the limit of the log until ctx ends. The reports have their own goroutine, because they wait for the leader.
func (n *node) monitorDisk(ctx context.Context, monitor *diskspace.Monitor) {
	measurements := make(chan admin.MemberDisk)
	var reporter sync.WaitGroup
	reporter.Go(func() { n.sendDiskReports(ctx, measurements) })
	defer reporter.Wait()
	defer close(measurements)
	logLimit := rate.Sometimes{Interval: time.Minute}
	for contexttime.Sleep(ctx, diskCheckInterval) {
		monitor.Database = n.store.GetDatabaseSpace()
		disk, err := monitor.UpdateReserve()
		if disk.Level != "" {
			n.store.LimitLog(*monitor.GetLogSpace())
		}
		if err != nil || disk.NeedsSpace() {
			logLimit.Do(func() {
				n.config.Logger.Warn("the member's disk lacks space, inodes or a reserve file", "space", disk.Level, "free_bytes", disk.FreeBytes, "error", err)
			})
		}
		select {
		case measurements <- disk:
		default:
		}
	}
}

func (n *node) sendDiskReports(ctx context.Context, measurements <-chan admin.MemberDisk) {
	leader := n.newLeaderClient(0)
	defer leader.Close()
	var reported admin.MemberDisk
	var reportedTerm uint64
	var reportTime time.Time
	for disk := range measurements {
		status := n.store.GetStatus()
		isReported := disk.Level == reported.Level && disk.IsExhausted == reported.IsExhausted && status.Term == reportedTerm && time.Since(reportTime) < diskReportInterval
		if isReported || status.LeaderID == 0 {
			continue
		}
		// A leader of an earlier release refuses the call, which is then repeated only at the interval.
		if err := leader.ReportMemberDisk(ctx, admin.MemberDiskReport{MemberID: n.config.MemberID, Disk: disk}); !errors.Is(err, admin.ErrUnavailable) {
			reported, reportedTerm, reportTime = disk, status.Term, time.Now()
		}
	}
}
