package ds

import (
	"context"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// unsyncedWrite is a stable WRITE whose data is in the log, and whose reply awaits the sync.
type unsyncedWrite struct {
	server    *server
	request   *rpc.Request
	byteCount int
	startTime time.Time
}

var unsyncedWritePool = sync.Pool{New: func() any { return new(unsyncedWrite) }}

// tryWriteInline is the rpc.InlineHandler. It accepts a stable WRITE that succeeds without a
// wait. Every other case, errors and retransmissions included, is left to serveWrite.
func (c *nfsConnection) tryWriteInline(ctx context.Context, request *rpc.Request) bool {
	if _, isLinuxWriter := object.ParseFlushUser(request.Credential.UID); isLinuxWriter || request.Procedure != nfs3.ProcedureWrite {
		return false
	}
	var args nfs3.WriteArgs
	decoder := xdr.NewDecoder(request.Args)
	if args.CodeXDR(decoder); decoder.Err() != nil || args.Stability == nfs3.Unstable {
		return false
	}
	handle, err := c.verifyHandle(request, args.FileHandle, filehandle.AccessRead)
	if err != nil || handle.Access != filehandle.AccessReadWrite {
		return false
	}
	write := func() error { return c.store.TryWrite(handle.Object, convertToAccess(handle), args.Offset, args.Data) }
	if !c.writes.tryWrite(ctx, c.newWriteCall(request, handle), write) {
		return false
	}
	c.bytesWritten.Add(uint64(len(args.Data)))
	pending := unsyncedWritePool.Get().(*unsyncedWrite)
	*pending = unsyncedWrite{server: c.server, request: request, byteCount: len(args.Data), startTime: c.throttle.BeginClientIO()}
	request.ReleaseArguments()
	c.store.StartSync(pending)
	return true
}

// CompleteSync implements objectstore.SyncWaiter.
func (w *unsyncedWrite) CompleteSync(err error) {
	w.server.endClientIO(&w.server.latencies.write, w.startTime, &usage.Operation{Account: getAccount(w.request), BytesWritten: w.byteCount})
	w.server.sendWriteReply(w.request, w.byteCount, nfs3.FileSync, err)
	*w = unsyncedWrite{}
	unsyncedWritePool.Put(w)
}
