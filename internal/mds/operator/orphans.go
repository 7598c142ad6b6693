package operator

import (
	"context"
	"fmt"
	"io"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// WriteBackup implements admin.Backend.
func (b *Backend) WriteBackup(ctx context.Context, output io.Writer) error {
	// The backup of an old or empty disk would replace a good one.
	if !b.isMetadataConfirmed() {
		return admin.ErrUnconfirmed
	}
	if err := b.finishCall(ctx, nil); err != nil {
		return err
	}
	_, err := b.Store.Backup(ctx, output)
	return err
}

func (b *Backend) isMetadataConfirmed() bool {
	return b.Registry.IsConfirmed() && len(b.Registry.ListViews()) > 0
}

// selectOrphans returns those of objects that are orphans.
func (b *Backend) selectOrphans(store object.StoreID, objects []object.ID) (orphans []object.ID, err error) {
	for _, id := range objects {
		if isOrphan, err := b.Repairs.IsOrphan(store, id); err != nil {
			return nil, err
		} else if isOrphan {
			orphans = append(orphans, id)
		}
	}
	return orphans, nil
}

// ListOrphans implements admin.Backend.
func (b *Backend) ListOrphans(ctx context.Context, store object.StoreID, after object.ID) (page admin.OrphanPage, err error) {
	view := b.Registry.GetView(store)
	objects, err := b.Registry.ListObjects(store, after)
	if err != nil {
		return page, fmt.Errorf("data server %q: %w", view.Name, err)
	}
	if objects = objects[:min(len(objects), admin.MaxOrphanCount)]; len(objects) > 0 {
		page.Last = objects[len(objects)-1]
	}
	orphans, err := b.selectOrphans(store, objects)
	if err = b.finishCall(ctx, err); err == nil {
		page.Orphans, err = b.describeOrphans(view, orphans)
	}
	return page, err
}

// describeOrphans reads the lengths with fences, which no file's layout can depend on.
func (b *Backend) describeOrphans(view *serverregistry.View, ids []object.ID) ([]admin.Orphan, error) {
	epoch := b.Registry.AllocateEpoch()
	fences := make([]recovery.Fence, len(ids))
	for index, id := range ids {
		fences[index] = recovery.Fence{Fence: object.Fence{Object: id, Epoch: epoch, TruncateLength: object.NoTruncate}, Store: view.Store, Boot: view.Boot}
	}
	results, err := b.Registry.Fence(fences)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	}
	orphans := make([]admin.Orphan, len(ids))
	for index, id := range ids {
		if err := results[index].Err; err != nil {
			return nil, fmt.Errorf("data server %q: %w", view.Name, err)
		}
		location := recovery.Location{Store: view.Store, Boot: view.Boot, Object: id, MinimumLength: results[index].Status.Length}
		path, _ := b.Namespace.FindPath(id.File) // The metadata may lack the file.
		orphans[index] = admin.Orphan{Length: location.MinimumLength, Path: path, MirrorHandle: admin.MirrorHandle{
			ServerName: view.Name, NFSAddress: view.NFSAddress, Object: id, Handle: b.Layouts.SignHandle(location, epoch, filehandle.AccessRead),
		}}
	}
	return orphans, nil
}

// DeleteOrphans implements admin.Backend.
func (b *Backend) DeleteOrphans(ctx context.Context, store object.StoreID, objects []object.ID) error {
	if b.Registry.GetView(store).Boot == 0 {
		return fmt.Errorf("%w: store %016x", admin.ErrNotFound, store)
	}
	orphans, err := b.selectOrphans(store, objects)
	for _, id := range orphans {
		b.Registry.DeleteOrphan(store, id)
	}
	return b.finishCall(ctx, err)
}
