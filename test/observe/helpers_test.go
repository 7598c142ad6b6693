package observe

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func findTool(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("MIRRORFS_REQUIRE_MONITORING_TOOLS") == "" {
		t.Skipf("%s is not installed", name)
	}
	require.NoError(t, err)
	return path
}

func runCommand(t *testing.T, cluster *harness.Cluster, arguments ...string) string {
	t.Helper()
	output, err := cluster.RunCommand(arguments...)
	require.NoError(t, err)
	return output
}

// startCommand returns the JSON output of a command, which must exit cleanly after SIGINT at the end of the test.
func startCommand(t *testing.T, cluster *harness.Cluster, arguments ...string) *json.Decoder {
	output, _ := startStoppableCommand(t, cluster, arguments...)
	return output
}

// startStoppableCommand is startCommand with a function that ends the command earlier.
func startStoppableCommand(t *testing.T, cluster *harness.Cluster, arguments ...string) (*json.Decoder, func()) {
	command := exec.Command(clustertest.GetExecutable(t), append(arguments, "--json", "--cluster", cluster.Directory())...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	stop := sync.OnceFunc(func() {
		assert.NoError(t, command.Process.Signal(os.Interrupt))
		_, err := io.Copy(io.Discard, output)
		assert.NoError(t, err)
		assert.NoError(t, command.Wait())
	})
	t.Cleanup(stop)
	return json.NewDecoder(output), stop
}

// fetchEndpoint returns status 0 if the node does not answer.
func fetchEndpoint(node localcluster.Node, path string) (status int, body string) {
	response, err := (&http.Client{Timeout: harness.Timeout}).Get("http://" + node.MetricsAddress + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}

func waitForReadiness(t *testing.T, node localcluster.Node, expectedStatus int) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("/readyz of %s answers %d", node.Name, expectedStatus), func() bool {
		status, _ := fetchEndpoint(node, "/readyz")
		return status == expectedStatus
	})
}

func getServer(t *testing.T, cluster *harness.Cluster, name string) admin.DataServer {
	for _, server := range cluster.GetStatus().DataServers {
		if server.Name == name {
			return server
		}
	}
	t.Fatalf("the status has no data server %q", name)
	return admin.DataServer{}
}

// load runs workers that each extend a file that stays open, and write, rename and read back small files.
type load struct {
	t          *testing.T
	workers    *errgroup.Group
	ctx        context.Context
	isStopping atomic.Bool
	// roundCounts has one counter for each worker.
	roundCounts []atomic.Int64
}

func startLoad(t *testing.T, cluster *harness.Cluster, workerCount int) *load {
	l := &load{t: t, roundCounts: make([]atomic.Int64, workerCount)}
	l.workers, l.ctx = errgroup.WithContext(t.Context())
	for index := range workerCount {
		files := cluster.NewClient(client.Options{Name: fmt.Sprintf("worker-%d", index)})
		l.workers.Go(func() error { return l.runWorker(files, index) })
	}
	return l
}

func (l *load) runWorker(files *client.Client, index int) error {
	const recordLength, keptFileCount, roundDelay = 4096, 8, 10 * time.Millisecond
	directory := fmt.Sprintf("/run-%d", index)
	if err := files.Mkdir(l.ctx, directory, 0o755); err != nil {
		return err
	}
	log, err := files.Create(l.ctx, directory+"/log")
	if err != nil {
		return err
	}
	var expectedLog []byte
	for round := 0; !l.isStopping.Load(); round++ {
		data := harness.GenerateData(uint64(index<<32|round), 64*recordLength)
		if _, err := log.Write(data[:recordLength]); err != nil {
			return err
		}
		expectedLog = append(expectedLog, data[:recordLength]...)
		temporaryPath, path := directory+"/output.tmp", fmt.Sprintf("%s/sample-%d.bam", directory, round%keptFileCount)
		for _, step := range []func() error{
			log.Sync,
			func() error { return files.WriteFile(l.ctx, temporaryPath, data, 0o644) },
			func() error { return files.Rename(l.ctx, temporaryPath, path) },
			func() error { return l.checkContent(files, path, data) },
		} {
			if err := step(); err != nil {
				return err
			}
		}
		l.roundCounts[index].Add(1)
		time.Sleep(roundDelay)
	}
	if err := log.Close(); err != nil {
		return err
	}
	return l.checkContent(files, directory+"/log", expectedLog)
}

func (l *load) checkContent(files *client.Client, path string, expected []byte) error {
	actual, err := files.ReadFile(l.ctx, path)
	if err == nil && !bytes.Equal(expected, actual) {
		return fmt.Errorf("%s has %d bytes that differ from the %d written", path, len(actual), len(expected))
	}
	return err
}

// waitForProgress returns once every worker has completed a round that began after the call.
func (l *load) waitForProgress() {
	l.t.Helper()
	for index := range l.roundCounts {
		expectedCount := l.roundCounts[index].Load() + 2
		harness.WaitUntil(l.t, fmt.Sprintf("worker %d makes progress", index), func() bool {
			require.NoError(l.t, context.Cause(l.ctx))
			return l.roundCounts[index].Load() >= expectedCount
		})
	}
}

// stop requires that no worker has had an error.
func (l *load) stop() {
	l.t.Helper()
	l.isStopping.Store(true)
	require.NoError(l.t, l.workers.Wait())
}
