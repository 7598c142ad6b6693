package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/acl"
)

// ConfinedLocal is Local for the paths below one directory. It follows no symbolic link there, even if one replaces
// a directory during a call, and its paths may exceed PATH_MAX. Unlike os.Root, it covers xattrs, ACLs and FIFOs.
type ConfinedLocal struct{ root *os.File }

var _ FileSystem = ConfinedLocal{}

// OpenConfinedLocal takes the canonical path of a directory. The caller must call Close.
func OpenConfinedLocal(directory string) (ConfinedLocal, error) {
	root, err := os.OpenFile(directory, unix.O_PATH|unix.O_DIRECTORY, 0)
	return ConfinedLocal{root}, err
}

// Close releases the directory.
func (c ConfinedLocal) Close() { _ = c.root.Close() }

// accessFile calls access with a path that leads to the file at filePath itself, even if that is a symbolic link.
func (c ConfinedLocal) accessFile(filePath string, access func(resolvedPath string) error) error {
	relativePath, isInside := strings.CutPrefix(filePath+"/", strings.TrimSuffix(c.root.Name(), "/")+"/")
	if !isInside || strings.Contains("/"+relativePath, "/../") {
		return fmt.Errorf("%s is outside %s", filePath, c.root.Name())
	}
	rootDescriptor := int(c.root.Fd())
	descriptor := rootDescriptor
	closeDescriptor := func() {
		if descriptor != rootDescriptor {
			_ = unix.Close(descriptor)
		}
	}
	defer closeDescriptor()
	for name := range strings.FieldsFuncSeq(relativePath, func(character rune) bool { return character == '/' }) {
		child, err := unix.Openat(descriptor, name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return wrapPathError("open", filePath, err)
		}
		closeDescriptor()
		descriptor = child
	}
	resolvedPath := fmt.Sprint("/proc/self/fd/", descriptor)
	err := access(resolvedPath)
	restorePaths(err, resolvedPath, filePath)
	return err
}

// restorePaths replaces resolvedPath in the errors that err is or joins.
func restorePaths(err error, resolvedPath, filePath string) {
	restorePath := func(errorPath *string) {
		if suffix, found := strings.CutPrefix(*errorPath, resolvedPath); found && (suffix == "" || suffix[0] == '/') {
			*errorPath = filePath + suffix
		}
	}
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		for _, part := range joined.Unwrap() {
			restorePaths(part, resolvedPath, filePath)
		}
	} else if pathErr, found := errors.AsType[*fs.PathError](err); found {
		restorePath(&pathErr.Path)
	} else if linkErr, found := errors.AsType[*os.LinkError](err); found {
		restorePath(&linkErr.Old)
		restorePath(&linkErr.New)
	}
}

// accessName is accessFile for a call that does not follow its last component, which need not exist.
func (c ConfinedLocal) accessName(filePath string, access func(resolvedPath string) error) error {
	directory, name := path.Dir(filePath), path.Base(filePath)
	if filePath == c.root.Name() {
		directory, name = filePath, "."
	}
	return c.accessFile(directory, func(resolvedPath string) error { return access(resolvedPath + "/" + name) })
}

func (c ConfinedLocal) accessNames(oldPath, newPath string, access func(oldPath, newPath string) error) error {
	return c.accessName(oldPath, func(oldPath string) error {
		return c.accessName(newPath, func(newPath string) error { return access(oldPath, newPath) })
	})
}

// readConfined returns the result of read, to which accessor passes the resolved form of filePath.
func readConfined[Result any](accessor func(string, func(string) error) error, filePath string, read func(string) (Result, error)) (result Result, err error) {
	err = accessor(filePath, func(resolvedPath string) (err error) {
		result, err = read(resolvedPath)
		return err
	})
	return result, err
}

// Stat implements FileSystem, as Lstat.
func (c ConfinedLocal) Stat(ctx context.Context, name string) (fs.FileInfo, error) {
	return c.Lstat(ctx, name)
}

// Lstat implements FileSystem.
func (c ConfinedLocal) Lstat(_ context.Context, name string) (fs.FileInfo, error) {
	return readConfined(c.accessName, name, os.Lstat)
}

// ListDirectory implements FileSystem. It keeps the atime if it can.
func (c ConfinedLocal) ListDirectory(_ context.Context, name string) iter.Seq2[fs.FileInfo, error] {
	return func(yield func(fs.FileInfo, error) bool) {
		if err := c.accessFile(name, func(name string) error {
			for info, err := range listLocalDirectory(name+"/.", unix.O_NOATIME) {
				if err != nil || !yield(info, nil) {
					return err
				}
			}
			return nil
		}); err != nil {
			yield(nil, err)
		}
	}
}

// Open implements FileSystem.
func (c ConfinedLocal) Open(_ context.Context, name string, flag int, mode fs.FileMode) (File, error) {
	return readConfined(c.accessName, name, func(resolvedPath string) (File, error) {
		descriptor, err := unix.Open(resolvedPath, flag|unix.O_NOFOLLOW|unix.O_CLOEXEC, uint32(mode.Perm()))
		if err != nil {
			return nil, wrapPathError("open", name, err)
		}
		return os.NewFile(uintptr(descriptor), name), nil
	})
}

// Mkdir implements FileSystem.
func (c ConfinedLocal) Mkdir(_ context.Context, name string, mode fs.FileMode) error {
	return c.accessName(name, func(name string) error { return os.Mkdir(name, mode) })
}

// Mkfifo implements FileSystem.
func (c ConfinedLocal) Mkfifo(ctx context.Context, name string, mode fs.FileMode) error {
	return c.accessName(name, func(name string) error { return Local{}.Mkfifo(ctx, name, mode) })
}

// Symlink implements FileSystem.
func (c ConfinedLocal) Symlink(_ context.Context, target, name string) error {
	return c.accessName(name, func(name string) error { return os.Symlink(target, name) })
}

// Readlink implements FileSystem.
func (c ConfinedLocal) Readlink(_ context.Context, name string) (string, error) {
	return readConfined(c.accessName, name, os.Readlink)
}

// Unlink implements FileSystem.
func (c ConfinedLocal) Unlink(ctx context.Context, name string) error {
	return c.accessName(name, func(name string) error { return Local{}.Unlink(ctx, name) })
}

// Remove implements FileSystem.
func (c ConfinedLocal) Remove(_ context.Context, name string) error {
	return c.accessName(name, os.Remove)
}

// SetAttributes implements FileSystem.
func (c ConfinedLocal) SetAttributes(ctx context.Context, name string, permissions Permissions, times Times) error {
	accessor := c.accessFile
	if permissions.Mode.Type() == fs.ModeSymlink {
		accessor = c.accessName
	}
	return accessor(name, func(name string) error { return Local{}.SetAttributes(ctx, name, permissions, times) })
}

// Rename implements FileSystem.
func (c ConfinedLocal) Rename(_ context.Context, oldPath, newPath string) error {
	return c.accessNames(oldPath, newPath, os.Rename)
}

// Link implements FileSystem.
func (c ConfinedLocal) Link(_ context.Context, oldPath, newPath string) error {
	return c.accessNames(oldPath, newPath, os.Link)
}

// SetOwner implements FileSystem.
func (c ConfinedLocal) SetOwner(_ context.Context, name string, uid, gid uint32, _ bool) error {
	return c.accessName(name, func(name string) error { return os.Lchown(name, int(uid), int(gid)) })
}

// ReadXattrs implements FileSystem.
func (c ConfinedLocal) ReadXattrs(ctx context.Context, name string) (map[string][]byte, error) {
	return readConfined(c.accessFile, name, func(name string) (map[string][]byte, error) { return Local{}.ReadXattrs(ctx, name) })
}

// SetXattr implements FileSystem.
func (c ConfinedLocal) SetXattr(ctx context.Context, name, xattrName string, value []byte) error {
	return c.accessFile(name, func(name string) error { return Local{}.SetXattr(ctx, name, xattrName, value) })
}

// HasXattr implements FileSystem.
func (c ConfinedLocal) HasXattr(ctx context.Context, name, xattrName string) (bool, error) {
	return readConfined(c.accessFile, name, func(name string) (bool, error) { return Local{}.HasXattr(ctx, name, xattrName) })
}

// RemoveXattr implements FileSystem.
func (c ConfinedLocal) RemoveXattr(ctx context.Context, name, xattrName string) error {
	return c.accessFile(name, func(name string) error { return Local{}.RemoveXattr(ctx, name, xattrName) })
}

// GetChangeTime implements FileSystem.
func (c ConfinedLocal) GetChangeTime(ctx context.Context, name string, _ bool) (int64, error) {
	return readConfined(c.accessFile, name, func(name string) (int64, error) { return Local{}.GetChangeTime(ctx, name, true) })
}

// IsMountRoot implements FileSystem.
func (c ConfinedLocal) IsMountRoot(name string) (bool, error) {
	return readConfined(c.accessName, name, Local{}.IsMountRoot)
}

// ReadACLs implements FileSystem.
func (c ConfinedLocal) ReadACLs(name string, info fs.FileInfo) (acl.Extension, error) {
	return readConfined(c.accessFile, name, func(name string) (acl.Extension, error) { return Local{}.ReadACLs(name, info) })
}

// GetIdentity implements FileSystem.
func (ConfinedLocal) GetIdentity(info fs.FileInfo) Identity { return Local{}.GetIdentity(info) }

// GetAccessTime implements FileSystem.
func (ConfinedLocal) GetAccessTime(info fs.FileInfo) time.Time { return Local{}.GetAccessTime(info) }
