package promises

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// tracedClient is a client with open files that records its recovery.
type tracedClient struct {
	dialer    harness.Dialer
	appenders []*appender

	mutex sync.Mutex
	// The keys of these maps are file IDs.
	mirrorAddresses                               map[uint64][]string
	isReclaimed, hasReport, isAcknowledgedInGrace map[uint64]bool
}

func newTracedClient(cluster *harness.Cluster) (*tracedClient, *client.Client) {
	c := &tracedClient{
		mirrorAddresses: map[uint64][]string{},
		isReclaimed:     map[uint64]bool{}, hasReport: map[uint64]bool{}, isAcknowledgedInGrace: map[uint64]bool{},
	}
	return c, cluster.NewClient(client.Options{DialContext: c.dialer.DialContext, Trace: client.Trace{
		LayoutGranted: func(event client.LayoutEvent) {
			c.runLocked(func() { c.mirrorAddresses[event.FileID] = event.MirrorAddresses })
		},
		OpenReclaimed:      func(fileID uint64, _ bool) { c.runLocked(func() { c.isReclaimed[fileID] = true }) },
		ErrorReportCreated: func(report client.ErrorReport) { c.runLocked(func() { c.hasReport[report.FileID] = true }) },
		ErrorReportAcknowledged: func(report client.ErrorReport) {
			c.runLocked(func() { c.isAcknowledgedInGrace[report.FileID] = report.DuringGrace })
		},
	}})
}

func (c *tracedClient) runLocked(action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action()
}

// saveFirstAppends creates count files in a new directory and leaves each with a write intent.
func (c *tracedClient) saveFirstAppends(ctx context.Context, writer *client.Client, directory string, count int) error {
	if err := writer.Mkdir(ctx, directory, 0o755); err != nil {
		return err
	}
	for index := range count {
		file, err := writer.Create(ctx, fmt.Sprintf("%s/%d", directory, index))
		if err != nil {
			return err
		}
		c.appenders = append(c.appenders, &appender{file: file})
		if err := c.appenders[index].saveAppend(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *tracedClient) selectAppendersOn(address string) (selected []*appender) {
	c.runLocked(func() {
		selected = slices.DeleteFunc(slices.Clone(c.appenders), func(a *appender) bool {
			return !slices.Contains(c.mirrorAddresses[a.file.FileID()], address)
		})
	})
	return selected
}

// Every fourth client is cut off from the MDS and from one data server before
// the crash, so that it holds unreported errors for its files on that server.
func TestF1ReclaimStormDropsAndMisfilesNothing(t *testing.T) {
	t.Parallel()
	const clientCount, filesPerClient, reporterInterval = 60, 21, 4
	cluster := harness.Start(t, clustertest.Options{DataServerCount: 6})
	ctx := harness.NewContext(t)
	clients := make([]*tracedClient, clientCount)
	var creates errgroup.Group
	for index := range clients {
		c, writer := newTracedClient(cluster)
		clients[index] = c
		creates.Go(func() error { return c.saveFirstAppends(ctx, writer, fmt.Sprint(index), filesPerClient) })
	}
	require.NoError(t, creates.Wait())

	ctx = harness.NewContext(t)
	servers := cluster.GetStatus().DataServers
	isReported := map[*appender]bool{}
	var failingWrites errgroup.Group
	for index := 0; index < clientCount; index += reporterInterval {
		c, address := clients[index], servers[index/reporterInterval%len(servers)].NFSAddress
		c.dialer.Block(append(cluster.MDSAddresses(), address)...)
		for _, a := range c.selectAppendersOn(address) {
			isReported[a] = true
			failingWrites.Go(func() error { return a.saveAppend(ctx) })
			harness.WaitUntil(t, "the client holds an error report", func() (hasReport bool) {
				c.runLocked(func() { hasReport = c.hasReport[a.file.FileID()] })
				return hasReport
			})
		}
		c.dialer.Restore(address)
	}
	require.NotEmpty(t, isReported)
	require.Empty(t, cluster.ReadEvents(), "repair before any report was sent")

	cluster.RestartMDS()
	for _, c := range clients {
		c.dialer.Restore(cluster.MDSAddresses()...)
	}
	require.NoError(t, failingWrites.Wait())
	status := cluster.WaitUntilVerified()

	ctx = harness.NewContext(t)
	var closes errgroup.Group
	for _, c := range clients {
		for _, a := range c.appenders {
			closes.Go(func() error {
				if err := a.saveAppend(ctx); err != nil {
					return err
				}
				return a.file.CloseContext(ctx)
			})
		}
	}
	require.NoError(t, closes.Wait())
	cluster.WaitUntilVerified()

	events := cluster.ReadEvents()
	require.NoError(t, events.CheckRepairOrder())
	for _, c := range clients {
		for _, a := range c.appenders {
			id := a.file.FileID()
			c.runLocked(func() {
				require.True(t, c.isReclaimed[id], "file %d was not reclaimed", id)
				require.Equal(t, isReported[a], c.isAcknowledgedInGrace[id], "file %d: report acknowledged in grace", id)
			})
			if isReported[a] {
				require.NotEmpty(t, events.SelectFile(a.getFileID()), "file %d was not repaired", id)
			} else {
				requireLeftAlone(t, events, a.getFileID())
			}
			cluster.RequireMirrors(a.getFileID(), a.getSavedContent())
		}
	}
	require.EqualValues(t, clientCount*filesPerClient, status.ReclaimedIntentCount)
	require.EqualValues(t, len(isReported), status.AcceptedReportCount)
	require.Zero(t, status.UnreclaimedIntentCount)
	require.Zero(t, status.RejectedReportCount)
}
