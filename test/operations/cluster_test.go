package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

type testCluster struct {
	*clustertest.Cluster
	t testing.TB
	// files connects at its first use, and again after a restore.
	files *client.Client
}

func startCluster(t testing.TB, options clustertest.Options) *testCluster {
	return &testCluster{Cluster: clustertest.Start(t, options), t: t}
}

func (c *testCluster) getClient() *client.Client {
	if c.files == nil {
		c.files = c.NewClient(client.Options{})
	}
	return c.files
}

func (c *testCluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.RunCommand(arguments...)
	require.NoError(c.t, err)
	return output
}

func (c *testCluster) requireFailure(expectedMessage string, arguments ...string) {
	c.t.Helper()
	_, err := c.RunCommand(arguments...)
	require.ErrorContains(c.t, err, expectedMessage)
}

// waitForFailure is requireFailure for a command whose own timeout can end before it has learned the cause.
func (c *testCluster) waitForFailure(expectedMessage string, arguments ...string) {
	c.t.Helper()
	harness.WaitUntil(c.t, "the command fails with: "+expectedMessage, func() bool {
		_, err := c.RunCommand(arguments...)
		require.Error(c.t, err)
		c.t.Log(err)
		return strings.Contains(err.Error(), expectedMessage)
	})
}

func runJSONCommand[Result any](c *testCluster, arguments ...string) (result Result) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.runCommand(append(arguments, "--json")...)), &result))
	return result
}

func (c *testCluster) waitForStatus(description string, isExpected func(admin.Status) bool) admin.Status {
	c.t.Helper()
	status, err := c.Admin().WaitForStatus(harness.NewContext(c.t), func(status admin.Status) error {
		if !isExpected(status) {
			return fmt.Errorf("expected %s: %+v", description, status)
		}
		return nil
	})
	require.NoError(c.t, err)
	return status
}

// stopServer kills a data server and waits until the MDS has noticed.
func (c *testCluster) stopServer(name string) {
	c.t.Helper()
	c.runCommand("node", "kill", name)
	c.waitForStatus(name+" to be offline", func(status admin.Status) bool { return !findServer(status, name).IsOnline })
}

func findServer(status admin.Status, name string) admin.DataServer {
	for _, server := range status.DataServers {
		if server.Name == name {
			return server
		}
	}
	return admin.DataServer{}
}

func (c *testCluster) getNode(name string) localcluster.Node {
	node, err := c.GetNode(name)
	require.NoError(c.t, err)
	return node
}

// destroyNode kills a node and deletes its disk.
func (c *testCluster) destroyNode(name string) {
	c.runCommand("node", "kill", name)
	require.NoError(c.t, os.RemoveAll(c.getNode(name).Directory))
}

func (c *testCluster) tryWriteFile(path string, flag int, data []byte) error {
	file, err := c.getClient().OpenFile(c.t.Context(), path, os.O_WRONLY|os.O_CREATE|flag, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

func (c *testCluster) writeFile(path string, flag int, data []byte) {
	c.t.Helper()
	require.NoError(c.t, c.tryWriteFile(path, flag, data))
}

// writeFiles creates fileCount files of size bytes in directory and waits until they are verified.
func (c *testCluster) writeFiles(directory string, fileCount, size int) {
	c.t.Helper()
	const maxParallelCount, maxParallelBytes = 256, 512 << 20
	require.NoError(c.t, c.getClient().MkdirAll(c.t.Context(), directory, 0o755))
	var writers errgroup.Group
	writers.SetLimit(max(1, min(maxParallelCount, maxParallelBytes/size)))
	for index := range fileCount {
		writers.Go(func() error {
			return c.tryWriteFile(fmt.Sprintf("%s/%d", directory, index), 0, harness.GenerateData(uint64(index), size))
		})
	}
	require.NoError(c.t, writers.Wait())
	c.WaitUntilVerified()
}

func (c *testCluster) requireContent(path string, expected []byte) {
	c.t.Helper()
	actual, err := c.getClient().ReadFile(harness.NewContext(c.t), path)
	require.NoError(c.t, err)
	harness.RequireEqualBytes(c.t, expected, actual, path)
}

func (c *testCluster) listMirrorServers(path string) (names []string) {
	for _, mirror := range runJSONCommand[admin.Explanation](c, "explain", path).Mirrors {
		names = append(names, mirror.ServerName)
	}
	return names
}

// createSavedFile returns an open file whose content is saved.
func (c *testCluster) createSavedFile(path string, data []byte) *client.File {
	file, err := c.getClient().Create(c.t.Context(), path)
	require.NoError(c.t, err)
	c.appendAndSync(file, data)
	return file
}

func (c *testCluster) appendAndSync(file *client.File, data []byte) {
	_, err := file.Write(data)
	require.NoError(c.t, errors.Join(err, file.Sync()))
}
