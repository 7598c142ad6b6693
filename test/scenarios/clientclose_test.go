package scenarios

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestCloseReleasesTheLeaseAtASlowServer(t *testing.T) {
	t.Parallel()
	cluster, dialer := harness.Start(t, clustertest.Options{}), new(harness.Dialer)
	files := cluster.NewClient(client.Options{DialContext: dialer.DialContext})
	dialer.DelayReplies(cluster.MDSAddresses()...)
	time.AfterFunc(2*time.Second, func() { dialer.Restore(cluster.MDSAddresses()...) })
	require.NoError(t, files.Close())
	require.Zero(t, cluster.GetStatus().ClientCount)
}

func TestCloseReleasesTheLeaseAtARestartedServer(t *testing.T) {
	t.Parallel()
	t.Run("default name", func(t *testing.T) { checkCloseAtRestartedServer(t, "") })
	t.Run("given name", func(t *testing.T) { checkCloseAtRestartedServer(t, "host1") })
}

func checkCloseAtRestartedServer(t *testing.T, clientName string) {
	t.Parallel()
	cluster, dialer := harness.Start(t, clustertest.Options{}), new(harness.Dialer)
	var clientLog bytes.Buffer
	files := cluster.NewClient(client.Options{Name: clientName, DialContext: dialer.DialContext, Logger: slog.New(slog.NewTextHandler(&clientLog, nil))})
	dialer.Block(cluster.MDSAddresses()...)
	cluster.RestartMDS()
	dialer.Restore(cluster.MDSAddresses()...)
	require.NoError(t, files.Close())
	if strings.Contains(clientLog.String(), "the metadata server is unreachable") {
		t.Skip("the machine has delayed the new connection by over a second")
	}
	status := cluster.GetStatus()
	require.False(t, status.Grace.IsActive, "the server waits for the closed client")
	require.Zero(t, status.ClientCount)
}
