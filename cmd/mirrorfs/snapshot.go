package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// undoNameLayout names the snapshot that precedes a restore.
const undoNameLayout = "before-restore-2006-01-02T150405.000Z"

// snapshotReport is an admin.Snapshot whose path and name print as text.
type snapshotReport struct {
	jsonPath
	Name          string    `json:"name"`
	CreationTime  time.Time `json:"creation_time"`
	IsScheduled   bool      `json:"scheduled"`
	RetainedBytes uint64    `json:"retained_bytes"`
}

func newSnapshotReport(snapshot admin.Snapshot) snapshotReport {
	return snapshotReport{newJSONPath(string(snapshot.Path)), string(snapshot.Name), snapshot.CreationTime, snapshot.IsScheduled, snapshot.RetainedBytes}
}

// differenceReport is one line of snapshot diff.
type differenceReport struct {
	jsonPath
	Change      string `json:"change"`
	IsDirectory bool   `json:"directory"`
}

// scheduleReport is an admin.SnapshotSchedule whose path prints as text.
type scheduleReport struct {
	jsonPath
	IntervalMS int64  `json:"interval_ms"`
	KeptCount  uint32 `json:"kept_count"`
	Failure    string `json:"failure,omitempty"`
}

func newSnapshotCommand(global *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "snapshot",
		Short: "Take, list, compare and restore snapshots of directory trees",
		Long: `Take, list, compare and restore snapshots of directory trees. Without a subcommand, list all.

A snapshot is a read-only copy of a tree at PATH/.snapshot/NAME. It shares the tree's data until that changes.`,
		Example: `  mirrorfs snapshot create --cluster demo /results monday
  mirrorfs cp --cluster demo mirrorfs:/results/.snapshot/monday/sample.bam .`,
		Args: cobra.NoArgs,
		RunE: global.runWithAdmin(global.listSnapshots),
	}
	command.AddCommand(newCreateSnapshotCommand(global), newListSnapshotsCommand(global), newDeleteSnapshotCommand(global),
		newDiffSnapshotsCommand(global), newRestoreSnapshotCommand(global), newScheduleSnapshotsCommand(global))
	return command
}

func newCreateSnapshotCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "create PATH NAME",
		Short: "Take a snapshot of a directory tree",
		Long: `Take a snapshot of a directory tree, without stopping its writers.

It has the names of one instant, every write that was saved before the command began, and none from after its end.`,
		Example: "  mirrorfs snapshot create --cluster demo /results monday",
		Args:    requirePathArguments(2),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			treePath, name := toRemotePath(arguments[0]), arguments[1]
			snapshot, err := admin.CreateSnapshot(command.Context(), operator, treePath, name)
			if err != nil {
				return err
			}
			return global.printLine(command, newSnapshotReport(snapshot), "Created %s.", coherence.JoinSnapshotPath(treePath, name))
		}),
	}
}

func newListSnapshotsCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list [PATH]",
		Short: "List the snapshots of a tree, or of all trees",
		Long: `List the snapshots of a tree, or of all trees, oldest first.

RETAINED is the size of a snapshot's files that were deleted or written before the next snapshot, or until now.
Deleting the oldest snapshot frees at most that on each mirror: a written file may still share blocks with it.`,
		Example: "  mirrorfs snapshot list --cluster demo /results",
		Args:    cobra.MaximumNArgs(1),
		RunE:    global.runWithAdmin(global.listSnapshots),
	}
}

func (g *globalFlags) listSnapshots(command *cobra.Command, operator *admin.Client, arguments []string) error {
	selection := admin.SnapshotSelection{NeedsSpace: true}
	if len(arguments) > 0 {
		if isEmptyPath(arguments[0]) {
			return errEmptyPath
		}
		selection.Path = []byte(toRemotePath(arguments[0]))
	}
	snapshots, err := operator.ListSnapshots(command.Context(), selection)
	if err != nil {
		return err
	}
	reports := []snapshotReport{}
	var rows table
	rows.addRow("PATH", "NAME", "CREATED", "RETAINED")
	for _, snapshot := range snapshots {
		reports = append(reports, newSnapshotReport(snapshot))
		rows.addRow(string(snapshot.Path), string(snapshot.Name), snapshot.CreationTime.Local().Format(time.DateTime), humanize.IBytes(snapshot.RetainedBytes))
	}
	return g.printResult(command, reports, rows.print)
}

func newDeleteSnapshotCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "delete PATH NAME",
		Short:   "Delete a snapshot, and free the space that only it holds",
		Example: "  mirrorfs snapshot delete --cluster demo /results monday",
		Args:    requirePathArguments(2),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			snapshot, err := admin.FindSnapshot(command.Context(), operator, toRemotePath(arguments[0]), arguments[1])
			if err == nil {
				err = operator.DeleteSnapshot(command.Context(), snapshot.ID)
			}
			if err != nil {
				return err
			}
			return global.printLine(command, newSnapshotReport(snapshot), "Deleted %s.", coherence.JoinSnapshotPath(string(snapshot.Path), arguments[1]))
		}),
	}
}

func newDiffSnapshotsCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "diff PATH OLD NEW",
		Short: "List the paths that differ between two snapshots of a tree",
		Long: `List the paths that differ between two snapshots of a tree: + added, - removed, M modified. With --json, each line is one object.

A file is modified if its type, content, mtime, owner, permissions, xattrs or link count differ.
A directory is not modified by the changes of its entries. A rename removes one path and adds another.`,
		Example: "  mirrorfs snapshot diff --cluster demo /results monday tuesday",
		Args:    requirePathArguments(3),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			ctx, treePath := command.Context(), toRemotePath(arguments[0])
			older, oldErr := admin.FindSnapshot(ctx, operator, treePath, arguments[1])
			newer, newErr := admin.FindSnapshot(ctx, operator, treePath, arguments[2])
			if err := cmp.Or(oldErr, newErr); err != nil {
				return err
			}
			output := bufio.NewWriter(command.OutOrStdout())
			err := operator.DiffSnapshots(ctx, admin.SnapshotPair{Old: older.ID, New: newer.ID}, func(difference *admin.SnapshotDifference) error {
				return global.printDifference(output, path.Join(string(newer.Path), string(difference.Path)), difference)
			})
			return errors.Join(err, output.Flush())
		}),
	}
}

func (g *globalFlags) printDifference(output *bufio.Writer, filePath string, difference *admin.SnapshotDifference) error {
	symbol, report := "M", differenceReport{newJSONPath(filePath), "modified", difference.New.Type.IsDir()}
	switch {
	case difference.HasOnlyNewTimes, difference.IsEquivalent:
		return nil
	case difference.Old.ID == 0:
		symbol, report.Change = "+", "added"
	case difference.New.ID == 0:
		symbol, report.Change, report.IsDirectory = "-", "removed", difference.Old.Type.IsDir()
	}
	if g.isJSON {
		return json.NewEncoder(output).Encode(report)
	}
	_, err := fmt.Fprintln(output, symbol, escapeControlCharacters(filePath))
	return err
}

func newRestoreSnapshotCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "restore PATH NAME",
		Short: "Make a tree equal to one of its snapshots",
		Long: `Make a tree equal to one of its snapshots, with owners, permissions, times, xattrs and hard links. Newer files are removed.

It first takes a snapshot before-restore-TIME of what it replaces. Stop the jobs that write to the tree:
their changes after that snapshot may be replaced too. After an interruption, run the command again.`,
		Example: "  mirrorfs snapshot restore --cluster demo /results monday",
		Args:    requirePathArguments(2),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			ctx, treePath, undoName := command.Context(), toRemotePath(arguments[0]), time.Now().UTC().Format(undoNameLayout)
			target, err := admin.FindSnapshot(ctx, operator, treePath, arguments[1])
			if err != nil {
				return err
			}
			current, err := admin.CreateSnapshot(ctx, operator, treePath, undoName)
			if err != nil {
				return err
			}
			var changeCount, failureCount int
			err = operator.RestoreSnapshot(ctx, admin.SnapshotPair{Old: current.ID, New: target.ID}, func(event *admin.RestoreEvent) error {
				if changeCount = event.ChangeCount; event.Failure != "" {
					failureCount++
					printError(errors.New(event.Failure))
				}
				return nil
			})
			if err == nil && failureCount > 0 {
				err = fmt.Errorf("%s could not be restored", formatCount(failureCount, "path"))
			}
			if err != nil {
				return fmt.Errorf("the restore is incomplete, and snapshot %s has the previous state: %w", undoName, err)
			}
			return global.printLine(command, addJSONPath(treePath, map[string]any{"change_count": changeCount, "previous_state": undoName}),
				"Restored %s. Snapshot %s has the previous state.", formatCount(changeCount, "path"), undoName)
		}),
	}
}

func newScheduleSnapshotsCommand(global *globalFlags) *cobra.Command {
	var interval time.Duration
	var isRemoval bool
	keptCount := decimalCount(24)
	command := &cobra.Command{
		Use:   "schedule [PATH]",
		Short: "Take snapshots of a tree periodically, or list the schedules",
		Long: `Take snapshots of a tree periodically, or without PATH list the schedules. A tree has one schedule.

The cluster takes one snapshot auto-TIME at once and one in each further interval, and deletes the oldest of them beyond --keep.
It deletes no other snapshot.`,
		Example: `  mirrorfs snapshot schedule --cluster demo /results --every 1h --keep 24
  mirrorfs snapshot schedule --cluster demo /results --remove`,
		Args: cobra.MaximumNArgs(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			switch {
			case len(arguments) == 0 && !isRemoval && !command.Flags().Changed("every") && !command.Flags().Changed("keep"):
				return global.listSchedules(command, operator)
			case len(arguments) == 0 || isEmptyPath(arguments[0]):
				return errEmptyPath
			case !isRemoval && interval <= 0:
				return errors.New("pass --every with a positive duration, or --remove")
			}
			treePath := toRemotePath(arguments[0])
			if !isRemoval && !command.Flags().Changed("keep") {
				schedules, err := operator.ListSnapshotSchedules(command.Context())
				if err != nil {
					return err
				}
				for _, existing := range schedules {
					if string(existing.Path) == path.Join("/", treePath) {
						keptCount = decimalCount(existing.KeptCount)
					}
				}
			}
			schedule := admin.SnapshotSchedule{Path: []byte(treePath), Interval: interval, KeptCount: uint32(min(keptCount, math.MaxUint32))}
			if err := operator.SetSnapshotSchedule(command.Context(), schedule); err != nil {
				return err
			}
			if isRemoval {
				return global.printLine(command, scheduleReport{jsonPath: newJSONPath(treePath)}, "%s has no schedule. Its snapshots stay.", treePath)
			}
			return global.printLine(command, scheduleReport{newJSONPath(treePath), interval.Milliseconds(), schedule.KeptCount, ""},
				"%s gets a snapshot every %s, and keeps the latest %d.", treePath, formatRetention(interval), keptCount)
		}),
	}
	command.Flags().DurationVar(&interval, "every", 0, "the interval between two snapshots")
	command.Flags().Var(&keptCount, "keep", "the number of scheduled snapshots to keep; without this flag, an existing schedule keeps its number")
	command.Flags().BoolVar(&isRemoval, "remove", false, "remove the schedule, and keep its snapshots")
	command.MarkFlagsMutuallyExclusive("every", "remove")
	return command
}

func (g *globalFlags) listSchedules(command *cobra.Command, operator *admin.Client) error {
	schedules, err := operator.ListSnapshotSchedules(command.Context())
	if err != nil {
		return err
	}
	reports := []scheduleReport{}
	var rows table
	rows.addRow("PATH", "EVERY", "KEEP", "LATEST RUN")
	for _, schedule := range schedules {
		reports = append(reports, scheduleReport{newJSONPath(string(schedule.Path)), schedule.Interval.Milliseconds(), schedule.KeptCount, schedule.Failure})
		rows.addRow(string(schedule.Path), formatRetention(schedule.Interval), schedule.KeptCount, cmp.Or(schedule.Failure, "ok"))
	}
	return g.printResult(command, reports, rows.print)
}
