package operator

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// childPageLength limits the entries of one SetChildMirrorCounts call.
const childPageLength = 1024

// RemoveServer implements admin.Backend.
func (b *Backend) RemoveServer(ctx context.Context, serverName string) error {
	// All disks of a host are checked first, so that a refusal changes none.
	var removable []*serverregistry.View
	for _, view := range b.Registry.ListViews() {
		if !(admin.DataServer{Name: view.Name}).HasName(serverName) {
			continue
		}
		isEmpty, err := b.Files.IsStoreEmpty(view.Store)
		switch {
		case err != nil:
			return b.finishCall(ctx, err)
		case !isEmpty && describeServer(view).State == admin.ServerDead:
			return fmt.Errorf("%w: files still have mirrors on the dead data server %q; wait for their repair, and remove those that status lists as blocked", admin.ErrBadRequest, view.Name)
		case !isEmpty:
			return fmt.Errorf("%w: files have mirrors on data server %q; drain it first", admin.ErrBadRequest, view.Name)
		case describeServer(view).IsOnline:
			return newOnlineServerError(view.Name)
		}
		removable = append(removable, view)
	}
	result := fmt.Errorf("%w %q", serverregistry.ErrUnknownServer, serverName)
	for _, view := range removable {
		if result = b.Registry.RemoveServer(view.Store); errors.Is(result, serverregistry.ErrServerOnline) {
			return newOnlineServerError(view.Name)
		} else if result != nil {
			break
		}
	}
	return b.finishCall(ctx, result)
}

func newOnlineServerError(serverName string) error {
	return fmt.Errorf("%w: data server %q is online; stop it first", admin.ErrBadRequest, serverName)
}

// SetRebalancing implements admin.Backend.
func (b *Backend) SetRebalancing(ctx context.Context, isActive bool) error {
	b.Repairs.SetRebalancing(isActive)
	return b.finishCall(ctx, nil)
}

// SetMirrorCount implements admin.Backend.
func (b *Backend) SetMirrorCount(ctx context.Context, path string, count uint32) error {
	if err := b.CheckMirrorCount(count); err != nil {
		return fmt.Errorf("%w: %w", admin.ErrBadRequest, err)
	}
	inode, err := b.Namespace.ResolvePath(path)
	switch {
	case err != nil:
		err = fmt.Errorf("%q: %w", path, err)
	case !hasMirrorCount(inode.Type):
		err = fmt.Errorf("%w: %q is not a regular file or a directory", admin.ErrBadRequest, path)
	default:
		err = b.setInodeMirrorCount(inode.ID, inode.Type, count)
		b.AwaitInvalidations()
	}
	return b.finishChange(ctx, err)
}

func hasMirrorCount(fileType namespace.FileType) bool {
	return fileType == namespace.TypeRegular || fileType == namespace.TypeDirectory
}

func (b *Backend) setInodeMirrorCount(id object.FileID, fileType namespace.FileType, count uint32) error {
	setCount := func(inode *namespace.Inode) error {
		inode.MirrorCount = count
		return nil
	}
	if namespace.IsInSnapshot(id) {
		return b.setRetainedMirrorCount(id, fileType, count)
	}
	if fileType == namespace.TypeDirectory {
		_, err := b.Namespace.Update(id, nil, setCount)
		return err
	}
	return b.Layouts.UpdateFile(id, func(entry *filestate.Entry) error {
		if entry.File.MirrorCount == count {
			return nil
		}
		_, err := b.Files.UpdateInode(entry, nil, func(inode *namespace.Inode) error {
			entry.File.SetMirrorCount(count)
			return setCount(inode)
		})
		return err
	})
}

// errSharedContent means that a file in a snapshot has the mirrors of a live file.
var errSharedContent = fmt.Errorf("%w: the file in the snapshot has the mirrors of the live file, so set the count of that one", admin.ErrBadRequest)

// setRetainedMirrorCount is setInodeMirrorCount for a file in a snapshot. It changes no live file.
func (b *Backend) setRetainedMirrorCount(version object.FileID, fileType namespace.FileType, count uint32) error {
	if fileType == namespace.TypeDirectory {
		return nil
	}
	content, err := b.Namespace.ResolveContent(version)
	if errors.Is(err, syscall.EIO) {
		return nil // Lost content has no mirrors.
	} else if err != nil {
		return err
	}
	inode, err := b.Namespace.GetInode(content)
	switch {
	case err != nil || inode.MirrorCount == count:
		return err
	case inode.LinkCount > 0:
		return errSharedContent
	}
	return b.setInodeMirrorCount(content, fileType, count)
}

// SetChildMirrorCounts implements admin.Backend. It skips what is deleted meanwhile.
func (b *Backend) SetChildMirrorCounts(ctx context.Context, position admin.DirectoryPosition, count uint32) (page admin.ChildPage, err error) {
	if err := b.CheckMirrorCount(count); err != nil {
		return page, fmt.Errorf("%w: %w", admin.ErrBadRequest, err)
	}
	if position.TrashAfter != nil {
		page, err = b.setTrashMirrorCounts(position, count)
		return page, b.finishChange(ctx, err)
	}
	if position.Directory == 0 {
		inode, err := b.Namespace.ResolvePath(string(position.Path))
		if err != nil || inode.Type != namespace.TypeDirectory {
			return page, b.finishCall(ctx, err)
		}
		// The walk takes this position last, so it also finds the files that are deleted meanwhile.
		page.Remaining = append(page.Remaining, admin.DirectoryPosition{Path: position.Path, TrashAfter: &admin.TrashKey{}})
		position.Directory = inode.ID
	}
	if page.Renames = position.Renames; page.Renames.Root == 0 {
		page.Renames = admin.RenamePosition{Root: position.Directory, Term: b.Leader.Term(), Index: b.Namespace.GetRenamePosition()}
	}
	entries, isEnd, err := b.Namespace.ReadDirectory(namespace.Credentials{}, position.Directory, position.Cookie, childPageLength)
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		return page, b.finishCall(ctx, err)
	}
	if err == nil && !isEnd {
		page.Remaining = append(page.Remaining, admin.DirectoryPosition{Directory: position.Directory, Cookie: entries[len(entries)-1].Cookie})
	}
	for _, entry := range entries {
		if isSet, err := b.setChildMirrorCount(&page, entry.ID, entry.Type, count); err != nil {
			return page, b.finishCall(ctx, err)
		} else if isSet && entry.Type == namespace.TypeRegular {
			page.FileCount++
		}
	}
	return page, b.finishChange(ctx, b.setRenamedMirrorCounts(&page, count))
}

// setTrashMirrorCounts is SetChildMirrorCounts for the files that only the trash keeps.
func (b *Backend) setTrashMirrorCounts(position admin.DirectoryPosition, count uint32) (page admin.ChildPage, err error) {
	page.Renames = position.Renames
	entries, err := b.Namespace.ListTrash(string(position.Path), toTrashKey(*position.TrashAfter), childPageLength)
	if len(entries) == childPageLength {
		last := &entries[len(entries)-1]
		page.Remaining = []admin.DirectoryPosition{{Path: position.Path, TrashAfter: &admin.TrashKey{Path: []byte(last.Path), DeletionTime: last.DeletionTime}}}
	}
	for _, entry := range entries {
		inode, err := b.Namespace.GetInode(entry.Inode.ID)
		if err == nil && inode.IsOnlyInTrash() {
			err = b.setInodeMirrorCount(inode.ID, inode.Type, count)
		}
		if err != nil && !errors.Is(err, syscall.ESTALE) {
			return page, err
		}
	}
	return page, err
}

// setRenamedMirrorCounts handles the files that were renamed in the tree since page.Renames, and advances that.
func (b *Backend) setRenamedMirrorCounts(page *admin.ChildPage, count uint32) error {
	renamed, next, isComplete, err := b.Namespace.ListRenamedFiles(page.Renames.Root, page.Renames.Index)
	page.Renames.Index, page.HasMissedRenames = next, !isComplete || page.Renames.Term != b.Leader.Term()
	for index := 0; index < len(renamed) && err == nil && !page.HasMissedRenames; index++ {
		_, err = b.setChildMirrorCount(page, renamed[index].ID, renamed[index].Type, count)
	}
	return err
}

// setChildMirrorCount adds a directory to page.Remaining.
func (b *Backend) setChildMirrorCount(page *admin.ChildPage, id object.FileID, fileType namespace.FileType, count uint32) (isSet bool, err error) {
	if !hasMirrorCount(fileType) {
		return false, nil
	}
	if err := b.setInodeMirrorCount(id, fileType, count); errors.Is(err, syscall.ESTALE) || errors.Is(err, errSharedContent) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if fileType == namespace.TypeDirectory {
		page.Remaining = append(page.Remaining, admin.DirectoryPosition{Directory: id})
	}
	return true, nil
}
