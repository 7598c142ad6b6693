package nfsserver

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// checkCachedSize precedes a read layout or the reply to a READ, for which file has had at most maxSize bytes.
// Linux fills a short read with zeros up to its cached size, and neither reply has attributes.
// After NFS4ERR_BAD_STATEID it opens the file again, gets the size, and repeats the request.
func (c *compound) checkCachedSize(file object.FileID, stateID nfs4.StateID, maxSize uint64) error {
	if !c.profile.Has(clientstate.CachesAttributes) || isLayoutStateID(stateID) || c.hasExecuted(nfs4.OpOpen) {
		return nil
	}
	inode, err := c.namespace.GetInode(file)
	if err != nil {
		return err
	}
	size := min(inode.Size, maxSize)
	status := c.opens.ExamineCachedSize(c.client, file, stateID, size, inode.WasShortened)
	if status.HasEndedReopens {
		c.sizeRefreshes.EndRecovery(time.Now(), c.client, file, c.sequence.HighestSlotID)
	}
	if !status.MayBeTooLarge {
		return nil
	}
	if _, err := c.awaitCurrentSize(file); err != nil {
		return err
	}
	if !c.sizeRefreshes.AdmitRecovery(time.Now(), c.client, file) {
		return errRetryAtOnce
	}
	c.recordStateRecovery(c.client, c.layouts.RecordStateRecovery)
	c.protectKilledWrites(c.client)
	if !c.opens.RequestReopen(c.client, file, stateID) {
		return nil
	}
	return nfs4.ErrBadStateID
}
