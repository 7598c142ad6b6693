package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/transfer"
)

func newCopyCommand(global *globalFlags) *cobra.Command {
	var options transfer.Options
	var isQuiet bool
	var excludedPatterns []string
	command := &cobra.Command{
		Use:   "cp SOURCE... DESTINATION",
		Short: "Copy files to, from or within the cluster",
		Long: `Copy files to, from or within the cluster. A path in the cluster is written mirrorfs:/path.

If DESTINATION is a directory, each SOURCE is copied into it; SOURCE/. copies a directory's contents.
Modes, modification times and holes are kept, and with -r so are symbolic links and FIFOs.
With -a, so are owners, user xattrs and hard links; an owner that root cannot keep is an error, as is an ACL.
With -u, a copy resumes: it skips each target that has its source's size and mtime, or a later mtime.
--delete, --exclude, --dry-run and --checksum are as in rsync, with SOURCE/. in place of its SOURCE/.
With --delete, a newer target that -u keeps is an error, because the trees then differ.
When the command succeeds, every file that it wrote to the cluster is saved on all its mirrors.`,
		Example: `  mirrorfs cp --cluster demo -r results mirrorfs:/
  mirrorfs cp --cluster demo mirrorfs:/results/sample.bam .`,
		Args: cobra.MatchAll(cobra.MinimumNArgs(2), validateCopyArguments),
		RunE: global.runWithClient(func(command *cobra.Command, files *client.Client, arguments []string) error {
			if options.ParallelFileCount < 1 || options.ParallelFileCount > transfer.MaxParallelFileCount {
				return fmt.Errorf("--parallel %d, expected 1 to %d", options.ParallelFileCount, transfer.MaxParallelFileCount)
			}
			// An unset variable after remotePrefix would select the whole cluster.
			if options.DeletesExtraneous && slices.ContainsFunc(arguments, isEmptyPath) {
				return errEmptyPath
			}
			for _, pattern := range excludedPatterns {
				exclusion, err := transfer.ParseExclusion(pattern)
				if err != nil {
					return fmt.Errorf("--exclude: %w", err)
				}
				options.Exclusions = append(options.Exclusions, exclusion)
			}
			options.IsRecursive = options.IsRecursive || options.IsArchive
			return global.runCopy(command, parseLocations(files, arguments), options, isQuiet)
		}),
	}
	command.Flags().BoolVarP(&options.IsRecursive, "recursive", "r", false, "copy directories and their contents")
	command.Flags().BoolVarP(&options.IsArchive, "archive", "a", false, "as -r, and keep owners, user xattrs and hard links")
	command.Flags().BoolVarP(&options.IsUpdate, "update", "u", false, "skip finished and newer files, to resume a copy")
	command.Flags().BoolVarP(&options.ComparesContent, "checksum", "c", false, "skip the files that have their source's content, whatever their mtime")
	command.Flags().BoolVar(&options.DeletesExtraneous, "delete", false, "delete what the target directories have and the source lacks")
	command.Flags().StringArrayVar(&excludedPatterns, "exclude", nil, "neither copy nor delete the paths that match `PATTERN`; can be repeated")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "print the changes instead of making them")
	command.Flags().IntVarP(&options.ParallelFileCount, "parallel", "j", transfer.DefaultParallelFileCount, "number of files to copy at once")
	command.Flags().BoolVarP(&isQuiet, "quiet", "q", false, "print no progress bar and no summary")
	return command
}

// copyReport is the result of cp. Only a dry run has Changes.
type copyReport struct {
	transfer.Summary
	Changes []map[string]any `json:"changes,omitempty"`
}

// runCopy copies to the last of locations.
func (g *globalFlags) runCopy(command *cobra.Command, locations []transfer.Location, options transfer.Options, isQuiet bool) (err error) {
	var report copyReport
	options.ReportPlan = func(action transfer.Action, targetPath string) {
		if g.isJSON {
			report.Changes = append(report.Changes, addJSONPath(targetPath, map[string]any{"action": action}))
		} else {
			fmt.Fprintln(command.OutOrStdout(), action, escapeControlCharacters(targetPath))
		}
	}
	sources, destination := locations[:len(locations)-1], locations[len(locations)-1]
	startTime := time.Now()
	report.Summary, err = copyWithProgress(command.Context(), sources, destination, options, !isQuiet && !options.IsDryRun && isTerminal(os.Stderr))
	if err != nil {
		return err
	}
	err = g.printResult(command, report, func(output io.Writer) {
		// Standard output may be the destination, unless it is a terminal.
		if isQuiet || !isOutputTerminal || report.ErrorCount > 0 || options.IsDryRun {
			return
		}
		fmt.Fprintf(output, "Copied %s (%s) in %s.\n", formatCount(report.FileCount, "file"), humanize.IBytes(report.ByteCount), time.Since(startTime).Round(time.Millisecond))
		if options.IsUpdate || options.ComparesContent {
			fmt.Fprintf(output, "Skipped %d up to date and %d newer.\n", report.CurrentCount, report.NewerCount)
		}
		if options.DeletesExtraneous {
			fmt.Fprintf(output, "Deleted %s.\n", formatCount(report.DeletedCount, "path"))
		}
	})
	if report.ErrorCount > 0 {
		return fmt.Errorf("%s could not be copied", formatCount(report.ErrorCount, "path"))
	}
	return err
}

func isRemoteArgument(argument string) bool { return strings.HasPrefix(argument, remotePrefix) }

func validateCopyArguments(_ *cobra.Command, arguments []string) error {
	if !slices.ContainsFunc(arguments, isRemoteArgument) {
		return errors.New("every path is local; write a path in the cluster as mirrorfs:/path")
	}
	if slices.Contains(arguments, "") {
		return errEmptyPath
	}
	return nil
}

func parseLocations(files *client.Client, arguments []string) []transfer.Location {
	locations := make([]transfer.Location, len(arguments))
	for index, argument := range arguments {
		locations[index] = transfer.Location{FileSystem: transfer.Local{}, Path: argument}
		if isRemoteArgument(argument) {
			locations[index] = transfer.Location{FileSystem: transfer.NewRemote(files), Path: toRemotePath(argument)}
		}
	}
	return locations
}

func copyWithProgress(ctx context.Context, sources []transfer.Location, destination transfer.Location, options transfer.Options, showsProgress bool) (transfer.Summary, error) {
	options.ReportError = printError
	if !showsProgress {
		return transfer.Copy(ctx, sources, destination, options)
	}
	defer addProgressBar(&options, transfer.MeasureSources(ctx, sources, options.IsRecursive))()
	return transfer.Copy(ctx, sources, destination, options)
}

// addProgressBar makes options report to a bar on standard error, until the call of the function that it returns.
func addProgressBar(options *transfer.Options, totalBytes int64) (removeBar func()) {
	// A total of -1 selects a spinner, for a source of unknown size such as a pipe.
	bar := progressbar.NewOptions64(cmp.Or(totalBytes, -1),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionShowBytes(true),
		progressbar.OptionUseIECUnits(true),
		progressbar.OptionShowCount(),
		progressbar.OptionFullWidth(),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish(),
	)
	// A failure to draw the bar does not affect the copy.
	options.ReportProgress = func(byteCount int) { _ = bar.Add(byteCount) }
	options.ReportError = func(err error) {
		_ = bar.Clear()
		printError(err)
	}
	return func() { _ = bar.Clear() }
}
