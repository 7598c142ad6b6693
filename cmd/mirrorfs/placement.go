package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// newProgressBar returns a bar on standard error that is visible only on a terminal. A total of -1 selects a spinner.
func (g *globalFlags) newProgressBar(total int64) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total,
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(isTerminal(os.Stderr) && !g.isJSON),
		progressbar.OptionShowCount(),
		progressbar.OptionSetPredictTime(false),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish(),
	)
}

// describeRepairs names the backlog and one reason why it does not shrink.
func describeRepairs(status admin.Status) string {
	description := "backlog: " + formatBacklog(status)
	if len(status.BlockedRepairs) > 0 {
		description += "; blocked: " + escapeControlCharacters(status.BlockedRepairs[0].Reason)
	}
	return description
}

func newDrainCommand(global *globalFlags) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "drain SERVER",
		Short: "Move every mirror off a data server and wait until it is empty",
		Long: `Move every mirror off a data server, or off every disk of a host, and wait until it is empty.

The drain continues after an interruption or a metadata server restart. To cancel it, run
mirrorfs set-server-state SERVER active.`,
		Example: "  mirrorfs drain --cluster demo ds2",
		Args:    cobra.ExactArgs(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			ctx, name := command.Context(), arguments[0]
			if timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeoutCause(ctx, timeout, fmt.Errorf("%s is not empty after %s", name, timeout))
				defer cancel()
			}
			if err := global.drainServer(ctx, operator, name); err != nil {
				return err
			}
			return global.printLine(command, map[string]any{"server_name": name, "empty": true}, "%s is empty and can be stopped.", name)
		}),
	}
	command.Flags().DurationVar(&timeout, "timeout", 0, "how long to wait (default no limit)")
	return command
}

// summarizeServer returns the object count and the state of the named server's stores together.
func summarizeServer(status admin.Status, name string) (objectCount int64, isEmpty bool) {
	isEmpty = true
	for _, server := range status.DataServers {
		if server.HasName(name) {
			objectCount += int64(server.ObjectCount)
			isEmpty = isEmpty && server.IsEmpty
		}
	}
	return objectCount, isEmpty
}

// applyToServers calls apply for the named data server, or for each disk of the named host.
func applyToServers(ctx context.Context, operator *admin.Client, name string, apply func(admin.DataServer) error) error {
	status, err := operator.GetStatus(ctx)
	if err != nil {
		return err
	}
	servers, err := status.SelectDataServers(name)
	for _, server := range servers {
		if err := apply(server); err != nil {
			return err
		}
	}
	return err
}

func (g *globalFlags) drainServer(ctx context.Context, operator *admin.Client, name string) error {
	var totalCount int64
	isDrainedByStore := map[object.StoreID]bool{}
	startDrain := func(server admin.DataServer) (err error) {
		if isDrainedByStore[server.Store] || !server.HasName(name) {
			return nil
		}
		if server.State != admin.ServerDead || server.IsTimedOut {
			err = operator.SetServerState(ctx, server.Name, admin.ServerDraining)
		}
		if isDrainedByStore[server.Store] = err == nil; err == nil {
			totalCount += int64(server.ObjectCount)
		}
		return err
	}
	err := applyToServers(ctx, operator, name, startDrain)
	if err != nil {
		return err
	}
	// A failure to draw the bar does not affect the drain.
	bar := g.newProgressBar(max(totalCount, 1))
	defer func() { _ = bar.Clear() }()
	_, err = operator.WaitForStatus(ctx, func(status admin.Status) error {
		// The state belongs to a store, so a disk that is replaced meanwhile needs it again.
		for _, server := range status.DataServers {
			if err := startDrain(server); err != nil {
				return err
			}
		}
		objectCount, isEmpty := summarizeServer(status, name)
		if isEmpty {
			return nil
		}
		bar.Describe(describeRepairs(status))
		_ = bar.Set64(max(0, totalCount-max(objectCount, 1)))
		return fmt.Errorf("%s remain; %s", formatCount(objectCount, "object"), describeRepairs(status))
	})
	return err
}

func newRemoveServerCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "remove-server SERVER",
		Short:   "Remove a stopped data server that holds no mirror",
		Long:    "Remove a stopped data server that holds no mirror. The name of a host stands for all its disks.",
		Example: "  mirrorfs remove-server --cluster demo ds2",
		Args:    cobra.ExactArgs(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			if err := operator.RemoveServer(command.Context(), arguments[0]); err != nil {
				return err
			}
			return global.printLine(command, map[string]any{"server_name": arguments[0]}, "Removed %s.", arguments[0])
		}),
	}
}

func newRebalanceCommand(global *globalFlags) *cobra.Command {
	var isStopping bool
	command := &cobra.Command{
		Use:   "rebalance",
		Short: "Move mirrors until every data server holds its share of the data",
		Long: `Move mirrors until no data server exceeds its share of the data by more than 5%, or no move helps.
Shares are in proportion to capacity. Moves yield to repairs and to clients, and skip files that are being written.

The rebalance continues if this command is interrupted, until it ends, is stopped, or the metadata server restarts.`,
		Example: "  mirrorfs rebalance --cluster demo",
		Args:    cobra.NoArgs,
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, _ []string) error {
			if isStopping {
				if err := operator.SetRebalancing(command.Context(), false); err != nil {
					return err
				}
				return global.printLine(command, admin.RebalanceStatus{}, "The rebalance starts no more moves.")
			}
			result, err := global.runRebalance(command.Context(), operator)
			if err != nil {
				return err
			}
			return global.printLine(command, result, "Moved %s, %s.", formatCount(result.MovedCount, "mirror"), humanize.IBytes(result.MovedBytes))
		}),
	}
	command.Flags().BoolVar(&isStopping, "stop", false, "stop the running rebalance")
	return command
}

// runRebalance starts a rebalance, again in each new term, and returns what the last one moved.
func (g *globalFlags) runRebalance(ctx context.Context, operator *admin.Client) (admin.RebalanceStatus, error) {
	// A failure to draw the bar does not affect the rebalance.
	bar := g.newProgressBar(-1)
	defer func() { _ = bar.Clear() }()
	for {
		initial, err := operator.GetStatus(ctx)
		if err == nil {
			err = operator.SetRebalancing(ctx, true)
		}
		if err != nil {
			return admin.RebalanceStatus{}, err
		}
		final, err := operator.WaitForStatus(ctx, func(status admin.Status) error {
			if !status.Rebalance.IsActive {
				return nil
			}
			bar.Describe(describeRepairs(status))
			_ = bar.Set64(int64(status.Rebalance.MovedCount))
			return fmt.Errorf("the rebalance continues; %s", describeRepairs(status))
		})
		if err != nil || final.Term == initial.Term {
			return final.Rebalance, err
		}
	}
}
