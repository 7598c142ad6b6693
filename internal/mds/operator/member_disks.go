package operator

import (
	"context"
	"strconv"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/monitoring"
)

// ReportMemberDisk implements admin.Backend.
//
// New names are refused only if no majority has space. A single full member stops when its disk refuses
// a write, which clients survive without an error.
func (b *Backend) ReportMemberDisk(_ context.Context, report admin.MemberDiskReport) error {
	b.diskMutex.Lock()
	defer b.diskMutex.Unlock()
	if b.diskByMember == nil {
		b.diskByMember = map[uint64]admin.MemberDisk{}
	}
	b.diskByMember[report.MemberID] = report.Disk
	b.IsMetadataFull.Store(b.lacksMajority(func(disk admin.MemberDisk) bool { return disk.Level == admin.SpaceFull }))
	b.Namespace.SetSpaceExhausted(b.lacksMajority(func(disk admin.MemberDisk) bool { return disk.IsExhausted }))
	return nil
}

// lacksMajority reports whether the members for which isFull is true leave no majority. It needs diskMutex.
func (b *Backend) lacksMajority(isFull func(admin.MemberDisk) bool) bool {
	members, fullCount, usableCount := b.Members.GetMembership().Members, 0, 0
	for _, member := range members {
		if isFull(b.diskByMember[member.ID]) {
			fullCount++
		} else if b.Store.IsReachable(member.ID) {
			usableCount++
		}
	}
	return fullCount > 0 && usableCount <= len(members)/2
}

func (b *Backend) addMemberDisks(status *admin.Status) {
	b.diskMutex.Lock()
	defer b.diskMutex.Unlock()
	status.IsMetadataFull = b.IsMetadataFull.Load()
	for index, member := range status.Members {
		status.Members[index].Disk = b.diskByMember[member.ID]
	}
}

func writeMemberDiskMetrics(clusterWriter monitoring.Writer, status admin.Status) {
	clusterWriter.WriteFlag("metadata_full", "Whether new names are refused, because no majority of the members has space.", status.IsMetadataFull)
	for _, member := range status.Members {
		writer := clusterWriter.WithLabel("member", strconv.FormatUint(member.ID, 10))
		writer.WriteFlag("member_low_space", "Whether a member's disk is short of space or inodes.", member.Disk.NeedsSpace())
		writer.WriteGauge("member_capacity_bytes", "Capacity of a member's disk, or 0 before its report.", float64(member.Disk.CapacityBytes))
		writer.WriteGauge("member_free_bytes", "Free space of a member's disk.", float64(member.Disk.FreeBytes))
	}
}
