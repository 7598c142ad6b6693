package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

func newWaitCommand(global *globalFlags) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "wait",
		Short: "Wait until every mirror is online and verified",
		Long: `Wait until grace has ended, no verification or repair is pending, no file has an offline mirror
or awaits a Linux host's flush, and every metadata member has caught up. Beside live writers, it does not wait
for the verification of files that they close after all that.

It also waits through a metadata server restart. After --timeout it fails and names what is pending.`,
		Example: "  mirrorfs wait --cluster demo --timeout 90s",
		Args:    cobra.NoArgs,
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, _ []string) error {
			if timeout <= 0 {
				return fmt.Errorf("--timeout %s, expected a positive duration", timeout)
			}
			ctx, cancel := context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("the cluster is not verified after %s", timeout))
			defer cancel()
			status, err := operator.WaitUntilSafe(ctx)
			if err != nil {
				return err
			}
			if status.PendingVerificationCount > 0 {
				return global.printLine(command, status, "Grace has ended, no repair is pending, and only newly closed files await verification.")
			}
			return global.printLine(command, status, "Grace has ended, and no verification or repair is pending.")
		}),
	}
	command.Flags().DurationVar(&timeout, "timeout", 5*time.Minute, "how long to wait")
	return command
}
