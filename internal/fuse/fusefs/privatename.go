package fusefs

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/fusedevice"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/mountpoint"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/pathcall"
)

// A private name is fileSystem.privatePrefix and a node ID. It leads a child of the mount to an open file, which may have no other name.

// Those names are in a private directory. While the kernel has its dentry, their lookups do
// not need the lock of the root, whose holder can be waiting for the file's.
const (
	privateDirectoryID     = fusedevice.FirstStaleNodeID - 1
	privateDirectorySuffix = "-files"
	// childOpenID is the FUSE file handle of a child's open, which has no state and transfers no data. registerOpen never returns it.
	childOpenID = 0
	// privateLookupInterval is how often an open renews that dentry, which the kernel can evict.
	privateLookupInterval = time.Minute
	// privateDirectoryTimeout saves each call of a child a LOOKUP and a GETATTR of that directory, which never changes.
	privateDirectoryTimeout = time.Hour
)

var privateDirectoryAttributes = fuse.Attr{Ino: privateDirectoryID, Mode: syscall.S_IFDIR | 0o111, Nlink: 2}

func (fs *fileSystem) getChildMountPoint() string {
	return *cmp.Or(fs.childMountPoint.Load(), &fs.mountPoint)
}

func (fs *fileSystem) getPrivateDirectory() string {
	return filepath.Join(fs.getChildMountPoint(), fs.privatePrefix+privateDirectorySuffix)
}

// findOtherPath implements pathcall.Runner.FindOtherPath. The mount point can be moved, or be unmounted while a bind mount remains, as in a container.
// Each directory of the mount has the private directory.
func (fs *fileSystem) findOtherPath(path string) string {
	_, name, isPrivate := strings.Cut(path, fs.privatePrefix+privateDirectorySuffix)
	if !isPrivate {
		return path
	}
	if !mountpoint.LeadsToDevice(fs.getChildMountPoint(), fs.device) {
		threadIDs := []uint32{uint32(os.Getpid())}
		nodeID, _ := strconv.ParseUint(strings.TrimPrefix(name, "/"+fs.privatePrefix), 10, 64) // No node has the ID 0.
		if n := fs.nodes.get(nodeID); n != nil {
			for _, open := range n.listOpens() {
				threadIDs = append(threadIDs, open.openerThreadID)
			}
		}
		if found, isFound := mountpoint.FindDevice(fs.device, threadIDs); isFound {
			fs.childMountPoint.Store(&found)
		} else if err := fs.useDetachedMount(); err != nil {
			fs.logger.Debug("no path leads to the mount", "error", err)
		}
	}
	return fs.getPrivateDirectory() + name
}

// cachePrivateDirectory belongs to an OPEN, which holds no directory's lock, and keeps the mount busy anyway.
func (fs *fileSystem) cachePrivateDirectory(ctx context.Context) {
	previous := fs.privateLookupTime.Load()
	if previous != nil && time.Since(*previous) < privateLookupInterval || !fs.privateLookupTime.CompareAndSwap(previous, new(time.Now())) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, inodeLockTimeout)
	defer cancel()
	// After a failure, the next child looks it up.
	_ = runUntilDone(ctx, func() error { return fs.pathCalls.RunCall(ctx, pathcall.LookUp, fs.getPrivateDirectory()) })
}

// hasPathCapabilities reports whether the process can use a detachedMount, and search any directory.
var hasPathCapabilities = sync.OnceValue(func() bool {
	const required = 1<<unix.CAP_SYS_ADMIN | 1<<unix.CAP_DAC_OVERRIDE
	var sets [2]unix.CapUserData
	return unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]) == nil && sets[0].Effective&required == required
})

// lacksPath reports whether no child can reach the private directory.
func (fs *fileSystem) lacksPath(ctx context.Context) bool {
	if hasPathCapabilities() {
		return false
	}
	err := runUntilDone(ctx, func() error {
		return fs.pathCalls.RunCall(context.Background(), pathcall.LookUp, fs.getPrivateDirectory())
	})
	return err != nil && ctx.Err() == nil
}

func (fs *fileSystem) getPrivatePath(n *node) string {
	return filepath.Join(fs.getPrivateDirectory(), fs.privatePrefix+strconv.FormatUint(n.id, 10))
}

// lookUpPrivateName takes the part after the prefix, which is empty for probeDirectoryLock.
func (fs *fileSystem) lookUpPrivateName(header *fuse.InHeader, suffix string, out *fuse.EntryOut) fuse.Status {
	if suffix == privateDirectorySuffix {
		out.NodeId, out.Attr = privateDirectoryID, privateDirectoryAttributes
		out.SetEntryTimeout(privateDirectoryTimeout)
		out.SetAttrTimeout(privateDirectoryTimeout)
		return fuse.OK
	}
	nodeID, err := strconv.ParseUint(suffix, 10, 64)
	if err != nil {
		fs.recordDirectoryLock(header.NodeId)
		return fuse.ENOENT
	}
	n := fs.nodes.get(nodeID)
	// The attributes can be old, so the kernel must ignore them.
	if n == nil || !n.isOpen() || fs.voidReplies(n) != nil {
		return fuse.ENOENT
	}
	out.NodeId, out.Attr = n.id, n.getAttributes()
	fs.nodes.acquire(&fsclient.Attributes{FileID: n.id, Handle: n.handle, Size: out.Size})
	return fuse.OK
}
