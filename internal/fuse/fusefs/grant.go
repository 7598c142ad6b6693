package fusefs

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/fuse/kernelcache"
)

const (
	searchPermissionMask = 0o111
	// permissionBackoff is the time without grants after another host has changed the permissions of a
	// node. The revocation of a grant discards replies, so the kernel could keep checking the old ones.
	permissionBackoff = time.Second
)

// grantDecision chooses the timeouts in one reply; see kernelCache.decideGrants.
type grantDecision struct {
	tracker   *kernelcache.Tracker
	view      client.CacheView
	request   kernelcache.Request
	moment    kernelcache.Moment
	hasGrants bool
}

func (d *grantDecision) toTimeout(isGranted bool) time.Duration {
	if !isGranted {
		return 0
	}
	d.hasGrants = true
	return kernelcache.Timeout
}

// isPrivateDirectory reports whether the server can deny a lookup that the kernel permits, and that
// another user has made. The kernel does not know that the server treats root as nobody, for example.
func (fs *fileSystem) isPrivateDirectory(attributes *client.Attributes) bool {
	return attributes.IsDir() && fs.hasSeveralUsers && attributes.Mode&searchPermissionMask != searchPermissionMask
}

// grantAttributes returns their timeout. It precedes fillAttributes.
func (fs *fileSystem) grantAttributes(d *grantDecision, attributes *client.Attributes) time.Duration {
	n := fs.nodes.get(attributes.FileID)
	// A directory can change so often that no reply would set the permissions of its new inode.
	if (n == nil && attributes.IsDir()) || (n != nil && !n.acceptsGrant(d.moment.Now, attributes)) {
		return 0
	}
	return d.toTimeout(d.view.HasAttributes(attributes) &&
		d.tracker.GrantAttributes(d.moment, d.request, attributes.FileID, fs.isPrivateDirectory(attributes)))
}

// acceptsGrant is false for an open file, because fstat and a read at its end use no entry.
func (n *node) acceptsGrant(now kernelcache.Time, attributes *client.Attributes) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	known := &n.attributes
	if known.Mode == 0 {
		return false
	}
	if known.Mode != attributes.Mode || known.Owner != (fuse.Owner{Uid: attributes.UID, Gid: attributes.GID}) {
		n.permissionBackoffEnd = now + permissionBackoff
	}
	if now < n.permissionBackoffEnd || n.isOpen() {
		return false
	}
	n.uncachedSince = time.Time{}
	return true
}

// grantEntry returns its timeout.
func (d *grantDecision) grantEntry(directoryID uint64, name string, fileID uint64) time.Duration {
	return d.toTimeout(d.view.HasEntry(directoryID, name, fileID) &&
		d.tracker.GrantEntry(d.moment, d.request, kernelcache.Name{DirectoryID: directoryID, Name: name}, fileID))
}

// setLookupTimeouts grants only the entry of a directory. That of a file is rarely used again in
// time, and its rename would make the next path walk wait.
func (fs *fileSystem) setLookupTimeouts(ctx context.Context, header *fuse.InHeader, name string, attributes *client.Attributes, out *fuse.EntryOut) error {
	return fs.kernelCache.retryDecision(ctx, header, func(d *grantDecision) bool {
		if !d.tracker.CanReplyToLookup(d.moment, attributes.FileID) {
			return false
		}
		// No revocation reaches an inode that does not exist yet, and its late caller could open it with O_PATH.
		if fs.nodes.get(attributes.FileID) != nil {
			out.SetAttrTimeout(fs.grantAttributes(d, attributes))
		}
		if attributes.IsDir() {
			out.SetEntryTimeout(d.grantEntry(header.NodeId, name, attributes.FileID))
		}
		return true
	})
}

func (fs *fileSystem) setGetAttrTimeout(ctx context.Context, header *fuse.InHeader, attributes *client.Attributes, out *fuse.AttrOut) error {
	return fs.kernelCache.retryDecision(ctx, header, func(d *grantDecision) bool {
		if !d.tracker.CanReplyToGetAttr(d.moment, header.NodeId, fs.isPrivateDirectory(attributes)) {
			return false
		}
		out.SetTimeout(fs.grantAttributes(d, attributes))
		return true
	})
}

// grantListedEntries fills the lookup of each entry that the kernel may cache. The kernel ignores the others.
func (fs *fileSystem) grantListedEntries(header *fuse.InHeader, entries []client.DirectoryEntry, lookups []*fuse.EntryOut) {
	fs.kernelCache.decideGrants(header, func(d *grantDecision) {
		if !d.tracker.PrepareEntryGrants(d.moment, d.request, header.NodeId) {
			return
		}
		for index, out := range lookups {
			name, attributes := entries[index].Name, &entries[index].Attributes
			// Only a LOOKUP keeps a replaced directory attached.
			knownID := fs.findDirectoryID(entryName{header.NodeId, name})
			if (knownID != 0 && knownID != attributes.FileID) || !d.tracker.CanReplyToLookup(d.moment, attributes.FileID) {
				continue
			}
			// The page can be older than the attributes that the kernel has, unless they are granted.
			if timeout := fs.grantAttributes(d, attributes); timeout > 0 {
				out.SetAttrTimeout(timeout)
				out.SetEntryTimeout(d.grantEntry(header.NodeId, name, attributes.FileID))
				fs.fillEntry(out, header, name, attributes)
			}
		}
	})
}
