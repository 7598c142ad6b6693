package nfsserver

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/session"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// HasOtherWriteOpen reports whether a client other than client has file open for writing.
func (s *Server) HasOtherWriteOpen(client clientstate.Key, file object.FileID) bool {
	return len(s.opens.ListOtherWriters(client, file)) > 0
}

// HasMappableOpen reports whether client may have a shared, writable mapping of file.
func (s *Server) HasMappableOpen(client clientstate.Key, file object.FileID) bool {
	return s.opens.HasMappableOpen(client, file)
}

// MayHaveSkippedFlush reports whether a recent recovery of client can have left a dirty page of file.
func (s *Server) MayHaveSkippedFlush(client clientstate.Key, file object.FileID) bool {
	return s.opens.MayHaveSkippedFlush(client, file)
}

// HasHandedOverLocks reports whether client has released its locks of file before endTime, and another client holds one now.
func (s *Server) HasHandedOverLocks(client clientstate.Key, file object.FileID, endTime time.Time) bool {
	return s.opens.HasHandedOverLocks(client, file, endTime)
}

// HasOutdatedSize reports whether client may have cached a larger size of file from before a truncate.
func (s *Server) HasOutdatedSize(client clientstate.Key, file object.FileID) bool {
	inode, err := s.namespace.GetInode(file)
	return err == nil && s.opens.HasOutdatedSize(client, file, inode.Size)
}

// GetOwnSize is that of openstate.Table.
func (s *Server) GetOwnSize(client clientstate.Key, file object.FileID) uint64 {
	return s.opens.GetOwnSize(client, file)
}

// SetOwnSize is that of openstate.Table.
func (s *Server) SetOwnSize(client clientstate.Key, file object.FileID, size uint64) {
	s.opens.SetOwnSize(client, file, size)
}

// recordStateRecovery follows any event that runs the state manager of a Linux host, during which an exiting process skips its flush.
func (c *compound) recordStateRecovery(client clientstate.Key, recordFile func(clientstate.Key, object.FileID)) {
	if c.sessions.GetProfile(client).Has(clientstate.FlushesPageCache) && c.sessions.GetDataPath(client) != clientstate.PathRelayed {
		for _, file := range c.opens.ListWriteOpens(client) {
			if c.mayKeepDirtyPages(client, file) {
				recordFile(client, file)
			}
		}
	}
}

// mayKeepDirtyPages reports whether a Linux host that has file open for writing can have dirty pages of it between two calls.
func (c *compound) mayKeepDirtyPages(client clientstate.Key, file object.FileID) bool {
	return c.opens.MayUseLayouts(client, file) && (c.sessions.GetDataPath(client) != clientstate.PathDirect || c.opens.HasMappableOpen(client, file))
}

// recordLostFlush reports whether a compound that is rejected with NFS4ERR_BADSESSION is one that
// a Linux host's flush needs, and passes that on. An exiting process gives up its flush then.
func (c *compound) recordLostFlush() bool {
	client := session.GetSessionOwner(c.sequence.SessionID)
	if c.peer.access.IsReadOnly || !c.sessions.GetProfile(client).Has(clientstate.FlushesPageCache) || len(c.operations) < 2 {
		return false
	}
	if args, isDeviceQuery := c.operations[1].args.(*nfs4.GetDeviceInfoArgs); isDeviceQuery && c.awaitFiles() == nil {
		c.layouts.RecordRefusedDevice(client, args.DeviceID)
		return true
	}
	file, isFlush := c.findFlushedFile()
	if isFlush {
		c.layouts.RecordRefusedFlush(client, file)
	}
	return isFlush
}

// findFlushedFile returns the file of a compound that only asks for a write layout.
func (c *compound) findFlushedFile() (file object.FileID, isFlush bool) {
	if len(c.operations) != 3 {
		return 0, false
	}
	first, isPutFH := c.operations[1].args.(*nfs4.PutFHArgs)
	args, isLayoutGet := c.operations[2].args.(*nfs4.LayoutGetArgs)
	if !isPutFH || !isLayoutGet || args.IOMode != nfs4.IOModeReadWrite {
		return 0, false
	}
	file, err := c.namespace.Handles.Decode(first.FileHandle)
	return file, err == nil && c.awaitFiles() == nil
}

// divertLostFlush answers a Linux host's flush of a contended or newly created file on a lost session, and reports whether it did.
// The host then sends WRITEs, which it repeats after its reclaim, and for which even an exiting process waits.
// A mark would be no substitute: the write-backs of two marked hosts have no right order.
func (c *compound) divertLostFlush() bool {
	client := session.GetSessionOwner(c.sequence.SessionID)
	if !c.sessions.GetProfile(client).Has(clientstate.FlushesPageCache) || !c.sessions.IsInGrace(client) {
		return false
	}
	if file, isFlush := c.findFlushedFile(); !isFlush || !c.layouts.CanDivertLostFlush(client, file) {
		return false
	}
	c.acceptLostSequence()
	c.reply.AppendResult(nfs4.OpPutFH, nfs4.OK, nil)
	c.reply.AppendResult(nfs4.OpLayoutGet, nfs4.ErrLayoutUnavailable, nil)
	return true
}

// recallInheritedLayouts precedes the NFS4ERR_BADSESSION that starts a reclaim. Its results are those of Layouts.RecallInheritedLayouts.
func (c *compound) recallInheritedLayouts() (hasRecalled, needsRetry bool) {
	client := session.GetSessionOwner(c.sequence.SessionID)
	if !c.sessions.GetProfile(client).Has(clientstate.FlushesPageCache) || !c.sessions.IsInGrace(client) || c.awaitFiles() != nil {
		return false, false
	}
	return c.layouts.RecallInheritedLayouts(client, *c.sequence, session.NewLostBackchannel(c.connection, c.sequence.SessionID, c.minorVersion).RecallLayout)
}

// delayLostRequest makes Linux repeat a request for a file on its lost session, and reports whether it did.
// After NFS4ERR_DELAY for the SEQUENCE itself, Linux would keep the connection.
func (c *compound) delayLostRequest() bool {
	if len(c.operations) < 2 || c.operations[1].opcode != nfs4.OpPutFH {
		return false
	}
	c.sessions.RecordReplyDelay(session.GetSessionOwner(c.sequence.SessionID)) // The grace period must outlast the backoff.
	c.acceptLostSequence()
	c.reply.AppendResult(nfs4.OpPutFH, nfs4.ErrDelay, nil)
	return true
}
