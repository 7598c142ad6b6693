package client

import (
	"context"
	"io/fs"
	"iter"
	"time"
)

// FS returns a read-only view of the store whose calls all use ctx. It also
// implements fs.StatFS, fs.ReadDirFS, fs.ReadFileFS and fs.ReadLinkFS.
func (c *Client) FS(ctx context.Context) fs.FS {
	return c.core().FS(ctx)
}

// Open opens a regular file for reading.
func (c *Client) Open(ctx context.Context, name string) (*File, error) {
	return toFile(c.core().Open(ctx, name))
}

// Create creates a file with mode 0644, or truncates it, and opens it for reading and writing.
func (c *Client) Create(ctx context.Context, name string) (*File, error) {
	return toFile(c.core().Create(ctx, name))
}

// OpenFile opens a regular file. flag is a combination of the os.O_* flags,
// syscall.O_NOFOLLOW and syscall.O_NOATIME. Only a umask from WithUmask is applied to perm.
func (c *Client) OpenFile(ctx context.Context, name string, flag int, perm fs.FileMode) (*File, error) {
	return toFile(c.core().OpenFile(ctx, name, flag, perm))
}

// ReadFile returns the contents of a file.
func (c *Client) ReadFile(ctx context.Context, name string) ([]byte, error) {
	return c.core().ReadFile(ctx, name)
}

// WriteFile creates or truncates a file, writes data to it and saves it.
func (c *Client) WriteFile(ctx context.Context, name string, data []byte, perm fs.FileMode) error {
	return c.core().WriteFile(ctx, name, data, perm)
}

// Resolve returns the attributes, including the handle, of the file at name.
// It follows symbolic links.
func (c *Client) Resolve(ctx context.Context, name string) (Attributes, error) {
	return c.core().Resolve(ctx, name)
}

// Stat describes the file at name. It follows symbolic links.
func (c *Client) Stat(ctx context.Context, name string) (fs.FileInfo, error) {
	return c.core().Stat(ctx, name)
}

// Lstat is like Stat, but describes a final symbolic link itself.
func (c *Client) Lstat(ctx context.Context, name string) (fs.FileInfo, error) {
	return c.core().Lstat(ctx, name)
}

// StatFS returns the capacity of the store.
func (c *Client) StatFS(ctx context.Context) (FileSystemStatus, error) {
	return c.core().StatFS(ctx)
}

// ReadDir iterates over a directory in the server's order, one page in memory
// at a time. An error is the last element.
func (c *Client) ReadDir(ctx context.Context, name string) iter.Seq2[DirectoryEntry, error] {
	return c.core().ReadDir(ctx, name)
}

// Mkdir creates a directory.
func (c *Client) Mkdir(ctx context.Context, name string, perm fs.FileMode) error {
	return c.core().Mkdir(ctx, name, perm)
}

// MkdirAll creates a directory and any missing parents. An existing directory is no error.
func (c *Client) MkdirAll(ctx context.Context, name string, perm fs.FileMode) error {
	return c.core().MkdirAll(ctx, name, perm)
}

// Remove removes a file or an empty directory. Use Unlink or Rmdir to remove only one of them.
func (c *Client) Remove(ctx context.Context, name string) error {
	return c.core().Remove(ctx, name)
}

// Rmdir is RmdirAt for a path.
func (c *Client) Rmdir(ctx context.Context, name string) error {
	return c.core().Rmdir(ctx, name)
}

// Unlink is UnlinkAt for a path.
func (c *Client) Unlink(ctx context.Context, name string) error {
	return c.core().Unlink(ctx, name)
}

// RemoveAll removes name and everything below it. A missing name is no error,
// and the root is refused.
func (c *Client) RemoveAll(ctx context.Context, name string) error {
	return c.core().RemoveAll(ctx, name)
}

// Rename moves oldName to newName atomically, replacing any file there.
func (c *Client) Rename(ctx context.Context, oldName, newName string) error {
	return c.core().Rename(ctx, oldName, newName)
}

// Link creates newName as a hard link to oldName.
func (c *Client) Link(ctx context.Context, oldName, newName string) error {
	return c.core().Link(ctx, oldName, newName)
}

// Symlink creates name as a symbolic link to target. This package resolves an
// absolute target from the root of the store.
func (c *Client) Symlink(ctx context.Context, target, name string) error {
	return c.core().Symlink(ctx, target, name)
}

// Readlink returns the target of a symbolic link.
func (c *Client) Readlink(ctx context.Context, name string) (string, error) {
	return c.core().Readlink(ctx, name)
}

// Chmod sets the permission bits of a file.
func (c *Client) Chmod(ctx context.Context, name string, mode fs.FileMode) error {
	return c.core().Chmod(ctx, name, mode)
}

// Chown sets the owner and group of a file. A negative value leaves that one unchanged.
func (c *Client) Chown(ctx context.Context, name string, uid, gid int) error {
	return c.core().Chown(ctx, name, uid, gid)
}

// Chtimes sets the times of a file. The zero time leaves that one unchanged.
func (c *Client) Chtimes(ctx context.Context, name string, accessTime, modifyTime time.Time) error {
	return c.core().Chtimes(ctx, name, accessTime, modifyTime)
}

// Truncate sets the size of a file.
func (c *Client) Truncate(ctx context.Context, name string, size int64) error {
	return c.core().Truncate(ctx, name, size)
}
