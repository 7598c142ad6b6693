package mirrorcopy

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// sourceTimeout limits one call to the source, apart from its throttle delay.
	sourceTimeout = 5 * time.Second
	// failureNoticeTimeout limits the call that reports a failed copy to its source.
	failureNoticeTimeout = 250 * time.Millisecond
)

// transfer is one Copy call on its target.
type transfer struct {
	service  *Service
	store    *objectstore.Store
	request  control.CopyRequest
	sources  *connectionPool
	deadline time.Time
	// pipelineDepth limits the chunks in flight.
	pipelineDepth int
	// The statuses at the start of the copy.
	sourceStatus, targetStatus object.Status

	progress    progress
	bytesCopied atomic.Uint64
	// hasProgress is true once the target has changed. Until then the copy ignores its deadline.
	hasProgress atomic.Bool
	// isRefused is true once the source's throttle has refused a chunk, so the copy cannot finish.
	isRefused atomic.Bool
	// skippedBlockCount counts the differing blocks that are damaged on the source.
	skippedBlockCount atomic.Uint64
}

// Copy runs one copy to this store. When it returns, with or without an error,
// the copy no longer changes the target.
func (s *Service) Copy(ctx context.Context, request control.CopyRequest) (object.CopyResult, error) {
	class := s.throttled
	if request.Priority.IsUrgent() {
		class = s.urgent
	}
	t := &transfer{service: s, store: s.config.Store, sources: class.sources, request: request, deadline: time.Now().Add(request.Budget)}
	if err := class.slots.Acquire(ctx, 1); err != nil {
		return object.CopyResult{}, context.Cause(ctx)
	}
	defer class.slots.Release(1)
	t.pipelineDepth = 1
	if class.pipelines.TryAcquire(1) {
		defer class.pipelines.Release(1)
		t.pipelineDepth = maxChunksInFlight
	}
	defer s.config.Throttle.Charge(control.CopyOverheadBytes)

	info, err := t.checkTarget()
	if err != nil {
		return object.CopyResult{}, err
	}
	t.targetStatus = info.Status
	t.progress = progress{offsetByChunk: map[uint64]uint64{}, storedLength: request.Prefix.Length}
	if t.sourceStatus, err = t.sendNotice(ctx, (*control.Client).BeginCopy, false, nil); err != nil {
		return object.CopyResult{}, err
	}
	s.config.RecordEvent(t.newEvent(eventlog.KindCopyStart, false, nil), info)

	reply, err := t.runToEnd(ctx)
	if err == nil {
		// The copy ended at its last check of the epoch. A fence during the sync that follows is not part of it.
		info.Status = reply.Target
		s.config.RecordEvent(t.newEvent(eventlog.KindCopyEnd, reply.IsFinished, nil), info)
	} else if info, infoError := t.store.GetInfo(request.Target); infoError == nil {
		s.config.RecordEvent(t.newEvent(eventlog.KindCopyEnd, false, err), info)
	}
	return reply, err
}

func (t *transfer) checkTarget() (objectstore.Info, error) {
	return t.store.CheckAccess(t.request.Target, newCopyAccess(t.request.Epoch))
}

// runToEnd transfers the data, makes it durable, and confirms that both objects still have the copy's epoch.
func (t *transfer) runToEnd(ctx context.Context) (object.CopyResult, error) {
	isFinished, err := t.transferData(ctx)
	if err != nil {
		noticeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), failureNoticeTimeout)
		defer cancel()
		_, _ = t.sendNotice(noticeContext, (*control.Client).EndCopy, false, err) // only the source's event log depends on it
		return object.CopyResult{}, err
	}
	sourceStatus, err := t.sendNotice(ctx, (*control.Client).EndCopy, isFinished, nil)
	if err != nil {
		return object.CopyResult{}, err
	}
	if err := t.storeFinalPrefix(sourceStatus, isFinished); err != nil {
		return object.CopyResult{}, err
	}
	info, err := t.checkTarget()
	if err != nil {
		return object.CopyResult{}, err
	}
	if isFinished || info.Status.DamagedBlockCount == 0 {
		t.service.scrubOffsets.Delete(t.request.Target)
	}
	if err := t.store.Sync(); err != nil {
		return object.CopyResult{}, err
	}
	return object.CopyResult{
		IsFinished: isFinished, BytesCopied: t.bytesCopied.Load(), Sequence: t.store.GetSequence(),
		Source: sourceStatus, Target: info.Status, TargetPrefix: info.Prefix,
	}, nil
}

func (t *transfer) transferData(ctx context.Context) (isFinished bool, err error) {
	if err := t.setPrefix(t.request.Prefix); err != nil {
		return false, err
	}
	if err := t.store.JoinFamily(t.request.Target, t.request.Epoch, t.request.Origin); err != nil {
		return false, err
	}
	if isFinished, err := t.scrubTarget(ctx); !isFinished {
		return false, err
	}
	if err := t.copyChunks(ctx); errors.Is(err, errBudgetExhausted) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	switch skippedCount := t.skippedBlockCount.Load(); {
	case t.request.Mode == object.CopyWrittenRanges && skippedCount > 0:
		err = fmt.Errorf("source %s has %d written ranges in damaged blocks: %w", t.request.Source, skippedCount, control.ErrDamaged)
	case t.request.Mode == object.CopyDifferences && t.sourceStatus.Length != t.targetStatus.Length:
		err = t.store.SetLength(t.request.Target, t.request.Epoch, t.sourceStatus.Length)
	}
	return err == nil, err
}

func (t *transfer) getSource() control.CopySource {
	return control.CopySource{
		Header: control.Header{Term: t.request.Header.Term, Boot: t.request.SourceBoot},
		Mode:   t.request.Mode, Epoch: t.request.Epoch, Object: t.request.Source,
	}
}

func (t *transfer) sendNotice(
	ctx context.Context, send func(*control.Client, context.Context, control.CopyNotice) (object.Status, error), isFinished bool, outcome error,
) (status object.Status, err error) {
	notice := control.CopyNotice{
		Source: t.getSource(), Target: t.request.Target, TargetAddress: t.service.config.ControlAddress,
		BytesCopied: t.bytesCopied.Load(), IsFinished: isFinished, Error: control.FormatError(outcome),
	}
	err = t.callSource(ctx, 0, 0, func(ctx context.Context, client *control.Client) error {
		status, err = send(client, ctx, notice)
		return err
	})
	return status, err
}

// callSource runs call with a timeout, on the connection for offset. It closes
// a connection that timed out, because the network may have lost it.
func (t *transfer) callSource(ctx context.Context, offset uint64, throttleDelay time.Duration, call func(context.Context, *control.Client) error) error {
	callContext, cancel := context.WithTimeout(ctx, sourceTimeout+throttleDelay)
	defer cancel()
	client, err := t.sources.getClient(callContext, t.request.SourceAddress, offset)
	if err != nil {
		return t.wrapSourceError(ctx, err)
	}
	if err = call(callContext, client); err == nil {
		return nil
	}
	if callContext.Err() != nil && ctx.Err() == nil {
		client.Close()
	}
	return t.wrapSourceError(ctx, err)
}

// wrapSourceError hides the Code of err, which would otherwise appear to describe the target.
func (t *transfer) wrapSourceError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return fmt.Errorf("%w: object %s at %s: %s", control.ErrSourceFailed, t.request.Source, t.request.SourceAddress, err.Error())
}

func (t *transfer) newEvent(kind eventlog.Kind, isFinished bool, outcome error) eventlog.Event {
	return eventlog.Event{
		Kind: kind, Role: eventlog.RoleTarget, Mode: t.request.Mode.String(),
		Object: t.request.Target, Epoch: t.request.Epoch,
		Peer: t.request.SourceAddress, PeerObject: t.request.Source,
		Bytes: t.bytesCopied.Load(), IsFinished: isFinished, Error: control.FormatError(outcome),
	}
}
