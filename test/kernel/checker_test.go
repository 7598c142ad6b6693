package kernel

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/faults"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/load"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

var (
	checkerSeed     = flag.Uint64("checker-seed", 1, "seed of the checker's load and faults")
	checkerDuration = flag.Duration("checker-duration", 20*time.Second, "duration of the checker's faults")
)

// alternatingSyncFile uses fdatasync, which sends no LAYOUTCOMMIT, for odd descriptors.
type alternatingSyncFile struct{ guestFile }

func (f alternatingSyncFile) Sync() error {
	if f.descriptor%2 == 1 {
		return f.SyncData()
	}
	return f.guestFile.Sync()
}

// The checker runs on the host with all its faults. Two guests and a Go client share its files.
func TestCheckerPassesThroughMounts(t *testing.T) {
	requireKernelTests(t)
	guests := []*guest{startGuest(t, linux612V42), startGuest(t, linux61V41)}
	options := clustertest.Options{MDSMemberCount: 3, DataServerCount: 4, LeasePeriod: shortLeaseOptions.LeasePeriod, GracePeriod: shortLeaseOptions.LeasePeriod}
	faults.SetDefaultTimeouts(&options)
	cluster := clustertest.Start(t, options)
	var mounts []load.Mount
	for index, g := range guests {
		directory := g.mountWithOptions(t, cluster, cluster.MDSAddresses()[index], defaultMountOptions).directory
		mounts = append(mounts, load.Mount{Directory: directory, IsNFS: true, OpenFile: func(path string, flag int) (load.Descriptor, error) {
			reply, err := g.call("Open", Request{Path: path, Flags: flag})
			return alternatingSyncFile{guestFile{guest: g, descriptor: reply.Descriptor}}, err
		}})
	}
	report, err := checker.Run(t.Context(), checker.Config{
		Cluster: cluster.Cluster, LosesDisks: true, Mounts: mounts,
		Prefix: "check", ClientCount: 42, Seed: *checkerSeed, Duration: *checkerDuration, Timeout: 3 * time.Minute, Progress: t.Output(),
	})
	require.NoError(t, err)
	report.PrintSummary(t.Output())
	require.NoError(t, report.Check())
	require.Positive(t, report.MountCallCount)
}
