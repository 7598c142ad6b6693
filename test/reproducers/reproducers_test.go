package reproducers

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	enableVariable = "MIRRORFS_REPRODUCER_TESTS"
	scriptTimeout  = "700s"
)

var updatesCosts = flag.Bool("update-costs", false, "write the measured cost of each selected run to "+costsPath)

// emulatorFaultPattern matches a guest's panic with reserved bits set in EFLAGS, which no instruction can do,
// and a SIGSEGV of QEMU that ends the script.
var emulatorFaultPattern = regexp.MustCompile(`(?s)EFLAGS: ([1-9a-f]|0[1-9a-f]|00[4-9a-f]).*Kernel panic|\(QEMU exit status 139\)\s*\z`)

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != reaperArgument {
		exitStatus := m.Run()
		fmt.Print(failedRuns.formatSummary())
		os.Exit(exitStatus)
	}
	exitStatus, err := runAsReaper(os.Args[2:])
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		exitStatus = 1
	}
	os.Exit(exitStatus)
}

// TestScript starts the longest runs first, so that none of them ends long after the others.
// The flag -parallel is the number of cores that the concurrent runs may occupy.
func TestScript(t *testing.T) {
	if os.Getenv(enableVariable) != "1" {
		t.Skipf("set %s=1 to run the reproducers, as root", enableVariable)
	}
	t.Setenv(clustertest.ExecutableVariable, clustertest.GetExecutable(t))
	runs := listRuns(t)
	costs := loadCosts(t, runs)
	slices.SortStableFunc(runs, func(first, second scriptRun) int { return costs.getCost(second).seconds - costs.getCost(first).seconds })

	processors := &processorPool{capacityMillicores: 1000 * int64(flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int))}
	var subtests sync.WaitGroup
	for _, run := range runs {
		millicores := costs.getCost(run).getMillicores()
		// The -run flag can exclude the subtest, which must then not wait for processors.
		admitted := make(chan struct{})
		markAdmitted := sync.OnceFunc(func() { close(admitted) })
		subtests.Go(func() {
			defer markAdmitted()
			t.Run(run.getName(), func(t *testing.T) {
				processors.acquireProcessors(t, millicores)
				defer processors.releaseProcessors(millicores)
				markAdmitted()
				runScript(t, run, costs)
			})
		})
		<-admitted
	}
	subtests.Wait()
	if *updatesCosts {
		costs.saveCosts(t)
	}
}

func runScript(t *testing.T, run scriptRun, costs *costTable) {
	output, runErr := executeScript(t, run, costs)
	if runErr != nil && emulatorFaultPattern.Match(output) {
		t.Logf("the emulator failed, so the script runs once more; output:\n%s", output)
		output, runErr = executeScript(t, run, costs)
	}
	if err := run.checkResult(runErr == nil, string(output)); err != nil {
		failedRuns.addFailure(run.getName(), err, string(output))
		t.Fatalf("%v (%v); output:\n%s", err, runErr, output)
	}
	if runErr != nil {
		t.Skipf("known issue: %s", getLastLine(string(output)))
	}
}

func executeScript(t *testing.T, run scriptRun, costs *costTable) ([]byte, error) {
	absolutePath, err := filepath.Abs(filepath.Join("scripts", run.script))
	require.NoError(t, err)
	// A pipe would stay open for as long as any process that the script has started.
	outputFile, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer outputFile.Close()

	arguments := []string{reaperArgument, "timeout", "--kill-after=30s", scriptTimeout}
	if run.mode == modeKnfsd {
		arguments = append(arguments, "test/reproducers/knfsd/run-on-knfsd")
	}
	command := exec.Command("/proc/self/exe", append(arguments, absolutePath)...)
	command.Dir = filepath.Join("..", "..")
	command.Env = append(command.Environ(), "LINUX_MODE="+run.mode)
	command.Stdout, command.Stderr = outputFile, outputFile
	// With autogroups, Linux divides the processors among sessions, and each server has its own. In the
	// session of this process, all guests together would get the share of one server.
	// A mount namespace that a script creates copies all mounts that it sees, and keeps them alive after their
	// unmount. Each script therefore has its own, which hides the mounts of the others.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Unshareflags: syscall.CLONE_NEWNS}
	startTime := time.Now()
	require.NoError(t, command.Start())
	runErr := command.Wait()
	duration, cpuTime := time.Since(startTime), command.ProcessState.UserTime()+command.ProcessState.SystemTime()
	costs.recordCost(run, duration, cpuTime)

	output, err := os.ReadFile(outputFile.Name())
	require.NoError(t, err)
	t.Logf("%s took %.0f s and %.0f CPU seconds: %.300s", run.getName(), duration.Seconds(), cpuTime.Seconds(), getLastLine(string(output)))
	return output, runErr
}

func TestOnlyReservedFlagsShowAnEmulatorFault(t *testing.T) {
	require.Regexp(t, emulatorFaultPattern, "EFLAGS: 018c3487\nKernel panic")
	require.NotRegexp(t, emulatorFaultPattern, "EFLAGS: 00210246\nKernel panic")
}

func TestOnlySegmentationFaultOfQEMUShowsAnEmulatorFault(t *testing.T) {
	const message = "run-guest: the guest stopped before COMMAND finished (QEMU exit status %d)"
	require.Regexp(t, emulatorFaultPattern, fmt.Sprintf(message, 139))
	require.NotRegexp(t, emulatorFaultPattern, fmt.Sprintf(message, 139)+"\n3 records are lost\n")
	// A guest's panic gives 0, and a script that kills its guest 137.
	require.NotRegexp(t, emulatorFaultPattern, fmt.Sprintf(message, 0))
	require.NotRegexp(t, emulatorFaultPattern, fmt.Sprintf(message, 137))
}
