package nfsserver

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// checkCachedSize precedes a read layout or a READ. Linux fills a short read with zeros up to its cached size, and
// neither reply has attributes. After NFS4ERR_BAD_STATEID it opens the file again, gets the size, and repeats the request.
func (c *compound) checkCachedSize(file object.FileID, stateID nfs4.StateID) error {
	if !c.profile.Has(clientstate.CachesAttributes) || isLayoutStateID(stateID) || c.hasExecuted(nfs4.OpOpen) || !c.HasOutdatedSize(c.client, file) {
		return nil
	}
	if _, err := c.awaitCurrentSize(file); err != nil {
		return err
	}
	c.sizeRefreshes.RecordOtherRecovery(time.Now(), c.client)
	c.recordStateRecovery(c.client, c.layouts.RecordStateRecovery)
	if !c.opens.RequestReopen(c.client, file, stateID) {
		return nil
	}
	return nfs4.ErrBadStateID
}
