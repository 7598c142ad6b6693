package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
)

const lockPollInterval = 20 * time.Millisecond

// Mount is a FUSE or Linux NFS mount of the root of the cluster. It stands for one host.
type Mount struct {
	directory string
	isNFS     bool
}

// OpenMounts returns the mount at each directory.
func OpenMounts(directories []string) (mounts []Mount, err error) {
	for _, directory := range directories {
		var status unix.Statfs_t
		if err := unix.Statfs(directory, &status); err != nil {
			return nil, fmt.Errorf("mount %s: %w", directory, err)
		}
		if status.Type != unix.NFS_SUPER_MAGIC && status.Type != unix.FUSE_SUPER_MAGIC {
			return nil, fmt.Errorf("mount %s has the file system type %#x, expected FUSE or NFS", directory, status.Type)
		}
		mounts = append(mounts, Mount{directory: directory, isNFS: status.Type == unix.NFS_SUPER_MAGIC})
	}
	return mounts, nil
}

// canRunEpisode is false where docs/linux-client.md promises less than the model expects: Linux writes whole
// pages back, chooses the offset of an append itself, and caches names.
func (m Mount) canRunEpisode(kind string) bool {
	return !m.isNFS || slices.Contains([]string{"private", "lock", "large"}, kind)
}

// mountClient makes system calls on a mount. The embedded client makes the calls that need a handle or
// return an inode number, which no system call does atomically.
type mountClient struct {
	Client
	mount  Mount
	worker *worker
}

func (c mountClient) getPath(parent client.Handle, name string) string {
	return filepath.Join(c.mount.directory, c.worker.pathsByDirectory[parent], name)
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

func toAttributes(info os.FileInfo) client.Attributes {
	return client.Attributes{FileID: info.Sys().(*syscall.Stat_t).Ino, Size: uint64(info.Size()), ModifyTime: info.ModTime()}
}

func (c mountClient) OpenAt(ctx context.Context, parent client.Handle, name string, flag int, mode uint32) (File, error) {
	path := c.getPath(parent, name)
	return runSystemCall(ctx, func() (File, error) {
		file, err := os.OpenFile(path, flag, os.FileMode(mode))
		if err != nil {
			return nil, err
		}
		info, err := file.Stat()
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return mountFile{file, toAttributes(info)}, nil
	})
}

func (c mountClient) Lookup(ctx context.Context, parent client.Handle, name string) (client.Attributes, error) {
	path := c.getPath(parent, name)
	return runSystemCall(ctx, func() (client.Attributes, error) {
		info, err := os.Lstat(path)
		if err != nil {
			return client.Attributes{}, err
		}
		return toAttributes(info), nil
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

type mountFile struct {
	file             *os.File
	attributesAtOpen client.Attributes
}

func (f mountFile) AttributesAtOpen() client.Attributes { return f.attributesAtOpen }

// ReadAtContext makes one system call, because the model takes a short read as the end of the file.
func (f mountFile) ReadAtContext(ctx context.Context, p []byte, offset int64) (int, error) {
	return runSystemCall(ctx, func() (int, error) {
		count, err := unix.Pread(int(f.file.Fd()), p, offset)
		if err == nil && count < len(p) {
			err = io.EOF
		}
		return max(count, 0), err
	})
}

func (f mountFile) WriteAtContext(ctx context.Context, p []byte, offset int64) (int, error) {
	return runSystemCall(ctx, func() (int, error) { return f.file.WriteAt(p, offset) })
}

// AppendContext returns the offset 0, which the model takes as a lower bound.
func (f mountFile) AppendContext(ctx context.Context, p []byte) (offset uint64, count int, err error) {
	count, err = runSystemCall(ctx, func() (int, error) { return f.file.Write(p) })
	return 0, count, err
}

func (f mountFile) TruncateContext(ctx context.Context, size int64) error {
	return runSystemAction(ctx, func() error { return f.file.Truncate(size) })
}

func (f mountFile) SyncContext(ctx context.Context) error  { return runSystemAction(ctx, f.file.Sync) }
func (f mountFile) CloseContext(ctx context.Context) error { return runSystemAction(ctx, f.file.Close) }

// Lock polls, because Linux's own intervals grow to 30 s.
func (f mountFile) Lock(ctx context.Context, lock client.Lock) error {
	lockType := int16(unix.F_RDLCK)
	if lock.Type == client.WriteLock {
		lockType = unix.F_WRLCK
	}
	for ; ; time.Sleep(lockPollInterval) {
		if err := f.setLock(ctx, lockType, lock); !errors.Is(err, syscall.EAGAIN) {
			return err
		}
	}
}

func (f mountFile) Unlock(ctx context.Context, lock client.Lock) error {
	return f.setLock(ctx, unix.F_UNLCK, lock)
}

func (f mountFile) setLock(ctx context.Context, lockType int16, lock client.Lock) error {
	return runSystemAction(ctx, func() error {
		return unix.FcntlFlock(f.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: lockType, Start: int64(lock.Offset), Len: int64(lock.Length)})
	})
}
