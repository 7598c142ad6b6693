package operator

import (
	"context"
	"strconv"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/monitoring"
)

const millisecondsPerSecond = 1000

// WriteMetrics writes the metrics of the whole cluster. After an error it has written none.
func (b *Backend) WriteMetrics(ctx context.Context, writer monitoring.Writer) error {
	status, err := b.GetStatus(ctx)
	if err != nil {
		return err
	}
	writer.WriteGauge("clients", "Clients with a lease.", float64(status.ClientCount))
	writer.WriteGauge("files", "Inodes of all types.", float64(b.Namespace.GetFileCount()))
	writer.WriteGauge("write_intents", "Files with a write intent.", float64(status.WriteIntentCount))
	writer.WriteFlag("grace_active", "Whether some client may still reclaim.", status.Grace.IsActive)
	writer.WriteGauge("grace_missing_clients", "Clients that have not completed their reclaim.", float64(len(status.Grace.MissingClients)))
	writer.WriteCounter("reclaimed_intents_total", "Write intents that their client reclaimed.", status.ReclaimedIntentCount)
	writer.WriteCounter("unreclaimed_intents_total", "Write intents that no client reclaimed.", status.UnreclaimedIntentCount)
	writer.WriteCounter("accepted_reports_total", "Accepted I/O error reports.", status.AcceptedReportCount)
	writer.WriteCounter("rejected_reports_total", "I/O error reports that named another mirror set.", status.RejectedReportCount)
	writeRepairMetrics(writer, status)
	b.writeLinuxMetrics(writer, status)
	for _, member := range status.Members {
		writer.WithLabel("member", strconv.FormatUint(member.ID, 10)).WriteFlag("member_healthy",
			"Whether the member is reachable and has caught up.", member.State == admin.MemberLeader || member.State == admin.MemberFollower)
	}
	writer.WriteGauge("offline_witness_hosts", "Dedicated witnesses that do not answer.", float64(status.CountOfflineWitnessHosts()))
	writeMemberDiskMetrics(writer, status)
	writeServerMetrics(writer, status.DataServers)
	for kind, snapshot := range b.GetLatencies() {
		writer.WithLabel("kind", kind).WriteHistogram("mds_request_duration_seconds", "Duration of NFS compounds.", snapshot)
	}
	for _, quota := range b.Namespace.ListQuotas() {
		quotaWriter := writer.WithLabel("directory_id", strconv.FormatUint(uint64(quota.Directory), 10))
		quotaWriter.WriteGauge("quota_used_bytes", "Total size of the files under a quota.", float64(quota.Usage.Bytes))
		quotaWriter.WriteGauge("quota_limit_bytes", "Byte limit of a quota, or 0.", float64(quota.Limit.Bytes))
		quotaWriter.WriteGauge("quota_used_files", "Inodes under a quota.", float64(quota.Usage.FileCount))
		quotaWriter.WriteGauge("quota_limit_files", "Inode limit of a quota, or 0.", float64(quota.Limit.FileCount))
	}
	return nil
}

func writeRepairMetrics(writer monitoring.Writer, status admin.Status) {
	writer.WriteGauge("pending_verifications", "Closed files whose mirrors have yet to be compared.", float64(status.PendingVerificationCount))
	writer.WriteGauge("pending_deletions", "Objects that have yet to be deleted.", float64(status.PendingDeletionCount))
	writer.WriteGauge("pending_repairs", "Files that await repair.", float64(status.PendingRepairCount))
	writer.WriteGauge("blocked_repairs", "Lower bound of the repairs that cannot proceed.", float64(len(status.BlockedRepairs)))
	writer.WriteGauge("at_risk_files", "Files with at most one reachable, complete and undamaged mirror.", float64(status.Repair.AtRiskFileCount))
	writer.WriteGauge("offline_mirror_files", "Files with a mirror on an offline data server.", float64(status.Repair.OfflineMirrorFileCount))
	writer.WriteGauge("repair_backlog_bytes", "Total size of the files that await repair.", float64(status.Repair.BacklogBytes))
	writer.WriteGauge("repair_remaining_seconds", "Estimated time until the backlog is empty, or 0.", float64(status.Repair.RemainingMS)/millisecondsPerSecond)
	writer.WriteCounter("completed_repairs_total", "Completed repairs.", status.CompletedRepairCount)
	writer.WriteCounter("repair_copied_bytes_total", "Bytes that repairs copied.", status.RepairBytesCopied)
}

func writeServerMetrics(clusterWriter monitoring.Writer, servers []admin.DataServer) {
	// Two stores can have one name, and a repeated series would fail the whole scrape.
	isWritten := map[string]bool{}
	for _, server := range servers {
		if isWritten[server.Name] {
			continue
		}
		isWritten[server.Name] = true
		writer := clusterWriter.WithLabel("server", server.Name)
		writer.WithLabel("state", string(server.State)).WriteFlag("server_state", "Administrative state of a data server.", true)
		writer.WriteFlag("server_online", "Whether a data server is admitted and answers probes.", server.IsOnline)
		writer.WriteFlag("server_slow", "Whether a disk syncs far slower than the others.", server.IsSlow)
		writer.WriteFlag("server_link_fault", "Whether the link of a data server is slow, or blocked for clients.", server.LinkFault != "")
		writer.WriteFlag("server_full", "Whether a data server refuses writes for lack of space.", server.IsFull)
		writer.WriteGauge("server_capacity_bytes", "Capacity of a data server.", float64(server.CapacityBytes))
		writer.WriteGauge("server_free_bytes", "Free space of a data server.", float64(server.FreeBytes))
	}
}
