// Package clustertest starts local clusters of real processes for tests.
package clustertest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

const (
	defaultDataServerCount = 3
	waitTimeout            = time.Minute
	failureLogLineCount    = 40
	maxCrashReportBytes    = 6 << 10
)

// crashPattern matches the first line of a report by the Go runtime, or by go-fuse, which turns a panic into EIO.
var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)|panic in FS handler`)

// Options configures a test cluster. The default is 3 data servers.
type Options = localcluster.Config

// Cluster is a running local cluster. A method without an error result fails
// the test instead, so it must be called from the test's goroutine.
type Cluster struct {
	*localcluster.Cluster
	t          testing.TB
	executable string
}

// Start returns a ready cluster, which is killed and removed when the test
// ends. A panic or data race in a node fails the test. A failed test prints
// the end of every node's log.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.DataServerCount = cmp.Or(options.DataServerCount, defaultDataServerCount)
	executable := GetExecutable(t)
	AcquireSlot(t)
	local, err := localcluster.Create(t.TempDir(), options, localcluster.Options{Executable: executable})
	require.NoError(t, err)
	return startNodes(t, local)
}

// Resume is like Start for the stopped cluster in directory.
func Resume(t testing.TB, directory string) *Cluster {
	t.Helper()
	executable := GetExecutable(t)
	AcquireSlot(t)
	local, err := localcluster.Open(directory, localcluster.Options{Executable: executable})
	require.NoError(t, err)
	return startNodes(t, local)
}

func startNodes(t testing.TB, local *localcluster.Cluster) *Cluster {
	t.Helper()
	cluster := &Cluster{Cluster: local, t: t, executable: GetExecutable(t)}
	t.Cleanup(cluster.cleanUp)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, cluster.Start(ctx))
	return cluster
}

func (c *Cluster) cleanUp() {
	if err := c.Kill(); err != nil {
		c.t.Errorf("kill the cluster: %v", err)
	}
	c.Close()
	for _, node := range c.Nodes() {
		// A node that never started has no log.
		log, _ := os.ReadFile(node.LogPath)
		if match := crashPattern.FindIndex(log); match != nil {
			report := log[match[0]:]
			c.t.Errorf("node %s crashed:\n%s", node.Name, report[:min(len(report), maxCrashReportBytes)])
		}
	}
	if c.t.Failed() {
		for _, node := range c.Nodes() {
			c.t.Logf("end of the log of %s:\n%s", node.Name, node.ReadLogTail(failureLogLineCount))
		}
	}
}

// NewClient returns a connected client, which is aborted when the test ends.
func (c *Cluster) NewClient(options client.Options) *client.Client {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	options.CertificateFile = cmp.Or(options.CertificateFile, c.CertificatePath())
	connected, err := client.Dial(ctx, c.MDSAddresses(), options)
	require.NoError(c.t, err)
	c.t.Cleanup(connected.Abort)
	return connected
}

// RestartNode kills the named node and starts it again.
func (c *Cluster) RestartNode(name string) {
	c.t.Helper()
	require.NoError(c.t, c.Cluster.RestartNode(name))
}

// WaitUntilVerified returns once grace has ended and no verification or repair is pending.
func (c *Cluster) WaitUntilVerified() admin.Status {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	status, err := c.Admin().WaitUntilVerified(ctx)
	require.NoError(c.t, err)
	return status
}

// RunCommand runs mirrorfs with --cluster and the arguments, and returns its
// standard output. The error includes its standard error.
func (c *Cluster) RunCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(c.t.Context(), c.executable, append([]string{"--cluster=" + c.Directory()}, arguments...)...)
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("mirrorfs %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(standardError.Bytes()))
	}
	return string(output), err
}
