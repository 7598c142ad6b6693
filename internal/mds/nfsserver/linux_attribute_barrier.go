package nfsserver

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/attributebarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// admitBarrierOperation precedes each operation. If args would make a Linux host discard a size, it refuses
// the operation during a size refresh, and otherwise delays it for the repetition of a refused GETATTR.
func (c *compound) admitBarrierOperation(args nfs4.Args) error {
	if !c.profile.Has(clientstate.CachesAttributes) || c.finishBarrierOperation != nil {
		return nil
	}
	files := c.listBarrierFiles(args)
	var keys []attributebarrier.Key
	for _, file := range files {
		if !c.sizeRefreshes.AdmitBarrierOperation(time.Now(), c.client, file) {
			return errRetryAtOnce
		}
		keys = append(keys, attributebarrier.Key{Client: c.client, File: file})
	}
	if c.mayCloseTemporaryLink(args) {
		keys = append(keys, attributebarrier.Key{Client: c.client, File: c.current.file})
	}
	if len(keys) == 0 {
		return nil
	}
	finish := c.attributeBarriers.BeginOperation(keys...)
	c.finishBarrierOperation = func() {
		finish()
		for _, file := range files {
			c.sizeRefreshes.RecordBarrierOperation(time.Now(), c.client, file)
		}
	}
	return nil
}

// mayCloseTemporaryLink reports whether args may release a silly-renamed link. Linux sets that barrier before it sends the REMOVE.
func (c *compound) mayCloseTemporaryLink(args nfs4.Args) bool {
	switch args.(type) {
	case *nfs4.CloseArgs, *nfs4.OpenDowngradeArgs:
		inode, err := c.namespace.GetInode(c.current.file)
		return err == nil && mayHaveTemporaryLink(&inode)
	}
	return false
}

// mayHaveTemporaryLink reports whether inode has lost a name, and has a link for an appender besides a possible temporary one.
func mayHaveTemporaryLink(inode *namespace.Inode) bool {
	return inode.LinkCount > 1 && inode.NameRemovalCount > 0
}

// mayReadSizeUnderOtherLock reports whether the compound is a lone GETATTR for the size
// of file, from a Linux host that has it open and holds a lock of another file.
func (c *compound) mayReadSizeUnderOtherLock(file object.FileID, mask nfs4.Bitmap) bool {
	const operationCount = 3 // SEQUENCE, PUTFH, GETATTR
	return len(c.operations) == operationCount && mask.Has(nfs4.AttrSize) && c.profile.Has(clientstate.CachesAttributes) &&
		c.opens.CountLocks(c.client) > 0 && c.opens.IsOpenBesideOtherLock(c.client, file)
}

// executeOrderedGetAttr is executeGetAttr, but refuses a result that an attribute barrier may withhold from the holder of such a lock.
func (c *compound) executeOrderedGetAttr(args *nfs4.GetAttrArgs) (*nfs4.GetAttrResult, error) {
	file, err := c.getCurrentFile()
	if err != nil || !c.mayReadSizeUnderOtherLock(file, args.Mask) {
		return c.executeGetAttr(args)
	}
	barrier, release := c.attributeBarriers.AcquireBarrier(attributebarrier.Key{Client: c.client, File: file})
	defer release()
	result, err := c.executeGetAttr(args)
	if err == nil && !c.attributeBarriers.AdmitGetAttr(barrier, c.startTime) {
		// After NFS4ERR_DELAY, Linux would double its backoff until each retry follows the end of the wait for it.
		time.Sleep(attributebarrier.RefusalDelay)
		return nil, errRetryAtOnce
	}
	return result, err
}

// listBarrierFiles returns the files on which args makes Linux set an attribute barrier.
func (c *compound) listBarrierFiles(args nfs4.Args) (files []object.FileID) {
	var locations []namespace.Location
	switch args := args.(type) {
	case *nfs4.SetXattrArgs, *nfs4.RemoveXattrArgs:
		return []object.FileID{c.current.file}
	case *nfs4.RenameArgs:
		locations = []namespace.Location{{Directory: c.saved.file, Name: args.OldName}, {Directory: c.current.file, Name: args.NewName}}
	case *nfs4.RemoveArgs:
		locations = []namespace.Location{{Directory: c.current.file, Name: args.Name}}
	}
	for _, location := range locations {
		if location.Directory == 0 {
			return nil
		}
		if inode, err := c.namespace.Lookup(c.credentials, location.Directory, location.Name); err == nil {
			files = append(files, inode.ID)
		}
	}
	return files
}
