package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

// maxListedClientCount limits the missing clients in text output.
const maxListedClientCount = 10

func newStatusCommand(global *globalFlags) *cobra.Command {
	var isWatching bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the cluster",
		Example: `  mirrorfs status --cluster demo
  mirrorfs status --admin-address 192.0.2.1:7401 --key-file cluster.key --json`,
		Args: cobra.NoArgs,
		RunE: global.runWithAdmin(func(command *cobra.Command, operator *admin.Client, _ []string) error {
			return printOrWatch(global, command, isWatching, operator.GetDiagnosticStatus, printStatus)
		}),
	}
	command.Flags().BoolVarP(&isWatching, "watch", "w", false, "print the status every second until interrupted")
	return command
}

func printStatus(output io.Writer, status admin.Status) {
	var summary table
	summary.addRow("Health:", cmp.Or(status.Health.String(), "unknown"))
	if status.LeaderID != 0 {
		summary.addRow("Metadata server:", fmt.Sprintf("%s (%s, member %d, term %d)", status.MDSAddress, status.GetLeaderName(), status.LeaderID, status.Term))
	}
	for _, member := range status.Members {
		if member.State == admin.MemberVacant {
			summary.addRow(fmt.Sprintf("Member %d:", member.ID), "vacant; see mirrorfs member add")
			continue
		}
		summary.addRow(fmt.Sprintf("Member %d:", member.ID),
			fmt.Sprintf("%s, %s, name %s, version %s", member.NFSAddress, member.State, member.Name, cmp.Or(member.Version, "unknown")))
	}
	if len(status.Witnesses) > 0 {
		summary.addRow("Witnesses:", status.FormatWitnesses())
	}
	if status.WaitReason != "" {
		// Without a leader, the counts are unknown.
		summary.print(output)
		printDataServers(output, status)
		return
	}
	summary.addRow("Grace:", formatGrace(status.Grace))
	summary.addRow("Clients:", status.ClientCount)
	summary.addRow("Write intents:", status.WriteIntentCount)
	summary.addRow("Pending:", strings.Join([]string{
		formatCount(status.PendingVerificationCount, "verification"),
		formatCount(status.PendingRepairCount, "repair"),
		formatCount(status.PendingDeletionCount, "deletion"),
	}, ", "))
	summary.addRow("Reclaims:", fmt.Sprintf("%s reclaimed in %.0f ms, %d not reclaimed",
		formatCount(status.ReclaimedIntentCount, "intent"), status.ReclaimDurationMS, status.UnreclaimedIntentCount))
	summary.addRow("Error reports:", fmt.Sprintf("%d accepted, %d rejected", status.AcceptedReportCount, status.RejectedReportCount))
	summary.addRow("Repairs:", fmt.Sprintf("%d completed, %s copied", status.CompletedRepairCount, humanize.IBytes(status.RepairBytesCopied)))
	summary.addRow("Repair backlog:", formatBacklog(status))
	summary.addRow("Files at risk:", status.Repair.AtRiskFileCount)
	if count := status.Repair.OfflineMirrorFileCount; count > 0 {
		summary.addRow("Files with an offline mirror:", count)
	}
	if status.Repair.IsLowerBound {
		summary.addRow("Counting:", "in progress, so the repair and file counts above are lower bounds")
	}
	if status.Rebalance.IsActive {
		summary.addRow("Rebalance:", fmt.Sprintf("%s moved, %s", formatCount(status.Rebalance.MovedCount, "mirror"), humanize.IBytes(status.Rebalance.MovedBytes)))
	}
	summary.addRow("Data servers:", fmt.Sprintf("%d of %d online, %d writable", status.CountOnlineServers(), len(status.DataServers), status.CountWritableServers()))
	if status.CapacityBytes > 0 {
		summary.addRow("Raw capacity:", fmt.Sprintf("%s, %s free", humanize.IBytes(status.CapacityBytes), humanize.IBytes(status.FreeBytes)))
	}
	summary.print(output)

	if len(status.BlockedRepairs) > 0 {
		var blocked table
		blocked.addRow("BLOCKED REPAIR", "FILE ID", "REASON")
		for _, repair := range status.BlockedRepairs {
			blocked.addRow(repair.Path, repair.File, repair.Reason)
		}
		fmt.Fprintln(output)
		blocked.print(output)
	}

	printInterruptedFlushes(output, status)
	printRelayedHosts(output, status.RelayedHosts)
	printDataServers(output, status)
}

func printDataServers(output io.Writer, status admin.Status) {
	var servers table
	servers.addRow("NAME", "STATE", "ONLINE", "DOMAIN", "NFS", "CAPACITY", "FREE", "OBJECTS", "DISK", "VERSION")
	for _, server := range status.ListServersByUrgency() {
		online := "no"
		if server.IsOnline {
			online = "yes"
		}
		servers.addRow(server.Name, server.State, online, server.FailureDomain, server.NFSAddress,
			humanize.IBytes(server.CapacityBytes), humanize.IBytes(server.FreeBytes), server.ObjectCount, formatDiskCondition(server),
			cmp.Or(server.Version, "unknown"))
	}
	fmt.Fprintln(output)
	servers.print(output)
}

func printInterruptedFlushes(output io.Writer, status admin.Status) {
	if len(status.InterruptedFlushes) == 0 {
		return
	}
	var flushes table
	flushes.addRow("INTERRUPTED FLUSH", "FILE ID", "STATE")
	for _, flush := range status.InterruptedFlushes {
		state := "waits for the write-back of a Linux host"
		if flush.IsLost {
			state = "may be incomplete: write it again, or remove it"
		}
		flushes.addRow(flush.Path, flush.File, state)
	}
	fmt.Fprintln(output)
	flushes.print(output)
	if omittedCount := status.InterruptedFlushCount + status.LostFlushCount - len(status.InterruptedFlushes); omittedCount > 0 {
		fmt.Fprintf(output, "and %d more\n", omittedCount)
	}
}

// maxPrintedHostCount limits the rows of printRelayedHosts.
const maxPrintedHostCount = 20

func printRelayedHosts(output io.Writer, hosts []admin.RelayedHost) {
	if len(hosts) == 0 {
		return
	}
	var rows table
	rows.addRow("RELAYED HOST", "ADDRESS", "STATE")
	for _, host := range hosts[:min(len(hosts), maxPrintedHostCount)] {
		state := "mounted without the export option linux-sync"
		if host.LacksSync {
			state = "has the export option linux-sync, but a mount without sync: unmount it, and mount it with sync"
		} else if host.NeedsNewMount {
			state = "uses pNFS without the export option linux-sync: unmount and mount it"
		}
		rows.addRow(host.Name, host.Address, state)
	}
	fmt.Fprintln(output)
	rows.print(output)
	if omittedCount := len(hosts) - maxPrintedHostCount; omittedCount > 0 {
		fmt.Fprintf(output, "and %d more, which --json lists\n", omittedCount)
	}
}

func formatBacklog(status admin.Status) string {
	if status.PendingRepairCount == 0 {
		return "none"
	}
	progress := status.Repair
	backlog := fmt.Sprintf("%s, %s", formatCount(status.PendingRepairCount, "file"), humanize.IBytes(progress.BacklogBytes))
	if progress.RemainingMS == 0 && progress.BytesPerSecond == 0 {
		return backlog + ", no recent progress"
	}
	if progress.RemainingMS == 0 {
		return fmt.Sprintf("%s at %s/s, time remaining unknown", backlog, humanize.IBytes(uint64(progress.BytesPerSecond)))
	}
	remaining := max(time.Second, (time.Duration(progress.RemainingMS) * time.Millisecond).Round(time.Second))
	return fmt.Sprintf("%s at %s/s and %.0f files/s, %s remaining",
		backlog, humanize.IBytes(uint64(progress.BytesPerSecond)), progress.FilesPerSecond, remaining)
}

func formatDiskCondition(server admin.DataServer) string {
	var conditions []string
	if server.IsSlow {
		conditions = append(conditions, "slow")
	}
	if server.LinkFault != "" {
		conditions = append(conditions, string(server.LinkFault))
	}
	if server.IsFull {
		conditions = append(conditions, "full")
	}
	if server.IsEmpty {
		conditions = append(conditions, "empty")
	}
	return cmp.Or(strings.Join(conditions, ", "), "-")
}

func formatGrace(grace admin.GraceStatus) string {
	if !grace.IsActive {
		return "ended"
	}
	names := strings.Join(grace.MissingClients[:min(len(grace.MissingClients), maxListedClientCount)], ", ")
	if len(grace.MissingClients) > maxListedClientCount {
		names += ", ..."
	}
	remaining := (time.Duration(grace.RemainingMS) * time.Millisecond).Round(time.Second)
	return fmt.Sprintf("%s left, %s missing: %s", remaining, formatCount(len(grace.MissingClients), "client"), names)
}
