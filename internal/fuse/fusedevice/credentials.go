package fusedevice

import (
	"encoding/binary"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// CredentialRefresher is a file system that caches what a request does not state about its caller.
// A request that it refuses with EACCES or EPERM must have no effect.
type CredentialRefresher interface {
	// RefreshCredentials follows such a refusal. If it returns true, the request is served once more.
	RefreshCredentials(caller fuse.Caller) (hasChanged bool)
}

// isRefusalOutdated reports whether replyHeader denies access to a caller whose credentials have changed, as by unshare(2).
func (w *worker) isRefusalOutdated(current request) bool {
	status := -fuse.Status(binary.NativeEndian.Uint32(w.replyHeader[unsafe.Offsetof(fuse.OutHeader{}.Status):]))
	return (status == fuse.EACCES || status == fuse.EPERM) && w.refresher != nil && w.refresher.RefreshCredentials(current.getCaller())
}

func (r request) getCaller() fuse.Caller {
	owner := fuse.Owner{Uid: r.getUint32(unsafe.Offsetof(fuse.InHeader{}.Uid)), Gid: r.getUint32(unsafe.Offsetof(fuse.InHeader{}.Gid))}
	return fuse.Caller{Owner: owner, Pid: r.getThreadID()}
}
