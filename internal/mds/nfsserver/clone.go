package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// cloneFile supports only a whole source and an empty target. It refuses other ranges
// with NFS4ERR_INVAL, because Linux sends no further CLONE after NFS4ERR_NOTSUPP.
func (c *compound) cloneFile(args *nfs4.CloneArgs) error {
	if _, isReplayed := c.takeReplayedResult(); isReplayed {
		return nil
	}
	c.current, c.saved = c.saved, c.current
	source, err := c.authorizeIO(args.SourceStateID, openstate.ShareRead)
	c.current, c.saved = c.saved, c.current
	if err != nil {
		return err
	}
	target, err := c.authorizeIO(args.TargetStateID, openstate.ShareWrite)
	switch {
	case err != nil:
		return err
	case source == target || args.SourceOffset != 0 || args.TargetOffset != 0:
		return nfs4.ErrInval
	}
	if _, err := c.layouts.RefreshAttributes(c.ctx, c.client, source); err != nil {
		return err
	}
	if err := c.recordAccess(source); err != nil {
		return err
	}
	return c.layouts.CopyFile(c.ctx, c.client, source, target, c.addReplayRecord, func(inode *namespace.Inode, size uint64) error {
		if args.Count != 0 && args.Count != size {
			return nfs4.ErrInval
		}
		return c.namespace.ApplyAttributes(c.credentials, inode, namespace.Attributes{IsTruncation: true, HasWriteOpen: true})
	})
}
