package nfsserver

import (
	"encoding/binary"
	"math"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// hidesExecutions reports whether any read of the client can be that of a program. The Go client marks those opens.
func (c *compound) hidesExecutions() bool { return c.profile != clientstate.NativeProfile }

// checkDataPermission with mayExecute accepts execute permission for read-only access, because a client
// has to read a program to run it (RFC 8881 section 6.2.1.3.1).
func checkDataPermission(credentials namespace.Credentials, inode *namespace.Inode, access openstate.Share, mayExecute bool) error {
	var required namespace.Permission
	if access&openstate.ShareRead != 0 {
		required |= namespace.PermissionRead
	}
	if access&openstate.ShareWrite != 0 {
		required |= namespace.PermissionWrite
	}
	err := credentials.CheckPermission(inode, required)
	if err != nil && mayExecute && access == openstate.ShareRead {
		return credentials.CheckPermission(inode, namespace.PermissionExecute)
	}
	return err
}

// authorizeIO returns the current file if stateID permits I/O in mode access.
func (c *compound) authorizeIO(stateID nfs4.StateID, access openstate.Share) (object.FileID, error) {
	inode, err := c.getCurrentRegularFile()
	if err != nil {
		return 0, err
	}
	c.limitRelayMemory(inode.ID)
	hasOpen, err := c.checkDataStateID(inode.ID, stateID, access)
	if err == nil && !hasOpen {
		err = checkDataPermission(c.credentials, &inode, access, c.hidesExecutions())
	}
	return inode.ID, err
}

// HasWriteOpen reports whether client has file open for writing.
func (s *Server) HasWriteOpen(client clientstate.Key, file object.FileID) bool {
	return s.opens.GetAccess(client, file)&openstate.ShareWrite != 0
}

func (c *compound) readData(args *nfs4.ReadArgs) (*nfs4.ReadResult, error) {
	file, err := c.authorizeIO(args.StateID, openstate.ShareRead)
	if err != nil {
		return nil, err
	}
	// A relayed host gets no layouts, so only this covers its files that stay open for days.
	if err := c.recordAccess(file); err != nil {
		return nil, err
	}
	if args.Offset >= object.MaxLength {
		return &nfs4.ReadResult{EOF: true}, nil
	}
	buffer := c.allocateReadBuffer(int(min(args.Count, maxIOSize)))
	if buffer == nil {
		return nil, nfs4.ErrDelay
	}
	data, eof, err := c.layouts.Read(c.newIOContext(), c.client, file, args.Offset, buffer)
	if err != nil {
		return nil, err
	}
	// The check follows the read, which can have waited for a truncate. The file can also have grown again since.
	maxSize := object.MaxLength
	if eof {
		maxSize = args.Offset + uint64(len(data))
	}
	if err := c.checkCachedSize(file, args.StateID, maxSize); err != nil {
		return nil, err
	}
	return &nfs4.ReadResult{EOF: eof, Data: data}, nil
}

// allocateReadBuffer waits for the memory of a READ, and returns nil if the connection ends first. A request
// has one pooled payload. The size limit of the reply bounds the buffers of its further READs.
func (c *compound) allocateReadBuffer(length int) []byte {
	if c.hasExecuted(nfs4.OpRead) {
		return make([]byte, length)
	}
	return c.rpcRequest.AllocatePayload(length)
}

// getWriteVerifier differs between server instances (RFC 8881 section 18.32.3), except for Linux. No restart loses
// a write that has been answered, and after a change Linux would make the pages dirty again and still return from close.
func (c *compound) getWriteVerifier() (verifier nfs4.Verifier) {
	if !c.profile.Has(clientstate.FlushesPageCache) {
		binary.BigEndian.PutUint64(verifier[:], c.leader.Term())
	}
	return verifier
}

// authorizeWrite is authorizeIO for a WRITE. Layouts.RelayWrite checks a layout stateid.
func (c *compound) authorizeWrite(stateID nfs4.StateID) (object.FileID, error) {
	if !isLayoutStateID(stateID) {
		return c.authorizeIO(stateID, openstate.ShareWrite)
	}
	inode, err := c.getCurrentRegularFile()
	if err != nil || inode.Mode&(namespace.ModeSetUID|namespace.ModeSetGID) == 0 {
		return inode.ID, err
	}
	// The layout may have nfs4.FlexFilesCommitOnly, whose grant keeps those bits.
	if c.opens.GetAccess(c.client, inode.ID)&openstate.ShareWrite == 0 {
		return inode.ID, nfs4.ErrOpenMode
	}
	return inode.ID, c.clearSetIDBitsForLayout(inode.ID, inode.GID)
}

// writeData always stores the data durably.
func (c *compound) writeData(args *nfs4.WriteArgs) (*nfs4.WriteResult, error) {
	file, err := c.authorizeWrite(args.StateID)
	if err != nil {
		return nil, err
	}
	data := args.Data[:min(len(args.Data), maxIOSize)]
	result := &nfs4.WriteResult{Count: uint32(len(data)), Stability: nfs4.FileSync, Verifier: c.getWriteVerifier()}
	if len(data) == 0 {
		return result, nil
	}
	if args.Offset > object.MaxLength-uint64(len(data)) {
		return nil, nfs4.ErrFBig
	}
	if isLayoutStateID(args.StateID) {
		return result, c.layouts.RelayWrite(c.newIOContext(), c.client, file, args.StateID, args.Offset, data)
	}
	if err := c.namespace.ClearSetIDBits(c.credentials, file); err != nil {
		return nil, err
	}
	write := c.layouts.Write
	if args.Stability == nfs4.Unstable && c.profile.Has(clientstate.FlushesPageCache) {
		result.Stability = nfs4.Unstable // The COMMIT then tells the end of the flush.
		write = c.layouts.WriteUnstable
		defer c.layouts.TrackBacklog(c.client, c.sequence.HighestSlotID)()
	}
	return result, c.trackOwnWrite(file, func() error { return write(c.newIOContext(), c.client, file, args.Offset, data) })
}

// commitData has nothing to flush, because writeData leaves nothing unstable.
func (c *compound) commitData(args *nfs4.CommitArgs) (*nfs4.CommitResult, error) {
	inode, err := c.getCurrentRegularFile()
	if err != nil {
		return nil, err
	}
	if args.Offset > math.MaxUint64-uint64(args.Count) {
		return nil, nfs4.ErrInval
	}
	return &nfs4.CommitResult{Verifier: c.getWriteVerifier()}, c.layouts.CommitWrites(c.client, inode.ID)
}
