package fuse_test

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

var (
	hasLabCounts = flag.Bool("lab-counts", false, "run TestJobsAndNightlyLoadSurviveRestarts with 1,200 clients, 25,000 open files, 90 data servers and 16 mounts")
	nightlyFlags = flag.String("nightly-flags", "", "further flags of bench nightly in that test, such as --rate")
)

const (
	minRestartCount = 4
	// maxRestartInterval keeps slow jobs from reducing the number of restarts.
	maxRestartInterval = 10 * time.Second
)

// The jobs of runRestartJobs run beside the nightly load, while the MDS restarts again and again.
func TestJobsAndNightlyLoadSurviveRestarts(t *testing.T) {
	if mounts := os.Getenv(jobMountsVariable); mounts != "" {
		runRestartJobs(t, filepath.SplitList(mounts))
		return
	}
	options, loadFlags := clustertest.Options{MDSMemberCount: 3, MountCount: 3}, "--clients 4 --open-files 12 --live-data 1MiB --duration 8s"
	if *hasLabCounts {
		options.DataServerCount, options.MountCount, loadFlags = 90, 16, "--clients 1200 --open-files 25000 --live-data 2GiB --duration 2m"
	}
	cluster := startCluster(t, options)
	jobs := cluster.startRestartJobs()
	jobs.awaitStepsUntil(nil)
	loadEnded, awaitReport := cluster.startNightlyLoad(loadFlags + " " + *nightlyFlags)

	restartCount := 0
	for ; restartCount < minRestartCount || !isClosed(loadEnded); restartCount++ {
		cluster.restartMembers(restartCount%2 == 0)
		if restartCount%4 == 3 {
			// The next restart interrupts the reclaims.
			time.Sleep(rand.N(500 * time.Millisecond))
		} else {
			jobs.awaitStepsUntil(time.After(maxRestartInterval))
			time.Sleep(rand.N(time.Second))
		}
	}
	jobs.finish()
	report := awaitReport()
	require.Positive(t, report.CheckedByteCount)
	cluster.evictExitedClients()
	cluster.verifyMirrors()
	t.Logf("%d restarts, %.0f saved writes/s, %d bytes checked", restartCount, report.SavedWritesPerSecond, report.CheckedByteCount)
}

// evictExitedClients ends the grace of all clients but the mounts. The benchmark's clients can exit during a restart.
// With the MDS down they cannot release their leases, and it waits a whole grace period for them.
func (c *mountedCluster) evictExitedClients() {
	waitUntil(c.t, "only mounts are in grace", func() bool {
		status, err := c.Admin().GetStatus(c.t.Context())
		exitedNames := slices.DeleteFunc(status.Grace.MissingClients, func(name string) bool {
			return slices.ContainsFunc(c.NodesOfKind(localcluster.KindMount), func(mount localcluster.Node) bool { return mount.Name == name })
		})
		for _, name := range exitedNames {
			c.t.Logf("evicting %s: %v", name, c.Admin().EvictClient(c.t.Context(), name))
		}
		return err == nil && len(exitedNames) == 0
	})
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// restartMembers kills and starts only the leader, or all MDS members. In that case it first pauses
// the followers, so that many changes are in the leader's log but unanswered, and must be replayed.
func (c *mountedCluster) restartMembers(restartsAll bool) {
	var leader localcluster.Node
	waitUntil(c.t, "a leader answers", func() bool {
		var err error
		leader, err = c.FindLeader(c.t.Context())
		return err == nil
	})
	members := []localcluster.Node{leader}
	if restartsAll {
		members = c.NodesOfKind(localcluster.KindMDS)
		for _, member := range members {
			if member.Name != leader.Name {
				require.NoError(c.t, c.PauseNode(member.Name))
			}
		}
		time.Sleep(200 * time.Millisecond)
	}
	for _, member := range members {
		require.NoError(c.t, c.KillNode(member.Name))
	}
	for _, member := range members {
		require.NoError(c.t, c.StartNode(member.Name))
	}
}

// startNightlyLoad returns once the load is running. awaitReport fails the test if a check of the benchmark fails.
func (c *mountedCluster) startNightlyLoad(flags string) (loadEnded <-chan struct{}, awaitReport func() bench.Report) {
	command := exec.CommandContext(c.t.Context(), clustertest.GetExecutable(c.t), strings.Fields("bench nightly --json --cluster "+c.Directory()+" "+flags)...)
	var output, progress strings.Builder
	command.Stdout = &output
	pipe, err := command.StderrPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	lines := bufio.NewScanner(io.TeeReader(pipe, &progress))
	skipToLine := func(text string) {
		for isFound := false; !isFound && lines.Scan(); {
			isFound = strings.Contains(lines.Text(), text)
		}
	}
	skipToLine("saved writes/s")
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		skipToLine("Closing the files")
	}()
	return ended, func() (report bench.Report) {
		<-ended
		_, err := io.Copy(&progress, pipe)
		require.NoError(c.t, err)
		c.t.Log(progress.String())
		require.NoError(c.t, command.Wait(), output.String())
		require.NoError(c.t, json.Unmarshal([]byte(output.String()), &report))
		return report
	}
}

// jobProcess runs runRestartJobs, whose files no restarted member may inherit.
type jobProcess struct {
	t       *testing.T
	command *exec.Cmd
	input   io.WriteCloser
	// lines has the output. It is closed at its end.
	lines <-chan string
}

func (c *mountedCluster) startRestartJobs() *jobProcess {
	var mounts []string
	for _, mount := range c.NodesOfKind(localcluster.KindMount) {
		mounts = append(mounts, mount.Directory)
	}
	command := exec.CommandContext(c.t.Context(), os.Args[0], "-test.run=^"+c.t.Name()+"$")
	command.Env = append(os.Environ(), jobMountsVariable+"="+strings.Join(mounts, string(filepath.ListSeparator)))
	input, err := command.StdinPipe()
	require.NoError(c.t, err)
	output, err := command.StdoutPipe()
	require.NoError(c.t, err)
	command.Stderr = command.Stdout
	require.NoError(c.t, command.Start())
	lines := make(chan string)
	go func() {
		defer close(lines)
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			lines <- scanner.Text()
		}
	}()
	return &jobProcess{c.t, command, input, lines}
}

// awaitStepsUntil returns once every job has run another step, or at deadline, which may be nil.
func (p *jobProcess) awaitStepsUntil(deadline <-chan time.Time) {
	_, _ = fmt.Fprintln(p.input) // The output explains a failure.
	select {
	case line := <-p.lines:
		if line != "advanced" {
			p.t.Log(line)
			p.awaitExit()
			p.t.Fatal("the jobs have ended early")
		}
	case <-deadline:
	}
}

// finish lets every job run another step, and requires that none has failed.
func (p *jobProcess) finish() {
	_, _ = fmt.Fprintln(p.input) // The output explains a failure.
	p.awaitExit()
}

func (p *jobProcess) awaitExit() {
	require.NoError(p.t, p.input.Close())
	for line := range p.lines {
		p.t.Log(line)
	}
	require.NoError(p.t, p.command.Wait())
}
