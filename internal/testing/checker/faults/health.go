package faults

import (
	"context"
	"fmt"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

const (
	// outageDetectionTimeout is how long the MDS gets to notice that a data server was killed.
	outageDetectionTimeout = 30 * time.Second
	healthSampleCount      = 20
	healthSampleInterval   = 25 * time.Millisecond
)

// CheckHealth kills every mirror of a verified file. Once the status lists those servers as offline, no
// health signal may call the file or the cluster safe, also directly after a restart of the MDS.
// The load must have ended, because its pending work would hide a wrong signal.
func (d *Driver) CheckHealth(ctx context.Context) error {
	return d.useProbeFile(ctx, func(probe probeFile) error {
		if err := probe.CloseContext(ctx); err != nil || !d.Load.WaitUntilVerified(ctx) {
			return err
		}
		sampleHealth := func() error { return d.sampleHealth(ctx, probe) }
		restartMembers := func() error {
			return d.runWhileKilled(newSleep(ctx, 0), d.Cluster.NodesOfKind(localcluster.KindMDS)...)
		}
		err := d.runWhileKilled(func() error {
			return runInOrder(func() error { return d.waitUntilOffline(ctx, len(probe.servers)) }, sampleHealth, restartMembers, sampleHealth)
		}, probe.servers...)
		if err != nil {
			return err
		}
		return d.waitUntilOnline(ctx)
	})
}

func (d *Driver) waitUntilOffline(ctx context.Context, expectedCount int) error {
	ctx, cancel := context.WithTimeout(ctx, outageDetectionTimeout)
	defer cancel()
	return d.waitForStatus(ctx, func(status admin.Status) error {
		if offlineCount := len(status.DataServers) - status.CountOnlineServers(); offlineCount < expectedCount {
			return fmt.Errorf("%d data servers are offline, expected %d", offlineCount, expectedCount)
		}
		return nil
	})
}

func (d *Driver) sampleHealth(ctx context.Context, probe probeFile) error {
	checkSample := func(status admin.Status) (err error) {
		var explanation admin.Explanation
		if status.LeaderID != 0 { // The servers may have been most of the witnesses.
			explanation, err = d.Cluster.Admin().ExplainFile(ctx, probe.path)
		}
		if err == nil && (status.IsVerified() || status.Repair.AtRiskFileCount == 0 || explanation.State == "clean") {
			d.Recorder.AddViolations(probe.path, model.NewViolation(model.CheckHealth,
				"every mirror is offline, but in term %d wait succeeds: %t, the count of files at risk is %d, and explain says %q",
				status.Term, status.IsVerified(), status.Repair.AtRiskFileCount, explanation.State))
		}
		return err
	}
	for range healthSampleCount {
		if err := runInOrder(func() error { return d.waitForStatus(ctx, checkSample) }, newSleep(ctx, healthSampleInterval)); err != nil {
			return err
		}
	}
	return nil
}
