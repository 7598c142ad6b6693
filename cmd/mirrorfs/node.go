package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

// nodeReport is a local node with the state of its process.
type nodeReport struct {
	localcluster.Node
	localcluster.NodeStatus
}

func listNodeReports(cluster *localcluster.Cluster) ([]nodeReport, error) {
	var reports []nodeReport
	for _, node := range cluster.Nodes() {
		status, err := cluster.GetNodeStatus(node.Name)
		if err != nil {
			return nil, err
		}
		reports = append(reports, nodeReport{node, status})
	}
	return reports, nil
}

func newNodeCommand(global *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "node",
		Short: "Kill, start, restart, pause, resume or list the nodes of a local cluster",
		Example: `  mirrorfs node kill --cluster demo mds0
  mirrorfs node start --cluster demo mds0`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newNodeActionCommand(global, "kill", "Send SIGKILL to a node and wait for its exit", (*localcluster.Cluster).KillNode),
		newNodeActionCommand(global, "start", "Start a node and wait until it listens or is mounted", (*localcluster.Cluster).StartNode),
		newNodeActionCommand(global, "restart", "Kill a node and start it, keeping the NFS port of an MDS open", (*localcluster.Cluster).RestartNode),
		newNodeActionCommand(global, "pause", "Send SIGSTOP to a node", (*localcluster.Cluster).PauseNode),
		newNodeActionCommand(global, "resume", "Send SIGCONT to a node", (*localcluster.Cluster).ResumeNode),
		newNodeListCommand(global),
	)
	return command
}

// runWithCluster returns a RunE function that passes the result of open to run, and closes it afterwards.
func runWithCluster(
	open func() (*localcluster.Cluster, error), run func(*cobra.Command, *localcluster.Cluster, []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := open()
		if err != nil {
			return err
		}
		defer cluster.Close()
		return run(command, cluster, arguments)
	}
}

func newNodeActionCommand(global *globalFlags, verb, summary string, apply func(*localcluster.Cluster, string) error) *cobra.Command {
	return &cobra.Command{
		Use:     verb + " NAME",
		Short:   summary,
		Example: fmt.Sprintf("  mirrorfs node %s --cluster demo ds0", verb),
		Args:    cobra.ExactArgs(1),
		RunE: runWithCluster(global.openLocalCluster, func(command *cobra.Command, cluster *localcluster.Cluster, arguments []string) error {
			node, err := cluster.GetNode(arguments[0])
			if err != nil {
				return err
			}
			if err := apply(cluster, node.Name); err != nil {
				return err
			}
			status, err := cluster.GetNodeStatus(node.Name)
			if err != nil {
				return err
			}
			return global.printLine(command, nodeReport{node, status}, "%s is %s", node.Name, status.State)
		}),
	}
}

func newNodeListCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the nodes with their states and addresses",
		Example: "  mirrorfs node list --cluster demo",
		Args:    cobra.NoArgs,
		RunE: runWithCluster(global.openLocalCluster, func(command *cobra.Command, cluster *localcluster.Cluster, _ []string) error {
			reports, err := listNodeReports(cluster)
			if err != nil {
				return err
			}
			return global.printResult(command, reports, func(output io.Writer) {
				var nodes table
				nodes.addRow("NAME", "STATE", "PID", "NFS", "METRICS", "PPROF", "DIRECTORY")
				for _, node := range reports {
					var pid any = "-"
					if node.PID != 0 {
						pid = node.PID
					}
					nodes.addRow(node.Name, node.State, pid, cmp.Or(node.NFSAddress, "-"), cmp.Or(node.MetricsAddress, "-"),
						cmp.Or(node.PprofAddress, "-"), node.Directory)
				}
				nodes.print(output)
			})
		}),
	}
}
