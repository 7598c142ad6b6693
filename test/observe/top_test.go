package observe

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const (
	sharedHostName = "shared-host" + "<img id=injected src=x>"
	writerUID      = 41001
	readerUID      = 41002
	writeSize      = 256 << 10
	readSize       = 4096
)

// startSharedHost runs two users on one client. The writer overwrites one file, and has locked another and
// fetched its layout. The reader reads the second file under that layout, and waits for its lock.
func startSharedHost(t *testing.T, cluster *harness.Cluster) (stop func()) {
	files := cluster.NewClient(client.Options{Name: sharedHostName})
	for _, path := range []string{"/output", "/" + hostileName} {
		require.NoError(t, files.WriteFile(t.Context(), path, harness.GenerateData(1, 4*readSize), 0o666))
	}
	openAs := func(uid uint32, path string, flags int) *client.File {
		file, err := files.OpenFile(client.WithCredentials(t.Context(), client.Credentials{UID: uid, GID: uid}), path, flags, 0)
		require.NoError(t, err)
		return file
	}
	output := openAs(writerUID, "/output", os.O_WRONLY)
	locked := openAs(writerUID, "/"+hostileName, os.O_RDWR)
	buffer := make([]byte, readSize)
	_, err := locked.ReadAt(buffer, 0)
	require.NoError(t, err)
	lock := client.Lock{Owner: 1, Type: client.WriteLock, Offset: 100, Length: 50}
	require.NoError(t, locked.TryLock(t.Context(), lock))
	input := openAs(readerUID, "/"+hostileName, os.O_RDONLY)

	var isStopping atomic.Bool
	var tasks errgroup.Group
	data := harness.GenerateData(2, writeSize)
	tasks.Go(func() (err error) {
		for ; err == nil && !isStopping.Load(); time.Sleep(2 * time.Millisecond) {
			if _, err = output.WriteAt(data, 0); err == nil {
				err = output.Sync()
			}
		}
		return err
	})
	tasks.Go(func() (err error) {
		for ; err == nil && !isStopping.Load(); time.Sleep(100 * time.Millisecond) {
			_, err = input.ReadAt(buffer, readSize)
		}
		return err
	})
	tasks.Go(func() error { return input.Lock(t.Context(), client.Lock{Owner: 2}) })
	return func() {
		isStopping.Store(true)
		require.NoError(t, locked.Unlock(context.Background(), lock))
		require.NoError(t, tasks.Wait())
	}
}

func checkTop(t *testing.T, cluster *harness.Cluster) {
	var usage admin.Usage
	userByUID := map[uint32]admin.UserUsage{}
	// A sample that began before startSharedHost returned includes the read with which the writer fetched its layout.
	harness.WaitUntil(t, "a sample has both users and the lock's waiter, and no read of the writer", func() bool {
		usage = admin.Usage{}
		require.NoError(t, json.Unmarshal([]byte(runCommand(t, cluster, "top", "--json")), &usage))
		clear(userByUID)
		for _, user := range usage.Users {
			userByUID[user.UID] = user
		}
		writer := userByUID[writerUID]
		return writer.WrittenBytesPerSecond > 0 && writer.ReadBytesPerSecond == 0 && writer.Metadata.OperationsPerSecond > 0 &&
			userByUID[readerUID].ReadBytesPerSecond > 0 && len(usage.Locks) == 1 && usage.Locks[0].WaiterCount == 1 && usage.MissingServerCount == 0
	})
	writer := userByUID[writerUID]
	require.InEpsilon(t, writeSize, writer.WrittenBytesPerSecond/writer.Data.OperationsPerSecond, 1e-9)
	require.Positive(t, writer.Metadata.MeanLatencyMS)
	require.Positive(t, writer.Data.MeanLatencyMS)
	require.Equal(t, sharedHostName, writer.BusiestClient)
	require.Zero(t, userByUID[readerUID].WrittenBytesPerSecond)
	require.Zero(t, usage.Unattributed)
	for index := 1; index < len(usage.Users); index++ {
		require.GreaterOrEqual(t, usage.Users[index-1].GetWeight(), usage.Users[index].GetWeight())
	}
	require.Len(t, usage.Clients, 2)
	require.GreaterOrEqual(t, usage.Clients[0].GetWeight(), usage.Clients[1].GetWeight())
	host := usage.Clients[slices.IndexFunc(usage.Clients, func(listed admin.ClientUsage) bool { return listed.Name == sharedHostName })]
	require.Equal(t, writer.WrittenBytesPerSecond, host.WrittenBytesPerSecond)
	require.Equal(t, userByUID[readerUID].ReadBytesPerSecond, host.ReadBytesPerSecond)
	require.Equal(t, "127.0.0.1", host.Address)
	require.Equal(t, admin.Lock{
		File: usage.Locks[0].File, Path: "/" + hostileName, Client: sharedHostName, User: writer.User,
		IsExclusive: true, Offset: 100, Length: 50, WaiterCount: 1,
	}, usage.Locks[0])
}

func TestTopAttributesLoadThroughFailover(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3, DataServerCapacityBytes: 1 << 30})
	load := startLoad(t, cluster, 1)
	stopSharedHost := startSharedHost(t, cluster)
	checkTop(t, cluster)
	require.NoError(t, cluster.KillNode(cluster.GetStatus().GetLeaderName()))
	checkTop(t, cluster)
	require.Regexp(t, `(?s)^USER .*and [12] more.*CLIENT .*and 1 more.*exclusive +100 to 149 +1 +41001 +shared-host`, runCommand(t, cluster, "top", "--rows", "1"))
	_, err := cluster.RunCommand("top", "--rows", "0")
	require.ErrorContains(t, err, "expected a positive number")
	stopSharedHost()
	load.stop()
}

func TestDashboardKeepsUsersAndEventsAcrossRestart(t *testing.T) {
	t.Parallel()
	executable := findTool(t, "chromium")
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3, DataServerCapacityBytes: 1 << 30})
	page := startBrowser(t, executable)
	stopDashboard := page.openDashboard(cluster)
	load := startLoad(t, cluster, 1)
	stopSharedHost := startSharedHost(t, cluster)
	writerName := fmt.Sprintf("uid %d", writerUID)
	page.waitForText("users", writerName)
	page.waitForText("busiest-users", writerName)
	page.waitForText("clients", sharedHostName)
	page.waitForText("locks", displayedName+"exclusive100 to 1491"+writerName)
	leaderName := cluster.GetStatus().GetLeaderName()
	require.NoError(t, cluster.KillNode(leaderName))
	page.waitForText("events", leaderName+" is unreachable")
	page.waitForText("users", writerName)
	require.Equal(t, "null", page.evaluateScript(`document.getElementById("injected")`))
	page.saveScreenshot("-users")
	stopSharedHost()
	load.stop()

	stopDashboard()
	runCommand(t, cluster, "set-server-state", "ds1", "maintenance")
	page.openDashboard(cluster)
	page.evaluateScript(`span.value = "24h", span.dispatchEvent(new Event("change")), events.replaceChildren()`)
	page.waitForText("events", "ds1 is online (maintenance)")
	page.waitForText("events", leaderName+" is unreachable")
	page.waitForText("busiest-users", writerName)
	page.waitForText("user-throughput", writerName)
	page.waitForScript(`/[KM]iB/.test(document.querySelector("#throughput svg").textContent) && document.querySelector("#latency .event")`)
}
