package main

import (
	"cmp"
	"path"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/treewalk"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/usergroups"
)

// diskUsageReport is the result of du.
type diskUsageReport struct {
	jsonPath
	admin.QuotaAmount
	IsFromQuota bool              `json:"from_quota"`
	Users       []userUsageReport `json:"users,omitempty"`
}

type userUsageReport struct {
	UID uint32 `json:"uid"`
	// Name is empty if this host does not know UID.
	Name string `json:"name,omitempty"`
	admin.QuotaAmount
}

func newDiskUsageCommand(global *globalFlags) *cobra.Command {
	var isByUser, requiresWalk bool
	command := &cobra.Command{
		Use:   "du PATH",
		Short: "Sum the sizes and count the files of a directory tree",
		Long: `Sum the sizes of the regular files in a directory tree, and count its files of all types, including the directories.
A file with several hard links counts once. The metadata server walks the tree, or reads its counters if PATH has a quota.`,
		Example: `  mirrorfs du --cluster demo /results
  mirrorfs du --cluster demo --by-user /scratch`,
		Args: requirePathArguments(1),
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, arguments []string) error {
			treePath := toRemotePath(arguments[0])
			usage, err := treewalk.SumUsage(command.Context(), operator, treePath, !isByUser && !requiresWalk)
			if err != nil {
				return err
			}
			report := diskUsageReport{jsonPath: newJSONPath(path.Clean(treePath)), QuotaAmount: usage.Total, IsFromQuota: usage.ByUID == nil}
			var rows table
			if isByUser {
				report.Users = listUserUsage(usage.ByUID)
				rows.addRow("SIZE", "FILES", "UID", "USER")
				for _, owner := range report.Users {
					rows.addRow(humanize.IBytes(owner.Bytes), owner.FileCount, owner.UID, cmp.Or(owner.Name, "-"))
				}
				rows.addRow(humanize.IBytes(report.Bytes), report.FileCount, "total")
			} else {
				rows.addRow("SIZE", "FILES", "PATH")
				rows.addRow(humanize.IBytes(report.Bytes), report.FileCount, report.Path)
			}
			return global.printResult(command, report, rows.print)
		}),
	}
	command.Flags().BoolVar(&isByUser, "by-user", false, "group by owner, the largest first")
	command.Flags().BoolVar(&requiresWalk, "walk", false, "walk the tree even if it has a quota")
	return command
}

func listUserUsage(usageByUID map[uint32]admin.QuotaAmount) (users []userUsageReport) {
	for uid, amount := range usageByUID {
		users = append(users, userUsageReport{UID: uid, Name: usergroups.LookUpName(uid), QuotaAmount: amount})
	}
	slices.SortFunc(users, func(first, second userUsageReport) int {
		return cmp.Or(cmp.Compare(second.Bytes, first.Bytes), cmp.Compare(first.UID, second.UID))
	})
	return users
}
