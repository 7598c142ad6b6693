package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/undelete"
)

// retentionReport is an admin.Retention whose path prints as text.
type retentionReport struct {
	jsonPath
	RetentionMS int64 `json:"retention_ms"`
}

// trashReport is one entry in the output of trash list.
type trashReport struct {
	jsonPath
	IsDirectory  bool      `json:"directory"`
	Size         uint64    `json:"size"`
	UID          uint32    `json:"uid"`
	DeleterUID   uint32    `json:"deleter_uid"`
	DeletionTime time.Time `json:"deletion_time"`
	ExpiryTime   time.Time `json:"expiry_time"`
}

func newTrashCommand(global *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "trash",
		Short: "Show the directory trees that retain deleted files",
		Example: `  mirrorfs trash enable --cluster demo --retention 7d /results
  mirrorfs trash --cluster demo`,
		Args: cobra.NoArgs,
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, _ []string) error {
			retentions, err := operator.ListRetentions(command.Context())
			if err != nil {
				return err
			}
			reports := []retentionReport{}
			var rows table
			rows.addRow("PATH", "RETENTION")
			for _, retention := range retentions {
				reports = append(reports, retentionReport{newJSONPath(string(retention.Path)), retention.Duration.Milliseconds()})
				rows.addRow(string(retention.Path), formatRetention(retention.Duration))
			}
			return global.printResult(command, reports, rows.print)
		}),
	}
	command.AddCommand(newEnableTrashCommand(global), newDisableTrashCommand(global), newListTrashCommand(global),
		newRestoreTrashCommand(global), newPurgeTrashCommand(global))
	return command
}

func formatRetention(retention time.Duration) string {
	const day = 24 * time.Hour
	if retention%day == 0 {
		return formatCount(int64(retention/day), "day")
	}
	return retention.String()
}

// runWithTrashPath is runWithAdmin for a command whose argument is a path.
func (g *globalFlags) runWithTrashPath(run func(*cobra.Command, *admin.Client, string) error) func(*cobra.Command, []string) error {
	return g.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
		argument := append(arguments, "/")[0]
		if isEmptyPath(argument) {
			return errEmptyPath
		}
		treePath, err := parseTrashPath(argument)
		if err != nil {
			return err
		}
		return run(command, operator, treePath)
	})
}

// parseTrashPath refuses "..", because the component before it may be a symbolic link, even a deleted one.
func parseTrashPath(argument string) (string, error) {
	remotePath := toRemotePath(argument)
	if slices.Contains(strings.Split(remotePath, "/"), "..") {
		return "", fmt.Errorf(`path %q has a ".." component, expected none in this command`, argument)
	}
	return path.Clean(remotePath), nil
}

func newEnableTrashCommand(global *globalFlags) *cobra.Command {
	var retention time.Duration
	command := &cobra.Command{
		Use:   "enable PATH",
		Short: "Retain the files that are deleted below a directory",
		Long: `Retain the files that are deleted, or replaced by a rename, below a directory. The nearest retention above a file applies.
When space runs short, the oldest files leave the trash early.`,
		Example: "  mirrorfs trash enable --cluster demo --retention 14d /results",
		Args:    cobra.ExactArgs(1),
		RunE: global.runWithTrashPath(func(command *cobra.Command, operator *admin.Client, directory string) error {
			if retention <= 0 {
				return fmt.Errorf("--retention %v, expected a positive duration", retention)
			}
			if err := operator.SetRetention(command.Context(), admin.Retention{Path: []byte(directory), Duration: retention}); err != nil {
				return err
			}
			return global.printLine(command, retentionReport{newJSONPath(directory), retention.Milliseconds()},
				"Files deleted below %s stay in the trash for %s.", directory, formatRetention(retention))
		}),
	}
	command.Flags().DurationVar(&retention, "retention", admin.DefaultRetention, "how long to keep a deleted file")
	return command
}

func newDisableTrashCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "disable PATH",
		Short:   "Remove the retention of a directory, and keep what is in the trash",
		Example: "  mirrorfs trash disable --cluster demo /results",
		Args:    cobra.ExactArgs(1),
		RunE: global.runWithTrashPath(func(command *cobra.Command, operator *admin.Client, directory string) error {
			if err := operator.SetRetention(command.Context(), admin.Retention{Path: []byte(directory)}); err != nil {
				return err
			}
			return global.printLine(command, retentionReport{jsonPath: newJSONPath(directory)}, "%s has no retention of its own.", directory)
		}),
	}
}

func newListTrashCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list [PATH]",
		Short:   "List the deleted files at or below a path",
		Example: "  mirrorfs trash list --cluster demo /results",
		Args:    cobra.MaximumNArgs(1),
		RunE: global.runWithTrashPath(func(command *cobra.Command, operator *admin.Client, treePath string) error {
			output := bufio.NewWriter(command.OutOrStdout())
			entries := admin.ScanTrash(command.Context(), operator, treePath)
			if global.isJSON {
				return errors.Join(printTrashJSON(output, entries), output.Flush())
			}
			return errors.Join(printTrashText(output, entries), output.Flush())
		}),
	}
}

// printTrashText uses fixed column widths, so that it needs no memory for a large trash.
func printTrashText(output io.Writer, entries iter.Seq2[admin.TrashEntry, error]) error {
	const rowFormat = "%-19s  %-19s  %-7v  %-7v  %9s  %s\n"
	fmt.Fprintf(output, rowFormat, "DELETED", "EXPIRES", "BY UID", "OWNER", "SIZE", "PATH")
	for entry, err := range entries {
		if err != nil {
			return err
		}
		size := humanize.IBytes(entry.Size)
		if entry.IsDirectory {
			size = "directory"
		}
		fmt.Fprintf(output, rowFormat, time.Unix(0, entry.DeletionTime).Format(time.DateTime), time.Unix(0, entry.ExpiryTime).Format(time.DateTime),
			entry.DeleterUID, entry.UID, size, escapeControlCharacters(string(entry.Path)))
	}
	return nil
}

func printTrashJSON(output io.Writer, entries iter.Seq2[admin.TrashEntry, error]) error {
	fmt.Fprint(output, "[")
	separator := ""
	for entry, err := range entries {
		if err != nil {
			return err
		}
		report := trashReport{
			jsonPath: newJSONPath(string(entry.Path)), IsDirectory: entry.IsDirectory, Size: entry.Size, UID: entry.UID, DeleterUID: entry.DeleterUID,
			DeletionTime: time.Unix(0, entry.DeletionTime), ExpiryTime: time.Unix(0, entry.ExpiryTime),
		}
		fmt.Fprint(output, separator)
		separator = ","
		if err := json.NewEncoder(output).Encode(report); err != nil {
			return err
		}
	}
	fmt.Fprintln(output, "]")
	return nil
}

func newRestoreTrashCommand(global *globalFlags) *cobra.Command {
	var maxAge time.Duration
	var target string
	var includesWorkingFiles bool
	command := &cobra.Command{
		Use:   "restore PATH",
		Short: "Put a deleted file or tree back",
		Long: `Put a deleted file or tree back, with its owners, modes, times, xattrs and hard links. Nothing is replaced.

It undoes one series of deletions without a pause of over a minute: the one that deleted PATH, or else the latest below PATH.
Of several versions of a path, it takes the newest. Files below PATH that a program may have removed on purpose,
such as journals and locks, are listed and stay in the trash: their return could undo a commit in a file beside them.`,
		Example: `  mirrorfs trash restore --cluster demo /results/run7
  mirrorfs trash restore --cluster demo --since 2d --to /results/recovered /results/run7`,
		Args: cobra.ExactArgs(1),
		RunE: global.runWithTrashPath(func(command *cobra.Command, operator *admin.Client, treePath string) error {
			options := undelete.Options{Path: treePath, IncludesWorkingFiles: includesWorkingFiles, ReportError: printError}
			if command.Flags().Changed("since") {
				options.Since = time.Now().Add(-maxAge)
			}
			if target != "" {
				var err error
				if options.Target, err = parseTrashPath(target); err != nil {
					return err
				}
			}
			summary, err := undelete.Restore(command.Context(), operator, options)
			if err != nil {
				return err
			}
			err = global.printResult(command, summary, func(output io.Writer) {
				fmt.Fprintf(output, "Restored files: %d, directories: %d.\n", summary.FileCount, summary.DirectoryCount)
				if summary.EarlierCount > 0 {
					fmt.Fprintf(output, "Left in the trash: %s deleted earlier. --since selects those too.\n", formatCount(summary.EarlierCount, "path"))
				}
				if summary.LaterCount > 0 {
					fmt.Fprintf(output, "Left in the trash: %s deleted later. --since selects those too.\n", formatCount(summary.LaterCount, "path"))
				}
			})
			if summary.ErrorCount > 0 {
				return fmt.Errorf("%s could not be restored; --to selects another path", formatCount(summary.ErrorCount, "path"))
			}
			isNothingRestored := summary.FileCount+summary.DirectoryCount == 0
			if summary.WorkingFileCount > summary.EmptyWorkingFileCount || summary.WorkingFileCount > 0 && isNothingRestored {
				return fmt.Errorf("%s stayed in the trash; restore one by its own path, or all with --all", formatCount(summary.WorkingFileCount, "working file"))
			}
			return err
		}),
	}
	command.Flags().DurationVar(&maxAge, "since", 0, "restore everything that was deleted within this time")
	command.Flags().BoolVar(&includesWorkingFiles, "all", false, "also restore the files that a program may have removed on purpose")
	command.Flags().StringVar(&target, "to", "", "restore under `PATH` instead of the original path")
	return command
}

func newPurgeTrashCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "purge PATH",
		Short:   "Permanently delete what the trash has at or below a path",
		Example: "  mirrorfs trash purge --cluster demo /results/run7",
		Args:    cobra.ExactArgs(1),
		RunE: global.runWithTrashPath(func(command *cobra.Command, operator *admin.Client, treePath string) error {
			for totalCount := 0; ; {
				count, err := operator.PurgeTrash(command.Context(), []byte(treePath))
				if err != nil {
					return err
				}
				if count == 0 {
					return global.printLine(command, map[string]int{"purged_count": totalCount}, "Purged %s.", formatCount(totalCount, "deleted file"))
				}
				totalCount += count
			}
		}),
	}
}
