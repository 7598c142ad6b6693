package fusefs

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
)

// The kernel sends a GETATTR before each permission check, and fails the call with its error. That request
// equals the one of stat, so the mount can add to the check only for a caller that it can trace.

// legacyAccessNumber is access(2) on x86-64. On arm64 that number belongs to a call without a path.
const legacyAccessNumber = 21

// checkTracedAccess precedes the reply to a GETATTR without a descriptor.
func (fs *fileSystem) checkTracedAccess(ctx context.Context, header *fuse.InHeader, n *node, attributes *fsclient.Attributes) error {
	// Any other user is refused by the kernel itself.
	mayBeSquashed := header.Uid == 0 && attributes.IsDir() && attributes.Mode&unix.S_IXOTH == 0 && fs.connection.DetachesDeniedNames()
	if !mayBeSquashed && !fs.isInSnapshot(n) || fs.pathCalls.IsChild(header.Pid) {
		return nil
	}
	call := readSystemCall(header.Pid)
	isWriteCheck := fs.isInSnapshot(n) && call.checksWriteAccess()
	if !isWriteCheck && !mayBeSquashed {
		return nil
	}
	if isWriteCheck && !attributes.IsDir() {
		return requireWritableType(attributes)
	}
	paths, latest := call.decodePathCall(), fs.threadWalks.updateWalk(header.Pid, func(*threadWalk) {}).latest
	if isWriteCheck && len(slices.Concat(paths.paths...)) == 0 {
		return syscall.EROFS // The path is the working directory.
	} else if latest.nodeID != n.id {
		return nil
	}
	nextName, isLast := paths.findComponent(latest.name)
	switch {
	case isWriteCheck && isLast && nextName == "":
		return syscall.EROFS
	case mayBeSquashed && !isLast && nextName != "":
		// If the LOOKUP of nextName were refused instead, the kernel would unmount whatever is mounted at or below it.
		if _, err := fs.client.Lookup(fsclient.WithProvisionalSize(ctx), n.handle, nextName); errors.Is(err, syscall.EACCES) {
			return err
		}
	}
	return nil
}

// requireWritableType permits a FIFO, a socket or a device, whose writes do not change a read-only file system.
func requireWritableType(attributes *fsclient.Attributes) error {
	if attributes.Mode&syscall.S_IFMT == syscall.S_IFREG {
		return syscall.EROFS
	}
	return nil
}

// checksWriteAccess reports whether the call is access(2) or a variant of it, with W_OK.
func (c systemCall) checksWriteAccess() bool {
	switch c.number {
	case legacyAccessNumber:
		return c.arguments[1]&unix.W_OK != 0
	case unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2:
		return c.arguments[2]&unix.W_OK != 0
	}
	return false
}
