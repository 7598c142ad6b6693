package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/session"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// HasOtherWriteOpen reports whether a client other than client has file open for writing.
func (s *Server) HasOtherWriteOpen(client clientstate.Key, file object.FileID) bool {
	return len(s.opens.ListOtherWriters(client, file)) > 0
}

// HasOutdatedSize reports whether client may have cached a larger size of file from before a truncate.
func (s *Server) HasOutdatedSize(client clientstate.Key, file object.FileID) bool {
	inode, err := s.namespace.GetInode(file)
	return err == nil && s.opens.HasOutdatedSize(client, file, inode.Size)
}

// recordStateRecovery follows any event that runs the state manager of a Linux host, during which an exiting process skips its flush.
func (c *compound) recordStateRecovery(client clientstate.Key, recordFile func(clientstate.Key, object.FileID)) {
	if c.sessions.IsLinuxClient(client) {
		for _, file := range c.opens.ListWriteOpens(client) {
			recordFile(client, file)
		}
	}
}

// recordLostFlush reports whether a compound that is rejected with NFS4ERR_BADSESSION is one that
// a Linux host's flush needs, and passes that on. An exiting process gives up its flush then.
func (c *compound) recordLostFlush() bool {
	client := session.GetSessionOwner(c.sequence.SessionID)
	if c.peer.access.IsReadOnly || !c.sessions.IsLinuxClient(client) || len(c.operations) < 2 {
		return false
	}
	switch first := c.operations[1].args.(type) {
	case *nfs4.GetDeviceInfoArgs:
		if c.awaitFiles() == nil {
			c.layouts.RecordRefusedDevice(client, first.DeviceID)
			return true
		}
	case *nfs4.PutFHArgs:
		args, isLayoutGet := c.operations[len(c.operations)-1].args.(*nfs4.LayoutGetArgs)
		file, err := c.namespace.Handles.Decode(first.FileHandle)
		if isLayoutGet && args.IOMode == nfs4.IOModeReadWrite && !c.isOpenWithGrant() && err == nil && c.awaitFiles() == nil {
			c.layouts.RecordRefusedFlush(client, file)
			return true
		}
	}
	return false
}

// recallInheritedLayouts precedes the NFS4ERR_BADSESSION that starts a reclaim, and reports whether it has recalled a layout.
func (c *compound) recallInheritedLayouts() bool {
	client := session.GetSessionOwner(c.sequence.SessionID)
	if !c.sessions.IsLinuxClient(client) || !c.sessions.IsInGrace(client) || c.awaitFiles() != nil {
		return false
	}
	return c.layouts.RecallInheritedLayouts(client, session.NewLostBackchannel(c.connection, c.sequence.SessionID, c.minorVersion).RecallLayout)
}
