package load

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
)

// Mount is a FUSE or Linux NFS mount of the root of the cluster. It stands for one host.
type Mount struct {
	Directory string
	IsNFS     bool
	// RunsJobs adds the test case "jobs" on this mount.
	RunsJobs bool
	// OpenFile makes the system call. If IsNFS is set, no other call takes a path, so the mount can be in another machine.
	OpenFile func(path string, flag int) (Descriptor, error)
}

// OpenMounts returns the mount at each directory of this machine. The process must then start no
// other: a child flushes the files that it inherits, which waits for any server that is down.
func OpenMounts(directories []string) (mounts []Mount, err error) {
	for _, directory := range directories {
		var status unix.Statfs_t
		if err := unix.Statfs(directory, &status); err != nil {
			return nil, fmt.Errorf("mount %s: %w", directory, err)
		}
		if status.Type != unix.NFS_SUPER_MAGIC && status.Type != unix.FUSE_SUPER_MAGIC {
			return nil, fmt.Errorf("mount %s has the file system type %#x, expected FUSE or NFS", directory, status.Type)
		}
		mounts = append(mounts, Mount{Directory: directory, IsNFS: status.Type == unix.NFS_SUPER_MAGIC, OpenFile: openLocalFile})
	}
	return mounts, nil
}

// canRunTestCase is false where docs/linux-client.md promises less than the model expects: Linux writes whole
// pages back, chooses the offset of an append itself, and caches names.
func (m Mount) canRunTestCase(kind string) bool {
	return !m.IsNFS || slices.Contains([]string{"private", "lock", "large"}, kind)
}

// mountClient makes system calls on a mount. The embedded client makes the calls that need a handle or
// return an inode number, which no system call does atomically.
type mountClient struct {
	Client
	mount  Mount
	worker *worker
}

func (c mountClient) getPath(parent client.Handle, name string) string {
	return filepath.Join(c.mount.Directory, c.worker.pathsByDirectory[parent], name)
}

// runSystemCall returns when ctx ends, even if call still blocks.
func runSystemCall[Result any](ctx context.Context, call func() (Result, error)) (Result, error) {
	var result, zero Result
	finished := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		finished <- err
	}()
	select {
	case err := <-finished:
		// This is the errno of each error that an expired lease causes.
		if errors.Is(err, syscall.EIO) {
			err = fmt.Errorf("%w: %w", client.ErrDataLost, err)
		}
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

func runSystemAction(ctx context.Context, action func() error) error {
	_, err := runSystemCall(ctx, func() (struct{}, error) { return struct{}{}, action() })
	return err
}

func (c mountClient) OpenAt(ctx context.Context, parent client.Handle, name string, flag int, _ uint32) (File, error) {
	path := c.getPath(parent, name)
	return runSystemCall(ctx, func() (File, error) {
		file, err := c.mount.OpenFile(path, flag)
		if err != nil {
			return nil, fmt.Errorf("open: %w", err)
		}
		status, err := file.GetStatus()
		// Only these test cases delete files that are open.
		if errors.Is(err, syscall.ESTALE) && (name == publishedName || c.worker.kind.name == "names") {
			err = errUnlinkedFileLost
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("fstat: %w", err), file.Close())
		}
		return mountFile{file, toAttributes(status)}, nil
	})
}

// Lookup uses the embedded client beside an NFS mount, whose lstat can answer from attributes that are 60 s old.
func (c mountClient) Lookup(ctx context.Context, parent client.Handle, name string) (client.Attributes, error) {
	if c.mount.IsNFS {
		return c.Client.Lookup(ctx, parent, name)
	}
	path := c.getPath(parent, name)
	return runSystemCall(ctx, func() (client.Attributes, error) {
		var status unix.Stat_t
		if err := unix.Lstat(path, &status); err != nil {
			return client.Attributes{}, err
		}
		return toAttributes(status), nil
	})
}

func (c mountClient) RemoveAt(ctx context.Context, parent client.Handle, name string) error {
	path := c.getPath(parent, name)
	return runSystemAction(ctx, func() error { return os.Remove(path) })
}

// RenameAt leaves contended renames to the embedded client. The kernel looks up the two names one after
// the other, and reports success without a request if another host has made them the same file meanwhile.
func (c mountClient) RenameAt(ctx context.Context, oldParent client.Handle, oldName string, newParent client.Handle, newName string) error {
	if c.worker.kind.name == "names" {
		return c.Client.RenameAt(ctx, oldParent, oldName, newParent, newName)
	}
	oldPath, newPath := c.getPath(oldParent, oldName), c.getPath(newParent, newName)
	return runSystemAction(ctx, func() error { return os.Rename(oldPath, newPath) })
}

func (c mountClient) RenameNoReplaceAt(ctx context.Context, oldParent client.Handle, oldName string, newParent client.Handle, newName string) error {
	oldPath, newPath := c.getPath(oldParent, oldName), c.getPath(newParent, newName)
	return runSystemAction(ctx, func() error {
		return unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE)
	})
}

// ReadDirPage returns the names and inode numbers of the whole directory, and ignores the cookie.
func (c mountClient) ReadDirPage(ctx context.Context, directory client.Handle, _ uint64) ([]client.DirectoryEntry, bool, error) {
	path := c.getPath(directory, "")
	entries, err := runSystemCall(ctx, func() ([]client.DirectoryEntry, error) { return listDirectory(path) })
	return entries, true, err
}

// listDirectory decodes struct linux_dirent64 itself, because package os drops its inode number.
func listDirectory(path string) (entries []client.DirectoryEntry, err error) {
	const lengthOffset, nameOffset = 16, 19
	descriptor, err := unix.Open(path, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	buffer := make([]byte, os.Getpagesize())
	for {
		count, err := unix.Getdents(descriptor, buffer)
		if count == 0 || err != nil {
			return entries, errors.Join(err, unix.Close(descriptor))
		}
		for records := buffer[:count]; len(records) > 0; records = records[binary.NativeEndian.Uint16(records[lengthOffset:]):] {
			attributes := client.Attributes{FileID: binary.NativeEndian.Uint64(records)}
			entries = append(entries, client.DirectoryEntry{Name: unix.ByteSliceToString(records[nameOffset:]), Attributes: attributes})
		}
	}
}
