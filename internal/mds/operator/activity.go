package operator

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/latency"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxListedRepairCount limits admin.Activity.RepairQueue.
const maxListedRepairCount = 50

// GetActivity implements admin.Backend.
func (b *Backend) GetActivity(ctx context.Context) (admin.Activity, error) {
	activity := admin.Activity{Term: b.Leader.Term()}
	for _, snapshot := range b.GetLatencies() {
		activity.Latency.AddIncrease(latency.Counts{}, snapshot.Counts)
	}
	for _, view := range b.Registry.ListViews() {
		if health := &view.Health; health.Uptime > 0 {
			activity.DataServers = append(activity.DataServers, admin.ServerActivity{
				Boot: view.Boot, Uptime: health.Uptime, Latency: health.Latency,
				BytesRead: health.BytesRead, BytesWritten: health.BytesWritten, BytesCopied: health.BytesCopied,
			})
		}
	}
	queue, err := b.Files.ListRepairs(maxListedRepairCount)
	for _, repair := range queue {
		if inode, err := b.Namespace.GetInode(repair.ID); err == nil {
			activity.RepairQueue = append(activity.RepairQueue, admin.QueuedRepair{
				File: repair.ID, Path: b.findPath(repair.ID), Size: inode.Size, IsAtRisk: repair.IsAtRisk,
			})
		}
	}
	return activity, b.finishCall(ctx, err)
}

// GetHistory implements admin.Backend.
func (b *Backend) GetHistory(context.Context) (json.RawMessage, error) {
	if b.EncodeHistory == nil {
		return nil, fmt.Errorf("member %d records no history: %w", b.MemberID, admin.ErrNotFound)
	}
	return b.EncodeHistory()
}

// ListVerifications implements admin.Backend.
func (b *Backend) ListVerifications(ctx context.Context, after object.FileID) ([]object.FileID, error) {
	files, err := b.Files.ListVerifications(after, admin.VerificationPageLength)
	return files, b.finishCall(ctx, err)
}

// findPath returns nil for a file without a link.
func (b *Backend) findPath(id object.FileID) []byte {
	path, err := b.Namespace.FindPath(id)
	if err != nil {
		return nil
	}
	return []byte(path)
}
