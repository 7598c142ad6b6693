package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// recordAccess precedes the reads of file.
func (c *compound) recordAccess(file object.FileID) error {
	if c.keepsAccessTime() {
		return nil
	}
	return c.namespace.RecordAccess(file)
}

func (c *compound) keepsAccessTime() bool {
	return c.rpcRequest.Credential.Flags&rpc.KeepsAccessTime != 0
}

// getReadStartTime returns openstate.OpenRequest.ReadStartTime. A reclaimed open for writing has none, because it may belong to a copy that has already set the atime.
func (o *opening) getReadStartTime() int64 {
	if o.keepsAccessTime() || o.request.Access&openstate.ShareRead == 0 || o.request.IsReclaim && o.request.Access&openstate.ShareWrite != 0 {
		return 0
	}
	return o.namespace.ReadClock().UnixNano()
}
