package operator

import (
	"context"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// stopScanPageLength limits the files of one FindUnreadableFile call.
const stopScanPageLength = 4096

// FindUnreadableFile implements admin.Backend.
func (b *Backend) FindUnreadableFile(ctx context.Context, scan admin.StopScan) (page admin.StopScanPage, err error) {
	// A server with unreported damage may lack a block of any file. Once it is reported, the records below have the evidence.
	unusable := slices.Clone(scan.Stopped)
	for _, view := range b.Registry.ListViews() {
		if b.Repairs.HasUnreportedDamage(view) || view.LinkFault == admin.LinkBlocked {
			unusable = append(unusable, view.Store)
		}
	}
	ids, err := filestate.ListStoreFiles(b.Leader, scan.Store, scan.After, stopScanPageLength)
	for _, id := range ids {
		file, err := filestate.LoadStoredFile(b.Leader, id)
		if err != nil {
			return page, b.finishCall(ctx, err)
		}
		page.Last = id
		if !file.Record.StaysReadableWithout(unusable, b.Registry) {
			page.IsUnreadable = true
			page.Path = b.findPath(id)
			break
		}
	}
	return page, b.finishCall(ctx, err)
}

// HasWitnessQuorum implements admin.Backend.
func (b *Backend) HasWitnessQuorum(ctx context.Context, stopped []object.StoreID) (bool, error) {
	isOnline := b.Registry.GetOnlineWitnesses()
	hasQuorum := b.Registry.GetWitnesses().IsCommitQuorum(func(id uint64) bool { return isOnline(id) && !slices.Contains(stopped, object.StoreID(id)) })
	return hasQuorum, b.finishCall(ctx, nil)
}
