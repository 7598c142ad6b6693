package nfsserver

import (
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// Once its pages are clean, Linux replaces its size of a file with that in a reply, even if it has
// written further without a LAYOUTCOMMIT. Its next append then overwrites saved data. Most replies
// get a current size from Layouts.RefreshAttributes, and the following ones get none.

// isSizeTrustedByLinux reports whether Linux would apply the size from the current GETATTR even after
// an append that ends while the reply is in transit. It recognizes other replies as outdated then.
func (c *compound) isSizeTrustedByLinux(inode *namespace.Inode) bool {
	return c.isCachedByLinux(inode) && (c.hasExecuted(nfs4.OpLayoutCommit) || c.hasExecuted(nfs4.OpSetXattr))
}

// selectEntryAttributes omits a size that may lack a Linux host's own writes from a directory entry.
// A refresh would make the listing wait for a data server for each such file.
// It omits the filehandle too, so that Linux ignores the other attributes. They would restart the timeout of its cached size.
func (c *compound) selectEntryAttributes(mask nfs4.Bitmap, inode *namespace.Inode) nfs4.Bitmap {
	if mask.Has(nfs4.AttrSize) && c.isCachedByLinux(inode) && c.layouts.HasUnfinishedWrites(inode.ID) {
		return mask.Subtract(contentAttributes).Subtract(nfs4.NewBitmap(nfs4.AttrFileHandle))
	}
	return mask
}

// maxEntryRefreshCount limits the concurrent calls of refreshEntries and limitEntrySizes.
const maxEntryRefreshCount = 64

// refreshEntries makes the sizes and times in a listing for a client other than Linux cover the writes that Linux hosts have synced.
// One file must not delay the others' names, so it keeps its recorded size while no mirror can tell.
func (c *compound) refreshEntries(entries []namespace.EntryWithInode) {
	if c.profile.Has(clientstate.CachesAttributes) {
		return
	}
	var refreshes errgroup.Group
	refreshes.SetLimit(maxEntryRefreshCount)
	for index := range entries {
		if inode := &entries[index].Inode; inode.Type == namespace.TypeRegular && c.layouts.HasUnfinishedWrites(inode.ID) {
			refreshes.Go(func() error {
				inode.Size = max(inode.Size, c.layouts.QuerySyncedSize(c.ctx, inode.ID))
				if refreshed, err := c.namespace.GetInode(inode.ID); err == nil {
					inode.ModifyTime, inode.ChangeTime = refreshed.ModifyTime, refreshed.ChangeTime
				}
				return nil
			})
		}
	}
	_ = refreshes.Wait() // No call returns an error.
}

// limitEntrySizes applies Layouts.LimitSize to a listing.
func (c *compound) limitEntrySizes(entries []namespace.EntryWithInode) {
	var waits errgroup.Group
	waits.SetLimit(maxEntryRefreshCount)
	for index := range entries {
		switch inode := &entries[index].Inode; {
		case inode.Type != namespace.TypeRegular:
		case c.layouts.HasUnfinishedWrites(inode.ID):
			waits.Go(func() error {
				inode.Size = c.layouts.LimitSize(c.client, inode.ID, inode.Size)
				return nil
			})
		default:
			inode.Size = c.layouts.LimitSize(c.client, inode.ID, inode.Size)
		}
	}
	_ = waits.Wait() // No call returns an error.
}
