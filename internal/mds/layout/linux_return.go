package layout

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// Linux can go on using a layout after a LAYOUTRETURN in two cases. If the server ended the layout, it would
// refuse the layout commits of later writes, and could neither recall the layout nor see an interrupted flush.
//
//   - A LAYOUTGET has overtaken the return. After NFS4ERR_OLD_STATEID, Linux repeats the return
//     with the next seqid, even while it has yet to read the reply to that LAYOUTGET.
//   - Two mounts of the host have the layout, and each returns it for itself.
//
// Such a layout stays on record until a later return or the answer to a recall ends it.

// mayOutliveReturn reports whether a Linux host may still use layout after the return with args.
func mayOutliveReturn(layout *filestate.Layout, args *nfs4.LayoutReturnArgs) bool {
	return layout.PrecedesGrant(args.StateID.Sequence) || layout.MayBeShared
}

// getRetainedStateID returns the stateid for the reply to a return for which mayOutliveReturn is true.
// It is nil if the mount can forget the layout, so that the next recall reaches the other mount.
func getRetainedStateID(layout *filestate.Layout, args *nfs4.LayoutReturnArgs) *nfs4.StateID {
	if layout.PrecedesGrant(args.StateID.Sequence) || args.IOMode == nfs4.IOModeRead && layout.HasWrite {
		return new(makeStateID(layout))
	}
	return nil
}

// recordReturnedLayout follows a Linux host's return of the layout with id, which can overtake a LAYOUTGET. NFS4ERR_BAD_STATEID
// for that request would run the host's state manager, during which exiting processes skip their flushes.
func (c *clientState) recordReturnedLayout(id uint64) {
	c.returnedLayouts.Store(id, nil)
	time.AfterFunc(holdTimeout, func() { c.returnedLayouts.Delete(id) })
}
