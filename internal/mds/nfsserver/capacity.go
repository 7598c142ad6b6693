package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

var capacityAttributes = nfs4.NewBitmap(
	nfs4.AttrSpaceAvailable, nfs4.AttrSpaceFree, nfs4.AttrSpaceTotal, nfs4.AttrFilesAvailable, nfs4.AttrFilesFree, nfs4.AttrFilesTotal)

// fillCapacity sets what df(1) shows for inode: the limits of its quota, or else those of the cluster.
func (c *compound) fillCapacity(attributes *nfs4.Attributes, inode *namespace.Inode) {
	c.view.IncludePendingChanges()
	attributes.SpaceTotal, attributes.SpaceFree = c.layouts.GetSpace()
	attributes.FilesTotal = fileCapacity
	attributes.FilesFree = fileCapacity - c.namespace.GetFileCount()
	quota := c.namespace.FindQuota(inode)
	applyLimit(&attributes.SpaceTotal, &attributes.SpaceFree, quota.Limit.Bytes, quota.Usage.Bytes)
	applyLimit(&attributes.FilesTotal, &attributes.FilesFree, quota.Limit.FileCount, quota.Usage.FileCount)
	attributes.SpaceAvailable = attributes.SpaceFree
	attributes.FilesAvailable = attributes.FilesFree
}

func applyLimit(total, free *uint64, limit, usage uint64) {
	if limit != 0 {
		*total = min(*total, limit)
		*free = min(*free, limit-min(limit, usage))
	}
}
