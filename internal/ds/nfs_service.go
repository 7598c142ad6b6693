package ds

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/eventloop"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// MaxTransferSize is the data length of the largest READ reply, in bytes. A WRITE of this length is accepted.
const MaxTransferSize = 1 << 20

const (
	// maxInFlightBytes limits the buffers of one connection.
	maxInFlightBytes = 32 << 20
	// maxRequestBytes limits the memory of the requests of all NFS connections.
	maxRequestBytes = 144 << 20
)

// nfsConnection serves the NFSv3 procedures that a flexible file client sends
// to a data server (RFC 8435 section 2.1). The signed filehandle is the only
// authorization: AUTH_SYS identities are ignored.
type nfsConnection struct {
	*server
	// transport is the socket, beneath any TLS.
	transport net.Conn
	// hostID is that of the client's certificate, or 0.
	hostID uint32
	serial uint64
	calls  *callSequence
}

func (s *server) serveNFSConnection(ctx context.Context, transport net.Conn, permit *connlimit.Permit, serial uint64) {
	if intercept := s.config.InterceptConnection; intercept != nil && intercept(ctx, transport, permit) {
		return
	}
	transport = eventloop.Adopt(transport)
	permit.ReplaceConnection(transport)
	connection := &nfsConnection{server: s, transport: transport, serial: serial, calls: new(callSequence)}
	if rpc.StartsWithTLSProbe(ctx, transport) {
		encrypted, err := rpc.AcceptTLS(ctx, transport, s.authority.NewServerConfig())
		if err != nil {
			s.config.Logger.Debug("NFS connection refused", "reason", err)
			return
		}
		transport, connection.hostID = encrypted, s.authority.GetPeer(encrypted.GetState()).Serial.GetHostID()
	}
	err := rpc.NewConn(transport, rpc.Config{
		Programs: []rpc.Program{{
			Number: nfs3.Program, Version: nfs3.Version, Handler: connection.dispatchCall, InlineHandler: connection.tryWriteInline,
		}},
		MaxInFlightBytes: maxInFlightBytes,
		Limiter:          permit,
		MemoryPool:       s.requestMemory,
		IsAuthentic:      connection.hasSignedHandle,
	}).Serve(ctx)
	s.config.Logger.Debug("NFS connection ended", "client", transport.RemoteAddr(), "reason", err)
}

func (c *nfsConnection) dispatchCall(ctx context.Context, request *rpc.Request) {
	if request.Procedure != nfs3.ProcedureWrite {
		c.calls.recordCall(request.XID)
	}
	switch request.Procedure {
	case nfs3.ProcedureRead:
		c.serveRead(ctx, request)
	case nfs3.ProcedureWrite:
		c.serveWrite(ctx, request)
	case nfs3.ProcedureWriteVector:
		c.serveWriteVector(ctx, request)
	case nfs3.ProcedureSeek:
		c.serveSeek(request)
	case nfs3.ProcedureCommit:
		c.serveCommit(ctx, request)
	default:
		request.Reject(rpc.ErrProcedureUnavailable)
	}
}

// rejectMalformed completes request if decoder failed. Handlers decode through
// concrete types instead of Request.Decode, which keeps arguments off the heap.
func rejectMalformed(request *rpc.Request, decoder *xdr.Codec) bool {
	if decoder.Err() != nil {
		request.Reject(rpc.ErrGarbageArgs)
	}
	return decoder.Err() != nil
}

func (c *nfsConnection) serveRead(ctx context.Context, request *rpc.Request) {
	var args nfs3.ReadArgs
	decoder := xdr.NewDecoder(request.Args)
	if args.CodeXDR(decoder); rejectMalformed(request, decoder) {
		return
	}
	var result nfs3.ReadResult
	handle, err := c.verifyHandle(request, args.FileHandle, filehandle.AccessPartial)
	if err == nil {
		buffer := request.AllocatePayload(int(min(args.Count, MaxTransferSize)))
		if buffer == nil {
			request.Drop()
			return
		}
		if result, err = c.readWithinSize(ctx, request, handle, args.Offset, buffer); c.mayBeIndirect(request, err) {
			result, err = c.passRead(ctx, request, handle, err, args.Offset, buffer)
		}
	}
	result.Status = convertToStatus(err)
	result.CodeXDR(request.BeginReply())
	request.SendReply()
}

func (c *nfsConnection) readObject(ctx context.Context, account usage.Account, handle filehandle.Handle, offset uint64, buffer []byte) (result nfs3.ReadResult, err error) {
	if handle.Access.IsReadOnly() && handle.Epoch < c.readWatermark.Load() {
		return result, fencing.ErrStale
	}
	operation := usage.Operation{Account: account}
	defer c.endClientIO(&c.latencies.read, c.throttle.BeginClientIO(), &operation)
	count, length, err := c.store.Read(handle.Object, convertToAccess(handle), offset, buffer)
	// info follows the read, so it covers every write and fence that the data shows.
	info, infoErr := c.store.GetInfo(handle.Object)
	needsZeros := err == nil && count < len(buffer) && offset+uint64(count) < handle.FileSize
	mayBeTruncated := count > 0 && c.truncates.MayBeTruncated(handle.Object, handle.Epoch, offset+uint64(count))
	if info.MinimumEpoch > handle.Epoch && (handle.Access == filehandle.AccessReadUnchanged || needsZeros || mayBeTruncated || errors.Is(err, fencing.ErrShort)) {
		// A fence may have truncated the object since handle was signed. The bytes that it then lacks
		// are neither a hole nor damage, and those that were written in their range may be uncommitted.
		err = fencing.ErrStale
	}
	if err := cmp.Or(err, infoErr, c.checkLease(ctx, handle, info.Status.WriteTime)); err != nil {
		return result, err
	}
	c.bytesRead.Add(uint64(count))
	operation.BytesRead = count
	length = max(length, handle.FileSize)
	result.Data = buffer[:min(uint64(len(buffer)), length-min(length, offset))]
	clear(result.Data[count:])
	result.EOF = offset+uint64(len(result.Data)) >= length
	result.SetLastWrite(info.Status.GetLastWrite())
	return result, nil
}

func (c *nfsConnection) serveWrite(ctx context.Context, request *rpc.Request) {
	var args nfs3.WriteArgs
	decoder := xdr.NewDecoder(request.Args)
	if args.CodeXDR(decoder); rejectMalformed(request, decoder) {
		return
	}
	c.writeAndReply(ctx, request, args.FileHandle, []nfs3.Extent{{Offset: args.Offset, Data: args.Data}}, args.Stability)
}

func (c *nfsConnection) serveWriteVector(ctx context.Context, request *rpc.Request) {
	var args nfs3.WriteVectorArgs
	decoder := xdr.NewDecoder(request.Args)
	if args.CodeXDR(decoder); !rejectMalformed(request, decoder) {
		c.writeAndReply(ctx, request, args.FileHandle, args.Extents, nfs3.FileSync)
	}
}

func (c *nfsConnection) writeAndReply(ctx context.Context, request *rpc.Request, encodedHandle nfs3.FileHandle, extents []nfs3.Extent, stability nfs3.Stability) {
	handle, err := c.verifyHandle(request, encodedHandle, filehandle.AccessRead)
	if err == nil {
		err = c.trackWrite(ctx, request, handle, extents, stability)
	} else {
		c.calls.recordCall(request.XID)
	}
	if errors.Is(err, errConnectionAbandoned) {
		request.Drop()
		return
	}
	if errors.Is(err, fencing.ErrFenced) {
		if info, err := c.store.GetInfo(handle.Object); err == nil {
			c.events.recordRefusedWrite(handle.Object, handle.Epoch, info)
		}
	}
	c.sendWriteReply(request, nfs3.CountBytes(extents), stability, err)
}

// trackWrite is writeObject with the records and the waits of a Linux host's flush.
func (c *nfsConnection) trackWrite(ctx context.Context, request *rpc.Request, handle filehandle.Handle, extents []nfs3.Extent, stability nfs3.Stability) error {
	if !isLinuxWriter(request) {
		return c.writeObject(ctx, request, handle, extents, stability)
	}
	c.awaitAnnouncedFence(ctx, handle)
	endOffset := getEndOffset(extents)
	c.flushes.recordWriteStart(handle, extents[0].Offset)
	err := c.flushes.beginWrite(request, handle, c.calls, c.store.GetInfo)
	if err == nil {
		err = c.admitWrite(ctx, request, handle, endOffset)
	}
	if err == nil {
		err = c.writeObject(ctx, request, handle, extents, stability)
	}
	if err == nil {
		c.flushes.recordExtents(handle, extents)
	}
	isDirect := !c.mayBeIndirect(request, err)
	if !isDirect {
		err = c.passWrite(ctx, request, handle, err, extents[0], stability)
	}
	// A WRITE that Linux will repeat counts as queued.
	if !errors.Is(err, nfs3.ErrJukebox) {
		c.calls.recordCall(request.XID)
	}
	if isDirect && err == nil && stability != nfs3.Unstable {
		key := flushKey{handle.Object, handle.Epoch}
		if err = c.flushes.trackRecordWait(key, endOffset, 0, func() error { return c.awaitFlushRecord(ctx, request, handle) }); err == nil {
			err = c.flushes.awaitQueuedWrites(ctx, key, endOffset)
		}
	}
	c.flushes.recordRanges(handle, extents, stability == nfs3.Unstable, err)
	return c.flushes.endWrite(request, handle, endOffset, stability == nfs3.Unstable, err)
}

func getEndOffset(extents []nfs3.Extent) (endOffset uint64) {
	for _, extent := range extents {
		endOffset = max(endOffset, extent.Offset+uint64(len(extent.Data)))
	}
	return endOffset
}

func (s *server) sendWriteReply(request *rpc.Request, byteCount int, stability nfs3.Stability, err error) {
	result := nfs3.WriteResult{Status: convertToStatus(err), Count: uint32(byteCount), Verifier: s.getVerifier()}
	if errors.Is(err, errWriteFailed) {
		result.Status = nfs3.OK
		result.Count = 0
	}
	if stability != nfs3.Unstable || errors.Is(err, errFirstWriteFailed) {
		result.Stability = nfs3.FileSync
		result.SetDurableSequence(s.signer.SignSequence(s.store.GetID(), s.boot, s.store.GetSequence()))
	}
	result.CodeXDR(request.BeginReply())
	request.SendReply()
}

func (c *nfsConnection) writeObject(ctx context.Context, request *rpc.Request, handle filehandle.Handle, extents []nfs3.Extent, stability nfs3.Stability) (err error) {
	operation := usage.Operation{Account: getAccount(request)}
	defer c.endClientIO(&c.latencies.write, c.throttle.BeginClientIO(), &operation)
	access, isDuplicate := convertToAccess(handle), false
	byteCount := nfs3.CountBytes(extents)
	if byteCount > 0 {
		isDuplicate, err = c.writes.filterWrite(ctx, c.newWriteCall(request, handle), func() error {
			for _, extent := range extents {
				if err := c.writeExtent(ctx, handle, extent); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if isDuplicate || byteCount == 0 {
		_, err = c.store.CheckAccess(handle.Object, access)
	} else if err == nil {
		c.bytesWritten.Add(uint64(byteCount))
		operation.BytesWritten = byteCount
	}
	if err != nil || stability == nfs3.Unstable {
		return err
	}
	return c.store.Sync()
}

func (c *nfsConnection) newWriteCall(request *rpc.Request, handle filehandle.Handle) writeCall {
	return writeCall{
		transport: c.transport, connectionSerial: c.serial, xid: request.XID, arguments: request.Args,
		object: handle.Object, isFromLinux: isLinuxWriter(request),
	}
}

func (c *nfsConnection) serveCommit(ctx context.Context, request *rpc.Request) {
	var args nfs3.CommitArgs
	decoder := xdr.NewDecoder(request.Args)
	if args.CodeXDR(decoder); rejectMalformed(request, decoder) {
		return
	}
	handle, err := c.verifyHandle(request, args.FileHandle, filehandle.AccessRead)
	verifier := c.getVerifier()
	if err == nil {
		if c.reportWriteBack(ctx, request, handle) {
			verifier[0]++
		}
		err = c.flushes.trackCommit(ctx, request, handle, func() error {
			err := c.commitObject(getAccount(request), handle)
			if c.mayBeIndirect(request, err) {
				err = c.passCommit(ctx, request, handle, err)
			}
			return err
		}, func() error { return c.awaitFlushRecord(ctx, request, handle) })
	}
	if errors.Is(err, errConnectionAbandoned) {
		request.Drop()
		return
	}
	result := nfs3.CommitResult{Status: convertToStatus(err), Verifier: verifier}
	result.CodeXDR(request.BeginReply())
	request.SendReply()
}

func (s *server) commitObject(account usage.Account, handle filehandle.Handle) error {
	defer s.endClientIO(&s.latencies.commit, s.throttle.BeginClientIO(), &usage.Operation{Account: account})
	return s.store.Commit(handle.Object, convertToAccess(handle))
}

// getVerifier returns the boot ID. Unstable writes are lost only with the run,
// because a failed sync ends it (RFC 1813 section 3.3.7).
func (s *server) getVerifier() (verifier nfs3.Verifier) {
	binary.BigEndian.PutUint64(verifier[:], uint64(s.boot))
	return verifier
}

// checkSignature accepts the filehandles that are bound to the connection's host, and those that are bound to none.
func (c *nfsConnection) checkSignature(encoded nfs3.FileHandle) (filehandle.Handle, error) {
	handle, err := c.signer.Verify(filehandle.BindToHost(c.store.GetID(), c.hostID), encoded)
	if err != nil && c.hostID != 0 {
		return c.signer.Verify(c.store.GetID(), encoded)
	}
	return handle, err
}

// hasSignedHandle reports whether the arguments of a call start with a filehandle that has a valid signature.
func (c *nfsConnection) hasSignedHandle(argumentPrefix []byte) bool {
	var encoded nfs3.FileHandle
	encoded.CodeXDR(xdr.NewDecoder(argumentPrefix))
	_, err := c.checkSignature(encoded)
	return err == nil
}

// verifyHandle accepts a filehandle of this run unless its access mode is refusedAccess.
// Only a filehandle with a valid signature authenticates the connection of request.
func (c *nfsConnection) verifyHandle(request *rpc.Request, encoded nfs3.FileHandle, refusedAccess filehandle.Access) (filehandle.Handle, error) {
	handle, err := c.checkSignature(encoded)
	if err == nil {
		request.Conn().MarkAuthenticated()
	}
	switch {
	case errors.Is(err, filehandle.ErrMalformed):
		return handle, nfs3.ErrBadHandle
	case err != nil || !filehandle.MatchesRun(handle.Boot, c.boot, c.store.GetSequence()) || !c.admission.isAdmitted():
		// The filehandle of a wiped disk's former store has a wrong signature too.
		return handle, nfs3.ErrStale
	case handle.Access == refusedAccess, handle.Access.IsReadOnly() && refusedAccess.IsReadOnly():
		return handle, nfs3.ErrAccess
	}
	return handle, nil
}

func convertToAccess(handle filehandle.Handle) fencing.Access {
	access := fencing.Access{Mode: fencing.Write, Epoch: handle.Epoch, MinimumLength: handle.MinimumLength}
	switch handle.Access {
	case filehandle.AccessRead, filehandle.AccessReadUnchanged:
		access.Mode = fencing.Read
	case filehandle.AccessIndirect:
		access.Mode = fencing.Indirect
	}
	return access
}

// convertToStatus never returns NFS3ERR_PERM, which Linux retries forever with the same layout.
func convertToStatus(err error) nfs3.Status {
	if err == nil {
		return nfs3.OK
	}
	if status, isStatus := errors.AsType[nfs3.Status](err); isStatus {
		return status
	}
	switch {
	case errors.Is(err, fencing.ErrFenced):
		return nfs3.ErrAccess
	case errors.Is(err, fencing.ErrStale):
		return nfs3.ErrStale
	case errors.Is(err, objectstore.ErrNoSpace):
		return nfs3.ErrNoSpc
	case errors.Is(err, objectstore.ErrTooLarge):
		return nfs3.ErrFBig
	default:
		return nfs3.ErrIO
	}
}
