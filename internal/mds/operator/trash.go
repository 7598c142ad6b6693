package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
)

// trashPageLength limits the entries of one ListTrash or PurgeTrash call.
const trashPageLength = 2048

// SetRetention implements admin.Backend.
func (b *Backend) SetRetention(ctx context.Context, retention admin.Retention) error {
	if retention.Duration < 0 || retention.Duration > admin.MaxRetention {
		return fmt.Errorf("%w: retention %v, expected 0 to %v", admin.ErrBadRequest, retention.Duration, admin.MaxRetention)
	}
	directory, err := b.Namespace.ResolvePath(string(retention.Path))
	if err == nil {
		err = b.Namespace.SetRetention(directory.ID, retention.Duration)
	}
	if err != nil {
		err = fmt.Errorf("%q: %w", retention.Path, err)
	}
	return b.finishCall(ctx, err)
}

// ListRetentions implements admin.Backend.
func (b *Backend) ListRetentions(ctx context.Context) ([]admin.Retention, error) {
	var retentions []admin.Retention
	for directory, duration := range b.Namespace.GetRetentions() {
		retentions = append(retentions, admin.Retention{Path: b.findPath(directory), Duration: duration})
	}
	slices.SortFunc(retentions, func(first, second admin.Retention) int { return bytes.Compare(first.Path, second.Path) })
	return retentions, b.finishCall(ctx, nil)
}

func toTrashKey(key admin.TrashKey) namespace.TrashKey {
	return namespace.TrashKey{Path: string(key.Path), DeletionTime: key.DeletionTime}
}

// ListTrash implements admin.Backend.
func (b *Backend) ListTrash(ctx context.Context, position admin.TrashPosition) (page []admin.TrashEntry, err error) {
	entries, err := b.Namespace.ListTrash(string(position.Path), toTrashKey(position.After), trashPageLength)
	for _, entry := range entries {
		page = append(page, admin.TrashEntry{
			TrashKey:   admin.TrashKey{Path: []byte(entry.Path), DeletionTime: entry.DeletionTime},
			ExpiryTime: entry.ExpiryTime, IsDirectory: entry.Inode.Type == namespace.TypeDirectory,
			Size: entry.Inode.Size, UID: entry.Inode.UID, DeleterUID: entry.DeleterUID, ParentModifyTime: entry.ParentModifyTime,
		})
	}
	return page, b.finishCall(ctx, err)
}

// PurgeTrash implements admin.Backend.
func (b *Backend) PurgeTrash(ctx context.Context, treePath []byte) (int, error) {
	entries, err := b.Namespace.ListTrash(string(treePath), namespace.TrashKey{}, trashPageLength)
	for index := range entries {
		if _, err := b.Trash.PurgeEntry(&entries[index]); err != nil && !errors.Is(err, namespace.ErrNotInTrash) {
			return 0, b.finishCall(ctx, err)
		}
	}
	return len(entries), b.finishCall(ctx, err)
}

// RestoreTrash implements admin.Backend.
func (b *Backend) RestoreTrash(ctx context.Context, restorations []admin.Restoration) ([]admin.RestorationResult, error) {
	results := make([]admin.RestorationResult, len(restorations))
	for index, restoration := range restorations {
		var err error
		if results[index].IsMerged, err = b.restoreEntry(restoration); err != nil {
			results[index].Failure = err.Error()
		}
	}
	b.AwaitInvalidations()
	return results, b.finishCall(ctx, nil)
}

func (b *Backend) restoreEntry(restoration admin.Restoration) (isMerged bool, err error) {
	directoryPath, name := path.Split(string(restoration.Target))
	directory, err := b.Namespace.ResolvePath(directoryPath)
	if err != nil {
		return false, fmt.Errorf("%q: %w", directoryPath, err)
	}
	key := toTrashKey(restoration.TrashKey)
	restoreErr := b.Namespace.RestoreTrashEntry(key, namespace.TrashRestoration{
		Target:          namespace.Location{Directory: directory.ID, Name: name},
		KeepsParentTime: restoration.KeepsParentTime, ModifyTime: restoration.ModifyTime,
		// The operator has chosen any other target.
		RequiresSameOwner: bytes.Equal(restoration.Target, restoration.Path),
	})
	if restoreErr == nil {
		return false, nil
	}
	existing, err := b.Namespace.Lookup(namespace.Credentials{}, directory.ID, name)
	if err != nil {
		return false, restoreErr
	}
	entry, err := b.Namespace.GetTrashEntry(key)
	switch {
	case errors.Is(err, namespace.ErrNotInTrash):
		return false, nil // The call was repeated after a lost reply.
	case err != nil || existing.Type != namespace.TypeDirectory || entry.Inode.Type != namespace.TypeDirectory:
		return false, restoreErr
	case existing.UID != entry.Inode.UID:
		// The mode of the deleted directory may have been all that kept that user from its contents.
		return false, fmt.Errorf("a directory of user %d exists, and the deleted one belonged to user %d", existing.UID, entry.Inode.UID)
	}
	return true, nil
}
