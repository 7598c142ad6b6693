// Package transfer copies files and directory trees between the local file
// system and a cluster, with the destination rules of cp(1).
package transfer

import (
	"context"
	"io"
	"io/fs"
	"iter"
	"os"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
)

// FileSystem is one side of a copy. Its methods behave as those of package os.
type FileSystem interface {
	Stat(ctx context.Context, path string) (fs.FileInfo, error)
	Lstat(ctx context.Context, path string) (fs.FileInfo, error)
	// ListDirectory yields the Lstat result of each entry, in constant memory.
	ListDirectory(ctx context.Context, path string) iter.Seq2[fs.FileInfo, error]
	// Open returns a File whose calls end with ctx where that is possible.
	Open(ctx context.Context, path string, flag int, mode fs.FileMode) (File, error)
	Mkdir(ctx context.Context, path string, mode fs.FileMode) error
	Mkfifo(ctx context.Context, path string, mode fs.FileMode) error
	Symlink(ctx context.Context, target, path string) error
	Readlink(ctx context.Context, path string) (string, error)
	// Unlink fails for a directory.
	Unlink(ctx context.Context, path string) error
	// Remove also removes an empty directory.
	Remove(ctx context.Context, path string) error
	// SetAttributes sets the permissions and times. If the mode has fs.ModeSymlink, it
	// sets only the times, of the link itself.
	SetAttributes(ctx context.Context, path string, permissions Permissions, times Times) error
	Rename(ctx context.Context, oldPath, newPath string) error
	Link(ctx context.Context, oldPath, newPath string) error
	// SetOwner follows a symbolic link unless isLink is set.
	SetOwner(ctx context.Context, path string, uid, gid uint32, isLink bool) error
	// ReadXattrs returns the user attributes, by their full names.
	ReadXattrs(ctx context.Context, path string) (map[string][]byte, error)
	SetXattr(ctx context.Context, path, name string, value []byte) error
	HasXattr(ctx context.Context, path, name string) (bool, error)
	RemoveXattr(ctx context.Context, path, name string) error
	// GetChangeTime returns the current ctime in nanoseconds, never an outdated one from a cache.
	GetChangeTime(ctx context.Context, path string, followsLink bool) (int64, error)
	// IsMountRoot also recognizes a bind mount, which can have the device of its parent.
	IsMountRoot(path string) (bool, error)
	// ReadACLs returns the ACLs of the file with info, or ENOTSUP if its file system has none.
	ReadACLs(path string, info fs.FileInfo) (acl.Extension, error)
	// GetIdentity extracts the identity from one of this file system's results.
	GetIdentity(info fs.FileInfo) Identity
	// GetAccessTime extracts the atime from such a result.
	GetAccessTime(info fs.FileInfo) time.Time
}

// Times are the times of a file. A zero Access leaves the atime unchanged.
type Times struct{ Access, Modify time.Time }

// File is an open file. Close reports a write that could not be saved.
type File interface {
	io.ReadWriteSeeker
	io.Closer
	Truncate(size int64) error
}

// Identity is the inode and the owner of a file.
type Identity struct {
	// Device is zero in a cluster.
	Device, Inode uint64
	UID, GID      uint32
	LinkCount     uint64
	// ChangeTime is in nanoseconds, and may come from a cache.
	ChangeTime int64
}

func (i Identity) isOwnedByCaller() bool {
	return int(i.UID) == os.Geteuid() && int(i.GID) == os.Getegid()
}
