package mdsload

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const serverCoreCount = 8

// member is one process of the MDS.
type member struct {
	localcluster.Node
	pid int
}

// startServer returns a cluster whose leader runs on the first serverCoreCount cores.
func startServer(b *testing.B) (cluster *clustertest.Cluster, leader member, followers []member) {
	b.Setenv("GOMAXPROCS", fmt.Sprint(serverCoreCount))
	cluster = clustertest.Start(b, clustertest.Options{MDSMemberCount: *memberCount, EnablePprof: true})
	leaderNode, err := cluster.FindLeader(b.Context())
	require.NoError(b, err)
	for _, node := range cluster.NodesOfKind(localcluster.KindMDS) {
		status, err := cluster.GetNodeStatus(node.Name)
		require.NoError(b, err)
		if node.Name == leaderNode.Name {
			leader = member{node, status.PID}
		} else {
			followers = append(followers, member{node, status.PID})
		}
	}
	var cores unix.CPUSet
	for core := range serverCoreCount {
		cores.Set(core)
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", leader.pid))
	require.NoError(b, err)
	for _, thread := range threads {
		var threadID int
		_, err := fmt.Sscan(thread.Name(), &threadID)
		require.NoError(b, err)
		require.NoError(b, unix.SchedSetaffinity(threadID, &cores))
	}
	return cluster, leader, followers
}

func readCPUTime(b *testing.B, pid int) time.Duration {
	const userTimeIndex, clockTick = 13, 10 * time.Millisecond
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	require.NoError(b, err)
	var userTicks, systemTicks time.Duration
	_, err = fmt.Sscan(strings.Join(strings.Fields(string(stat))[userTimeIndex:], " "), &userTicks, &systemTicks)
	require.NoError(b, err)
	return (userTicks + systemTicks) * clockTick
}

func fetchPage(url string) ([]byte, error) {
	response, err := http.Get(url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func (m member) saveProfile(path string) error {
	profile, err := fetchPage("http://" + m.PprofAddress + "/debug/pprof/profile?seconds=3")
	if err != nil {
		return err
	}
	return os.WriteFile(path, profile, 0o600)
}

func (m member) readMetric(b *testing.B, name string) float64 {
	page, err := fetchPage("http://" + m.MetricsAddress + "/metrics")
	require.NoError(b, err)
	match := regexp.MustCompile(`\n` + name + ` (.+)`).FindSubmatch(page)
	require.NotNil(b, match, "metric %s", name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(b, err)
	return value
}

// readCosts returns the totals of the members since their start, by the unit in which they are reported.
func readCosts(b *testing.B, leader member, followers []member) map[string]float64 {
	costByUnit := map[string]float64{
		"mds-cpu-µs/op": float64(readCPUTime(b, leader.pid).Microseconds()),
		"mds-allocs/op": leader.readMetric(b, "go_memstats_mallocs_total"),
		"mds-B/op":      leader.readMetric(b, "go_memstats_alloc_bytes_total"),
	}
	for _, follower := range followers {
		costByUnit["followers-cpu-µs/op"] += float64(readCPUTime(b, follower.pid).Microseconds())
	}
	return costByUnit
}

// pauseRepeatedly stops the member for duration, once in each second, until ctx ends.
func (m member) pauseRepeatedly(ctx context.Context, cluster *clustertest.Cluster, duration time.Duration) error {
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
		if err := cluster.PauseNode(m.Name); err != nil {
			return err
		}
		time.Sleep(duration)
		if err := cluster.ResumeNode(m.Name); err != nil {
			return err
		}
	}
}

// logStages logs the number and the mean duration of each stage of a commit.
func (m member) logStages(b *testing.B) {
	page, err := fetchPage("http://" + m.MetricsAddress + "/metrics")
	require.NoError(b, err)
	var stages []string
	for _, match := range regexp.MustCompile(`_sum\{stage="(\w+)"\} (.+)\n\S+ ([1-9].*)`).FindAllStringSubmatch(string(page), -1) {
		var sumSeconds, count float64
		_, err := fmt.Sscan(match[2]+" "+match[3], &sumSeconds, &count)
		require.NoError(b, err)
		stages = append(stages, fmt.Sprintf("%s %.0f x %.2f ms", match[1], count, 1000*sumSeconds/count))
	}
	b.Log(strings.Join(stages, ", "))
}
