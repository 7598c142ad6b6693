package scenarios

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/verify"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
	gibibyte = 1 << 30

	// shortLeasePeriod is for tests that wait for a lease or a grace period to end.
	shortLeasePeriod = 5 * time.Second
	// observationPeriod is how long a test watches for something that must not happen.
	observationPeriod = 2 * time.Second
	parallelFileCount = 64
)

// cluster adds the steps that several scenarios share.
type cluster struct {
	*harness.Cluster
	t testing.TB
	// client has no network faults.
	client *client.Client
}

// contentByPath holds the saved content of files.
type contentByPath map[string][]byte

func startCluster(t testing.TB, options clustertest.Options) *cluster {
	t.Helper()
	started := harness.Start(t, options)
	return &cluster{Cluster: started, t: t, client: started.NewClient(client.Options{Name: "observer"})}
}

func (c *cluster) newContext() context.Context { return harness.NewContext(c.t) }

func (c *cluster) getNode(name string) localcluster.Node {
	node, err := c.GetNode(name)
	require.NoError(c.t, err)
	return node
}

func (c *cluster) applyToNodes(action func(name string) error, names ...string) {
	c.t.Helper()
	for _, name := range names {
		require.NoError(c.t, action(name))
	}
}

// startNodes returns once the nodes serve.
func (c *cluster) startNodes(names ...string) {
	c.t.Helper()
	c.applyToNodes(c.StartNode, names...)
	require.NoError(c.t, c.WaitUntilReady(c.newContext()))
}

func (c *cluster) isStopped(name string) bool {
	status, err := c.GetNodeStatus(name)
	require.NoError(c.t, err)
	return status.State == localcluster.NodeStopped
}

// addDataServer starts one more data server and returns its name. Files that
// were created on a cluster of two servers therefore have known mirrors.
func (c *cluster) addDataServer() string {
	c.t.Helper()
	config := c.Config()
	name := fmt.Sprintf("ds%d", config.DataServerCount)
	config.DataServerCount++
	require.NoError(c.t, c.Reconfigure(config))
	c.startNodes(name)
	return name
}

// attachFaultyDisk restarts the named server on a faultyDisk that holds its state.
func (c *cluster) attachFaultyDisk(name string) *faultyDisk {
	c.t.Helper()
	c.applyToNodes(c.KillNode, name)
	disk := mountFaultyDisk(c.t, c.getNode(name).Directory)
	c.t.Cleanup(func() {
		disk.removeLimits()
		require.NoError(c.t, c.Kill())
		disk.unmount()
	})
	c.startNodes(name)
	return disk
}

// copyDisk returns an image of the named server's directory, as a snapshot of a running machine is.
func (c *cluster) copyDisk(name string) (imageDirectory string) {
	c.t.Helper()
	if !c.isStopped(name) {
		c.applyToNodes(c.PauseNode, name)
		defer c.applyToNodes(c.ResumeNode, name)
	}
	imageDirectory = c.t.TempDir()
	require.NoError(c.t, os.CopyFS(imageDirectory, os.DirFS(c.getNode(name).Directory)))
	return imageDirectory
}

// restoreDisk replaces the directory of a stopped server.
func (c *cluster) restoreDisk(name, imageDirectory string) {
	c.t.Helper()
	directory := c.getNode(name).Directory
	require.NoError(c.t, os.RemoveAll(directory))
	require.NoError(c.t, os.CopyFS(directory, os.DirFS(imageDirectory)))
}

func (c *cluster) setServerState(name string, state admin.ServerState) {
	c.t.Helper()
	require.NoError(c.t, c.Admin().SetServerState(c.newContext(), name, state))
}

func (c *cluster) getServerStatus(name string) admin.DataServer {
	c.t.Helper()
	servers := c.GetStatus().DataServers
	index := slices.IndexFunc(servers, func(server admin.DataServer) bool { return server.Name == name })
	require.GreaterOrEqual(c.t, index, 0, "status does not list %s", name)
	return servers[index]
}

// destroyDataServer deletes the server's disk and declares it dead.
func (c *cluster) destroyDataServer(name string) {
	c.t.Helper()
	c.DestroyNode(name)
	c.setServerState(name, admin.ServerDead)
}

// listMirrorServers returns the sorted names of the servers that have an object of the file.
func (c *cluster) listMirrorServers(path string) (names []string) {
	c.t.Helper()
	for _, mirror := range c.ExplainFile(path).Mirrors {
		names = append(names, mirror.ServerName)
	}
	slices.Sort(names)
	return names
}

func (c *cluster) getFileID(path string) object.FileID {
	c.t.Helper()
	return c.ExplainFile(path).File
}

// generateData returns incompressible bytes, at a speed that suits files of several GiB.
func generateData(seed uint64, length int) []byte {
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	data := make([]byte, length)
	_, _ = rand.NewChaCha8(key).Read(data) // It never fails.
	return data
}

// generateFiles returns fileCount files whose names start with prefix, of size bytes each.
func generateFiles(prefix string, seed uint64, fileCount, size int) contentByPath {
	files := contentByPath{}
	for index := range fileCount {
		files[fmt.Sprintf("%s%05d", prefix, index)] = generateData(seed<<32|uint64(index), size)
	}
	return files
}

func (files contentByPath) countBytes() (byteCount uint64) {
	for _, content := range files {
		byteCount += uint64(len(content))
	}
	return byteCount
}

func (c *cluster) applyToFiles(files contentByPath, action func(ctx context.Context, path string, content []byte) error) {
	c.t.Helper()
	group, ctx := errgroup.WithContext(c.newContext())
	group.SetLimit(parallelFileCount)
	for path, content := range files {
		group.Go(func() error { return action(ctx, path, content) })
	}
	require.NoError(c.t, group.Wait())
}

func (c *cluster) saveFiles(files contentByPath) {
	c.t.Helper()
	c.applyToFiles(files, func(ctx context.Context, path string, content []byte) error {
		return c.client.WriteFile(ctx, path, content, 0o644)
	})
}

// requireReadable requires that a client reads the saved content of every file.
func (c *cluster) requireReadable(files contentByPath) {
	c.t.Helper()
	c.applyToFiles(files, func(ctx context.Context, path string, expected []byte) error {
		actual, err := c.client.ReadFile(ctx, path)
		if err == nil && !bytes.Equal(actual, expected) {
			err = fmt.Errorf("a client reads wrong bytes from %s: length %d, expected %d", path, len(actual), len(expected))
		}
		return err
	})
}

// requireUnavailable requires that no file can be read during observationPeriod.
func (c *cluster) requireUnavailable(files contentByPath) {
	c.t.Helper()
	c.applyToFiles(files, func(ctx context.Context, path string, _ []byte) error {
		ctx, cancel := context.WithTimeout(ctx, observationPeriod)
		defer cancel()
		if content, err := c.client.ReadFile(ctx, path); err == nil {
			return fmt.Errorf("read %d bytes from %s, although no reachable mirror holds its saved data", len(content), path)
		}
		return nil
	})
}

// requireIntact waits for all repairs. It then requires that every file is fully
// redundant, that every mirror holds its saved content, and that every copy
// followed a fence.
func (c *cluster) requireIntact(files contentByPath) {
	c.t.Helper()
	c.WaitUntilVerified()
	verifier := verify.New(nil, c.Admin())
	defer verifier.Close()
	c.applyToFiles(files, func(ctx context.Context, path string, expected []byte) error {
		explanation, err := c.Admin().ExplainFile(ctx, path)
		if err != nil {
			return err
		}
		var problems []string
		result, err := verifier.CheckFile(ctx, explanation.File, func(offset uint64, data []byte) {
			if len(problems) == 0 && !bytes.HasPrefix(expected[min(offset, uint64(len(expected))):], data) {
				problems = append(problems, fmt.Sprintf("wrong bytes in the %d from offset %d", len(data), offset))
			}
		})
		if problems = append(problems, result.Problems...); err == nil && (len(problems) > 0 || result.Size != uint64(len(expected))) {
			err = fmt.Errorf("%s: size %d, expected %d, problems %q, explanation %+v", path, result.Size, len(expected), problems, explanation)
		}
		return err
	})
	c.requireReadable(files)
	require.NoError(c.t, c.ReadEvents().CheckRepairOrder())
}
