package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/restore"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

func newBackupCommand(global *globalFlags) *cobra.Command {
	var memberDirectory string
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Write a backup of the metadata while the cluster runs",
		Long: `Write a consistent backup of the metadata while the cluster runs. It holds names, attributes
and mirror locations, not file contents or the cluster key. FILE is replaced only by a complete backup.`,
		Example: "  mirrorfs backup --cluster demo metadata.backup",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("from-directory") {
				return global.saveBackup(command, arguments[0], func(ctx context.Context, output io.Writer) error {
					return metastore.BackUpDirectory(ctx, memberDirectory, output)
				})
			}
			return global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
				return global.saveBackup(command, arguments[0], operator.WriteBackup)
			})(command, arguments)
		},
	}
	command.Flags().StringVar(&memberDirectory, "from-directory", "", "read the `DIRECTORY` of a stopped member instead of the running cluster")
	return command
}

func (g *globalFlags) saveBackup(command *cobra.Command, name string, writeBackup func(context.Context, io.Writer) error) error {
	path, err := resolveBackupPath(name)
	if err != nil {
		return err
	}
	var size int64
	err = durabledir.ReplaceFile(path, 0o600, func(file *os.File) (err error) {
		if err = writeBackup(command.Context(), file); err == nil {
			size, err = file.Seek(0, io.SeekCurrent)
		}
		return err
	})
	if err != nil {
		return err
	}
	return g.printLine(command, addJSONPath(name, map[string]any{"size": size}), "Wrote %s to %s.", humanize.IBytes(uint64(size)), name)
}

// resolveBackupPath returns the regular file that a backup to path replaces, or path if nothing has that name.
func resolveBackupPath(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return path, nil
	}
	if info, err := os.Stat(path); err != nil {
		return "", err
	} else if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file, so a complete backup cannot replace it", path)
	}
	return filepath.EvalSymlinks(path)
}

func newRestoreCommand(global *globalFlags) *cobra.Command {
	var config restore.Config
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Create a metadata server's directory from a backup",
		Long: `Create the directory of one metadata server member from a backup. Every member must be stopped and
the data servers must run. The other two of three members then start with empty directories.

From then on the data servers refuse all other metadata. No object is changed or deleted: each file gets the
newest content that is known to be complete, and mirrorfs orphans gives access to all other objects.
The command lists the files that differ from the backup. It needs room for the metadata in TMPDIR.`,
		Example: `  mirrorfs restore --cluster demo metadata.backup
  mirrorfs restore --directory /var/lib/mirrorfs/mds --key-file cluster.key metadata.backup`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := global.completeRestoreConfig(&config); err != nil {
				return err
			}
			backup, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer backup.Close()
			var result struct {
				restore.Summary
				Files []restore.FileReport `json:"files"`
			}
			config.Backup = bufio.NewReader(backup)
			config.ReportFile = func(file restore.FileReport) { result.Files = append(result.Files, file) }
			if result.Summary, err = restore.Run(command.Context(), config); err != nil {
				return err
			}
			return global.printResult(command, result, func(output io.Writer) { printRestoreResult(output, result.Summary, result.Files) })
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Directory, "directory", "", "create the member's files in `DIRECTORY` (default that of mds0 with --cluster)")
	flags.StringSliceVar(&config.ControlAddresses, "data-server", nil, "control `HOST:PORT` of each data server that joined or moved after the backup")
	flags.StringSliceVar(&config.SkippedServers, "skip-server", nil, "`NAME` of each data server that may be unreachable")
	return command
}

// completeRestoreConfig adds the key, and the directory and running data servers of a local cluster.
func (g *globalFlags) completeRestoreConfig(config *restore.Config) error {
	if err := validateAddresses("--data-server", config.ControlAddresses); err != nil {
		return err
	}
	if g.clusterDirectory == "" {
		if config.Directory == "" {
			return errors.New("--directory is required")
		}
		key, err := g.loadKey()
		if err == nil {
			config.TLS = key.ClientTLSConfig()
		}
		return err
	}
	cluster, err := g.openRunningCluster()
	if err != nil {
		return err
	}
	defer cluster.Close()
	config.TLS = cluster.Key().ClientTLSConfig()
	if config.Directory == "" {
		config.Directory = cluster.NodesOfKind(localcluster.KindMDS)[0].Directory
	}
	nodes, err := listNodeReports(cluster)
	for _, node := range nodes {
		if node.Kind == localcluster.KindDS && node.State == localcluster.NodeRunning {
			config.ControlAddresses = append(config.ControlAddresses, node.ControlAddress)
		}
	}
	return err
}

func printRestoreResult(output io.Writer, summary restore.Summary, files []restore.FileReport) {
	for _, file := range files {
		note := ""
		if file.FormerSize > 0 {
			note = fmt.Sprintf("  (shorter than its %d bytes in the backup: truncated, or a trailing hole is lost)", file.FormerSize)
		}
		if file.IsInTrash {
			note += "  (in the trash, as in the backup; mirrorfs trash restore brings it back)"
		}
		fmt.Fprintf(output, "%-11s  %s%s\n", file.Outcome, escapeControlCharacters(file.Path), note)
	}
	counts := summary.FileCounts
	fmt.Fprintf(output, "Restored the metadata against %s.\nFiles: %d unchanged, %d updated, %d in conflict, %d unavailable, %d lost.\nKept %s.\n",
		formatCount(summary.ServerCount, "data server"), counts[restore.OutcomeUnchanged], counts[restore.OutcomeUpdated],
		counts[restore.OutcomeConflict], counts[restore.OutcomeUnavailable], counts[restore.OutcomeLost], formatCount(summary.OrphanCount, "orphan object"))
	for _, name := range summary.InactiveServers {
		fmt.Fprintf(output, "Data server %s is running, but is not active in the backup. If it should be, run: mirrorfs set-server-state %[1]s active\n", escapeControlCharacters(name))
	}
	if summary.HasNewerPolicy {
		fmt.Fprintln(output, "Took the export rules and host certificates from the data servers, because they changed after the backup.")
	}
}
