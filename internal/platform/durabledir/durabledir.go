// Package durabledir creates directories and files that survive a power loss. A sync of
// a file or a directory does not cover its own name, which is in its parent (fsync(2)).
package durabledir

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Sync makes the entries of the directory at path durable.
func Sync(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Create does nothing if path exists. Otherwise it creates path and syncs every
// ancestor, because another program may just have created those without a sync.
func Create(fileSystem vfs.FS, path string) error {
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncAncestors(fileSystem, path)
}

// SyncAncestors makes every name in path durable.
func SyncAncestors(fileSystem vfs.FS, path string) error {
	path = fileSystem.PathDir(path)
	if err := Sync(fileSystem, path); err != nil {
		return err
	}
	for parent := fileSystem.PathDir(path); parent != path; path, parent = parent, fileSystem.PathDir(parent) {
		// A higher directory may be unreadable, or on a file system without fsync.
		err := Sync(fileSystem, parent)
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}
