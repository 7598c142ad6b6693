package ds

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/coverage"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// flushTableCapacity is the number of recently used layouts whose state a flushTable retains.
const flushTableCapacity = 1 << 15

var (
	// errWriteFailed stands for a WRITE reply with a count of 0; see object.FlushPolicy.
	errWriteFailed = errors.New("the write fails by the policy of its layout")
	// errFirstWriteFailed also makes the reply stable, so that the statistics of Linux confirm its receipt.
	// Later replies are not, because Linux extends the file to the offset of a stable reply.
	errFirstWriteFailed = fmt.Errorf("first failure: %w", errWriteFailed)
)

// flushTable follows the flushes of Linux hosts, for package flushbarrier of the
// metadata server. It is safe for concurrent use, and its zero value is empty.
type flushTable struct {
	mutex   sync.Mutex
	flushes *recentMap[flushKey, *flush]
	// countedWrites keeps a retransmission out of WriteCount. A recall of any file makes Linux reconnect
	// and retransmit, and mirrors with different counts would show an unfinished flush for the rest of the grant.
	countedWrites *recentMap[flushWrite, struct{}]
	// indirectBytes is the data of the calls that wait for the MDS.
	indirectBytes atomic.Int64
}

// flushWrite is equal for a WRITE and its retransmissions.
type flushWrite struct {
	flushKey
	xid uint32
}

type flushKey struct {
	object object.ID
	epoch  object.Epoch
}

// flush is the state of one layout. flushTable.mutex guards it.
type flush struct {
	state        object.FlushState
	policy       object.FlushPolicy
	requestCount int
	// unstableCount counts the unstable writes. A COMMIT has covered the first committedCount of them.
	unstableCount  uint64
	committedCount uint64
	// recordWaiterCount is the part of requestCount that is in trackRecordWait. Those requests, or earlier ones, have made durableCount unstable writes durable.
	recordWaiterCount int
	durableCount      uint64
	// writtenLength is the highest end offset of those unstable writes.
	writtenLength uint64
	replyTime     time.Time
	// fenceDeadline ends the wait of WRITEs for an announced fence.
	fenceDeadline time.Time
	// indirectSlots has an element for each call that is at the MDS. It is nil before the first one.
	indirectSlots chan struct{}
	// content has the holes beyond state.SyncedLength.
	content coverage.Tracker
	// recentHoles covers the direct writes.
	recentHoles coverage.RecentHoles
	// calls belongs to the connection of the latest WRITE.
	calls *callSequence
	// hasSeveralConnections means that the WRITEs of the current flush came on more than one connection.
	hasSeveralConnections bool
	writeBack             writeBackState
	reservation           reservation
	// readableSize is the highest size that the MDS has stated for a read layout.
	readableSize uint64
}

func (f *flush) raiseSyncedLength(length uint64) {
	f.state.SyncedLength = max(f.state.SyncedLength, length)
	f.content.AddRange(0, length)
	f.recentHoles.RecordSync(time.Now(), length)
}

func (f *flush) isFlushing() bool { return f.requestCount > 0 || f.committedCount < f.unstableCount }

func (t *flushTable) updateFlush(key flushKey, update func(*flush)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.flushes == nil {
		t.flushes = newRecentMap[flushKey, *flush](flushTableCapacity)
		t.countedWrites = newRecentMap[flushWrite, struct{}](rememberedWriteCount)
	}
	f, found := t.flushes.loadValue(key)
	if !found {
		f = &flush{}
	}
	t.flushes.storeValue(key, f)
	update(f)
}

// getSyncedLength returns zero if no Linux host is known to have written under key.
func (t *flushTable) getSyncedLength(key flushKey) (length uint64) {
	t.updateFlush(key, func(f *flush) { length = f.state.SyncedLength })
	return length
}

// beginWrite returns errWriteFailed if the write must not be stored. endWrite follows in either case.
func (t *flushTable) beginWrite(request *rpc.Request, handle filehandle.Handle, calls *callSequence, getInfo func(object.ID) (objectstore.Info, error)) (err error) {
	policy, isLinuxWriter := object.ParseFlushUser(request.Credential.UID)
	if !isLinuxWriter {
		return nil
	}
	key := flushKey{handle.Object, handle.Epoch}
	info, err := getInfo(handle.Object)
	calls.startAt(request.XID)
	t.updateFlush(key, func(f *flush) {
		if f.calls == nil {
			f.recentHoles.SetLength(max(info.Status.Length, handle.FileSize))
		}
		if !f.isFlushing() || f.state.WriteCount == 0 {
			f.raiseSyncedLength(info.Status.Length)
		}
		f.hasSeveralConnections = f.isFlushing() && (f.hasSeveralConnections || f.calls != calls)
		f.calls = calls
		f.policy = max(f.policy, policy)
		f.requestCount++
		if isRetransmission := t.countedWrites.storeValue(flushWrite{key, request.XID}, struct{}{}); !isRetransmission {
			f.state.WriteCount++
		}
		if f.policy == object.FailAllWrites {
			err = errWriteFailed
		}
	})
	return err
}

// recordExtents follows a Linux host's write that has been stored.
func (t *flushTable) recordExtents(handle filehandle.Handle, extents []nfs3.Extent) {
	t.updateFlush(flushKey{handle.Object, handle.Epoch}, func(f *flush) {
		for _, extent := range extents {
			endOffset := extent.Offset + uint64(len(extent.Data))
			f.content.AddRange(extent.Offset, endOffset)
			f.recentHoles.AddRange(extent.Offset, endOffset)
		}
	})
}

func isLinuxWriter(request *rpc.Request) bool {
	_, isLinux := object.ParseFlushUser(request.Credential.UID)
	return isLinux
}

// endWrite records the result err of a write that ends at endOffset, and returns the result for the client.
func (t *flushTable) endWrite(request *rpc.Request, handle filehandle.Handle, endOffset uint64, isUnstable bool, err error) error {
	if !isLinuxWriter(request) {
		return err
	}
	t.updateFlush(flushKey{handle.Object, handle.Epoch}, func(f *flush) {
		if errors.Is(err, objectstore.ErrNoSpace) && f.policy >= object.FailWritesWithoutSpace {
			err = errWriteFailed
		}
		if errors.Is(err, errWriteFailed) && !f.state.HasFailedWrite {
			err = errFirstWriteFailed
		}
		if errors.Is(err, nfs3.ErrJukebox) {
			f.state.WriteCount-- // The repetition has a new XID.
		}
		if err == nil && isUnstable {
			f.unstableCount++
			f.writtenLength = max(f.writtenLength, endOffset)
		} else if err == nil {
			f.raiseSyncedLength(endOffset)
		}
		f.endRequest(err)
	})
	return err
}

// trackRecordWait calls awaitRecord for a request that has made the writes up to length durable, and the first coveredCount unstable ones.
// The record waits for each mount that follows the file to fetch its size, which must therefore cover these writes without waiting for their reply.
func (t *flushTable) trackRecordWait(key flushKey, length, coveredCount uint64, awaitRecord func() error) error {
	isContiguous := false
	t.updateFlush(key, func(f *flush) {
		if isContiguous = f.content.GetContiguousLength() >= length; isContiguous {
			f.recordWaiterCount++
			f.durableCount = max(f.durableCount, coveredCount)
			f.raiseSyncedLength(length)
		}
	})
	if isContiguous {
		defer t.updateFlush(key, func(f *flush) { f.recordWaiterCount-- })
	}
	return awaitRecord()
}

// trackCommit calls commit, which covers the writes that have ended before it, and then awaitRecord. It returns the first error.
func (t *flushTable) trackCommit(ctx context.Context, request *rpc.Request, handle filehandle.Handle, commit, awaitRecord func() error) error {
	if !isLinuxWriter(request) {
		return commit()
	}
	key := flushKey{handle.Object, handle.Epoch}
	var coveredCount, coveredLength uint64
	var coveredRanges object.RangeSet
	t.updateFlush(key, func(f *flush) {
		f.requestCount++
		coveredCount = f.unstableCount
		coveredLength = f.writtenLength
		coveredRanges = slices.Clone(f.state.UnsavedRanges)
	})
	err := commit()
	if err == nil {
		err = t.trackRecordWait(key, coveredLength, coveredCount, awaitRecord)
	}
	if err == nil {
		err = t.awaitQueuedWrites(ctx, key, coveredLength)
	}
	t.updateFlush(key, func(f *flush) {
		if err == nil {
			f.committedCount = max(f.committedCount, coveredCount)
			f.raiseSyncedLength(coveredLength)
			f.recordSavedRanges(coveredRanges...)
		}
		f.endRequest(err)
	})
	return err
}

func (f *flush) endRequest(err error) {
	f.requestCount--
	f.replyTime = time.Now()
	if errors.Is(err, errWriteFailed) {
		f.state.HasFailedWrite = true
	} else if isRefusal(err) {
		f.state.HasRefusedRequest = true
	}
}

// isRefusal reports whether the result err makes the pages of its request dirty again.
func isRefusal(err error) bool {
	return err != nil && !errors.Is(err, errWriteFailed) && !errors.Is(err, errConnectionAbandoned) && !errors.Is(err, nfs3.ErrJukebox)
}

func (s controlService) QueryFlush(_ context.Context, query control.FlushQuery) (state object.FlushState, err error) {
	if err := s.admission.checkHeader(query.Header); err != nil {
		return state, err
	}
	s.flushes.updateFlush(flushKey{query.Object, query.Epoch}, func(f *flush) {
		f.policy = max(f.policy, query.Policy)
		state = f.state
		state.WrittenRanges, state.UnsavedRanges = slices.Clone(state.WrittenRanges), slices.Clone(state.UnsavedRanges)
		if query.ReleasesReservation {
			f.releaseReservation()
		}
		state.AdmittedLength = f.reservation.admittedLength
		state.IsFlushing = f.isFlushing() || f.reservation.delayedLength > 0
		state.AwaitsOnlyRecord = f.recordWaiterCount > 0 && f.recordWaiterCount == f.requestCount && max(f.durableCount, f.committedCount) == f.unstableCount
		state.PendingHoleOffset = f.recentHoles.FindPendingHole(time.Now())
		if query.AnnouncesFence && !state.IsFlushing {
			f.fenceDeadline = time.Now().Add(announcedFenceTimeout)
		}
		if state.WriteCount == 0 {
			state.SyncedLength = object.MaxLength // A COMMIT has outlasted the record of its writes.
		}
		if !f.replyTime.IsZero() {
			state.IdleDuration = time.Since(f.replyTime)
		}
	})
	return state, nil
}
