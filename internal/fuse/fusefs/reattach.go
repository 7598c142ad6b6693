package fusefs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/mountpoint"
)

// If the LOOKUP that revalidates a name fails or finds another node, the kernel detaches
// the old entry, and sends a second LOOKUP. getcwd then fails in and below a detached
// directory, even if another host only renamed it, or only that caller was denied. A lookup
// of the directory's present name attaches it again, so the mount makes one before it
// answers the second LOOKUP. See journal/fuse-correctness.md.

const (
	// reattachReplyTimeout bounds the delay of the reply. Its caller can hold a
	// directory lock that the other lookup needs, as mkdir does.
	reattachReplyTimeout = 500 * time.Millisecond
	reattachTimeout      = time.Minute
)

var (
	errPathWalkFailed = errors.New("the kernel's path walk failed")
	errMountDetached  = errors.New("the mount point no longer leads to this mount")
)

// directoryNames is the place of a directory in the kernel's tree.
type directoryNames struct {
	// name is the entry of node.parentID under which user last found the directory.
	name                 string
	user                 *callerContext
	subdirectoryIDByName map[string]uint64
}

type entryName struct {
	parentID uint64
	name     string
}

// threadLookup identifies both LOOKUP requests of one revalidation.
type threadLookup struct {
	threadID uint32
	entry    entryName
}

// recordDirectoryName records that the kernel knows directory as entry.
func (fs *fileSystem) recordDirectoryName(directory *node, entry entryName, caller fuse.Caller) {
	user := fs.credentials.getContext(caller)
	directory.mutex.Lock()
	previous := entryName{directory.parentID.Swap(entry.parentID), directory.names.name}
	directory.names.name = entry.name
	directory.names.user = user
	directory.mutex.Unlock()
	if previous != entry {
		fs.removeDirectoryName(directory.id, previous)
	}
	parent := fs.nodes.get(entry.parentID)
	parent.mutex.Lock()
	defer parent.mutex.Unlock()
	if parent.names.subdirectoryIDByName == nil {
		parent.names.subdirectoryIDByName = make(map[string]uint64)
	}
	parent.names.subdirectoryIDByName[entry.name] = directory.id
}

func (fs *fileSystem) removeDirectoryName(directoryID uint64, entry entryName) {
	if parent := fs.nodes.get(entry.parentID); parent != nil {
		parent.mutex.Lock()
		defer parent.mutex.Unlock()
		if parent.names.subdirectoryIDByName[entry.name] == directoryID {
			delete(parent.names.subdirectoryIDByName, entry.name)
		}
	}
}

func (n *node) getDirectoryName() (name string, user *callerContext) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.names.name, n.names.user
}

// findDirectoryID returns the directory that the kernel knows as entry, or 0.
func (fs *fileSystem) findDirectoryID(entry entryName) uint64 {
	parent := fs.nodes.get(entry.parentID)
	parent.mutex.Lock()
	defer parent.mutex.Unlock()
	return parent.names.subdirectoryIDByName[entry.name]
}

// keepDirectoryAttached precedes the reply to a LOOKUP. knownID is the result of
// findDirectoryID before the lookup, and foundID is 0 if the lookup failed.
func (fs *fileSystem) keepDirectoryAttached(header *fuse.InHeader, entry entryName, knownID, foundID uint64) {
	key := threadLookup{header.Pid, entry}
	if detachedID, isSecond := fs.detachedIDByLookup.LoadAndDelete(key); isSecond {
		fs.removeDirectoryName(detachedID.(uint64), entry)
		fs.connection.PrepareToWait(header.Unique)
		runWithTimeout(context.Background(), reattachReplyTimeout, func() { fs.reattachDirectory(detachedID.(uint64)) })
	} else if knownID != 0 && knownID != foundID {
		fs.detachedIDByLookup.Store(key, knownID)
		time.AfterFunc(reattachTimeout, func() { fs.detachedIDByLookup.CompareAndDelete(key, knownID) })
	}
}

func (fs *fileSystem) reattachDirectory(id uint64) {
	directory := fs.nodes.get(id)
	if directory == nil {
		return
	}
	err := fs.lookUpDirectory(directory, "")
	// ESTALE means that the directory is really deleted.
	if err != nil && !errors.Is(err, syscall.ESTALE) {
		fs.logger.Warn("getcwd fails in a directory until its present path is used", "directory", id, "error", err)
	}
}

// lookUpDirectory walks to the directory, or to its entry childName. It acts for the user who last found it, because the server may
// treat root as nobody. If that user cannot reach the new name, it acts for the mount.
func (fs *fileSystem) lookUpDirectory(directory *node, childName string) error {
	if device, err := mountpoint.ReadDevice(fs.mountPoint); err != nil || device != fs.device {
		return errMountDetached
	}
	// The root has no such user.
	if _, user := directory.getDirectoryName(); user != nil {
		// A user in a container may be unable to reach the mount point itself.
		if err := fs.lookUpPresentPath(directory, childName, user); !errors.Is(err, syscall.EACCES) {
			return err
		}
	}
	return fs.lookUpPresentPath(directory, childName, fs.credentials.getContext(fuse.Caller{Owner: *fuse.CurrentOwner(), Pid: uint32(os.Getpid())}))
}

func (fs *fileSystem) lookUpPresentPath(directory *node, childName string, user *callerContext) error {
	ctx, cancel := context.WithTimeout(user, reattachTimeout)
	defer cancel()
	path, groups := childName, user.Groups
	for current := (fsclient.Attributes{FileID: directory.id, Handle: directory.handle}); current.FileID != fs.rootFileID; {
		parent, err := fs.client.Lookup(ctx, current.Handle, "..")
		// By now the kernel has forgotten a detached directory that no process uses.
		if err != nil || fs.nodes.get(directory.id) == nil {
			return err
		}
		if parent.FileID == current.FileID {
			return fmt.Errorf("directory %d has left the mounted subdirectory: %w", directory.id, syscall.EACCES)
		}
		if user.hasHiddenGroups {
			groups = append(groups, parent.GID) // The walk reveals nothing to the user.
		}
		name, err := fs.findEntryName(ctx, parent.Handle, current.FileID)
		if err != nil {
			return err
		}
		path = filepath.Join(name, path)
		current = parent
	}
	var credential *syscall.Credential
	if os.Geteuid() == 0 && user.UID != 0 {
		credential = &syscall.Credential{Uid: user.UID, Gid: user.GID, Groups: groups}
	}
	if err := fs.pathCalls.LookUpAsUser(ctx, filepath.Join(fs.mountPoint, path), credential); err != nil {
		return fmt.Errorf("%w: %w", errPathWalkFailed, err)
	}
	return nil
}

// findEntryName returns the name of a subdirectory. It lists parent only if the name has changed.
func (fs *fileSystem) findEntryName(ctx context.Context, parent fsclient.Handle, directoryID uint64) (string, error) {
	if directory := fs.nodes.get(directoryID); directory != nil {
		name, _ := directory.getDirectoryName()
		if found, err := fs.client.Lookup(ctx, parent, name); err == nil && found.FileID == directoryID {
			return name, nil
		}
	}
	for cookie := uint64(0); ; {
		page, isLastPage, err := fs.client.ReadDirPage(ctx, parent, cookie)
		if err != nil {
			return "", err
		}
		for index := range page {
			if page[index].Attributes.FileID == directoryID {
				return page[index].Name, nil
			}
			cookie = page[index].Cookie
		}
		if isLastPage {
			return "", syscall.ENOENT
		}
	}
}
