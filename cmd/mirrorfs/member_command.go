package main

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/setup"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/operator"
)

func newMemberCommand(global *globalFlags) *cobra.Command {
	// runChange prints the members after change, which may be nil.
	runChange := func(change func(*cobra.Command, *admin.Client, admin.Status, []string) error) func(*cobra.Command, []string) error {
		return global.runWithAdmin(func(command *cobra.Command, cluster *admin.Client, arguments []string) error {
			status, err := cluster.GetDiagnosticStatus(command.Context())
			if err == nil && change != nil {
				if err = change(command, cluster, status, arguments); err == nil {
					status, err = cluster.GetStatus(command.Context())
				}
			}
			if err != nil {
				return err
			}
			return global.printResult(command, status.Members, func(output io.Writer) { printMembers(output, status.Members) })
		})
	}
	command := &cobra.Command{
		Use:     "member",
		Short:   "Show and change the metadata server's members",
		Example: "  mirrorfs member list\n  mirrorfs member add 192.0.2.2 192.0.2.3",
		Args:    cobra.NoArgs,
		RunE:    runChange(nil),
	}
	command.AddCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the members, and the settings that name them",
		Example: "  mirrorfs member list",
		Args:    cobra.NoArgs,
		RunE:    runChange(nil),
	}, &cobra.Command{
		Use:   "add MEMBER...",
		Short: "Add two members to a single one, or one in place of a removed one",
		Long: `Add two members to a single one, or one in place of a removed one. Then start each with an empty
directory and the printed settings. It gets its vote once it has caught up.

MEMBER is a host, which uses the leader's port numbers, or ID=NFS,ADMIN,RAFT[,NAME].`,
		Example: "  mirrorfs member add 192.0.2.2 192.0.2.3",
		Args:    cobra.RangeArgs(1, 3),
		RunE:    runChange(addMembers),
	}, &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove one of three members",
		Long: `Remove one of three members, by its name or ID. It stops if it runs.
The cluster needs both others until a new member has been added.`,
		Example: "  mirrorfs member remove 192.0.2.3",
		Args:    cobra.ExactArgs(1),
		RunE:    runChange(removeMember),
	})
	return command
}

func addMembers(command *cobra.Command, cluster *admin.Client, status admin.Status, arguments []string) error {
	leaderIndex := slices.IndexFunc(status.Members, func(member admin.Member) bool { return member.State == admin.MemberLeader })
	if leaderIndex < 0 {
		return fmt.Errorf("%w: %s", admin.ErrUnavailable, status.WaitReason)
	}
	leader := status.Members[leaderIndex]
	var specifications []string
	var hostMembers []admin.Member
	for _, argument := range arguments {
		replaceHost := func(address string) string {
			_, port, _ := net.SplitHostPort(address) // The leader refuses an empty port.
			return net.JoinHostPort(argument, cmp.Or(port, "0"))
		}
		if !setup.IsHost(argument) {
			specifications = append(specifications, argument)
			continue
		}
		hostMembers = append(hostMembers, admin.Member{
			Name: argument, NFSAddress: replaceHost(leader.NFSAddress), AdminAddress: replaceHost(leader.AdminAddress), RaftAddress: replaceHost(leader.RaftAddress),
		})
	}
	specified, err := parseMembers(specifications)
	if err != nil {
		return err
	}
	return cluster.AddMembers(command.Context(), append(operator.DescribeMembers(specified), hostMembers...))
}

func removeMember(command *cobra.Command, cluster *admin.Client, status admin.Status, arguments []string) error {
	cluster.UseMembers(status.Members) // This host's settings may name only the removed one.
	matches := slices.DeleteFunc(status.Members, func(member admin.Member) bool {
		return arguments[0] == "" || member.Name != arguments[0] && strconv.FormatUint(member.ID, 10) != arguments[0]
	})
	if len(matches) != 1 {
		return fmt.Errorf("%d members have the name or ID %q, expected 1; see mirrorfs member list", len(matches), arguments[0])
	}
	return cluster.RemoveMember(command.Context(), matches[0].ID)
}

func printMembers(output io.Writer, members []admin.Member) {
	var rows table
	rows.addRow("ID", "NAME", "STATE", "NFS ADDRESS", "VERSION")
	var nfsAddresses, adminAddresses, settings []string
	for _, member := range members {
		rows.addRow(member.ID, cmp.Or(member.Name, "-"), member.State, cmp.Or(member.NFSAddress, "-"), cmp.Or(member.Version, "-"))
		nfsAddresses, adminAddresses = append(nfsAddresses, strconv.Quote(member.NFSAddress)), append(adminAddresses, strconv.Quote(member.AdminAddress))
		settings = append(settings, strconv.Quote(member.FormatSetting()))
	}
	rows.print(output)
	if slices.ContainsFunc(members, func(member admin.Member) bool { return member.State == admin.MemberVacant }) {
		fmt.Fprintln(output, "\nThe cluster lacks a member; see mirrorfs member add.")
		return
	}
	fmt.Fprintf(output, "\nSettings for %s:\n  mds-address = [%s]\n  admin-address = [%s]\n  [mds]\n  member = [%s]\n",
		setup.ConfigFileName, strings.Join(nfsAddresses, ", "), strings.Join(adminAddresses, ", "), strings.Join(settings, ", "))
}
