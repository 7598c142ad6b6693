package faults

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

const (
	// stopApprovalTimeout limits the wait for an approval, which the load can prevent.
	stopApprovalTimeout = 5 * time.Second
	stopPollInterval    = 20 * time.Millisecond
)

// stopApprovedServers makes one mirror of a file offline, and then stale. In both states it asks
// ok-to-stop about the other mirrors' servers. After an approval, the file must be readable without them.
func stopApprovedServers(ctx context.Context, s *sequence) error {
	s.dataMutex.Lock()
	defer s.dataMutex.Unlock()
	return s.useProbeFile(ctx, func(probe probeFile) error {
		var isApproved bool
		tryStop := func() (err error) {
			isApproved, err = s.stopIfApproved(ctx, probe, probe.servers[1:])
			return err
		}
		overwrite := func() error {
			model.FillContent(probe.content, s.random.Uint64(), 0)
			_, err := probe.WriteAtContext(ctx, probe.content, 0)
			return errors.Join(err, probe.CloseContext(ctx))
		}
		err := s.runWhileKilled(func() error {
			return runInOrder(func() error { return s.waitUntilOffline(ctx, 1) }, tryStop, overwrite)
		}, probe.servers[0])
		isApproved = false
		for deadline := time.Now().Add(stopApprovalTimeout); err == nil && !isApproved && time.Now().Before(deadline); {
			err = runInOrder(newSleep(ctx, stopPollInterval), tryStop)
		}
		if err != nil {
			return err
		}
		return s.waitUntilOnline(ctx)
	})
}

func (d *Driver) stopIfApproved(ctx context.Context, probe probeFile, servers []localcluster.Node) (isApproved bool, err error) {
	verdict, err := d.getStopVerdict(ctx, servers)
	if err != nil || !verdict.IsSafe {
		return false, err
	}
	return true, d.runWhileKilled(func() error {
		d.requireAvailability(ctx, fmt.Sprintf("read %s after ok-to-stop has approved %v", probe.path, verdict.NodeNames),
			func(ctx context.Context) error { return d.readProbeFile(ctx, probe) })
		return nil
	}, servers...)
}

func (d *Driver) getStopVerdict(ctx context.Context, nodes []localcluster.Node) (verdict admin.StopVerdict, err error) {
	err = d.waitForStatus(ctx, func(admin.Status) (err error) {
		verdict, err = d.Cluster.Admin().CheckStop(ctx, listNodeNames(nodes))
		return err
	})
	return verdict, err
}
