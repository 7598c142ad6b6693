package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// recordAccess precedes the reads of file.
func (c *compound) recordAccess(file object.FileID) error {
	if c.rpcRequest.Credential.Flags&rpc.KeepsAccessTime != 0 {
		return nil
	}
	return c.namespace.RecordAccess(file)
}
