package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/worker"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

func newBenchCommand(global *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "bench",
		Short:   "Run a benchmark and check its results",
		Example: "  mirrorfs bench nightly",
	}
	command.AddCommand(newPopulateCommand(global), newMetadataCommand(global), newReferenceCommand(global), newTasksCommand(global))
	command.AddCommand(newNightlyCommand(global), newMergeCommand(global), newCheckRepairsCommand(global), &cobra.Command{
		Use:     "worker",
		Short:   "Run some of the clients of bench nightly, which starts this command",
		Example: "  mirrorfs bench worker",
		Hidden:  true,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return worker.Serve(command.Context(), os.Stdin, os.Stdout)
		},
	})
	return command
}

func printClusterStart(output io.Writer, cluster *localcluster.Cluster) {
	config := cluster.Config()
	fmt.Fprintf(output, "Starting a temporary cluster in %s: %s, %s, %d mirrors.\n", cluster.Directory(),
		formatCount(uint64(config.MDSMemberCount), "metadata server member"), formatCount(uint64(config.DataServerCount), "data server"), config.MirrorCount)
}

func printReport(global *globalFlags, command *cobra.Command, report *bench.Report) error {
	return errors.Join(global.printResult(command, report, report.PrintSummary), report.Check())
}
