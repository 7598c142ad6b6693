package scenarios

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestFailoverNeedsNoConfirmationByMostDataServers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 7})
	c.saveFiles(contentByPath{"/file": generateData(1, 100)})
	status, err := c.Admin().WaitUntilSafe(c.newContext())
	require.NoError(t, err)
	lostNames := []string{fmt.Sprint("mds", status.LeaderID-1)}
	for _, server := range status.DataServers {
		if !slices.ContainsFunc(status.Witnesses[:3], func(witness admin.Witness) bool { return witness.Name == server.Name }) {
			lostNames = append(lostNames, server.Name)
		}
	}
	c.applyToNodes(c.KillNode, lostNames...)
	c.saveFiles(contentByPath{"/other": generateData(2, 100)})
}

func TestRestartedMDSWaitsForMostDataServersOrTheOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 5})
	c.applyToNodes(c.KillNode, "mds0", "ds2", "ds3", "ds4")
	c.applyToNodes(c.StartNode, "mds0")
	require.True(t, c.GetDiagnosticStatus().IsUnconfirmed)
	c.setServerState("ds4", admin.ServerDead)
	c.setServerState("ds3", admin.ServerDead)
	c.saveFiles(contentByPath{"/file": generateData(1, 100)})
}

func TestOneFailureDomainServesReadsAndDelaysChanges(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint("members=", memberCount), func(t *testing.T) {
			t.Parallel()
			c, ctx := startCluster(t, clustertest.Options{MDSMemberCount: memberCount, DataServerCount: 2}), harness.NewContext(t)
			expected := generateData(1, 100)
			c.saveFiles(contentByPath{"/file": expected, "/old": expected})
			c.applyToNodes(c.KillNode, "ds1")
			harness.WaitUntil(t, "changes wait", func() bool { return c.GetStatus().LacksLogWitnesses })
			files := c.NewClient(client.Options{})
			var changes errgroup.Group
			changes.Go(func() error { return files.Rename(ctx, "/old", "/new") })
			// More changes wait than a session has slots.
			for index := range 200 {
				changes.Go(func() error { return files.Mkdir(ctx, fmt.Sprint("/directory", index), 0o755) })
				changes.Go(func() error { return files.WriteFile(ctx, fmt.Sprint("/file", index), expected, 0o644) })
			}
			for range 20 {
				actual, err := files.ReadFile(ctx, "/file")
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
			_, err := files.Resolve(ctx, "/old")
			require.NoError(t, err)
			c.applyToNodes(c.StartNode, "ds1")
			require.NoError(t, changes.Wait())
		})
	}
}

// The commits run after a data server has failed, and before the MDS has noticed that.
func TestUnacknowledgedCommitsBlockNoReadAndCauseNoError(t *testing.T) {
	t.Parallel()
	const fileCount, recallTimeout = 8, time.Second
	c := startCluster(t, clustertest.Options{DataServerCount: 2, RecallTimeout: recallTimeout})
	expected := contentByPath{"/input": []byte("input")}
	c.saveFiles(expected)
	var dialer harness.Dialer
	host := c.NewClient(client.Options{DialContext: dialer.DialContext})
	fileByPath := map[string]*client.File{}
	for index := range fileCount {
		path := fmt.Sprint("/output", index)
		file, err := host.OpenFile(c.newContext(), path, os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o644)
		require.NoError(t, err)
		_, err = file.Write([]byte("old"))
		require.NoError(t, err)
		fileByPath[path], expected[path] = file, []byte("new")
	}
	reader := c.NewScriptedClient("reader")
	var mirrors []harness.Mirror
	for path := range fileByPath {
		opened := reader.OpenFile(path[1:])
		opened.GetReadLayout()
		mirrors = append(mirrors, opened.Mirrors...)
	}
	dialer.Delay(c.MDSAddresses()...)
	results := make(chan error, fileCount)
	for _, file := range fileByPath {
		go func() {
			_, err := file.WriteAt([]byte("new"), 0)
			results <- errors.Join(err, file.Close())
		}()
	}
	for _, mirror := range mirrors {
		harness.WaitUntil(t, "the mirror has the write", func() bool { return string(c.ReadMirror(mirror)) == "new" })
	}
	c.applyToNodes(c.PauseNode, "ds1")
	dialer.Restore(c.MDSAddresses()...)
	harness.WaitUntil(t, "changes wait", func() bool { return c.GetStatus().LacksLogWitnesses })
	for endTime := time.Now().Add(3 * recallTimeout); time.Now().Before(endTime); {
		content, err := host.ReadFile(c.newContext(), "/input")
		require.NoError(t, err)
		require.Equal(t, expected["/input"], content)
	}
	c.requireReadable(expected)
	require.Empty(t, results, "a write was saved with one log witness")

	c.applyToNodes(c.ResumeNode, "ds1")
	for range fileCount {
		require.NoError(t, <-results)
	}
	c.requireIntact(expected)
}

func TestRollbackByOneChangeIsReplayedOrRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	require.NoError(t, c.client.Mkdir(c.newContext(), "/first", 0o755))
	image := c.copyDisk("mds0")
	require.NoError(t, c.client.Mkdir(c.newContext(), "/second", 0o755))
	c.applyToNodes(c.KillNode, "mds0", "ds0", "ds1")
	c.client.Abort()
	c.restoreDisk("mds0", image)
	// As after a volume snapshot, nothing reveals a copy, which would wait for the other data server.
	require.NoError(t, os.Remove(filepath.Join(c.getNode("mds0").Directory, "origin")))
	c.requireReplayOrRefusal("/second")
}

// The log takes a damaged last frame for a torn write, and drops it.
func TestDamagedLastChangeIsReplayedOrRefused(t *testing.T) {
	t.Parallel()
	const name = "8fKq2ZxW7p"
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	require.NoError(t, c.client.Mkdir(c.newContext(), name, 0o755))
	c.applyToNodes(c.KillNode, "mds0", "ds0", "ds1")
	c.client.Abort()
	paths, err := filepath.Glob(filepath.Join(c.getNode("mds0").Directory, "log", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if offset := bytes.Index(content, []byte(name)); offset >= 0 {
			clear(content[offset:])
			require.NoError(t, os.WriteFile(path, content, 0))
		}
	}
	c.requireReplayOrRefusal(name)
}

// requireReplayOrRefusal starts the MDS beside one of two data servers. That has the
// creation of path in its tail, unless a background task has proposed a later entry.
func (c *cluster) requireReplayOrRefusal(path string) {
	c.applyToNodes(c.StartNode, "mds0", "ds1")
	harness.WaitUntil(c.t, "the MDS serves or stops", func() bool {
		output, err := c.RunCommand("stat", "--connect-timeout=1s", path)
		require.NotContains(c.t, fmt.Sprint(output, err), "no such file")
		return err == nil || c.isStopped("mds0") && strings.Contains(c.getNode("mds0").ReadLogTail(5), "older than the data servers")
	})
}
