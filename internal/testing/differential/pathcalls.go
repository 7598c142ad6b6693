package differential

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// maxExplicitSeconds bounds the timestamps that utimes sets.
const maxExplicitSeconds = 1_000_000

func (r *run) chooseFileName() string {
	return choose(r, "a", "a", "a", "b", "b", "d/a", "e/a", "d/e/a")
}
func (r *run) chooseDirectoryName() string { return choose(r, "d", "e", "d/e") }
func (r *run) chooseName() string          { return choose(r, r.chooseFileName(), r.chooseDirectoryName()) }

// chooseMode omits the set-ID bits. POSIX lets any write clear them, and a mount does so in more cases than Linux.
func (r *run) chooseMode() uint32 {
	return choose[uint32](r, 0o777, 0o777, 0o777, 0o666, 0o770, 0o755, 0o444, 0o700, 0, 0o1777)
}

func makePathCall(name, description string, change func(path string) error) call {
	return call{name + ": " + description, func(t *target) (any, error) { return nil, change(t.getPath(name)) }}
}

func (r *run) generateCreation() call {
	mode := r.chooseMode()
	// No target leads out of the run's directory.
	linkTarget := r.chooseName()
	directoryMode := mode | choose[uint32](r, 0, unix.S_ISGID)
	makeDirectory := makePathCall(r.chooseDirectoryName(), fmt.Sprintf("mkdir %#o", directoryMode), func(path string) error { return unix.Mkdir(path, directoryMode) })
	return choose(r, makeDirectory, makeDirectory, makeDirectory,
		makePathCall(r.chooseFileName(), fmt.Sprintf("mknod %#o", mode), func(path string) error { return unix.Mknod(path, unix.S_IFREG|mode, 0) }),
		makePathCall(r.chooseName(), "symlink to "+linkTarget, func(path string) error { return unix.Symlink(linkTarget, path) }))
}

func (r *run) generateRemoval() call {
	return choose(r, makePathCall(r.chooseName(), "unlink", unix.Unlink), makePathCall(r.chooseName(), "rmdir", unix.Rmdir))
}

func (r *run) generateRenameOrLink() call {
	chooseName := choose(r, r.chooseFileName, r.chooseDirectoryName, r.chooseName)
	oldName := chooseName()
	newName := chooseName()
	makeCall := func(description string, change func(oldPath, newPath string) error) call {
		return call{oldName + ": " + description + newName, func(t *target) (any, error) { return nil, change(t.getPath(oldName), t.getPath(newName)) }}
	}
	renameNoReplace := func(oldPath, newPath string) error {
		return unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE)
	}
	return choose(r, makeCall("rename to ", unix.Rename), makeCall("rename with RENAME_NOREPLACE to ", renameNoReplace), makeCall("link as ", unix.Link))
}

func (r *run) generateAttributeChange() call {
	name := r.chooseName()
	mode := r.chooseMode()
	size := int64(r.chooseExtent())
	userID := choose(r, -1, choose(r, users...).id)
	groupID := choose(r, sharedGroupID, choose(r, users...).id)
	timestamp := unix.Timeval{Sec: r.random.Int64N(maxExplicitSeconds)}
	value := fmt.Append(nil, r.random.Uint32())
	flags := choose(r, 0, unix.XATTR_CREATE, unix.XATTR_REPLACE)
	return choose(r,
		makePathCall(name, fmt.Sprintf("chmod %#o", mode), func(path string) error { return unix.Chmod(path, mode) }),
		makePathCall(name, fmt.Sprintf("chown %d:%d", userID, groupID), func(path string) error { return unix.Chown(path, userID, groupID) }),
		makePathCall(name, fmt.Sprint("truncate ", size), func(path string) error { return unix.Truncate(path, size) }),
		makePathCall(name, "set the times to the present", func(path string) error { return unix.Utimes(path, nil) }),
		makePathCall(name, fmt.Sprint("set the times to ", timestamp.Sec), func(path string) error { return unix.Utimes(path, []unix.Timeval{timestamp, timestamp}) }),
		makePathCall(name, fmt.Sprintf("setxattr %s, flags %d", value, flags), func(path string) error { return unix.Setxattr(path, "user.name", value, flags) }),
		makePathCall(name, "removexattr", func(path string) error { return unix.Removexattr(path, "user.name") }))
}

func (r *run) generateInspection() call {
	name := r.chooseName()
	makeQuery := func(description string, query func(path string, buffer []byte) (int, error)) call {
		return call{name + ": " + description, func(t *target) (any, error) {
			buffer := make([]byte, unix.PathMax)
			count, err := query(t.getPath(name), buffer)
			return string(buffer[:max(count, 0)]), err
		}}
	}
	statPath := call{name + ": lstat", func(t *target) (any, error) { return t.describePath(name) }}
	return choose(r, statPath, statPath, statPath,
		makeQuery("readlink", unix.Readlink),
		makeQuery("getxattr", func(path string, buffer []byte) (int, error) { return unix.Getxattr(path, "user.name", buffer) }),
		call{name + ": list", func(t *target) (any, error) {
			entries, err := os.ReadDir(t.getPath(name))
			return entries, errors.Unwrap(err)
		}},
		call{name + ": read", func(t *target) (any, error) { return t.describeContent(name) }})
}

func (t *target) describeContent(name string) (string, error) {
	content, err := os.ReadFile(t.getPath(name))
	return describeData(content), errors.Unwrap(err)
}

func (t *target) describePath(name string) (string, error) {
	var status unix.Stat_t
	err := unix.Lstat(t.getPath(name), &status)
	return t.describeStatus(&status), err
}

func (t *target) describeStatus(status *unix.Stat_t) string {
	description := fmt.Sprintf("mode %#o, owner %d:%d, %d links", status.Mode, status.Uid, status.Gid, status.Nlink)
	if status.Mode&unix.S_IFMT != unix.S_IFDIR {
		description += fmt.Sprint(", size ", status.Size)
	}
	switch {
	case t.hasMappedStores(status.Ino):
		return description
	case status.Mtim.Sec < maxExplicitSeconds:
		return fmt.Sprint(description, ", mtime ", status.Mtim.Sec)
	default:
		return fmt.Sprint(description, ", mtime of step ", t.clock.findStep(status.Mtim))
	}
}

func readTree(t *target) (any, error) {
	var tree strings.Builder
	err := fs.WalkDir(os.DirFS(t.getPath(".")), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		status, err := t.describePath(name)
		var content string
		if err == nil && entry.Type().IsRegular() {
			content, err = t.describeContent(name)
		}
		fmt.Fprintf(&tree, "[%s: %s; %s; %s]", name, status, t.describeACLs(name), content)
		return err
	})
	return tree.String(), err
}
