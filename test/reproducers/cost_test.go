package reproducers

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	costsPath = "costs.txt"
	// reaperArgument makes the test binary call runAsReaper with the remaining arguments.
	reaperArgument = "run-as-reaper"
	// orphanTimeout is how long runAsReaper waits for a descendant that outlives its script.
	orphanTimeout = 2 * time.Second

	// A run is charged its mean load times burstFactor, because it alternates between work and waits.
	burstFactor = 1.25
	// minMillicores limits the number of concurrent clusters, which also share one disk.
	minMillicores = 600
)

// runCost is the measured duration of a run, and the processor time of all its processes.
type runCost struct{ seconds, cpuSeconds int }

// unknownCost is that of a run without a measurement.
var unknownCost = runCost{seconds: 60, cpuSeconds: 64}

// getMillicores returns the share of the machine that the run occupies.
func (c runCost) getMillicores() int64 {
	return max(minMillicores, int64(1000*burstFactor*c.cpuSeconds/max(c.seconds, 1)))
}

// costTable holds the lines of costsPath: the name, the seconds and the CPU seconds of a run.
type costTable struct {
	mutex      sync.Mutex
	costByName map[string]runCost
}

// loadCosts omits the lines that name none of runs.
func loadCosts(t *testing.T, runs []scriptRun) *costTable {
	content, err := os.ReadFile(costsPath)
	require.NoError(t, err)
	table := &costTable{costByName: map[string]runCost{}}
	for line := range strings.Lines(string(content)) {
		var name string
		var cost runCost
		_, err := fmt.Sscan(line, &name, &cost.seconds, &cost.cpuSeconds)
		require.NoError(t, err, "line %q of %s", line, costsPath)
		if slices.ContainsFunc(runs, func(run scriptRun) bool { return run.getName() == name }) {
			table.costByName[name] = cost
		}
	}
	return table
}

func (c *costTable) saveCosts(t *testing.T) {
	var content []byte
	for _, name := range slices.Sorted(maps.Keys(c.costByName)) {
		content = fmt.Appendln(content, name, c.costByName[name].seconds, c.costByName[name].cpuSeconds)
	}
	require.NoError(t, os.WriteFile(costsPath, content, 0o644))
}

func (c *costTable) getCost(run scriptRun) runCost {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.costByName[run.getName()], unknownCost)
}

func (c *costTable) recordCost(run scriptRun, duration, cpuTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.costByName[run.getName()] = runCost{seconds: int(duration.Seconds()) + 1, cpuSeconds: int(cpuTime.Seconds()) + 1}
}

// runAsReaper runs a command and returns its exit status. It adopts and reaps the detached servers
// and guests, so that the processor time of this process includes theirs.
func runAsReaper(arguments []string) (exitStatus int, err error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Start(); err != nil {
		return 0, err
	}
	commandStatus, allReaped := make(chan int, 1), make(chan struct{})
	go func() {
		defer close(allReaped)
		for {
			var status unix.WaitStatus
			if pid, err := unix.Wait4(-1, &status, 0, nil); pid == command.Process.Pid {
				commandStatus <- status.ExitStatus()
			} else if errors.Is(err, unix.ECHILD) {
				return
			}
		}
	}()
	exitStatus = <-commandStatus
	select {
	case <-allReaped:
	case <-time.After(orphanTimeout):
	}
	return exitStatus, nil
}

func TestCostsAreReadable(t *testing.T) {
	require.NotEmpty(t, loadCosts(t, listRuns(t)).costByName)
}

func TestReaperPassesOnExitStatus(t *testing.T) {
	command := exec.Command("/proc/self/exe", reaperArgument, "sh", "-c", "sleep 0.1 & exit 3")
	require.EqualError(t, command.Run(), "exit status 3")
}
