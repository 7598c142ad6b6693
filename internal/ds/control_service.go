package ds

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// controlService implements control.Service.
type controlService struct {
	*server
	// probeTimeAtAccept is lastProbeTime when the connection was accepted.
	probeTimeAtAccept *time.Time
}

func (s controlService) Identify() control.Identity { return s.getIdentity() }

func (s controlService) ReadClock() time.Time { return s.store.ReadClock() }

func (s controlService) Admit(_ context.Context, request control.AdmitRequest) error {
	if err := s.admission.admitTerm(request); err != nil {
		s.config.Logger.Warn("admission refused", "error", err)
		return addControlCode(err)
	}
	s.config.Logger.Info("admitted", "term", request.History.Term)
	return nil
}

func (s controlService) EndRun(header control.Header) error {
	err := s.admission.checkBoot(header.Boot)
	if err == nil {
		s.endRun(errRunEnded)
	}
	return err
}

func (s controlService) Probe(_ context.Context, request control.ProbeRequest) (control.ProbeReply, error) {
	if err := s.admission.checkHeader(request.Header); err != nil {
		return control.ProbeReply{}, err
	}
	s.lastProbeTime.Store(new(time.Now()))
	s.leases.applyRenewal(request.Lease)
	s.state.changeState(func(state *serviceState) { state.advanceHistory(request.History) })
	if s.config.SetMemberAddresses != nil {
		s.config.SetMemberAddresses(request.MemberAddresses)
	}
	s.readWatermark.Raise(request.Watermark)
	s.store.RaiseWatermark(request.TombstoneWatermark)
	history := s.state.getDurableState().history
	statistics := s.store.GetStatistics()
	return control.ProbeReply{
		Sequence: statistics.Sequence, CapacityBytes: statistics.CapacityBytes, FreeBytes: statistics.FreeBytes,
		UsedBytes: statistics.UsedBytes, LiveBytes: statistics.LiveBytes, ObjectCount: statistics.ObjectCount, IsFull: statistics.IsFull,
		SyncLatency: statistics.SyncLatency, Damaged: statistics.Damaged, DamageCount: statistics.DamageCount, History: history,
		BytesRead: s.bytesRead.Load(), BytesWritten: s.bytesWritten.Load(), BytesCopied: s.copies.GetBytesCopied(),
		CopyRate: s.throttle.GetRate(), Latency: s.getCombinedLatency(), Uptime: time.Since(s.startTime),
	}, nil
}

func (s controlService) Fence(ctx context.Context, request control.FenceRequest) (control.FenceReply, error) {
	_, endChange, err := s.admission.beginChange(ctx, request.Header)
	if err != nil {
		return control.FenceReply{}, err
	}
	defer endChange()
	fences := make([]objectstore.Fence, len(request.Fences))
	writes, writeCount := make([][]object.WriteRecord, len(fences)), 0
	for index, fence := range request.Fences {
		if fence.ListsWrites && writeCount+object.MaxWriteRecordCount <= control.MaxReplyWriteCount {
			writes[index] = s.listWrites(fence.Object)
			writeCount += len(writes[index])
		}
		s.truncates.RecordFence(fence)
		fences[index] = objectstore.Fence{
			Object: fence.Object, Epoch: fence.Epoch, TruncateLength: fence.TruncateLength, IsDelete: fence.Purpose == object.FenceToDelete,
			IsComplete: fence.IsComplete,
			Undo:       fence.Undo, CloneSource: fence.CloneSource,
		}
		if fence.LinuxGrantEpoch != 0 {
			fences[index].GetSyncedLength = func() uint64 { return s.flushes.getSyncedLength(flushKey{fence.CloneSource, fence.LinuxGrantEpoch}) }
		}
	}
	infos, err := s.store.Fence(fences)
	if err != nil {
		return control.FenceReply{}, addControlCode(err)
	}
	reply := control.FenceReply{Sequence: s.store.GetSequence(), Statuses: make([]object.Status, len(infos)), Histories: make([]control.ObjectHistory, len(infos))}
	for index, info := range infos {
		reply.Statuses[index] = info.Status
		reply.Histories[index] = control.ObjectHistory{Prefix: info.Prefix, TruncateEpoch: info.TruncateEpoch, Origin: info.Origin, Writes: writes[index]}
	}
	s.events.recordFences(request.Fences, infos)
	return reply, nil
}

// listWrites precedes a fence, which makes the store forget the writes.
func (s controlService) listWrites(id object.ID) []object.WriteRecord {
	writes := s.store.ListWrites(id)
	if len(writes) > 0 {
		s.listedWrites.storeValue(id, writes)
		return writes
	}
	writes, _ = s.listedWrites.loadValue(id)
	return writes
}

func (s controlService) Copy(ctx context.Context, request control.CopyRequest) (object.CopyResult, error) {
	ctx, endChange, err := s.admission.beginChange(ctx, request.Header)
	if err != nil {
		return object.CopyResult{}, err
	}
	defer endChange()
	reply, err := s.copies.Copy(ctx, request)
	return reply, addControlCode(err)
}

func (s controlService) List(_ context.Context, request control.ListRequest) (control.ListReply, error) {
	return s.listPage(request, s.store.ListObjects)
}

func (s controlService) ListDamaged(_ context.Context, request control.ListRequest) (control.ListReply, error) {
	return s.listPage(request, s.store.ListDamagedObjects)
}

func (s controlService) listPage(request control.ListRequest, listObjects func(after object.ID, limit int) ([]object.ID, error)) (control.ListReply, error) {
	if err := s.admission.checkHeader(request.Header); err != nil {
		return control.ListReply{}, err
	}
	if request.Limit == 0 {
		return control.ListReply{}, errors.New("list limit is 0, so the reply would look like the end of the list")
	}
	objects, err := listObjects(request.After, int(min(request.Limit, control.MaxListCount)))
	return control.ListReply{Objects: objects}, addControlCode(err)
}

func (s controlService) BeginCopy(_ context.Context, notice control.CopyNotice) (object.Status, error) {
	if err := s.admission.checkHeader(notice.Source.Header); err != nil {
		return object.Status{}, err
	}
	status, err := s.copies.BeginCopy(notice)
	return status, addControlCode(err)
}

func (s controlService) EndCopy(_ context.Context, notice control.CopyNotice) (object.Status, error) {
	if err := s.admission.checkBoot(notice.Source.Header.Boot); err != nil {
		return object.Status{}, err
	}
	// The end of a deposed term's copy is still logged.
	status, err := s.copies.EndCopy(notice)
	return status, errors.Join(s.admission.checkHeader(notice.Source.Header), addControlCode(err))
}

func (s controlService) FindDifferences(_ context.Context, request control.CompareRequest) (control.CompareReply, error) {
	if err := s.admission.checkHeader(request.Source.Header); err != nil {
		return control.CompareReply{}, err
	}
	reply, err := s.copies.FindDifferences(request)
	return reply, addControlCode(err)
}

func (s controlService) ReadDifferences(ctx context.Context, request control.CompareRequest, allocate control.AllocateFunc) (control.CompareReply, error) {
	if err := s.admission.checkHeader(request.Source.Header); err != nil {
		return control.CompareReply{}, err
	}
	reply, err := s.copies.ReadDifferences(ctx, request, allocate)
	return reply, addControlCode(err)
}

// addControlCode wraps an error of the store in the corresponding control.Code.
func addControlCode(err error) error {
	var code control.Code
	switch {
	case errors.Is(err, fencing.ErrFenced):
		code = control.ErrFenced
	case errors.Is(err, fencing.ErrStale):
		code = control.ErrStale
	case errors.Is(err, objectstore.ErrDamaged):
		code = control.ErrDamaged
	case errors.Is(err, objectstore.ErrNoSpace):
		code = control.ErrNoSpace
	default:
		return err
	}
	return fmt.Errorf("%w: %w", code, err)
}
