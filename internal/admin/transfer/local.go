package transfer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	directoryPageSize = 1024
	// maxXattrSize is the Linux limit of a value, and of a list of names, in bytes.
	maxXattrSize = 64 << 10
)

// Local is the file system of this host.
type Local struct{}

var _ FileSystem = Local{}

// Stat implements FileSystem.
func (Local) Stat(_ context.Context, path string) (fs.FileInfo, error) { return os.Stat(path) }

// Lstat implements FileSystem.
func (Local) Lstat(_ context.Context, path string) (fs.FileInfo, error) { return os.Lstat(path) }

// ListDirectory implements FileSystem.
func (Local) ListDirectory(_ context.Context, path string) iter.Seq2[fs.FileInfo, error] {
	return listLocalDirectory(path, 0)
}

// listLocalDirectory opens path with optionalFlag, unless the caller lacks the right to use it.
func listLocalDirectory(path string, optionalFlag int) iter.Seq2[fs.FileInfo, error] {
	return func(yield func(fs.FileInfo, error) bool) {
		directory, err := os.OpenFile(path, os.O_RDONLY|optionalFlag, 0)
		if errors.Is(err, unix.EPERM) {
			directory, err = os.Open(path)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		defer directory.Close()
		for err == nil {
			var page []fs.FileInfo
			page, err = directory.Readdir(directoryPageSize)
			for _, info := range page {
				if !yield(info, nil) {
					return
				}
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(nil, err)
		}
	}
}

// Open implements FileSystem.
func (Local) Open(_ context.Context, path string, flag int, mode fs.FileMode) (File, error) {
	file, err := os.OpenFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Mkdir implements FileSystem.
func (Local) Mkdir(_ context.Context, path string, mode fs.FileMode) error {
	return os.Mkdir(path, mode)
}

// Mkfifo implements FileSystem.
func (Local) Mkfifo(_ context.Context, path string, mode fs.FileMode) error {
	return wrapPathError("mkfifo", path, unix.Mkfifo(path, uint32(mode.Perm())))
}

// Symlink implements FileSystem.
func (Local) Symlink(_ context.Context, target, path string) error { return os.Symlink(target, path) }

// Readlink implements FileSystem.
func (Local) Readlink(_ context.Context, path string) (string, error) { return os.Readlink(path) }

// Unlink implements FileSystem.
func (Local) Unlink(_ context.Context, path string) error {
	if err := unix.Unlink(path); err != nil {
		return &fs.PathError{Op: "unlink", Path: path, Err: err}
	}
	return nil
}

// Remove implements FileSystem.
func (Local) Remove(_ context.Context, path string) error { return os.Remove(path) }

// SetAttributes implements FileSystem.
func (Local) SetAttributes(_ context.Context, path string, permissions Permissions, times Times) error {
	flags := 0
	var aclErr, err error
	if permissions.Mode.Type() == fs.ModeSymlink {
		flags = unix.AT_SYMLINK_NOFOLLOW
	} else if aclErr, err = setLocalPermissions(path, permissions); err != nil {
		return err
	}
	timespecs := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, {}}
	if timespecs[1], err = unix.TimeToTimespec(times.Modify); err == nil && !times.Access.IsZero() {
		timespecs[0], err = unix.TimeToTimespec(times.Access)
	}
	if err == nil {
		err = unix.UtimesNanoAt(unix.AT_FDCWD, path, timespecs, flags)
	}
	return errors.Join(aclErr, wrapPathError("set the mtime of", path, err))
}

// Link implements FileSystem.
func (Local) Link(_ context.Context, oldPath, newPath string) error { return os.Link(oldPath, newPath) }

// Rename implements FileSystem.
func (Local) Rename(_ context.Context, oldPath, newPath string) error {
	return os.Rename(oldPath, newPath)
}

// SetOwner implements FileSystem.
func (Local) SetOwner(_ context.Context, path string, uid, gid uint32, isLink bool) error {
	if isLink {
		return os.Lchown(path, int(uid), int(gid))
	}
	return os.Chown(path, int(uid), int(gid))
}

func listLocalXattrs(path string) ([]string, error) {
	if size, err := unix.Listxattr(path, nil); err == nil && size == 0 || errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	buffer := make([]byte, maxXattrSize)
	size, err := unix.Listxattr(path, buffer)
	if err != nil {
		return nil, wrapPathError("list the attributes of", path, err)
	}
	return strings.Split(string(buffer[:size]), "\x00"), nil
}

// ReadXattrs implements FileSystem.
func (Local) ReadXattrs(_ context.Context, path string) (map[string][]byte, error) {
	names, err := listLocalXattrs(path)
	if len(names) == 0 {
		return nil, err
	}
	buffer := make([]byte, maxXattrSize)
	valueByName := make(map[string][]byte)
	for _, name := range names {
		if strings.HasPrefix(name, userXattrPrefix) {
			size, err := unix.Getxattr(path, name, buffer)
			if err != nil {
				return nil, wrapPathError("read attribute "+name+" of", path, err)
			}
			valueByName[name] = slices.Clone(buffer[:size])
		}
	}
	return valueByName, nil
}

// SetXattr implements FileSystem.
func (Local) SetXattr(_ context.Context, path, name string, value []byte) error {
	return wrapPathError("setxattr", path, unix.Setxattr(path, name, value, 0))
}

// HasXattr implements FileSystem.
func (Local) HasXattr(_ context.Context, path, name string) (bool, error) {
	names, err := listLocalXattrs(path)
	return slices.Contains(names, name), err
}

// RemoveXattr implements FileSystem.
func (Local) RemoveXattr(_ context.Context, path, name string) error {
	return wrapPathError("removexattr", path, unix.Removexattr(path, name))
}

// GetChangeTime implements FileSystem.
func (Local) GetChangeTime(_ context.Context, path string, followsLink bool) (int64, error) {
	flags := unix.AT_STATX_FORCE_SYNC
	if !followsLink {
		flags |= unix.AT_SYMLINK_NOFOLLOW
	}
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, flags, unix.STATX_CTIME|unix.STATX_TYPE, &status)
	if err == nil && status.Mode&unix.S_IFMT == unix.S_IFREG {
		// The cluster learns of this ctime only when a mount saves its writes. Without that, the ancestors decide.
		if file, err := os.Open(path); err == nil {
			_ = errors.Join(file.Sync(), file.Close())
		}
	}
	return time.Unix(status.Ctime.Sec, int64(status.Ctime.Nsec)).UnixNano(), wrapPathError("statx", path, err)
}

// IsMountRoot implements FileSystem. It returns false before Linux 5.8.
func (Local) IsMountRoot(path string) (bool, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, 0, &status)
	return status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0, wrapPathError("statx", path, err)
}

// GetAccessTime implements FileSystem.
func (Local) GetAccessTime(info fs.FileInfo) time.Time {
	return time.Unix(info.Sys().(*syscall.Stat_t).Atim.Unix())
}

// GetIdentity implements FileSystem.
func (Local) GetIdentity(info fs.FileInfo) Identity {
	status := info.Sys().(*syscall.Stat_t)
	return Identity{
		Device: status.Dev, Inode: status.Ino, UID: status.Uid, GID: status.Gid, ChangeTime: status.Ctim.Nano(),
		LinkCount: uint64(status.Nlink), //nolint:unconvert // Nlink has 32 bits on arm64.
	}
}

func wrapPathError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}
