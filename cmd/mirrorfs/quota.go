package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const quotaPollInterval = 100 * time.Millisecond

// quotaResult is an admin.Quota whose path prints as text.
type quotaResult struct {
	jsonPath
	Directory  object.FileID     `json:"directory_id"`
	Limit      admin.QuotaAmount `json:"limit"`
	Usage      admin.QuotaAmount `json:"usage"`
	IsCounting bool              `json:"counting"`
}

func newQuotaCommand(global *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "quota",
		Short: "Show the usage and limits of directory trees",
		Example: `  mirrorfs quota set --cluster demo /results --bytes 10TiB
  mirrorfs quota --cluster demo`,
		Args: cobra.NoArgs,
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, _ []string) error {
			quotas, err := operator.ListQuotas(command.Context())
			if err != nil {
				return err
			}
			return printQuotas(global, command, quotas)
		}),
	}
	command.AddCommand(newSetQuotaCommand(global), &cobra.Command{
		Use:     "remove PATH",
		Short:   "Remove the quota of a directory",
		Example: "  mirrorfs quota remove --cluster demo /results",
		Args:    requirePathArguments(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			path := toRemotePath(arguments[0])
			if err := operator.SetQuota(command.Context(), path, nil); err != nil {
				return err
			}
			return global.printLine(command, newJSONPath(path), "%s has no quota of its own.", path)
		}),
	})
	return command
}

func newSetQuotaCommand(global *globalFlags) *cobra.Command {
	var limit admin.QuotaAmount
	command := &cobra.Command{
		Use:   "set PATH",
		Short: "Set the limits of a directory tree",
		Long: `Set the limits of a directory tree. An omitted limit stays as it is, and 0 removes one.
Without a limit, the quota only counts usage.

A new quota counts the existing files once. The command waits for that, and then prints all quotas.`,
		Example: "  mirrorfs quota set --cluster demo /results --bytes 10TiB --files 1000000",
		Args:    requirePathArguments(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			var update admin.QuotaUpdate
			if command.Flags().Changed("bytes") {
				update.Bytes = &limit.Bytes
			}
			if command.Flags().Changed("files") {
				update.FileCount = &limit.FileCount
			}
			if err := operator.SetQuota(command.Context(), toRemotePath(arguments[0]), &update); err != nil {
				return err
			}
			quotas, err := waitUntilCounted(command.Context(), operator)
			if err != nil {
				return fmt.Errorf("the quota is set, but its usage is unknown: %w", err)
			}
			return printQuotas(global, command, quotas)
		}),
	}
	command.Flags().Var((*byteSize)(&limit.Bytes), "bytes", "limit of the total file size, or 0 for none")
	command.Flags().Var((*decimalCount)(&limit.FileCount), "files", "limit of the number of files and directories, or 0 for none")
	return command
}

func waitUntilCounted(ctx context.Context, operator *admin.Client) ([]admin.Quota, error) {
	for {
		quotas, err := operator.ListQuotas(ctx)
		if err != nil || !slices.ContainsFunc(quotas, func(quota admin.Quota) bool { return quota.IsCounting }) {
			return quotas, err
		}
		if !contexttime.Sleep(ctx, quotaPollInterval) {
			return nil, context.Cause(ctx)
		}
	}
}

func printQuotas(global *globalFlags, command *cobra.Command, quotas []admin.Quota) error {
	formatLimit := func(limit uint64, text string) string {
		if limit == 0 {
			return "none"
		}
		return text
	}
	results := []quotaResult{}
	var rows table
	rows.addRow("PATH", "BYTES", "BYTE LIMIT", "FILES", "FILE LIMIT", "DIRECTORY ID")
	for _, quota := range quotas {
		results = append(results, quotaResult{
			jsonPath: newJSONPath(string(quota.Path)), Directory: quota.Directory, Limit: quota.Limit, Usage: quota.Usage, IsCounting: quota.IsCounting,
		})
		usedBytes := humanize.IBytes(quota.Usage.Bytes)
		if quota.IsCounting {
			usedBytes += " (counting)"
		}
		rows.addRow(string(quota.Path), usedBytes, formatLimit(quota.Limit.Bytes, humanize.IBytes(quota.Limit.Bytes)),
			quota.Usage.FileCount, formatLimit(quota.Limit.FileCount, strconv.FormatUint(quota.Limit.FileCount, 10)), quota.Directory)
	}
	return global.printResult(command, results, func(output io.Writer) { rows.print(output) })
}
