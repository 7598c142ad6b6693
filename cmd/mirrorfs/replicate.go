package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/replicate"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/transfer"
)

// replicateFlags holds the flags of replicate.
type replicateFlags struct {
	global *globalFlags
	// destination selects the second cluster.
	destination    globalFlags
	bytesPerSecond byteSize
	isQuiet        bool
}

type replicationReport struct {
	SnapshotName string `json:"snapshot"`
	FileCount    uint64 `json:"file_count"`
	BytesCopied  uint64 `json:"bytes_copied"`
}

func newReplicateCommand(global *globalFlags) *cobra.Command {
	flags := &replicateFlags{global: global}
	command := &cobra.Command{
		Use:   "replicate PATH DESTINATION",
		Short: "Make a local directory, or a tree of another cluster, equal to a new snapshot",
		Long: `Make a local directory, or a tree of another cluster, equal to a new snapshot of PATH. Repeating it sends only the changed files.

Write a tree of another cluster as mirrorfs:/path, and select that cluster with the --destination flags.
Its last complete state stays readable at DESTINATION/.snapshot/replicated-TIME.

DESTINATION must be absent, empty, or the result of this command on this host. Each file is read back before it gets its name.
Owners, permissions, times, user xattrs and hard links are kept as by cp -a. After an interruption, run the command again.`,
		Example: `  mirrorfs replicate --cluster demo /results /backup/results
  mirrorfs replicate --cluster demo --destination-cluster offsite --bandwidth-limit 100MiB /results mirrorfs:/results`,
		Args: requirePathArguments(2),
		RunE: global.runWithTrees(func(command *cobra.Command, source replicate.Tree, _ *client.Client, arguments []string) error {
			source.Path = path.Clean(toRemotePath(arguments[0]))
			hasCluster := flags.destination.clusterDirectory != "" || len(flags.destination.mdsAddresses) > 0
			switch {
			case isEmptyPath(arguments[1]):
				return errEmptyPath
			case isRemoteArgument(arguments[1]) != hasCluster:
				return errors.New("a destination in another cluster needs both the form mirrorfs:/path and --destination-cluster or --destination-mds-address")
			case hasCluster:
				return flags.replicateToCluster(command, source, path.Clean(toRemotePath(arguments[1])))
			}
			directory, err := createLocalDestination(arguments[1])
			if err != nil {
				return err
			}
			fileSystem, err := transfer.OpenConfinedLocal(directory)
			if err != nil {
				return err
			}
			defer fileSystem.Close()
			return flags.runReplication(command, source, replicate.Tree{Location: transfer.Location{FileSystem: fileSystem, Path: directory}}, directory)
		}),
	}
	command.Flags().StringVar(&flags.destination.clusterDirectory, "destination-cluster", "", "--cluster of the destination: a `DIRECTORY`")
	command.Flags().StringSliceVar(&flags.destination.mdsAddresses, "destination-mds-address", nil, "--mds-address of the destination: each `HOST:PORT`")
	command.Flags().StringSliceVar(&flags.destination.adminAddresses, "destination-admin-address", nil, "--admin-address of the destination: each `HOST:PORT`")
	command.Flags().StringVar(&flags.destination.keyPath, "destination-key-file", "", "--key-file of the destination: a `FILE`")
	command.Flags().StringVar(&flags.destination.certificatePath, "destination-certificate-file", "", "--certificate-file of the destination: a `FILE`")
	command.Flags().Var(&flags.bytesPerSecond, "bandwidth-limit", "copy or compare at most this size each second; 0 is no limit")
	command.Flags().BoolVarP(&flags.isQuiet, "quiet", "q", false, "print no progress bar")
	return command
}

// runWithTrees is runWithClient and runWithAdmin at once. The tree that run gets has no path yet.
func (g *globalFlags) runWithTrees(run func(*cobra.Command, replicate.Tree, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return g.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
		return g.runWithClient(func(command *cobra.Command, files *client.Client, arguments []string) error {
			return run(command, replicate.Tree{Location: transfer.Location{FileSystem: transfer.NewRemote(files)}, Snapshots: operator}, files, arguments)
		})(command, arguments)
	})
}

// createLocalDestination returns the canonical path of directory. It creates no parent, which may be a missing mount.
func createLocalDestination(directory string) (string, error) {
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(directory)
}

func (f *replicateFlags) replicateToCluster(command *cobra.Command, source replicate.Tree, directory string) error {
	f.destination.connectTimeout = f.global.connectTimeout
	return f.destination.runWithTrees(func(command *cobra.Command, destination replicate.Tree, files *client.Client, _ []string) error {
		ctx := command.Context()
		sourceRoot, sourceErr := source.FileSystem.Stat(ctx, "/")
		root, err := files.Resolve(ctx, "/")
		if err := cmp.Or(sourceErr, err); err != nil {
			return err
		}
		// A filehandle has a signature of its cluster.
		if root.Handle == sourceRoot.Sys().(*client.Attributes).Handle && strings.HasPrefix(directory+"/", strings.TrimSuffix(source.Path, "/")+"/") {
			return fmt.Errorf("the destination %s is inside %s", directory, source.Path)
		}
		if err := files.Mkdir(ctx, directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		destination.Path = directory
		return f.runReplication(command, source, destination, string(root.Handle)+directory)
	})(command, nil)
}

func (f *replicateFlags) runReplication(command *cobra.Command, source, destination replicate.Tree, destinationID string) error {
	ctx := command.Context()
	limitRate := func(int) {}
	if f.bytesPerSecond > 0 {
		limiter := rate.NewLimiter(rate.Limit(f.bytesPerSecond), transfer.MaxProgressBytes)
		limitRate = func(byteCount int) { _ = limiter.WaitN(ctx, byteCount) } // The copy notices the end of ctx itself.
	}
	run, err := replicate.Begin(ctx, source, destination, replicate.Options{DestinationID: destinationID, ReportComparison: limitRate, ReportForeignFile: printError})
	if errors.Is(err, transfer.ErrReplicaChanged) {
		return fmt.Errorf("%w; nothing was changed. Move the files named above out of it, or use an empty directory", err)
	} else if err != nil {
		return err
	}
	defer run.Close()
	summary, err := f.applyPlan(ctx, run, limitRate)
	if err == nil && summary.ErrorCount > 0 {
		err = fmt.Errorf("%s could not be copied", formatCount(summary.ErrorCount, "path"))
	}
	if err != nil {
		return fmt.Errorf("the replica is incomplete, and the next run continues it: %w", err)
	}
	// No later run can correct such an mtime, so the state becomes complete despite it.
	clampedTimes := run.FindClampedTimes(ctx)
	name, err := run.Finish(ctx)
	if err != nil {
		return err
	}
	result := fmt.Sprintf("%s equals snapshot %s", destination.Path, name)
	if len(clampedTimes) > 0 {
		result = fmt.Sprintf("%s differs from snapshot %s in the mtime of %s", destination.Path, name, formatCount(len(clampedTimes), "path"))
	}
	for _, clamped := range clampedTimes {
		printError(clamped.Err)
		if !clamped.IsSourceClamped {
			err = fmt.Errorf("every file was copied, but %s", result)
		}
	}
	if err != nil {
		return err
	}
	return f.global.printLine(command, replicationReport{name, summary.FileCount, summary.ByteCount},
		"Copied %s (%s). %s.", formatCount(summary.FileCount, "file"), humanize.IBytes(summary.ByteCount), result)
}

func (f *replicateFlags) applyPlan(ctx context.Context, run *replicate.Run, limitRate func(byteCount int)) (transfer.Summary, error) {
	options := transfer.Options{ReportError: printError, ReportProgress: func(int) {}}
	if !f.isQuiet && isTerminal(os.Stderr) {
		defer addProgressBar(&options, run.CountBytes())()
	}
	reportProgress := options.ReportProgress
	options.ReportProgress = func(byteCount int) {
		limitRate(byteCount)
		reportProgress(byteCount)
	}
	return run.Apply(ctx, options, func(path string) { printError(fmt.Errorf("skipped %s: it is a device or a socket", path)) })
}
