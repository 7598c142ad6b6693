package fuse_test

import (
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestMountExportsMetrics(t *testing.T) {
	// A child process of another test would wait for the flush of an inherited descriptor.
	cluster := startSerialCluster(t, clustertest.Options{})
	address := strings.Replace(cluster.Nodes()[0].MetricsAddress, "127.0.0.1", "127.0.0.2", 1)
	cluster.OverrideFlag("mount0", "metrics-listen", address)
	cluster.RestartNode("mount0")
	fetchMetrics := func() string {
		response, err := http.Get("http://" + address + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(body)
	}
	file := openFile(t, cluster.getPath(0, "file"), os.O_CREATE|os.O_WRONLY)
	_, err := file.WriteString("saved")
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.Contains(t, fetchMetrics(), "\nmirrorfs_mount_ready 1\n")

	require.NoError(t, cluster.PauseNode("mds0"))
	_, err = file.WriteString("unsaved")
	require.NoError(t, err)
	duringOutage := fetchMetrics()
	require.NoError(t, cluster.ResumeNode("mds0"))
	require.Regexp(t, `\nmirrorfs_mount_unsaved_bytes [1-9]`, duringOutage)
	require.NoError(t, file.Sync())
	waitUntil(t, "no write is unsaved", func() bool { return strings.Contains(fetchMetrics(), "\nmirrorfs_mount_unsaved_bytes 0\n") })
}
