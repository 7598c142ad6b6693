package promises

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// appendSize is not a multiple of the block size, so appends share blocks.
const appendSize = 5000

// appender saves one append after another to a file.
type appender struct {
	file *client.File
	// savedCount is the number of appends whose Sync succeeded.
	savedCount atomic.Uint64
}

func createAppenders(t *testing.T, writer *client.Client, count int) []*appender {
	appenders := make([]*appender, count)
	for index := range appenders {
		file, err := writer.Create(harness.NewContext(t), fmt.Sprintf("appended-%d", index))
		require.NoError(t, err)
		appenders[index] = &appender{file: file}
	}
	return appenders
}

func (a *appender) getFileID() object.FileID { return object.FileID(a.file.FileID()) }

func (a *appender) generateAppend(index uint64) []byte {
	return harness.GenerateData(a.file.FileID()<<20+index, appendSize)
}

func (a *appender) saveAppend(ctx context.Context) error {
	if _, err := a.file.WriteContext(ctx, a.generateAppend(a.savedCount.Load())); err != nil {
		return err
	}
	if err := a.file.SyncContext(ctx); err != nil {
		return err
	}
	a.savedCount.Add(1)
	return nil
}

func (a *appender) getSavedContent() (content []byte) {
	for index := range a.savedCount.Load() {
		content = append(content, a.generateAppend(index)...)
	}
	return content
}

// The writer dies too, so that it cannot rewrite anything from its memory.
func TestP1SavedWritesSurviveServerLossAndMDSRestart(t *testing.T) {
	t.Parallel()
	for _, shape := range []struct{ mirrorCount, memberCount int }{{2, 1}, {3, 1}, {2, 3}} {
		t.Run(fmt.Sprintf("mirrors=%d,members=%d", shape.mirrorCount, shape.memberCount), func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, clustertest.Options{
				DataServerCount: shape.mirrorCount + 1, MirrorCount: shape.mirrorCount, MDSMemberCount: shape.memberCount,
				GracePeriod: shortPeriod, DeadServerTimeout: shortPeriod,
			})
			writer := cluster.NewClient(client.Options{})
			all := createAppenders(t, writer, 16)
			ctx := harness.NewContext(t)
			for _, a := range all {
				require.NoError(t, a.saveAppend(ctx))
			}
			appenders, closed := all[:8], all[8:]
			for _, a := range closed {
				require.NoError(t, a.file.CloseContext(ctx))
			}
			lostServer := cluster.ExplainFile(appenders[0].file.Name()).Mirrors[0].ServerName

			var load sync.WaitGroup
			for _, a := range appenders {
				load.Go(func() {
					for a.saveAppend(ctx) == nil {
					}
				})
			}
			for _, a := range appenders {
				harness.WaitUntil(t, "every file has 10 saved appends", func() bool { return a.savedCount.Load() >= 10 })
			}
			cluster.DestroyNode(lostServer)
			writer.Abort()
			cluster.RestartMDS()
			load.Wait()

			reader := cluster.NewClient(client.Options{})
			for _, a := range all {
				saved := a.getSavedContent()
				actual, err := reader.ReadFile(ctx, a.file.Name())
				require.NoError(t, err)
				harness.RequireEqualBytes(t, saved, actual[:min(len(saved), len(actual))], "saved data is lost")
			}
			for _, a := range all {
				harness.WaitUntil(t, "no mirror is on the lost server", func() bool {
					return !hasMirrorOn(cluster, a.file.Name(), lostServer)
				})
			}
			cluster.WaitUntilVerified()
			for _, a := range all {
				saved, actual := a.getSavedContent(), cluster.ReadIdenticalMirrors(a.getFileID())
				harness.RequireEqualBytes(t, saved, actual[:min(len(saved), len(actual))], "saved data is lost in the repair")
			}
			require.NoError(t, cluster.ReadEvents().CheckRepairOrder())
		})
	}
}

func hasMirrorOn(cluster *harness.Cluster, path, serverName string) bool {
	for _, mirror := range cluster.ExplainFile(path).Mirrors {
		if mirror.ServerName == serverName {
			return true
		}
	}
	return false
}

func TestP1SyncWaitsForDurableLayoutCommit(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3})
	// The client must reach the leader directly, because a paused follower forwards nothing.
	var dialer harness.Dialer
	dialer.Block(cluster.MDSAddresses()...)
	dialer.Restore(cluster.GetStatus().MDSAddress)
	a := createAppenders(t, cluster.NewClient(client.Options{DialContext: dialer.DialContext}), 1)[0]
	require.NoError(t, a.saveAppend(harness.NewContext(t)))

	cluster.PauseFollowers()
	ctx, cancel := context.WithTimeout(t.Context(), observationPeriod)
	defer cancel()
	require.ErrorIs(t, a.saveAppend(ctx), context.DeadlineExceeded, "Sync ended before its layout commit was durable")

	cluster.RestartMDS()
	dialer.Restore(cluster.MDSAddresses()...)
	require.NoError(t, a.file.CloseContext(harness.NewContext(t)))
	a.savedCount.Add(1)
	cluster.WaitUntilVerified()
	cluster.RequireMirrors(a.getFileID(), a.getSavedContent())
}

func TestP1SyncWaitsForEveryMirror(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{DataServerCount: 2})
	var dialer harness.Dialer
	a := createAppenders(t, cluster.NewClient(client.Options{DialContext: dialer.DialContext}), 1)[0]
	require.NoError(t, a.saveAppend(harness.NewContext(t)))

	address := cluster.GetStatus().DataServers[0].NFSAddress
	dialer.Delay(address)
	ctx, cancel := context.WithTimeout(t.Context(), observationPeriod)
	defer cancel()
	require.ErrorIs(t, a.saveAppend(ctx), context.DeadlineExceeded, "Sync ended before every mirror had the data")

	dialer.Restore(address)
	require.NoError(t, a.file.CloseContext(harness.NewContext(t)))
	a.savedCount.Add(1)
	cluster.WaitUntilVerified()
	cluster.RequireMirrors(a.getFileID(), a.getSavedContent())
}
