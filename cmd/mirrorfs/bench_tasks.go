package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/tasks"
)

func newTasksCommand(global *globalFlags) *cobra.Command {
	var config tasks.Config
	command := &cobra.Command{
		Use:   "tasks MOUNT...",
		Short: "Run workflow tasks through mounts of any file system, and check every byte",
		Long: `Run workflow tasks through mounts of any file system, and check every byte.

Every MOUNT must show the same directory. A task loads shared software, reads shared inputs and writes
small files on one mount, while its engine polls and checks them on the next. The files stay in
MOUNT/` + tasks.RootDirectory + `. To use several machines, run the command on each with the same --seed, and add their rates.`,
		Example: "  mirrorfs bench tasks demo/mount/0 demo/mount/1",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, mounts []string) error {
			config.Mounts = mounts
			report, err := tasks.Run(command.Context(), config)
			if err != nil {
				return err
			}
			err = global.printResult(command, report, func(output io.Writer) { printTaskReport(output, &report) })
			return errors.Join(err, report.CheckFindings())
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.WorkerCount, "workers", 16, "largest number of tasks in progress, on all mounts together")
	flags.Float64Var(&config.Rate, "rate", 0, "tasks per second, open loop; 0 is the maximum, in a closed loop")
	flags.DurationVar(&config.Duration, "duration", 20*time.Second, "length of the load")
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the choice of inputs, the file sizes and the data")
	return command
}

func printTaskReport(output io.Writer, report *tasks.Report) {
	formatLatency := func(latency tasks.Latency) string {
		return fmt.Sprintf("p50 %.2f ms, p99 %.2f ms, maximum %.2f ms", latency.P50MS, latency.P99MS, latency.MaximumMS)
	}
	var rows table
	rows.addRow("Tasks per second:", fmt.Sprintf("%.1f", report.TasksPerSecond))
	rows.addRow("Creates per second:", fmt.Sprintf("%.1f", report.CreatesPerSecond))
	rows.addRow("Task:", formatLatency(report.Task))
	rows.addRow("Open:", formatLatency(report.Open))
	rows.addRow("Create:", formatLatency(report.Create))
	rows.addRow("Rename:", formatLatency(report.Rename))
	rows.addRow("Stale lookups:", report.StaleLookupCount)
	rows.addRow("Errors:", report.ErrorCount)
	rows.addRow("Wrong bytes:", report.WrongByteCount)
	rows.print(output)
}
