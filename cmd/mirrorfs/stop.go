package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/supervisor"
)

// stopCheckInterval is the pause between two checks of ok-to-stop --wait.
const stopCheckInterval = 250 * time.Millisecond

func newOKToStopCommand(global *globalFlags) *cobra.Command {
	var waitDuration time.Duration
	command := &cobra.Command{
		Use:   "ok-to-stop NAME...",
		Short: "Check that nodes or hosts can stop without making a file unreadable",
		Long: `Succeed only if every file stays readable, and the metadata server keeps its quorum, without the named nodes.

A NAME is a data server, a member, a host or a failure domain as mirrorfs status shows it, or an IP address.
A host stands for all its nodes, and a member ID for that member alone. The check reserves nothing.`,
		Example: "  mirrorfs ok-to-stop --cluster demo --wait 10m ds2",
		Args:    cobra.MinimumNArgs(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, names []string) error {
			verdict, err := waitUntilStoppable(command.Context(), operator, names, time.Now().Add(waitDuration))
			if err != nil {
				return err
			}
			nodeList := escapeControlCharacters(strings.Join(verdict.NodeNames, ", "))
			err = global.printResult(command, verdict, func(output io.Writer) {
				if !verdict.IsSafe {
					return
				}
				fmt.Fprintf(output, "OK to stop %s.\n", nodeList)
				if verdict.BlocksWrites {
					fmt.Fprintln(output, "Writes will wait meanwhile: they need servers in two failure domains.")
				}
			})
			if !verdict.IsSafe {
				return fmt.Errorf("do not stop %s:\n\t%s", nodeList, strings.Join(verdict.Reasons, "\n\t"))
			}
			return err
		}),
	}
	command.Flags().DurationVar(&waitDuration, "wait", 2*time.Second, "how long to repeat a check that fails, as it does while a busy member lags")
	return command
}

// waitUntilStoppable returns the first safe verdict, or the first result after deadline.
func waitUntilStoppable(ctx context.Context, operator *admin.Client, names []string, deadline time.Time) (admin.StopVerdict, error) {
	for {
		verdict, err := operator.CheckStop(ctx, names)
		if verdict.IsSafe || err != nil && !errors.Is(err, admin.ErrUnavailable) || time.Now().After(deadline) {
			return verdict, err
		}
		if !contexttime.Sleep(ctx, stopCheckInterval) {
			return verdict, context.Cause(ctx)
		}
	}
}

func newStopDiskCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "stop-disk DIRECTORY",
		Short: "Stop one disk of the data server on this host",
		Long: `Stop the process that serves DIRECTORY, and wait until the disk can be unmounted.
The other disks keep running. SIGHUP to the data server (systemctl reload mirrorfs-ds) starts the disk again.`,
		Example: "  mirrorfs stop-disk /srv/disk2/mirrorfs",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory := arguments[0]
			if err := supervisor.StopLockHolder(command.Context(), filepath.Join(directory, objectstore.LockFileName)); err != nil {
				return fmt.Errorf("stop the data server of %s: %w", directory, err)
			}
			return global.printLine(command, map[string]any{"directory": directory}, "Stopped %s.", directory)
		},
	}
}
