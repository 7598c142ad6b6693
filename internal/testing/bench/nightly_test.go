package bench_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// smallLoad has files of a few blocks, so that a short run creates and deletes many.
const smallLoad = "bench nightly --json --clients 4 --open-files 12 --live-data 1MiB --duration 4s --timeout 1m "

func runCommand(t *testing.T, commandLine string) ([]byte, error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), strings.Fields(commandLine)...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil || bytes.Contains(errorOutput.Bytes(), []byte("DATA RACE")) {
		return nil, fmt.Errorf("%s: %v\n%s%s", commandLine, command.ProcessState, output, &errorOutput)
	}
	return output, nil
}

func runReport(t *testing.T, commandLine string) (report bench.Report, fields map[string]any) {
	clustertest.AcquireSlot(t)
	output, err := runCommand(t, commandLine)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(output, &report))
	require.NoError(t, json.Unmarshal(output, &fields))
	require.Positive(t, report.SavedWritesPerSecond)
	require.Positive(t, report.DeletesPerSecond)
	require.Positive(t, report.CheckedByteCount)
	return report, fields
}

func TestRestartRepairsExactlyTheFaultyFiles(t *testing.T) {
	t.Parallel()
	for _, clusterFlags := range []string{"--mds-members 1", "--mds-members 3 --mirrors 3"} {
		t.Run(clusterFlags, func(t *testing.T) {
			t.Parallel()
			report, fields := runReport(t, smallLoad+"--data-servers 4 --grace-period 10s --recall-timeout 2s "+clusterFlags)
			for _, name := range []string{"error_count", "wrong_byte_count", "repair_order_violation_count", "clean_file_repair_count", "clean_file_bytes_copied", "false_report_count"} {
				require.Equal(t, 0.0, fields[name], name)
			}
			for _, name := range []string{"saved_writes_per_second", "p99_ms", "longest_stall_ms"} {
				require.Positive(t, fields[name], name)
			}
			require.EqualValues(t, 4, report.Latencies.ClientTimesByPhase["open"].GetCount())
			require.Len(t, report.ClientTimesByPhase, 4)
			restart := report.MDSRestart
			faultyFileCount := restart.DeadClientFileCount + restart.RetainedReportCount + restart.StaleReportCount
			require.Equal(t, faultyFileCount, report.RepairedFileCount)
			require.Positive(t, report.Accounting.RejectedReports.Actual)
			require.GreaterOrEqual(t, restart.DeadClientFileWaitMS, restart.GracePeriodMS)
		})
	}
}

func TestLostDataServerIsRebuilt(t *testing.T) {
	t.Parallel()
	report, _ := runReport(t, smallLoad+"--data-servers 3 --faults ds-kill")
	require.Positive(t, report.DataServerKill.LostMirrorBytes)
	require.Positive(t, report.BytesCopied)
}

func TestClosedLoopWithoutFaultsRepairsNothing(t *testing.T) {
	t.Parallel()
	report, _ := runReport(t, smallLoad+"--data-servers 2 --faults none --rate 0 --duration 1s --write-size 5000")
	require.True(t, report.IsClosedLoop)
	require.Zero(t, report.RepairedFileCount)
}

func TestInstancesShareAClusterThroughARestartAndMerge(t *testing.T) {
	t.Parallel()
	// The instances need their common start time before they connect, which takes longer on a busy machine.
	require.True(t, checkInstancesThroughRestart(t, 10*time.Second) || checkInstancesThroughRestart(t, time.Minute), "the clients were not ready within a minute")
}

// checkInstancesThroughRestart returns false if an instance has refused to start, because its clients were not ready after startDelay.
func checkInstancesThroughRestart(t *testing.T, startDelay time.Duration) (hasStarted bool) {
	cluster := clustertest.Start(t, clustertest.Options{})
	start, directory := time.Now().Add(startDelay).Truncate(time.Second), t.TempDir()
	sharedFlags := fmt.Sprintf("--mds-address %s --admin-address %s --key-file %s --start-time %s",
		cluster.MDSAddresses()[0], cluster.AdminAddresses()[0], cluster.KeyPath(), start.Format(time.RFC3339))
	var instances errgroup.Group
	mergeCommand := "bench merge --json"
	for _, name := range []string{"first", "second"} {
		path := filepath.Join(directory, name)
		mergeCommand += " " + path
		instances.Go(func() error {
			output, err := runCommand(t, smallLoad+sharedFlags+" --name-prefix "+name+" --history-file "+path+".history")
			if err != nil {
				return err
			}
			return os.WriteFile(path, output, 0o600)
		})
	}
	time.Sleep(time.Until(start.Add(time.Second)))
	failedAt := time.Now()
	cluster.RestartNode("mds0")
	failure := failedAt.Format(time.RFC3339Nano) + "/" + time.Now().Format(time.RFC3339Nano)
	err := instances.Wait()
	if err != nil && strings.Contains(err.Error(), "but the clients are ready only at") {
		return false
	}
	require.NoError(t, err)
	merged, fields := runReport(t, mergeCommand)
	require.Equal(t, 8, merged.ClientCount)
	require.NotContains(t, fields, "repair_order_violation_count")

	status, err := cluster.Admin().WaitUntilVerified(t.Context())
	require.NoError(t, err)
	statusText, err := json.Marshal(status)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "status"), statusText, 0o600))
	for _, node := range cluster.NodesOfKind(localcluster.KindDS) {
		require.NoError(t, os.Symlink(node.Directory, filepath.Join(directory, node.Name)))
	}
	checkCommand := fmt.Sprintf("bench check-repairs --json --status-file %[1]s/status --event-logs %[1]s %[1]s/first.history %[1]s/second.history", directory)
	output, err := runCommand(t, checkCommand+" --mds-failure "+failure)
	require.NoError(t, err)
	var repairs history.Result
	require.NoError(t, json.Unmarshal(output, &repairs))
	require.Positive(t, repairs.Accounting.ReclaimedIntents.Maximum)
	_, err = runCommand(t, checkCommand)
	require.ErrorContains(t, err, "without an injected crash")
	return true
}

func TestCheckerFindsChangesThatTheWorkloadDidNotMake(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, clustertest.Options{}), t.Context()
	target := workload.Target{MDSAddresses: cluster.MDSAddresses(), Prefix: "run"}
	require.NoError(t, target.CreateDirectory(ctx))
	owner, err := target.Connect(ctx, "owner", nil)
	require.NoError(t, err)
	defer owner.Abort()
	var files []*workload.File
	for _, name := range []string{"renamed", "truncated"} {
		file, err := owner.CreateFile(ctx, name, 100)
		require.NoError(t, err)
		require.NoError(t, file.AppendBlocks(ctx, 2))
		require.NoError(t, file.Close(ctx))
		files = append(files, file)
	}
	checker, err := workload.NewChecker(cluster.Admin(), "")
	require.NoError(t, err)
	defer checker.Close()
	require.Equal(t, workload.Findings{CheckedFileCount: 2, CheckedByteCount: 400}, checker.CheckDirectory(ctx, owner, owner, files))

	other := cluster.NewClient(client.Options{})
	require.NoError(t, other.Rename(ctx, owner.GetPath("renamed"), owner.GetPath("unknown")))
	require.NoError(t, other.Truncate(ctx, owner.GetPath("truncated"), 170))
	findings := checker.CheckDirectory(ctx, owner, owner, files)
	require.EqualValues(t, 3, findings.ErrorCount, findings.Problems)
	require.EqualValues(t, 200+30, findings.WrongByteCount)
}

func TestEveryFindingFailsTheRun(t *testing.T) {
	require.NoError(t, (&bench.Report{Result: &history.Result{}}).Check())
	for name, report := range map[string]bench.Report{
		"error_count":                  {Findings: workload.Findings{ErrorCount: 1}},
		"wrong_byte_count":             {Findings: workload.Findings{WrongByteCount: 1}},
		"repair_order_violation_count": {Result: &history.Result{ViolationCount: 1}},
		"clean_file_repair_count":      {Result: &history.Result{CleanFileRepairCount: 1}},
		"false_report_count":           {Result: &history.Result{FalseReportCount: 1}},
		"accounting_error_count":       {Result: &history.Result{AccountingErrorCount: 1}},
	} {
		require.ErrorContains(t, report.Check(), name+" is 1")
	}
}

func TestInvalidFlagsAreNamed(t *testing.T) {
	t.Parallel()
	for flags, expected := range map[string]string{
		"--clients 0": "client count 0", "--open-files 3": "open file count 3", "--write-size 2MiB": "write size 2097152",
		"--rate -1": "rate -1", "--duration 1500ms": "duration 1.5s", "--name-prefix a/b": `name prefix "a/b"`,
		"--faults fire": `faults "fire"`, "--data-servers 2": "needs more data servers", "--grace-period 3s": "needs a longer lease period",
	} {
		_, err := runCommand(t, smallLoad+flags)
		require.ErrorContains(t, err, expected)
	}
}
