package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

func registerLocalClusterFlags(flags *pflag.FlagSet, config *localcluster.Config) {
	flags.IntVar(&config.DataServerCount, "data-servers", localcluster.DefaultDataServerCount, "number of data servers")
	flags.IntVar(&config.MDSMemberCount, "mds-members", localcluster.DefaultMDSMemberCount, "number of metadata server members, 1 or 3")
	flags.IntVar(&config.MirrorCount, "mirrors", localcluster.DefaultMirrorCount, "default number of mirrors of a file, 2 or 3")
	flags.BoolVar(&config.HasWitness, "witness", false, "add witness0, a witness without data in a failure domain of its own")
	flags.IntVar(&config.MountCount, "mounts", 0, "number of FUSE mounts, at DIRECTORY/mount/0, ...")
	flags.IntVar(&config.FailureDomainCount, "failure-domains", 0, "number of failure domains (default one for each data server)")
	flags.BoolVar(&config.HasHybridStores, "hybrid-stores", false, "run each data server with a fast directory, on the same disk")
	flags.Var((*byteSize)(&config.DataServerCapacityBytes), "capacity", "capacity of each data server (default that of the disk)")
	flags.BoolVar(&config.HasSeparateHosts, "separate-hosts", false, "give each data server its own loopback IP address, so that a cluster with many clients uses forwarders")
	flags.BoolVar(&config.DeclaresLinuxSync, "linux-sync", false, "declare that all Linux NFS mounts have the option sync, so that they use the data servers directly")
	flags.BoolVar(&config.RequiresTLS, "tls", false, "require TLS of all clients; mounts and commands with --cluster use the certificate DIRECTORY/host.pem")
	flags.BoolVar(&config.EnablePprof, "pprof", false, "serve Go profiles from every server, on loopback")
	registerMDSTimeouts(flags, &config.LeasePeriod, &config.GracePeriod, &config.RecallTimeout, &config.DeadServerTimeout, &config.ExtraMirrorTimeout)
}

// overrideConfig returns stored with the values of the flags that were given.
func overrideConfig(stored localcluster.Config, given *pflag.FlagSet) (localcluster.Config, error) {
	var config localcluster.Config
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	registerLocalClusterFlags(flags, &config)
	config = stored
	var err error
	given.Visit(func(flag *pflag.Flag) {
		if flags.Lookup(flag.Name) != nil {
			err = errors.Join(err, flags.Set(flag.Name, flag.Value.String()))
		}
	})
	return config, err
}

func newUpCommand(global *globalFlags) *cobra.Command {
	var config localcluster.Config
	var options localcluster.Options
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "up DIRECTORY",
		Short: "Start or resume a local cluster",
		Long: `Start or resume a local cluster on free loopback ports, with one process per node.

Nodes are named mds0, ds0, mount0 and so on. The whole disk state of a server is DIRECTORY/NAME,
and its log is DIRECTORY/logs/NAME.log. A resumed cluster keeps the settings that no flag overrides.
Without --detach, the cluster runs until this command is interrupted.`,
		Example: "  mirrorfs up demo --data-servers 6 --mounts 1 --detach",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := openOrCreateCluster(arguments[0], config, options, command.Flags())
			if err != nil {
				return err
			}
			defer cluster.Close()
			if err := startCluster(command.Context(), cluster, options, timeout); err != nil {
				return err
			}
			err = printCluster(global, command, cluster, options)
			if options.Detach {
				return err
			}
			if err == nil {
				cluster.WaitUntilStopped(command.Context())
				if command.Context().Err() == nil {
					return nil
				}
			}
			return errors.Join(err, cluster.Stop())
		},
	}
	registerLocalClusterFlags(command.Flags(), &config)
	command.Flags().BoolVarP(&options.Detach, "detach", "d", false, "return when the cluster is ready, and leave it running")
	command.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "how long to wait for the cluster to be ready")
	return command
}

func openOrCreateCluster(directory string, config localcluster.Config, options localcluster.Options, flags *pflag.FlagSet) (*localcluster.Cluster, error) {
	if min(config.DataServerCount, config.MDSMemberCount, config.MirrorCount) < 1 {
		return nil, fmt.Errorf("--data-servers %d, --mds-members %d and --mirrors %d must be positive",
			config.DataServerCount, config.MDSMemberCount, config.MirrorCount)
	}
	cluster, err := localcluster.Open(directory, options)
	if errors.Is(err, localcluster.ErrNoCluster) {
		return localcluster.Create(directory, config, options)
	}
	if err != nil {
		return nil, err
	}
	if config, err = overrideConfig(cluster.Config(), flags); err != nil {
		return nil, err
	}
	return cluster, cluster.Reconfigure(config)
}

// startCluster stops the cluster again after a failure, unless it was already running.
func startCluster(ctx context.Context, cluster *localcluster.Cluster, options localcluster.Options, timeout time.Duration) error {
	wasRunning, err := cluster.IsRunning()
	if err != nil {
		return err
	}
	if wasRunning && !options.Detach {
		return fmt.Errorf("the cluster in %s is already running; with --detach, up starts its stopped nodes", cluster.Directory())
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the cluster is not ready after %s", timeout))
	defer cancel()
	if err = cluster.Start(ctx); err != nil && !wasRunning {
		err = errors.Join(err, cluster.Stop())
	}
	return err
}

func printCluster(global *globalFlags, command *cobra.Command, cluster *localcluster.Cluster, options localcluster.Options) error {
	nodes, err := listNodeReports(cluster)
	if err != nil {
		return err
	}
	result := map[string]any{"directory": cluster.Directory(), "mds_addresses": cluster.MDSAddresses(), "nodes": nodes}
	return global.printResult(command, result, func(output io.Writer) {
		var summary table
		summary.addRow("Cluster:", cluster.Directory())
		summary.addRow("Metadata server:", strings.Join(cluster.MDSAddresses(), ", "))
		summary.addRow("Data servers:", cluster.Config().DataServerCount)
		summary.addRow("Export:", "loopback only, for you and root")
		if path := cluster.CertificatePath(); path != "" {
			summary.addRow("TLS certificate:", path)
		}
		for _, mount := range cluster.NodesOfKind(localcluster.KindMount) {
			summary.addRow("Mount:", mount.Directory)
		}
		summary.print(output)
		if options.Detach {
			fmt.Fprintln(output, "Ready. To stop it, run: mirrorfs down", escapeForOutput(cluster.Directory()))
		} else {
			fmt.Fprintln(output, "Ready. Press Ctrl-C to stop it.")
		}
	})
}

func newDownCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "down DIRECTORY",
		Short:   "Unmount and stop a local cluster, and keep its data",
		Example: "  mirrorfs down demo",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 1 {
				global.clusterDirectory = arguments[0]
			}
			cluster, err := global.openLocalCluster()
			if err != nil {
				return err
			}
			defer cluster.Close()
			if err := cluster.Stop(); err != nil {
				return err
			}
			result := map[string]any{"directory": cluster.Directory(), "state": localcluster.NodeStopped}
			return global.printLine(command, result, "Stopped the cluster in %s. Its data is kept.", cluster.Directory())
		},
	}
}
