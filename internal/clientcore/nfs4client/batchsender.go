package nfs4client

import (
	"errors"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// batchSender sends one batch after the other. Each reply is applied, and the next batch is sent,
// on the goroutine that reads the connection. Only an outage or a retry needs a goroutine.
//
// One party uses it at a time: the caller of sendNextBatch, then the completion of its call.
type batchSender struct {
	batcher *batcher
	batch   batch
	// request builds and applies batch.
	request  Request
	exchange exchange
	// applyExtension is the result of Config.ExtendBatch for batch.
	applyExtension func(*Compound)
	// connection is that of pending.
	connection *connection
	pending    rpc.PendingCall
	// isDelayed means that the sender does not count as active, because the server withholds its reply.
	isDelayed bool
}

func newBatchSender(b *batcher) *batchSender {
	s := &batchSender{batcher: b}
	s.request = Request{Credential: b.credential, Build: s.buildCompound, Apply: s.applyReply, isUrgent: true}
	s.request.onDelay = func() { s.setDelayed(true) }
	return s
}

func (s *batchSender) buildCompound(compound *Compound) {
	s.batch.build(compound)
	if extendBatch := s.batcher.session.config.ExtendBatch; extendBatch != nil {
		s.applyExtension = extendBatch(compound, s.batch.tasks)
	}
}

func (s *batchSender) applyReply(compound *Compound) {
	if s.applyExtension != nil {
		s.applyExtension(compound)
	}
	s.batch.apply(compound)
}

// sendNextBatch waits for no I/O.
func (s *batchSender) sendNextBatch() {
	session := s.batcher.session
	table := session.findTable()
	s.connection = session.connector.findConnection()
	if table == nil || s.connection == nil {
		go s.sendAfterOutage()
		return
	}
	if !s.batcher.dequeue(s, table.tasksPerBatch) {
		return
	}
	acquired := table.tryAcquireUrgent()
	if acquired == nil {
		go s.sendAndWait()
		return
	}
	e := &s.exchange
	*e = exchange{session: session, table: table, slot: acquired, request: s.request}
	e.build()
	call := newCompoundCall(e.getCredential(), &e.compound.Compound)
	call.BorrowsReply = true
	if err := s.connection.startCall(&s.pending, call, s); err != nil {
		go s.retryBatch(err)
	}
}

// sendAfterOutage leaves the tasks in the queue until they can be sent, so that they share few compounds.
func (s *batchSender) sendAfterOutage() {
	session := s.batcher.session
	_, err := session.connector.await(session.lifetime)
	if err == nil {
		_, err = session.awaitTable(session.lifetime)
	}
	if err == nil {
		s.sendNextBatch()
	}
}

// CompleteCall implements rpc.Completion.
func (s *batchSender) CompleteCall(err error) {
	s.connection.finishCall(err)
	e := &s.exchange
	if err != nil || e.compound.SuccessCount == 0 || e.isReplyUncached() {
		go s.retryBatch(err)
		return
	}
	e.apply()
	e.finish()
	s.finishBatch(e.sentAt, nil)
}

// retryBatch continues an exchange whose first transmission returned no results.
func (s *batchSender) retryBatch(transmitErr error) {
	e := &s.exchange
	err := e.completeAfter(e.session.lifetime, transmitErr)
	e.finish()
	if errors.Is(err, errSessionLost) || errors.Is(err, errReplyNotCached) {
		s.sendAndWait()
	} else {
		s.finishBatch(e.sentAt, err)
	}
}

func (s *batchSender) sendAndWait() {
	session := s.batcher.session
	sentAt := time.Since(session.startedAt)
	s.finishBatch(sentAt, session.Send(session.lifetime, s.request))
}

// finishBatch follows the reply to a batch. sentAt counts from Session.startedAt.
func (s *batchSender) finishBatch(sentAt time.Duration, err error) {
	if IsAbandoned(err) {
		return // The session is closed.
	}
	s.setDelayed(false)
	b := s.batcher
	if s.batch.reachedCount == 0 {
		b.session.config.Logger.Warn("the metadata server refused a compound", "error", err)
		s.batch.delayed = slices.Clone(s.batch.tasks)
		s.batch.reachedCount = len(s.batch.tasks)
	}
	if delayed := s.batch.delayed; len(delayed) > 0 {
		time.AfterFunc(taskRetryDelay, func() { b.enqueue(delayed...) })
	}
	if isHeld := b.recordReply(s, time.Since(b.session.startedAt)-sentAt); !isHeld {
		s.sendNextBatch()
	}
}
