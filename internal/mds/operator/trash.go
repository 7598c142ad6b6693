package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
)

// trashPageLength limits the entries of one ListTrash, ListDirectory or PurgeTrash call.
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
	return b.finishChange(ctx, err)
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
	var origin namespace.TrashOrigin
	if target, resolveErr := b.Namespace.ResolvePath(string(position.Target)); resolveErr == nil {
		if origin, err = b.Namespace.GetTrashOrigin(target.ID); err != nil {
			return nil, b.finishCall(ctx, err)
		}
	}
	listEntries := b.Namespace.ListTrash
	if position.ListsTombstones {
		listEntries = b.Namespace.ListTombstones
	}
	entries, err := listEntries(string(position.Path), toTrashKey(position.After), trashPageLength)
	for _, entry := range entries {
		page = append(page, admin.TrashEntry{
			TrashKey:   admin.TrashKey{Path: []byte(entry.Path), DeletionTime: entry.DeletionTime},
			ExpiryTime: entry.ExpiryTime, IsDirectory: entry.Inode.Type == namespace.TypeDirectory,
			Size: entry.Inode.Size, UID: entry.Inode.UID, DeleterUID: entry.DeleterUID, ParentModifyTime: entry.ParentModifyTime,
			FileID: uint64(entry.Inode.ID), ModifyTime: entry.Inode.ModifyTime,
			IsSuperseded:    entry.Path == string(position.Path) && entry.DeletionTime < origin.DeletionTime,
			HasSpecialLinks: entry.Inode.LinkCount > 1 && entry.Inode.Type != namespace.TypeRegular && entry.Inode.Type != namespace.TypeDirectory,
		})
		if last := &page[len(page)-1]; position.ListsTombstones {
			last.RestoreTime, last.IsSingleFile = entry.GetRestoreDetails()
		}
	}
	return page, b.finishCall(ctx, err)
}

// ListDirectory implements admin.Backend.
func (b *Backend) ListDirectory(ctx context.Context, position admin.ListingPosition) (page []admin.DirectoryEntry, err error) {
	directory, err := b.Namespace.ResolvePath(string(position.Path))
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) || err == nil && directory.Type != namespace.TypeDirectory {
		return nil, b.finishCall(ctx, nil)
	} else if err != nil {
		return nil, b.finishCall(ctx, err)
	}
	entries, _, err := b.Namespace.ReadDirectoryInodes(namespace.Credentials{}, directory.ID, position.Cookie, trashPageLength)
	for _, entry := range entries {
		page = append(page, admin.DirectoryEntry{
			Name: []byte(entry.Name), Cookie: entry.Cookie, FileID: uint64(entry.ID),
			IsRegular: entry.Type == namespace.TypeRegular, ModifyTime: entry.Inode.ModifyTime,
		})
	}
	return page, b.finishCall(ctx, err)
}

// PurgeTrash implements admin.Backend.
func (b *Backend) PurgeTrash(ctx context.Context, treePath []byte) (int, error) {
	entries, err := b.Namespace.ListTrash(string(treePath), namespace.TrashKey{}, trashPageLength)
	// A series needs only the seconds of its deletions, so the purged names are not kept.
	directoryPath := string(treePath)
	if tree, err := b.Namespace.ResolvePath(directoryPath); err != nil || tree.Type != namespace.TypeDirectory {
		directoryPath = path.Dir(directoryPath)
	}
	hasTombstoneBySecond := map[int64]bool{}
	for index := range entries {
		entry := &entries[index]
		// An earlier restore or purge may have left the name in a tombstone.
		if _, err := b.Namespace.ResolvePath(entry.Path); err != nil {
			if err := b.Namespace.MoveTombstones(entry.Path, directoryPath); err != nil {
				return 0, b.finishCall(ctx, err)
			}
		}
		_, err := b.Trash.PurgeEntry(entry)
		if second := entry.DeletionTime / int64(time.Second); err == nil && !hasTombstoneBySecond[second] {
			hasTombstoneBySecond[second], err = true, b.Namespace.AddTombstone(entry, directoryPath)
		}
		if err != nil && !errors.Is(err, namespace.ErrNotInTrash) {
			return 0, b.finishCall(ctx, err)
		}
	}
	return len(entries), b.finishCall(ctx, err)
}

// RestoreTrash implements admin.Backend.
func (b *Backend) RestoreTrash(ctx context.Context, restorations []admin.Restoration) ([]admin.RestorationResult, error) {
	results := make([]admin.RestorationResult, len(restorations))
	var linkedPath []byte
	for index, restoration := range restorations {
		if restoration.SharesInode && len(restoration.LinkedPath) == 0 {
			restoration.LinkedPath = linkedPath
		}
		var err error
		if results[index].IsMerged, err = b.restoreEntry(restoration); err != nil {
			results[index].Failure = err.Error()
		} else if restoration.SharesInode && linkedPath == nil {
			linkedPath = restoration.Target
		}
	}
	b.AwaitInvalidations()
	return results, b.finishChange(ctx, nil)
}

func (b *Backend) restoreEntry(restoration admin.Restoration) (isMerged bool, err error) {
	if b.IsMetadataFull.Load() {
		return false, fmt.Errorf("the disks of the metadata servers are full: %w", syscall.ENOSPC)
	}
	directoryPath, name := path.Dir(string(restoration.Target)), path.Base(string(restoration.Target))
	key := toTrashKey(restoration.TrashKey)
	var ancestors []namespace.TrashAncestor
	if restoration.ParentCount > 0 {
		entry, err := b.Namespace.GetTrashEntry(key)
		if err != nil && !errors.Is(err, namespace.ErrNotInTrash) {
			return false, err
		}
		ancestors = entry.Ancestors
	}
	directory, err := b.createDirectories(directoryPath, path.Dir(string(restoration.Path)), ancestors, restoration.ParentCount)
	if err != nil {
		return false, fmt.Errorf("%q: %w", directoryPath, err)
	}
	var linked namespace.Inode
	if len(restoration.LinkedPath) > 0 {
		linked, _ = b.Namespace.ResolvePath(string(restoration.LinkedPath)) // If it is gone, the file is created again.
	}
	restoreErr := b.Namespace.RestoreTrashEntry(key, namespace.TrashRestoration{
		Target:          namespace.Location{Directory: directory.ID, Name: name},
		KeepsParentTime: restoration.KeepsParentTime, ModifyTime: restoration.ModifyTime, LinkedFile: linked.ID, IsSingleFile: restoration.IsSingleFile,
		// The operator has chosen any other target.
		RequiresSameOwner: bytes.Equal(restoration.Target, restoration.Path),
	})
	existing, err := b.Namespace.Lookup(namespace.Credentials{}, directory.ID, name)
	if err == nil && restoreErr == nil && existing.Type == namespace.TypeRegular {
		// After a failure, the file's next deletion only leaves orphans.
		_ = b.Layouts.UpdateFile(existing.ID, func(entry *filestate.Entry) error {
			entry.File.RecordUndeletion()
			return nil
		})
	}
	if err != nil || restoreErr == nil {
		return false, restoreErr
	}
	entry, err := b.Namespace.GetTrashEntry(key)
	switch {
	case errors.Is(err, namespace.ErrNotInTrash):
		return false, nil // The call was repeated after a lost reply.
	case err != nil || !errors.Is(restoreErr, syscall.EEXIST) || existing.Type != namespace.TypeDirectory || entry.Inode.Type != namespace.TypeDirectory:
		return false, restoreErr
	}
	err = b.Namespace.MergeTrashEntry(&entry, existing.ID)
	return err == nil, err
}

// createDirectories returns the inode at directoryPath, and creates up to maxCount missing directories of that path.
// Each gets the owner, the mode and the ACLs of its counterpart in originalPath. If that is gone or another
// directory, it gets those in ancestors, or else is private to root.
func (b *Backend) createDirectories(directoryPath, originalPath string, ancestors []namespace.TrashAncestor, maxCount int) (namespace.Inode, error) {
	directory, err := b.Namespace.ResolvePath(directoryPath)
	if maxCount <= 0 || !errors.Is(err, syscall.ENOENT) {
		return directory, err
	}
	parent, err := b.createDirectories(path.Dir(directoryPath), path.Dir(originalPath), ancestors[min(1, len(ancestors)):], maxCount-1)
	if err != nil {
		return parent, err
	}
	original, err := b.Namespace.ResolvePath(originalPath)
	if err != nil || original.Type != namespace.TypeDirectory {
		original = namespace.Inode{Mode: 0o700}
	}
	if len(ancestors) > 0 && ancestors[0].ID != original.ID {
		original = namespace.Inode{Mode: ancestors[0].Mode, UID: ancestors[0].UID, GID: ancestors[0].GID, ACLs: ancestors[0].ACLs}
	}
	directory, _, err = b.Namespace.Create(namespace.Credentials{}, parent.ID, path.Base(directoryPath), namespace.CreateRequest{
		Type: namespace.TypeDirectory, IgnoresQuotaLimit: true,
		Attributes: namespace.Attributes{
			Mode: &original.Mode, UID: &original.UID, GID: &original.GID,
			AccessACL: new(original.ACLs.GetAccessOrMode(original.Mode)), DefaultACL: new(original.ACLs.GetDefault()),
		},
	}, nil)
	return directory, err
}
