package serverregistry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// pauseCopyTimeout limits a copy that a writer waits for, including its time in the queue of the target.
const pauseCopyTimeout = 10 * time.Second

// errUnavailable means that the run of the server that a call is meant for is not up.
var errUnavailable = errors.New("the data server is down or has restarted")

// pendingFence is a fence in a server's queue. It is sent to done once result is final.
type pendingFence struct {
	fence  recovery.Fence
	index  int
	result recovery.FenceResult
	done   chan<- *pendingFence
}

func (p *pendingFence) countWriteRecords() int {
	if p.fence.Undo == nil {
		return 0
	}
	return len(p.fence.Undo.FencedWrites)
}

// Fence sends the fences, batched with those of other files, and returns one
// result for each. A call ends when its server is found to be down.
func (r *Registry) Fence(fences []recovery.Fence) ([]recovery.FenceResult, error) {
	return r.FenceUntilDone(r.ctx, fences), r.ctx.Err()
}

// FenceUntilDone is Fence that also returns when ctx ends. The unanswered fences then have an error, and may yet take effect.
func (r *Registry) FenceUntilDone(ctx context.Context, fences []recovery.Fence) []recovery.FenceResult {
	results := slices.Repeat([]recovery.FenceResult{{Err: errUnavailable}}, len(fences))
	done := make(chan *pendingFence, len(fences))
	for index, fence := range fences {
		select {
		case r.findServer(fence.Store).fences <- &pendingFence{fence: fence, index: index, done: done}:
		case <-ctx.Done():
		case <-r.ctx.Done():
		}
	}
	for range fences {
		select {
		case answered := <-done:
			results[answered.index] = answered.result
		case <-ctx.Done():
		case <-r.ctx.Done():
		}
	}
	return results
}

// sendFences keeps one batch of fences in flight.
func (s *server) sendFences() {
	for {
		var first *pendingFence
		select {
		case first = <-s.fences:
		case <-s.registry.ctx.Done():
			return
		}
		batch := []*pendingFence{first}
		writeCount := first.countWriteRecords()
		for len(s.fences) > 0 && len(batch) < control.MaxFenceCount && writeCount+object.MaxWriteRecordCount <= control.MaxRequestWriteCount {
			next := <-s.fences
			batch, writeCount = append(batch, next), writeCount+next.countWriteRecords()
		}
		s.sendFenceBatch(batch)
		for _, pending := range batch {
			pending.done <- pending
		}
	}
}

func (s *server) sendFenceBatch(batch []*pendingFence) {
	current := s.view.Load().connection
	var sent []*pendingFence
	var fences []object.Fence
	for _, pending := range batch {
		pending.result.Err = errUnavailable
		if current != nil && pending.fence.Boot == current.header.Boot {
			sent, fences = append(sent, pending), append(fences, pending.fence.Fence)
		}
	}
	if len(sent) == 0 {
		return
	}
	reply, err := s.callFence(current, fences)
	for index, pending := range sent {
		if pending.result.Err = err; err == nil {
			status, prefix := reply.Statuses[index], reply.Histories[index].Prefix
			pending.result.Status, pending.result.Prefix, pending.result.Origin = status, prefix, reply.Histories[index].Origin
			pending.result.Writes = reply.Histories[index].Writes
			if fence := pending.fence; fence.QueriesWrittenRanges && !prefix.IsKnown() && status.Length > 0 {
				source := control.CopySource{Header: current.header, Epoch: fence.Epoch, Object: fence.Object}
				pending.result.HasWrittenRanges, pending.result.Err = current.HasWrittenRanges(s.registry.ctx, source, status.Length)
			}
		}
	}
}

func (s *server) callFence(current *connection, fences []object.Fence) (control.FenceReply, error) {
	reply, err := current.Fence(s.registry.ctx, control.FenceRequest{Header: current.header, Fences: fences})
	switch {
	case err != nil:
		return reply, err
	case len(reply.Statuses) != len(fences):
		return reply, fmt.Errorf("fence reply has %d statuses, expected %d", len(reply.Statuses), len(fences))
	case !s.recordSequence(current.header.Boot, reply.Sequence):
		return reply, errUnavailable
	}
	return reply, nil
}

// Copy runs a copy on its target's server. It ends when either server is found to be down.
// isAwaited reports whether a writer has started to wait for a copy that is not urgent.
func (r *Registry) Copy(planned recovery.Copy, isAwaited func() bool) (result object.CopyResult, err error) {
	err = r.getCopyRoute(planned.Source.Store, planned.Target.Store).runCopy(planned.IsUrgent, func() error {
		result, err = r.sendCopy(planned, isAwaited)
		return err
	})
	return result, err
}

func (r *Registry) sendCopy(planned recovery.Copy, isAwaited func() bool) (object.CopyResult, error) {
	target := r.findServer(planned.Target.Store)
	current, source := target.view.Load().connection, r.GetView(planned.Source.Store)
	if current == nil || current.header.Boot != planned.Target.Boot || source.connection == nil {
		return object.CopyResult{}, errUnavailable
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			select {
			case <-source.connection.Done():
				cancel()
			case <-time.After(pauseCopyTimeout):
				if planned.Mode == object.CopyDifferences && (planned.IsUrgent || isAwaited()) {
					cancel()
				}
			case <-ctx.Done():
			}
		}
	}()
	reply, err := current.Copy(ctx, control.CopyRequest{
		Header: current.header, Mode: planned.Mode, Epoch: planned.Epoch,
		Target: planned.Target.Object, Source: planned.Source.Object,
		SourceAddress: source.ControlAddress, SourceBoot: planned.Source.Boot,
		Budget: planned.Budget, Priority: planned.GetPriority(), Prefix: planned.Prefix, IsSourceCurrent: planned.IsSourceCurrent, Origin: planned.Origin,
	})
	if err == nil && !target.recordSequence(current.header.Boot, reply.Sequence) {
		err = errUnavailable
	}
	return reply, err
}

// ListObjects returns the next objects of store with IDs above after; none at the end.
func (r *Registry) ListObjects(store object.StoreID, after object.ID) ([]object.ID, error) {
	return r.listPage(store, after, (*control.Client).List)
}

// ListDamagedObjects is ListObjects for the objects that have damaged blocks.
func (r *Registry) ListDamagedObjects(store object.StoreID, after object.ID) ([]object.ID, error) {
	return r.listPage(store, after, (*control.Client).ListDamaged)
}

func (r *Registry) listPage(
	store object.StoreID, after object.ID, list func(*control.Client, context.Context, control.ListRequest) (control.ListReply, error),
) ([]object.ID, error) {
	const pageLength = 1024
	current := r.GetView(store).connection
	if current == nil {
		return nil, errUnavailable
	}
	reply, err := list(current.Client, r.ctx, control.ListRequest{Header: current.header, After: after, Limit: pageLength})
	return reply.Objects, err
}
