package ds

import (
	"context"
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// maxIndirectBytes limits the data of the calls that wait for the MDS, whose own
// reads and writes for those calls need the rest of maxRequestBytes.
const maxIndirectBytes = maxRequestBytes / 2

// indirectSlotCount limits the calls of one layout at the MDS, which executes one write of a file at a time.
const indirectSlotCount = 4

const (
	// announcedFenceTimeout limits the wait for a fence, which the MDS omits if another mirror was in a flush.
	announcedFenceTimeout = 500 * time.Millisecond
	fencePollInterval     = 5 * time.Millisecond
	// Twice indirectQueueTimeout plus mdsOutageTimeout is below the timeout of Linux for a call to a data server.
	indirectQueueTimeout = 10 * time.Second
	mdsOutageTimeout     = 35 * time.Second
	mdsRetryDelay        = 200 * time.Millisecond
)

// awaitAnnouncedFence precedes a Linux host's WRITE; see control.FlushQuery.AnnouncesFence.
func (s *server) awaitAnnouncedFence(ctx context.Context, handle filehandle.Handle) {
	for deadline := s.getFenceDeadline(handle); time.Now().Before(deadline); {
		if _, err := s.store.CheckAccess(handle.Object, convertToAccess(handle)); err != nil || !contexttime.Sleep(ctx, fencePollInterval) {
			return
		}
	}
}

func (s *server) getFenceDeadline(handle filehandle.Handle) (deadline time.Time) {
	s.flushes.updateFlush(flushKey{handle.Object, handle.Epoch}, func(f *flush) { deadline = f.fenceDeadline })
	return deadline
}

func (s *server) getIndirectSlots(handle filehandle.Handle) (slots chan struct{}) {
	s.flushes.updateFlush(flushKey{handle.Object, handle.Epoch}, func(f *flush) {
		if f.indirectSlots == nil {
			f.indirectSlots = make(chan struct{}, indirectSlotCount)
		}
		slots = f.indirectSlots
	})
	return slots
}

func (s *server) isAnnouncedAsIndirect(handle filehandle.Handle) bool {
	return handle.Access == filehandle.AccessIndirect || !s.getFenceDeadline(handle).IsZero()
}

// mayBeIndirect reports whether err, the local result of request, refuses the epoch of a Linux host's write layout.
func (s *server) mayBeIndirect(request *rpc.Request, err error) bool {
	isEpochRefused := errors.Is(err, fencing.ErrFenced) || errors.Is(err, fencing.ErrStale)
	return isEpochRefused && isLinuxWriter(request) && request.Procedure != nfs3.ProcedureWriteVector && s.config.ExecuteIndirectCall != nil
}

// passToMDS returns the result of call for the host. That is refusal unless the MDS knows the layout as indirect.
func (s *server) passToMDS(ctx context.Context, request *rpc.Request, handle filehandle.Handle, refusal error, call object.IndirectCall) (object.IndirectResult, error) {
	byteCount := int64(len(request.Args)) + int64(call.ReadCount)
	defer s.flushes.indirectBytes.Add(-byteCount)
	if s.flushes.indirectBytes.Add(byteCount) > maxIndirectBytes {
		return object.IndirectResult{}, nfs3.ErrJukebox
	}
	slots := s.getIndirectSlots(handle)
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	case <-time.After(indirectQueueTimeout):
		return object.IndirectResult{}, nfs3.ErrJukebox
	case <-ctx.Done():
		return object.IndirectResult{}, errConnectionAbandoned
	}
	call.File = handle.Object.File
	call.Epoch = handle.Epoch
	call.ID.Store = s.store.GetID()
	call.ID.XID = request.XID
	call.Account = uint32(getAccount(request))
	result, err := s.config.ExecuteIndirectCall(ctx, call)
	outlastsOutage := call.Procedure == object.IndirectReserve || s.isAnnouncedAsIndirect(handle)
	// A reclaim cancels a call that waits for its retry, but not one that is in progress.
	for deadline := time.Now().Add(mdsOutageTimeout); err != nil && outlastsOutage && contexttime.Sleep(ctx, mdsRetryDelay); {
		if time.Now().After(deadline) {
			return result, nfs3.ErrJukebox
		}
		result, err = s.config.ExecuteIndirectCall(ctx, call)
	}
	switch {
	case ctx.Err() != nil:
		return result, errConnectionAbandoned
	case err != nil:
		s.config.Logger.Debug("cannot pass a call to the metadata server", "file", call.File, "error", err)
	case result.Outcome == object.IndirectDone:
		return result, nil
	case result.Outcome == object.IndirectDelayed:
		return result, nfs3.ErrJukebox
	case result.Outcome == object.IndirectFailed:
		return result, errWriteFailed
	}
	return result, refusal
}

func (s *server) passRead(ctx context.Context, request *rpc.Request, handle filehandle.Handle, refusal error, offset uint64, buffer []byte) (nfs3.ReadResult, error) {
	call := object.IndirectCall{Procedure: object.IndirectRead, ID: object.IndirectCallID{Offset: offset}, ReadCount: uint32(len(buffer))}
	result, err := s.passToMDS(ctx, request, handle, refusal, call)
	return nfs3.ReadResult{Data: buffer[:copy(buffer, result.Data)], EOF: result.EOF}, err
}

func (s *server) passWrite(ctx context.Context, request *rpc.Request, handle filehandle.Handle, refusal error, extent nfs3.Extent, stability nfs3.Stability) error {
	_, err := s.passToMDS(ctx, request, handle, refusal, object.IndirectCall{
		Procedure: object.IndirectWrite, ID: object.IndirectCallID{Offset: extent.Offset}, IsUnstable: stability == nfs3.Unstable, Data: extent.Data,
	})
	if err == nil {
		endOffset := extent.Offset + uint64(len(extent.Data))
		s.flushes.updateFlush(flushKey{handle.Object, handle.Epoch}, func(f *flush) {
			f.content.AddRange(extent.Offset, endOffset)
			f.recentHoles.FillRange(extent.Offset, endOffset)
		})
	}
	return err
}

// passCommit first waits for the queued WRITEs, which the MDS cannot see.
func (s *server) passCommit(ctx context.Context, request *rpc.Request, handle filehandle.Handle, refusal error) error {
	key, call := flushKey{handle.Object, handle.Epoch}, object.IndirectCall{Procedure: object.IndirectCommit}
	s.flushes.updateFlush(key, func(f *flush) { call.EndOffset = f.writtenLength })
	waitCtx, cancel := context.WithTimeout(ctx, indirectQueueTimeout)
	defer cancel()
	if s.flushes.awaitQueuedWrites(waitCtx, key, call.EndOffset) != nil {
		return nfs3.ErrJukebox
	}
	if _, err := s.passToMDS(ctx, request, handle, refusal, call); err != nil {
		return err
	}
	return s.store.Sync() // The COMMIT also covers the unstable writes from before the fence.
}
