package ds

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// flushRecorder answers the long poll with which the MDS fetches the sequence numbers of Linux flushes.
// It is safe for concurrent use.
//
// Invariant: the MDS has durably recorded a sequence number that covers each write that a Linux host knows as durable.
// Linux sends the MDS no receipts, and after fdatasync nothing at all. Without that record, a disk that
// has lost its last acknowledged write could not be told from one that lost power just before that write.
type flushRecorder struct {
	// outageEpoch is that of the latest control.OutageNotice.
	outageEpoch atomic.Uint64

	// mutex guards the following fields. changed signals each change of them.
	mutex   sync.Mutex
	changed sync.Cond
	// requiredSequence is the highest that a flush has waited for, and recordedSequence the highest that the MDS has.
	requiredSequence, recordedSequence uint64
	// These are serials of NFS connections: the latest, the highest in an awaitPoll, and the latest before a poll.
	latestSerial, awaitedSerial, polledSerial uint64
}

func newFlushRecorder() *flushRecorder {
	r := new(flushRecorder)
	r.changed.L = &r.mutex
	return r
}

// awaitFlushRecord must precede a reply that tells a client that its writes are durable.
// Only Linux hosts wait: other clients pass the sequence number on in their layout commit.
func (s *server) awaitFlushRecord(ctx context.Context, request *rpc.Request, handle filehandle.Handle) error {
	if !isLinuxWriter(request) {
		return nil
	}
	waitContext, cancel := context.WithTimeout(ctx, mdsOutageTimeout)
	defer cancel()
	err := s.flushRecorder.awaitRecord(waitContext, s.store.GetSequence())
	if err == nil && uint64(handle.Epoch) < s.flushRecorder.outageEpoch.Load() {
		err = s.checkWriterIsCurrent(waitContext, handle)
	}
	switch {
	case err == nil:
		return nil
	case ctx.Err() == nil:
		return nfs3.ErrJukebox // Linux repeats the call, whereas its timeout would end the flush.
	}
	return errConnectionAbandoned
}

// checkWriterIsCurrent follows the record of a flush whose grant has preceded an outage of this server. If its
// writer was revoked meanwhile, the record has come too late: the next fence undoes the flush, or has done so.
func (s *server) checkWriterIsCurrent(ctx context.Context, handle filehandle.Handle) error {
	if s.config.ConfirmWrites != nil {
		query := object.WriteQuery{Object: handle.Object, LastWrite: object.WritePosition{Epoch: handle.Epoch}}
		positions, err := s.confirmer.confirmUnlessRevoked(ctx, []object.WriteQuery{query})
		if err != nil {
			return err
		}
		if positions[0] != query.LastWrite {
			return fencing.ErrFenced
		}
	}
	_, err := s.store.CheckAccess(handle.Object, convertToAccess(handle))
	return err
}

func (s controlService) ReportOutage(notice control.OutageNotice) error {
	if err := s.admission.checkHeader(notice.Header); err != nil {
		return err
	}
	r := s.flushRecorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outageEpoch.Store(max(r.outageEpoch.Load(), uint64(notice.Epoch)))
	return nil
}

func (s controlService) ConfirmSequence(recorded control.RunSequence) error {
	if err := s.admission.checkBoot(recorded.Boot); err != nil {
		return err
	}
	s.flushRecorder.raiseRecordedSequence(recorded.Sequence)
	return nil
}

func (s controlService) AwaitUnrecordedSequence(ctx context.Context, recorded control.RunSequence) (control.RunSequence, error) {
	if err := s.ConfirmSequence(recorded); err != nil {
		return recorded, err
	}
	sequence, err := s.flushRecorder.answerPoll(ctx)
	return control.RunSequence{Boot: recorded.Boot, Sequence: sequence}, err
}

func (r *flushRecorder) awaitRecord(ctx context.Context, sequence uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if sequence > r.requiredSequence {
		r.requiredSequence = sequence
		r.changed.Broadcast()
	}
	return r.waitUntil(ctx, func() bool { return r.recordedSequence >= sequence })
}

func (r *flushRecorder) raiseRecordedSequence(sequence uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordedSequence = max(r.recordedSequence, sequence)
	r.changed.Broadcast()
}

// answerPoll returns the sequence number that flushes wait for, once the MDS lacks it.
// For awaitPoll alone it returns zero, so that the MDS polls again at once.
func (r *flushRecorder) answerPoll(ctx context.Context) (uint64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.polledSerial = r.latestSerial
	r.changed.Broadcast()
	err := r.waitUntil(ctx, func() bool { return r.polledSerial < r.awaitedSerial || r.recordedSequence < r.requiredSequence })
	if r.recordedSequence >= r.requiredSequence {
		return 0, err
	}
	return r.requiredSequence, err
}

// A run that resumes from a snapshot has reverted TCP sequence numbers, so it loses every connection that has
// carried data since. On a new connection, the MDS polls it only after the check for an old disk.

// addConnection records that the NFS connection with serial has been accepted. Serials rise in the order of acceptance.
func (r *flushRecorder) addConnection(serial uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latestSerial = max(r.latestSerial, serial)
}

// isPolledSince reports whether a poll has arrived since the NFS connection with serial was accepted.
func (r *flushRecorder) isPolledSince(serial uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.polledSerial >= serial
}

// awaitPoll ends the pending poll, and returns nil once isPolledSince is true.
func (r *flushRecorder) awaitPoll(ctx context.Context, serial uint64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.awaitedSerial = max(r.awaitedSerial, serial)
	r.changed.Broadcast()
	return r.waitUntil(ctx, func() bool { return r.polledSerial >= serial })
}

// waitUntil needs r.mutex.
func (r *flushRecorder) waitUntil(ctx context.Context, condition func() bool) error {
	defer context.AfterFunc(ctx, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.changed.Broadcast()
	})()
	for ctx.Err() == nil && !condition() {
		r.changed.Wait()
	}
	return ctx.Err()
}
