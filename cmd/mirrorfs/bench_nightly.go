package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/crash"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

const (
	// demonstrationGracePeriod applies only if no flag changes the size of the run.
	demonstrationGracePeriod = 15 * time.Second
	// defaultRatePerClient is the lab's: 60,000 writes per second from 1,200 clients.
	defaultRatePerClient = 50
)

// nightlyFlags holds the flags of bench nightly.
type nightlyFlags struct {
	config    bench.Config
	cluster   localcluster.Config
	writeSize uint64
	// clusterFlags has the flags that describe the temporary cluster.
	clusterFlags     *pflag.FlagSet
	isClusterKept    bool
	usesFUSE         bool
	mountDirectories []string
	auditDelay       time.Duration
}

func (n *nightlyFlags) register(flags *pflag.FlagSet) {
	load := &n.config.Load
	n.writeSize, load.LiveBytes = 4<<10, 8<<30
	flags.IntVar(&load.ClientCount, "clients", 20, "number of clients, each with its own session and connections")
	flags.IntVar(&load.OpenFileCount, "open-files", 400, "number of files that stay open for writing")
	flags.Var((*byteSize)(&n.writeSize), "write-size", "size of each write, up to 1MiB")
	flags.Float64Var(&load.Rate, "rate", 0, "saved writes per second, open loop; 0 is the maximum, in a closed loop (default 50 for each client)")
	flags.DurationVar(&load.Duration, "duration", 20*time.Second, "length of the load")
	flags.Uint64Var(&load.Seed, "seed", 1, "seed of the schedule, the file sizes and the data")
	flags.StringVar(&n.config.Faults, "faults", "", strings.Join(append(crash.ListNames(), checkerFaultNames...), ", ")+" (default mds-restart, but none on an existing cluster)")
	flags.Var((*byteSize)(&load.LiveBytes), "live-data", "approximate limit of the total size of all files, without mirrors")
	flags.StringVar(&load.Prefix, "name-prefix", "", "name of the top-level directory to create, and prefix of the client names (default unique)")
	flags.StringArrayVar(&n.mountDirectories, "through-mount", nil, "with --faults external: a FUSE or NFS mount of the cluster's root that some clients use; can be repeated")
	flags.DurationVar(&n.auditDelay, "audit-delay", 0, "with --faults all or external: idle time before the final read, in which the data servers defragment")
	flags.BoolVar(&n.usesFUSE, "fuse", false, "run each client through its own FUSE mount; excludes --faults and --history-file")
	flags.TimeVar(&n.config.StartTime, "start-time", time.Time{}, []string{time.RFC3339}, "start the load at this RFC 3339 time (default when all files are open)")
	flags.StringVar(&n.config.HistoryPath, "history-file", "", "write what the clients observed to `FILE`, for bench check-repairs")
	flags.DurationVar(&load.Timeout, "timeout", 5*time.Minute, "how long setup, each wait after the load, and the check may take")

	n.clusterFlags = pflag.NewFlagSet("", pflag.ContinueOnError)
	registerLocalClusterFlags(n.clusterFlags, &n.cluster)
	n.clusterFlags.BoolVar(&n.isClusterKept, "keep-cluster", false, "keep the data and logs of the temporary cluster")
	flags.AddFlagSet(n.clusterFlags)
}

// applyDefaults sets the defaults that depend on other flags.
func (n *nightlyFlags) applyDefaults(flags *pflag.FlagSet, isTemporary bool) {
	load := &n.config.Load
	load.WriteSize = int(n.writeSize)
	if !flags.Changed("rate") {
		load.Rate = defaultRatePerClient * float64(load.ClientCount)
	}
	if !flags.Changed("name-prefix") {
		load.Prefix = fmt.Sprintf("nightly-%x", time.Now().UnixNano())
	}
	if !flags.Changed("faults") {
		if n.config.Faults = crash.NameNone; isTemporary && !n.usesFUSE {
			n.config.Faults = crash.NameMDSRestart
		}
	}
	if !slices.ContainsFunc([]string{"clients", "open-files", "data-servers", "grace-period", "lease-period"}, flags.Changed) {
		n.cluster.GracePeriod = demonstrationGracePeriod
	}
	n.config.IsExclusive = (isTemporary && !n.usesFUSE) || n.config.Faults != crash.NameNone
}

func newNightlyCommand(global *globalFlags) *cobra.Command {
	flags := &nightlyFlags{}
	command := &cobra.Command{
		Use:   "nightly",
		Short: "Run the nightly load through a failure, then check every byte and the repair order",
		Long: `Run the nightly load through a failure, then check every saved byte on every mirror, and the repair order.

Without flags, this is a demonstration of about 30 seconds with a grace period of 15 seconds.
Unless a cluster is selected, the command starts a temporary one in $TMPDIR.
It exits non-zero on any error, wrong byte, repair-order violation or needless repair.

--faults all runs a mixed load through random faults, and applies the checks in docs/checker.md.
--faults external does so on an existing cluster while something else causes the faults.`,
		Example: `  mirrorfs bench nightly
  mirrorfs bench nightly --clients 1200 --open-files 25000 --data-servers 90 --faults mds-restart`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if len(flags.mountDirectories) > 0 && flags.config.Faults != faultsExternal {
				return fmt.Errorf("--through-mount needs --faults %s", faultsExternal)
			}
			if slices.Contains(checkerFaultNames, flags.config.Faults) && !flags.usesFUSE {
				return flags.runChecker(command, global)
			}
			report, err := flags.runBenchmark(command, global)
			if err != nil {
				return err
			}
			return printReport(global, command, report)
		},
	}
	flags.register(command.Flags())
	return command
}

func (n *nightlyFlags) runBenchmark(command *cobra.Command, global *globalFlags) (*bench.Report, error) {
	isTemporary := global.clusterDirectory == "" && len(global.mdsAddresses)+len(global.adminAddresses) == 0
	n.applyDefaults(command.Flags(), isTemporary)
	executable, err := os.Executable()
	if n.usesFUSE {
		n.config.Load.MountExecutable = executable
	}
	if err = errors.Join(err, n.config.CheckParameters()); err != nil {
		return nil, err
	}
	n.config.WorkerCommandLine, n.config.Progress = []string{executable, "bench", "worker"}, command.ErrOrStderr()
	if isTemporary {
		return n.runOnTemporaryCluster(command)
	}
	n.clusterFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			err = fmt.Errorf("--%s describes a temporary cluster, but an existing one is selected", flag.Name)
		}
	})
	if err != nil {
		return nil, err
	}
	n.config.Load.CertificatePath = global.certificatePath
	if global.clusterDirectory != "" {
		if n.config.Cluster, err = global.openRunningCluster(); err != nil {
			return nil, err
		}
		defer n.config.Cluster.Close()
	} else if err := n.selectRemoteCluster(global); err != nil {
		return nil, err
	}
	// The benchmark waits through outages, so a wrong address must fail before it starts.
	operator, err := global.newAdminClient()
	if err != nil {
		return nil, err
	}
	defer operator.Close()
	if _, err := operator.GetStatus(command.Context()); err != nil {
		return nil, err
	}
	return bench.Run(command.Context(), n.config)
}

func (n *nightlyFlags) selectRemoteCluster(global *globalFlags) (err error) {
	if n.config.Faults != crash.NameNone {
		return fmt.Errorf("--faults %s needs a temporary cluster or --cluster DIRECTORY", n.config.Faults)
	}
	load := &n.config.Load
	load.AdminAddresses, load.KeyPath = global.adminAddresses, global.keyPath
	load.MDSAddresses, err = global.getMDSAddresses()
	return err
}

func (n *nightlyFlags) runOnTemporaryCluster(command *cobra.Command) (*bench.Report, error) {
	directory, err := os.MkdirTemp("", "mirrorfs-bench-")
	if err != nil {
		return nil, err
	}
	if !n.isClusterKept {
		defer os.RemoveAll(directory)
	}
	cluster, err := openOrCreateCluster(directory, n.cluster, localcluster.Options{}, n.clusterFlags)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	printClusterStart(n.config.Progress, cluster)
	if err := startCluster(command.Context(), cluster, localcluster.Options{}, n.config.Load.Timeout); err != nil {
		return nil, err
	}
	n.config.Cluster = cluster
	report, err := bench.Run(command.Context(), n.config)
	return report, errors.Join(err, cluster.Kill())
}
