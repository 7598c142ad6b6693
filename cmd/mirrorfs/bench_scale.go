package main

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/scale"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

const defaultPopulatedFileCount = 1_000_000

func newPopulateCommand(global *globalFlags) *cobra.Command {
	var config scale.PopulateConfig
	command := &cobra.Command{
		Use:   "populate",
		Short: "Load many sparse files into /bulk of a local cluster",
		Long: `Load many sparse files into /bulk of a local cluster with one metadata server member.

The cluster is stopped during the load and started afterwards. Existing files are kept,
so the command can grow the tree or continue an interrupted load.`,
		Example: "  mirrorfs bench populate --cluster demo --files 40000000",
		Args:    cobra.NoArgs,
		RunE: runWithCluster(global.openLocalCluster, func(command *cobra.Command, cluster *localcluster.Cluster, _ []string) error {
			start, bar := time.Now(), global.newProgressBar(int64(config.FileCount+config.DataFileCount))
			config.ReportProgress = func(fileCount int) { _ = bar.Add(fileCount) }
			if err := scale.Populate(command.Context(), cluster, config); err != nil {
				return err
			}
			return global.printLine(command, map[string]int{"file_count": config.FileCount, "data_file_count": config.DataFileCount},
				"Loaded %s in %v, and wrote data to %d.", formatCount(config.FileCount, "file"), time.Since(start).Round(time.Second), config.DataFileCount)
		}),
	}
	command.Flags().IntVar(&config.FileCount, "files", defaultPopulatedFileCount, fmt.Sprintf("number of files, a multiple of %d", scale.FilesPerRun))
	command.Flags().IntVar(&config.DataFileCount, "data-files", 0, "number of those files that receive 4KiB of data through clients")
	return command
}

func newMetadataCommand(global *globalFlags) *cobra.Command {
	var config scale.MetadataConfig
	command := &cobra.Command{
		Use:     "metadata",
		Short:   "Measure lookups, creates and commits after bench populate, then kill and restart the metadata server",
		Example: "  mirrorfs bench metadata --cluster demo --files 40000000",
		Args:    cobra.NoArgs,
		RunE: runWithCluster(global.openRunningCluster, func(command *cobra.Command, cluster *localcluster.Cluster, _ []string) error {
			report, err := scale.RunMetadata(command.Context(), cluster, config)
			if err != nil {
				return err
			}
			return global.printResult(command, report, func(output io.Writer) {
				var rows table
				rows.addRow("Lookups per second:", int(report.LookupsPerSecond))
				rows.addRow("Creates per second:", int(report.CreatesPerSecond))
				rows.addRow("Commits per second:", int(report.CommitsPerSecond))
				rows.addRow("Restart stall:", fmt.Sprintf("%.0f ms", report.RestartStallMS))
				rows.addRow("Peak memory:", humanize.IBytes(report.PeakMemoryBytes))
				rows.addRow("Metadata on disk:", humanize.IBytes(report.DiskBytes))
				rows.print(output)
			})
		}),
	}
	flags := command.Flags()
	flags.IntVar(&config.FileCount, "files", defaultPopulatedFileCount, "number of populated files that the load uses")
	flags.IntVar(&config.ClientCount, "clients", 64, "number of clients, each with 8 operations in progress")
	flags.DurationVar(&config.Duration, "duration", 5*time.Second, "length of each of the three phases")
	flags.DurationVar(&config.WarmUpDuration, "warm-up", 0, "length of the unmeasured lookups before the first phase")
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the choice of files")
	return command
}

func newReferenceCommand(global *globalFlags) *cobra.Command {
	config := scale.ReferenceConfig{Size: 256 << 20, ReadSize: 64 << 10}
	command := &cobra.Command{
		Use:   "reference",
		Short: "Read one file from many clients, and show how its data servers share the reads",
		Long: `Read one file at random offsets from many clients, check every byte, and show how its data servers share the reads.

The command creates the file if it is absent, and keeps it. To use several machines,
run the command on each with the same --path and --size, and add their rates.`,
		Example: "  mirrorfs bench reference --cluster demo --clients 1200",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.MDSAddresses, err = global.getMDSAddresses(); err != nil {
				return err
			}
			config.ReportInterval = func(interval scale.ReferenceInterval) {
				fmt.Fprintf(command.ErrOrStderr(), "%s %7.0f MiB/s from %s, %.1f%% from the busiest\n", interval.End.Format(time.TimeOnly),
					interval.BytesPerSecond/(1<<20), formatCount(len(interval.BytesByServer), "server"), 100*interval.BusiestShare)
			}
			intervals, err := scale.RunReference(command.Context(), config)
			if err != nil {
				return err
			}
			return global.printLine(command, intervals, "Every read returned the expected bytes.")
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Path, "path", "/reference-genome", "path of the file")
	flags.Var((*byteSize)(&config.Size), "size", "size of the file, up to 4GiB")
	flags.Var((*byteSize)(&config.ReadSize), "read-size", "size of each read")
	flags.IntVar(&config.ClientCount, "clients", 200, "number of clients, each with one read in progress")
	flags.DurationVar(&config.Duration, "duration", 30*time.Second, "length of the load")
	flags.DurationVar(&config.Interval, "interval", 2*time.Second, "length of each reported interval")
	return command
}
