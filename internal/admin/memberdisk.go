package admin

import (
	"context"
	"fmt"
	"net/http"
)

const reportMemberDiskPath = "/v1/report-member-disk"

// SpaceLevel grades the space and the inodes that remain on a member's disk. It is empty before the member's first report.
type SpaceLevel string

const (
	// SpaceSufficient needs no action.
	SpaceSufficient SpaceLevel = "sufficient"
	// SpaceLow is a warning, and affects no client.
	SpaceLow SpaceLevel = "nearly full"
	// SpaceFull means that the rest is needed for reads, deletions and repairs.
	SpaceFull SpaceLevel = "full"
)

// MemberDisk describes the file system of a member's directory.
type MemberDisk struct {
	CapacityBytes uint64 `json:"capacity_bytes"`
	// FreeBytes includes the member's reserve file.
	FreeBytes uint64     `json:"free_bytes"`
	Level     SpaceLevel `json:"level"`
	// IsExhausted means that the disk is full, and has no space left for what snapshots and the trash retain of a change.
	IsExhausted bool `json:"exhausted,omitempty"`
}

// NeedsSpace reports whether the operator must free space or inodes.
func (d MemberDisk) NeedsSpace() bool { return d.Level == SpaceLow || d.Level == SpaceFull }

// MemberDiskReport is what each member sends to the leader periodically.
type MemberDiskReport struct {
	MemberID uint64     `json:"member_id"`
	Disk     MemberDisk `json:"disk"`
}

// ReportMemberDisk implements Backend.
func (c *Client) ReportMemberDisk(ctx context.Context, report MemberDiskReport) error {
	return c.call(ctx, reportMemberDiskPath, report, &emptyReply{})
}

func registerMemberDisks(mux *http.ServeMux, backend Backend) {
	registerCall(mux, reportMemberDiskPath, func(ctx context.Context, report MemberDiskReport) (emptyReply, error) {
		return emptyReply{}, backend.ReportMemberDisk(ctx, report)
	})
}

func (s Status) listMemberDiskProblems() (problems []string) {
	for _, member := range s.Members {
		if member.Disk.NeedsSpace() {
			problems = append(problems, fmt.Sprintf("the disk of metadata member %d is %s", member.ID, member.Disk.Level))
		}
	}
	return problems
}
