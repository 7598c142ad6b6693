package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin/setup"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/configfile"
)

func newInitCommand(global *globalFlags) *cobra.Command {
	var cluster setup.Cluster
	command := &cobra.Command{
		Use:   "init [DIRECTORY]",
		Short: "Create the configuration and the key of a new cluster",
		Long: `Create mirrorfs.toml and cluster.key in DIRECTORY, by default ` + setup.DefaultDirectory + `.

Copy the directory to the same path on every server. There, mirrorfs mds runs a metadata server,
and mirrorfs ds joins the cluster as a data server. Existing files are never replaced.`,
		Example: "  mirrorfs init --mds 192.0.2.1,192.0.2.2,192.0.2.3 --export 192.0.2.0/24",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := filepath.Abs(append(arguments, setup.DefaultDirectory)[0])
			if err != nil {
				return err
			}
			if err := cluster.Create(directory); err != nil {
				return err
			}
			configPath, keyPath := filepath.Join(directory, setup.ConfigFileName), filepath.Join(directory, setup.KeyFileName)
			return global.printResult(command, map[string]string{"config_file": configPath, "key_file": keyPath}, func(output io.Writer) {
				fmt.Fprintf(output, "Created %s and %s.\nCopy both to every server, and start:\n", escapeForOutput(configPath), escapeForOutput(keyPath))
				var steps table
				for _, step := range [][2]string{{"metadata server", "mds"}, {"data server", "ds"}} {
					if directory == setup.DefaultDirectory {
						steps.addRow("  each "+step[0]+":", "systemctl enable --now mirrorfs-"+step[1])
					} else {
						steps.addRow("  each "+step[0]+":", "mirrorfs "+step[1]+" --config "+configPath)
					}
				}
				steps.print(output)
			})
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&cluster.MemberHosts, "mds", []string{"127.0.0.1"}, "`HOST` name or IP address of each of the 1 or 3 metadata server members")
	flags.StringArrayVar(&cluster.Exports, "export", nil, exportUsage+" (default loopback only)")
	flags.StringVar(&cluster.StateDirectory, "state-directory", "/var/lib/mirrorfs", "servers keep their state below `DIRECTORY`")
	flags.StringArrayVar(&cluster.Disks, "disk", nil, "data servers use `DIRECTORY` as one of their disks; repeatable")
	flags.Uint16Var(&cluster.NFSPort, "nfs-port", 2049, "NFS `PORT` of the metadata servers")
	flags.Uint16Var(&cluster.AdminPort, "admin-port", 7401, "operator `PORT` of the metadata servers")
	flags.Uint16Var(&cluster.RaftPort, "raft-port", 7402, "replication `PORT` of the metadata servers")
	return command
}

// applyConfigFile reads the file of --config. Without that flag it reads the
// standard file, if there is one and no flag selects a cluster or a key.
func (g *globalFlags) applyConfigFile(command *cobra.Command) error {
	if g.configPath != "" {
		return configfile.Apply(g.configPath, command)
	}
	if !usesStandardConfig(command) || slices.ContainsFunc([]string{"cluster", "mds-address", "admin-address", "key-file"}, command.Flags().Changed) {
		return nil
	}
	path := filepath.Join(setup.DefaultDirectory, setup.ConfigFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return configfile.Apply(path, command)
}

// usesStandardConfig is false for the commands that make their own cluster, and for
// those without a group. A benchmark thus never loads a real cluster by default.
func usesStandardConfig(command *cobra.Command) bool {
	for command.HasParent() && command.Parent().HasParent() {
		command = command.Parent()
	}
	return !slices.Contains([]string{"", localClusterGroup, setupGroup}, command.GroupID)
}
