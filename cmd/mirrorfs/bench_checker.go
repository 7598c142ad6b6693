package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/faults"
	checkerload "github.com/marrick-sequencing/mirrorfs/internal/testing/checker/load"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

const (
	faultsAll      = "all"
	faultsExternal = "external"
	// defaultCheckerDuration is long enough for every kind of fault.
	defaultCheckerDuration    = time.Minute
	defaultCheckerClientCount = 60
)

// checkerFaultNames are the values of --faults that select the checker and its load.
var checkerFaultNames = []string{faultsAll, faultsExternal}

func (n *nightlyFlags) runChecker(command *cobra.Command, global *globalFlags) (err error) {
	flags := command.Flags()
	isTemporary := global.clusterDirectory == "" && len(global.mdsAddresses)+len(global.adminAddresses) == 0
	n.applyDefaults(flags, isTemporary)
	load := n.config.Load
	config := checker.Config{
		Prefix: load.Prefix, ClientCount: load.ClientCount, Seed: load.Seed, Duration: load.Duration, Timeout: load.Timeout, Progress: command.ErrOrStderr(),
		AuditDelay: n.auditDelay,
	}
	if !flags.Changed("duration") {
		config.Duration = defaultCheckerDuration
	}
	if !flags.Changed("clients") {
		config.ClientCount = defaultCheckerClientCount
	}
	if err := config.CheckParameters(); err != nil {
		return err
	}
	for _, name := range []string{"open-files", "write-size", "rate", "live-data", "start-time"} {
		if flags.Changed(name) {
			fmt.Fprintf(config.Progress, "--%s has no effect with --faults %s.\n", name, n.config.Faults)
		}
	}
	switch {
	case n.config.Faults == faultsExternal:
		config.CertificatePath = global.getCertificatePath()
		if config.MDSAddresses, err = global.getMDSAddresses(); err != nil {
			return err
		}
		if config.Operator, err = global.newAdminClient(); err != nil {
			return err
		}
		defer config.Operator.Close()
		// The checker waits through outages, so a wrong address must fail before it starts.
		if _, err := config.Operator.GetStatus(command.Context()); err != nil {
			return err
		}
		if config.Mounts, err = checkerload.OpenMounts(n.mountDirectories); err != nil {
			return err
		}
		config.HasExternalFaults = true
		config.HasClientFaults = true
		config.LeasePeriod = n.cluster.LeasePeriod
		config.RecallTimeout = n.cluster.RecallTimeout
	case isTemporary:
		return n.checkTemporaryCluster(command, global, config)
	case global.clusterDirectory == "":
		return fmt.Errorf("--faults %s needs a temporary cluster or --cluster DIRECTORY; use --faults %s with addresses", faultsAll, faultsExternal)
	default:
		if config.Cluster, err = global.openRunningCluster(); err != nil {
			return err
		}
		defer config.Cluster.Close()
	}
	return checkCluster(command, global, config)
}

// checkTemporaryCluster keeps the cluster's data and logs if the check fails.
func (n *nightlyFlags) checkTemporaryCluster(command *cobra.Command, global *globalFlags, config checker.Config) error {
	directory, err := os.MkdirTemp("", "mirrorfs-check-")
	if err != nil {
		return err
	}
	isKept := n.isClusterKept
	defer func() {
		if !isKept {
			os.RemoveAll(directory)
		}
	}()
	if !n.clusterFlags.Changed("mds-members") {
		n.cluster.MDSMemberCount = 3
	}
	if !n.clusterFlags.Changed("grace-period") {
		n.cluster.GracePeriod = 0
	}
	faults.SetDefaultTimeouts(&n.cluster)
	cluster, err := localcluster.Create(directory, n.cluster, localcluster.Options{})
	if err != nil {
		return err
	}
	defer cluster.Close()
	printClusterStart(config.Progress, cluster)
	if err := startCluster(command.Context(), cluster, localcluster.Options{}, config.Timeout); err != nil {
		return err
	}
	clientLog, err := os.Create(filepath.Join(directory, "logs", "clients.log"))
	if err == nil {
		defer clientLog.Close()
		config.Cluster, config.LosesDisks, config.ClientLog = cluster, true, clientLog
		err = checkCluster(command, global, config)
	}
	if err != nil && command.Context().Err() == nil {
		isKept = true
		fmt.Fprintf(config.Progress, "The cluster's data and logs remain in %s.\n", directory)
	}
	return errors.Join(err, cluster.Kill())
}

func checkCluster(command *cobra.Command, global *globalFlags, config checker.Config) error {
	report, err := checker.Run(command.Context(), config)
	if err != nil {
		return err
	}
	return errors.Join(global.printResult(command, report, report.PrintSummary), report.Check())
}
