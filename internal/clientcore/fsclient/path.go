package fsclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// removalConcurrency is the number of one directory's files that RemoveAll removes at a time.
const removalConcurrency = 64

func wrapPathError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: name, Err: err}
}

func wrapLinkError(operation, oldName, newName string, err error) error {
	if err == nil {
		return nil
	}
	return &os.LinkError{Op: operation, Old: oldName, New: newName, Err: err}
}

// refuseDirectoryName returns the error of a call that cannot act on a directory, for a name that requires one.
func (c *Client) refuseDirectoryName(ctx context.Context, name string, directoryErr error) error {
	_, err := c.resolve(ctx, name)
	return cmp.Or(err, directoryErr)
}

// Open opens a regular file for reading.
func (c *Client) Open(ctx context.Context, name string) (*File, error) {
	return c.OpenFile(ctx, name, os.O_RDONLY, 0)
}

// Create creates a file with mode 0644, or truncates it, and opens it for reading and writing.
func (c *Client) Create(ctx context.Context, name string) (*File, error) {
	return c.OpenFile(ctx, name, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o644)
}

// OpenFile opens a regular file. flag is a combination of the os.O_* flags,
// syscall.O_NOFOLLOW and syscall.O_NOATIME. No umask is applied to perm.
func (c *Client) OpenFile(ctx context.Context, name string, flag int, perm fs.FileMode) (*File, error) {
	current := name
	for range maxSymlinkCount {
		if requiresDirectory(current) {
			return nil, wrapPathError("open", name, c.refuseDirectoryName(ctx, current, syscall.EISDIR))
		}
		var file *File
		err := c.runInParent(ctx, current, func(parent location, leaf string) (err error) {
			file, err = c.open(ctx, openRequest{target: parent, leaf: leaf, name: name, flag: flag, mode: toPermissionBits(perm)})
			return err
		})
		if !errors.Is(err, syscall.ELOOP) || flag&syscall.O_NOFOLLOW != 0 {
			return file, wrapPathError("open", name, err)
		}
		if current, err = c.followSymlink(ctx, current); err != nil {
			return nil, wrapPathError("open", name, err)
		}
	}
	return nil, wrapPathError("open", name, syscall.ELOOP)
}

// ReadFile returns the contents of a file.
func (c *Client) ReadFile(ctx context.Context, name string) ([]byte, error) {
	file, err := c.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	const maxInitialSize = 1 << 30
	contents := bytes.NewBuffer(make([]byte, 0, min(file.attributesAtOpen.Size, maxInitialSize)+bytes.MinRead))
	_, err = contents.ReadFrom(contextFile{file, ctx})
	if closeErr := file.CloseContext(ctx); err == nil {
		err = closeErr
	}
	return contents.Bytes(), err
}

// WriteFile creates or truncates a file, writes data to it and saves it.
func (c *Client) WriteFile(ctx context.Context, name string, data []byte, perm fs.FileMode) error {
	file, err := c.OpenFile(ctx, name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, perm)
	if err != nil {
		return err
	}
	_, err = file.WriteContext(ctx, data)
	if closeErr := file.CloseContext(ctx); err == nil {
		err = closeErr
	}
	return err
}

// Resolve returns the attributes, including the handle, of the file at name.
// It follows symbolic links.
func (c *Client) Resolve(ctx context.Context, name string) (Attributes, error) {
	attributes, err := c.resolve(ctx, name)
	return attributes, wrapPathError("stat", name, err)
}

// Stat describes the file at name. It follows symbolic links.
func (c *Client) Stat(ctx context.Context, name string) (fs.FileInfo, error) {
	attributes, err := c.Resolve(ctx, name)
	if err != nil {
		return nil, err
	}
	return attributes.FileInfo(path.Base(name)), nil
}

// Lstat is like Stat, but describes a final symbolic link itself.
func (c *Client) Lstat(ctx context.Context, name string) (fs.FileInfo, error) {
	attributes, err := c.resolveLeaf(ctx, name)
	if err != nil {
		return nil, wrapPathError("lstat", name, err)
	}
	return attributes.FileInfo(path.Base(name)), nil
}

// ReadDir iterates over a directory in the server's order, one page in memory
// at a time. An error is the last element.
func (c *Client) ReadDir(ctx context.Context, name string) iter.Seq2[DirectoryEntry, error] {
	return func(yield func(DirectoryEntry, error) bool) {
		directory, err := c.resolve(ctx, name)
		reader := directoryReader{client: c, handle: directory.Handle}
		for err == nil {
			var entry *DirectoryEntry
			if entry, err = reader.readEntry(ctx); err == nil && (entry == nil || !yield(*entry, nil)) {
				return
			}
		}
		yield(DirectoryEntry{}, wrapPathError("readdir", name, err))
	}
}

// Mkdir creates a directory.
func (c *Client) Mkdir(ctx context.Context, name string, perm fs.FileMode) error {
	return wrapPathError("mkdir", name, c.runInParent(ctx, name, func(parent location, leaf string) error {
		_, err := c.create(ctx, parent, leaf, createRequest{mode: syscall.S_IFDIR | toPermissionBits(perm)})
		return err
	}))
}

// MkdirAll creates a directory and any missing parents. An existing directory is no error.
func (c *Client) MkdirAll(ctx context.Context, name string, perm fs.FileMode) error {
	err := c.Mkdir(ctx, name, perm)
	if parent := path.Dir(path.Clean(name)); errors.Is(err, fs.ErrNotExist) && parent != "." && parent != "/" {
		if err := c.MkdirAll(ctx, parent, perm); err != nil {
			return err
		}
		err = c.Mkdir(ctx, name, perm)
	}
	if err == nil {
		return nil
	}
	switch attributes, statErr := c.resolve(ctx, name); {
	case statErr != nil:
		return err
	case attributes.IsDir():
		return nil
	default:
		return wrapPathError("mkdir", name, syscall.ENOTDIR)
	}
}

// Remove removes a file or an empty directory. Use Unlink or Rmdir to remove only one of them.
func (c *Client) Remove(ctx context.Context, name string) error {
	return wrapPathError("remove", name, c.runOnEntry(ctx, name, func(parent location, leaf string) error {
		if requiresDirectory(name) {
			return c.rmdir(ctx, parent, leaf)
		}
		return c.remove(ctx, parent, leaf)
	}))
}

// Rmdir is RmdirAt for a path.
func (c *Client) Rmdir(ctx context.Context, name string) error {
	return wrapPathError("rmdir", name, c.runOnEntry(ctx, name, func(parent location, leaf string) error {
		return c.rmdir(ctx, parent, leaf)
	}))
}

// Unlink is UnlinkAt for a path.
func (c *Client) Unlink(ctx context.Context, name string) error {
	if requiresDirectory(name) {
		return wrapPathError("unlink", name, c.refuseDirectoryName(ctx, name, syscall.EISDIR))
	}
	return wrapPathError("unlink", name, c.runInParent(ctx, name, func(parent location, leaf string) error {
		return c.unlink(ctx, parent, leaf)
	}))
}

// RemoveAll removes name and everything below it. A missing name is no error,
// and the root is refused.
func (c *Client) RemoveAll(ctx context.Context, name string) error {
	err := c.runOnEntry(ctx, name, func(parent location, leaf string) error {
		if requiresDirectory(name) {
			if err := c.checkDirectoryEntry(ctx, parent, leaf); errors.Is(err, syscall.ENOTDIR) {
				return err
			}
		}
		return c.removeTree(ctx, parent, leaf)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A directory of the path is missing.
	}
	return wrapPathError("remove", name, err)
}

// runOnEntry is runInParent for an operation that removes the entry, which a final "." does not name.
func (c *Client) runOnEntry(ctx context.Context, name string, operation func(parent location, leaf string) error) error {
	if endsInDot(name) {
		return syscall.EINVAL
	}
	return c.runInParent(ctx, name, operation)
}

func (c *Client) checkDirectoryEntry(ctx context.Context, parent location, name string) error {
	attributes, err := c.lookup(ctx, parent, name)
	if err == nil && !attributes.IsDir() {
		return syscall.ENOTDIR
	}
	return err
}

func (c *Client) removeTree(ctx context.Context, parent location, name string) error {
	err := c.remove(ctx, parent, name)
	if errors.Is(err, syscall.ENOTEMPTY) {
		if err = c.removeChildren(ctx, parent, name); err == nil {
			err = c.remove(ctx, parent, name)
		}
	}
	// Another client can have removed the directory.
	if errors.Is(err, fs.ErrNotExist) || IsRemoved(err) {
		return nil
	}
	return err
}

func (c *Client) removeChildren(ctx context.Context, parent location, name string) error {
	directory, err := c.lookup(ctx, parent, name)
	if err != nil {
		return err
	}
	removals, ctx := errgroup.WithContext(ctx)
	removals.SetLimit(removalConcurrency)
	reader := directoryReader{client: c, handle: directory.Handle}
	for {
		entry, err := reader.readEntry(ctx)
		if entry == nil {
			return cmp.Or(removals.Wait(), err)
		}
		remove := func() error { return c.removeTree(ctx, location{base: directory.Handle}, entry.Name) }
		// Subdirectories are handled in turn, so the concurrency grows only with the depth.
		if !entry.Attributes.IsDir() {
			removals.Go(remove)
		} else if err := remove(); err != nil {
			return cmp.Or(removals.Wait(), err)
		}
	}
}

// Rename moves oldName to newName atomically, replacing any file there.
func (c *Client) Rename(ctx context.Context, oldName, newName string) error {
	return wrapLinkError("rename", oldName, newName, retryFollowingSymlinks(func(followSymlinks bool) error {
		oldParent, oldLeaf, err := c.locateParent(ctx, oldName, followSymlinks)
		if err != nil {
			return err
		}
		newParent, newLeaf, err := c.locateParent(ctx, newName, followSymlinks)
		if err != nil {
			return err
		}
		if endsInDot(oldName) || endsInDot(newName) {
			return syscall.EINVAL
		}
		if requiresDirectory(oldName) || requiresDirectory(newName) {
			if err := c.checkDirectoryEntry(ctx, oldParent, oldLeaf); err != nil {
				return err
			}
		}
		return c.rename(ctx, oldParent, newParent, &nfs4.RenameArgs{OldName: oldLeaf, NewName: newLeaf})
	}))
}

// Link creates newName as a hard link to oldName.
func (c *Client) Link(ctx context.Context, oldName, newName string) error {
	if requiresDirectory(newName) {
		return wrapLinkError("link", oldName, newName, c.refuseDirectoryName(ctx, newName, syscall.EEXIST))
	}
	return wrapLinkError("link", oldName, newName, runOnNamedFile(ctx, oldName, c.resolveLeaf, func(file Handle) error {
		return c.runInParent(ctx, newName, func(parent location, leaf string) error {
			_, err := c.link(ctx, file, parent, leaf)
			return err
		})
	}))
}

// runOnNamedFile runs operation on the file at name. If that fails because the file
// was deleted after the lookup, it repeats operation on the name's new file.
func runOnNamedFile(ctx context.Context, name string, resolve func(context.Context, string) (Attributes, error), operation func(Handle) error) error {
	var failedHandle Handle
	var operationErr error
	for {
		file, err := resolve(ctx, name)
		if err != nil {
			return err
		}
		if file.Handle == failedHandle {
			return operationErr
		}
		operationErr = operation(file.Handle)
		if errors.Is(operationErr, errDeletedAfterRequest) {
			return nil
		}
		// A deleted file that is still open has a handle, but accepts no link.
		if !errors.Is(operationErr, syscall.ESTALE) && !errors.Is(operationErr, syscall.ENOENT) {
			return operationErr
		}
		failedHandle = file.Handle
	}
}

// Symlink creates name as a symbolic link to target. This package resolves an
// absolute target from the root of the store.
func (c *Client) Symlink(ctx context.Context, target, name string) error {
	if requiresDirectory(name) {
		return wrapLinkError("symlink", target, name, c.refuseDirectoryName(ctx, name, syscall.EEXIST))
	}
	return wrapLinkError("symlink", target, name, c.runInParent(ctx, name, func(parent location, leaf string) error {
		_, err := c.create(ctx, parent, leaf, createRequest{mode: syscall.S_IFLNK | 0o777, target: target})
		return err
	}))
}

// Readlink returns the target of a symbolic link.
func (c *Client) Readlink(ctx context.Context, name string) (string, error) {
	var target string
	err := runOnNamedFile(ctx, name, c.resolveLeaf, func(link Handle) (err error) {
		target, err = c.ReadlinkHandle(ctx, link)
		return err
	})
	return target, wrapPathError("readlink", name, err)
}

func (c *Client) updatePath(ctx context.Context, operation, name string, update AttributeUpdate) error {
	return wrapPathError(operation, name, runOnNamedFile(ctx, name, c.resolve, func(file Handle) error {
		_, err := c.SetAttributes(ctx, file, update)
		return err
	}))
}

// Chmod sets the permission bits of a file.
func (c *Client) Chmod(ctx context.Context, name string, mode fs.FileMode) error {
	return c.updatePath(ctx, "chmod", name, AttributeUpdate{Mode: new(toPermissionBits(mode))})
}

// Chown sets the owner and group of a file. A negative value leaves that one unchanged.
func (c *Client) Chown(ctx context.Context, name string, uid, gid int) error {
	var update AttributeUpdate
	if uid >= 0 {
		update.UID = new(uint32(uid))
	}
	if gid >= 0 {
		update.GID = new(uint32(gid))
	}
	return c.updatePath(ctx, "chown", name, update)
}

// Chtimes sets the times of a file. The zero time leaves that one unchanged.
func (c *Client) Chtimes(ctx context.Context, name string, accessTime, modifyTime time.Time) error {
	var update AttributeUpdate
	if !accessTime.IsZero() {
		update.AccessTime = &accessTime
	}
	if !modifyTime.IsZero() {
		update.ModifyTime = &modifyTime
	}
	return c.updatePath(ctx, "chtimes", name, update)
}

// Truncate sets the size of a file.
func (c *Client) Truncate(ctx context.Context, name string, size int64) error {
	if size < 0 {
		return wrapPathError("truncate", name, syscall.EINVAL)
	}
	return c.updatePath(ctx, "truncate", name, AttributeUpdate{Size: new(uint64(size))})
}
