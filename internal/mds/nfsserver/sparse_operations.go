package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// allocateRange extends the file, which charges its quota. It reserves no disk space, because a
// data server writes every block to a new location.
func (c *compound) allocateRange(args *nfs4.AllocateArgs) error {
	if _, isReplayed := c.takeReplayedResult(); isReplayed {
		return nil
	}
	file, err := c.authorizeIO(args.StateID, openstate.ShareWrite)
	switch {
	case err != nil:
		return err
	case args.Length == 0:
		return nfs4.ErrInval
	case args.Offset > object.MaxLength || args.Length > object.MaxLength-args.Offset:
		return nfs4.ErrFBig
	}
	var previousSize uint64
	endOffset := args.Offset + args.Length
	err = c.layouts.ExtendFile(c.ctx, c.client, file, endOffset, c.addReplayRecord, func(inode *namespace.Inode) error {
		previousSize = inode.Size
		// As on a local disk, the times and the set-ID bits change even if the size does not.
		return c.namespace.ApplyAttributes(c.credentials, inode, namespace.Attributes{IsTruncation: true, HasWriteOpen: true})
	})
	if err == nil && endOffset > previousSize && c.opens.GetOwnSize(c.client, file) >= previousSize {
		c.opens.SetOwnSize(c.client, file, endOffset)
	}
	return err
}

func (c *compound) seekContent(args *nfs4.SeekArgs) (*nfs4.SeekResult, error) {
	file, err := c.authorizeIO(args.StateID, openstate.ShareRead)
	if err != nil {
		return nil, err
	}
	// The end of the file is a hole, so the size must cover the writes that Linux has not committed.
	if _, err := c.layouts.RefreshAttributes(c.ctx, c.client, file); err != nil {
		return nil, err
	}
	return c.layouts.SeekContent(c.newIOContext(), file, args.Offset, args.SeeksHole)
}
