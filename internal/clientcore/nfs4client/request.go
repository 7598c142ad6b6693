package nfs4client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/bootclock"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const minorVersion = 2

// errReplyNotCached means that a repeatable request was executed but its reply is gone.
var errReplyNotCached = errors.New("the reply was not cached")

// ErrOutcomeUnknown is the result of a change whose reply was lost, once the server may have forgotten it.
var ErrOutcomeUnknown = fmt.Errorf("the change may have been made: its reply was lost, and the metadata server was unreachable for %v: %w",
	nfs4.ReplayRetention, syscall.EIO)

// Request is one compound. No recovery runs between a Build and its Apply, so
// the stateids that they read and write belong to one server instance. The exception is a change
// with a replay record and without WaitsWhenAbandoned, whose Apply must use no stateid.
type Request struct {
	// Credential defaults to that of the session.
	Credential *rpc.Credential
	// Build appends the operations after SEQUENCE. It runs again for each attempt
	// after one that provably had no effect.
	Build func(*Compound)
	// Apply, if not nil, receives each reply.
	Apply func(*Compound)
	// Undo, if not nil, runs after an Apply whose caller has already left.
	Undo func()
	// WaitsWhenAbandoned makes a call whose context has ended return only once Apply has run or will never run.
	WaitsWhenAbandoned bool

	isUrgent bool
	// onDelay, if not nil, runs each time that the server withholds the reply.
	onDelay func()
	// changeTime is when an unanswered attempt first held an operation that needsReplayRecord, or zero.
	changeTime time.Time
	// changeBootTime is the same moment by bootclock. The monotonic clock stops while the host is suspended.
	changeBootTime time.Duration
}

// Compound is a request together with its reply. Operation 0 is SEQUENCE.
type Compound struct {
	nfs4.Compound
	ClientID nfs4.ClientID

	sequenceArgs   nfs4.SequenceArgs
	sequenceResult nfs4.SequenceResult
	storage        [8]nfs4.Operation
}

// HasSucceeded reports whether an operation with that opcode succeeded.
func (c *Compound) HasSucceeded(opcode nfs4.Opcode) bool {
	return slices.ContainsFunc(c.Operations[:c.SuccessCount], func(o nfs4.Operation) bool { return o.Args.Opcode() == opcode })
}

// IsReplay reports whether a restarted server has answered from its replay record, before this client's reclaim.
func (c *Compound) IsReplay() bool {
	return c.sequenceResult.StatusFlags&nfs4.SequenceRestartReclaimNeeded != 0
}

// SelectResults returns the outcome of Operations[start:end]. All operations before start must have succeeded.
func (c *Compound) SelectResults(start, end int) Results {
	if c.SuccessCount < end {
		return Results{c.Operations[start:end], c.SuccessCount - start, c.Status}
	}
	return Results{c.Operations[start:end], end - start, nfs4.OK}
}

func needsReplayRecord(operation nfs4.Operation) bool { return nfs4.NeedsReplayRecord(operation.Args) }

// isUnrepeatable reports whether a second execution of operation could differ from one.
func isUnrepeatable(operation nfs4.Operation) bool {
	switch operation.Args.Opcode() {
	case nfs4.OpOpen, nfs4.OpClose, nfs4.OpLock, nfs4.OpUnlock, nfs4.OpLayoutGet, nfs4.OpGetCommitLayout, nfs4.OpLayoutReturn,
		nfs4.OpLayoutError, nfs4.OpReclaimComplete:
		return true
	default:
		return needsReplayRecord(operation)
	}
}

// IsTemporary reports whether err is NFS4ERR_DELAY or NFS4ERR_GRACE.
func IsTemporary(err error) bool {
	status, _ := errors.AsType[nfs4.Status](err)
	return status == nfs4.ErrDelay || status == nfs4.ErrGrace
}

// IsAbandoned reports whether err leaves the outcome of a request unknown. Its
// Apply may still run, so the caller must not touch its results.
func IsAbandoned(err error) bool {
	return errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrClosed)
}

// Call is like Send, but repeats the request after a temporary error, unless an
// operation that must not be repeated has succeeded.
func (s *Session) Call(ctx context.Context, request Request) error {
	for attempt := 0; ; attempt++ {
		compound, err := s.send(ctx, &request)
		if !IsTemporary(err) || slices.ContainsFunc(compound.Operations[:compound.SuccessCount], isUnrepeatable) {
			return err
		}
		if err := WaitBeforeRetry(ctx, attempt); err != nil {
			return err
		}
	}
}

// Send executes request once, waiting through any outage, and returns the
// nfs4.Status of the operation that failed. If ctx ends after the request was
// sent, the request completes in the background, or is withdrawn if it is a change that has not arrived.
func (s *Session) Send(ctx context.Context, request Request) error {
	_, err := s.send(ctx, &request)
	return err
}

func (s *Session) send(ctx context.Context, request *Request) (*Compound, error) {
	for {
		table, err := s.awaitTable(ctx)
		if err != nil {
			return nil, err
		}
		if !request.changeTime.IsZero() && max(time.Since(request.changeTime), bootclock.ReadClock()-request.changeBootTime) >= nfs4.ReplayRetention {
			return nil, ErrOutcomeUnknown
		}
		earlierChangeTime := request.changeTime
		compound, err := s.sendOn(ctx, table, request)
		switch {
		case err != nil && s.lifetime.Err() != nil:
			return nil, ErrClosed
		case !errors.Is(err, errSessionLost):
			request.changeTime = earlierChangeTime
			return compound, err
		}
	}
}

// sendOn executes request on one NFS session. errSessionLost means that it may
// be sent again on the next one.
func (s *Session) sendOn(ctx context.Context, table *slotTable, request *Request) (*Compound, error) {
	for {
		// A request that has not been sent can still be withdrawn without a trace.
		if _, err := s.connector.await(ctx); err != nil {
			return nil, err
		}
		acquired, err := table.acquire(ctx, request.isUrgent, cmp.Or(request.Credential, s.config.Credential).UID)
		if err != nil {
			return nil, err
		}
		e := &exchange{session: s, table: table, slot: acquired, request: *request}
		e.build()
		if request.changeTime.IsZero() && e.isChange() {
			request.changeTime, request.changeBootTime = time.Now(), bootclock.ReadClock()
		}
		err = e.complete(ctx)
		if IsAbandoned(err) {
			e.abandon()
			return nil, err
		}
		e.finish()
		if !errors.Is(err, errReplyNotCached) {
			return &e.compound, err
		}
	}
}

// exchange is one use of a slot.
type exchange struct {
	session  *Session
	table    *slotTable
	slot     *slot
	request  Request
	compound Compound
	// sentAt is the time since Session.startedAt at which the compound was first sent.
	sentAt time.Duration
	// sentWallTime is the same moment in Unix nanoseconds.
	sentWallTime int64
	// connection carried the latest transmission. The connections of earlier ones have ended.
	connection     *connection
	isSlotReleased bool
	// expiryTime is when the server stops accepting the latest transmission of a change.
	expiryTime time.Time
}

func (e *exchange) build() {
	c := &e.compound
	c.MinorVersion, c.ClientID, c.Operations = minorVersion, e.table.clientID, c.storage[:0]
	c.Add(&c.sequenceArgs, &c.sequenceResult)
	e.request.Build(c)
	c.sequenceArgs = nfs4.SequenceArgs{
		SessionID: e.table.sessionID, SequenceID: e.slot.sequenceID, SlotID: e.slot.id,
		HighestSlotID: e.table.slotCount - 1, CacheThis: slices.ContainsFunc(c.Operations, isUnrepeatable),
	}
	now := time.Now()
	e.sentAt, e.sentWallTime = now.Sub(e.session.startedAt), now.UnixNano()
}

// complete sends the compound, unchanged and on its own session, until a server
// answers. A restarted server thereby replays a change that it had recorded, or
// proves with BADSESSION that there was none.
func (e *exchange) complete(ctx context.Context) error {
	return e.completeAfter(ctx, e.transmit(ctx))
}

// completeAfter is complete for a compound whose latest transmission ended with transmitErr.
func (e *exchange) completeAfter(ctx context.Context, transmitErr error) error {
	c := &e.compound
	for attempt := 0; ; attempt++ {
		switch {
		case errors.Is(transmitErr, rpc.ErrClosed):
		case errors.Is(transmitErr, rpc.ErrMalformed):
			e.table.markLost() // Whether the slot has advanced is unknown.
			return transmitErr
		case transmitErr != nil:
			return transmitErr
		case e.isReplyUncached():
			e.slot.recordReply()
			return errReplyNotCached
		case c.SuccessCount > 0:
			e.apply()
			return c.Err()
		case isSessionLost(c.Status):
			e.table.markLost()
			return errSessionLost
		case c.Status != nfs4.ErrDelay:
			return c.Err()
		default:
			e.handleDelay()
			if err := WaitBeforeRetry(ctx, attempt); err != nil {
				return err
			}
		}
		transmitErr = e.transmit(ctx)
	}
}

func (e *exchange) isReplyUncached() bool {
	return e.compound.Status == nfs4.ErrRetryUncachedRep && !e.compound.sequenceArgs.CacheThis
}

func (e *exchange) getCredential() *rpc.Credential {
	return cmp.Or(e.request.Credential, e.session.config.Credential)
}

func (e *exchange) transmit(ctx context.Context) (err error) {
	sendTime := time.Now()
	if e.isChange() {
		e.setExpiry(sendTime)
	}
	e.connection, err = e.session.transmit(ctx, e.getCredential(), &e.compound.Compound)
	if err == nil && e.isChange() {
		e.recordLatency(time.Since(sendTime))
	}
	return err
}

func (e *exchange) apply() {
	e.slot.recordReply()
	e.session.renewedAt.Store(int64(e.sentAt))
	e.session.renewedWallTime.Store(e.sentWallTime)
	const backchannelFlags = nfs4.SequenceCallbackPathDown | nfs4.SequenceCallbackPathDownSession
	if e.compound.sequenceResult.StatusFlags&backchannelFlags != 0 {
		e.session.requestBinding()
	}
	if e.request.Apply != nil {
		e.request.Apply(&e.compound)
	}
}

func (e *exchange) finish() {
	if !e.isSlotReleased {
		e.isSlotReleased = true
		e.table.release(e.slot)
	}
}

func newCompoundCall(credential *rpc.Credential, compound *nfs4.Compound) rpc.Call {
	return rpc.Call{
		Program: nfs4.Program, Version: nfs4.Version, Procedure: nfs4.ProcedureCompound,
		Credential: *credential, Args: compound.Request(), Result: compound.Reply(),
	}
}

// transmit sends compound on one connection after another until a reply arrives. It returns
// the last connection, or nil if ctx ended while there was none.
func (s *Session) transmit(ctx context.Context, credential *rpc.Credential, compound *nfs4.Compound) (*connection, error) {
	for {
		current, err := s.connector.await(ctx)
		if err != nil {
			return nil, err
		}
		err = current.call(ctx, newCompoundCall(credential, compound))
		switch {
		case errors.Is(err, rpc.ErrClosed):
		case errors.Is(err, xdr.ErrLimitExceeded) && !errors.Is(err, rpc.ErrMalformed):
			return current, fmt.Errorf("%w: %w", err, syscall.ENAMETOOLONG)
		default:
			return current, err
		}
	}
}

// callAlone sends an operation that does not belong to a session.
func (s *Session) callAlone(ctx context.Context, args nfs4.Args, result xdr.Value) error {
	compound := &nfs4.Compound{MinorVersion: minorVersion}
	compound.Add(args, result)
	if _, err := s.transmit(ctx, s.config.Credential, compound); err != nil {
		return err
	}
	return compound.Err()
}
