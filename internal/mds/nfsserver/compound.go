package nfsserver

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/session"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	// failedResultSize is the size of the largest result that replaces one
	// that does not fit, in bytes.
	failedResultSize = 12
	// sequenceResultSize includes the opcode and the status, in bytes.
	sequenceResultSize = 44
)

// operation is a decoded operation. If status is not OK, args is nil.
type operation struct {
	opcode nfs4.Opcode
	args   nfs4.Args
	status nfs4.Status
}

// compound is the state of one COMPOUND. One goroutine at a time uses it.
type compound struct {
	*Server
	// ctx outlives the connection: a request runs to its end, because the
	// client fetches the reply from the reply cache after it reconnects.
	ctx          context.Context
	rpcRequest   *rpc.Request
	decoder      *nfs4.RequestDecoder
	startTime    time.Time
	connection   connection
	peer         peer
	minorVersion uint32
	// principal is the user ID before root squash, so a changed export rule does not change a client's identity.
	principal   uint32
	credentials namespace.Credentials
	// operations ends with the first operation that could not be decoded.
	operations []operation
	// operationBuffer holds the operations of a short compound.
	operationBuffer [8]operation
	// isInline means that the compound must not block. needsGoroutine is set if it has
	// therefore stopped before the operation at nextIndex.
	isInline, needsGoroutine bool
	nextIndex                int
	// sequence is nil in a compound without SEQUENCE.
	sequence *nfs4.SequenceArgs
	client   clientstate.Key
	profile  clientstate.Profile
	// request is valid if hasRequest is set. A replay has none.
	request    session.Request
	hasRequest bool
	// replayed is the record of the change that this compound made earlier.
	replayed *replayRecord
	// isReplayDeferred means that an operation has failed with NFS4ERR_DELAY because of blocksReclaim.
	isReplayDeferred bool
	// hasReplayRecord means that this execution has submitted such a record.
	hasReplayRecord bool
	// isReplyHeld means that the reply must wait for the log witnesses.
	isReplyHeld bool
	// isChangeRunning means that the current operation is counted in session.ChangeCounts.Running.
	isChangeRunning bool
	// isTruncating is the same for session.ChangeCounts.Truncating.
	isTruncating bool
	// finishBarrierOperation, if set, runs when the reply is sent.
	finishBarrierOperation func()
	// mayFollowSkippedFlush means that the request may have waited for a size refresh, during which an exit skips its flush.
	mayFollowSkippedFlush bool
	refreshedOpen         refreshedOpen

	view            namespace.View
	current, saved  fileCursor
	attributeResult nfs4.GetAttrResult
	// typeVerified is the current file of the latest VERIFY or NVERIFY of a type.
	typeVerified fileCursor
	// isIDVerified means that this comparison has included the file ID.
	isIDVerified bool
	watch        cacheWatch
	revealed     replyScope
	usage        compoundUsage

	reply          nfs4.ReplyEncoder
	replyLimit     int
	overflowStatus nfs4.Status
}

var compoundPool = sync.Pool{New: func() any { return new(compound) }}

// executeCompound encodes the reply of request, which is sent once all that it
// reveals is durable.
func (s *Server) executeCompound(ctx context.Context, client peer, request *rpc.Request, decoder *nfs4.RequestDecoder, isInline bool) {
	c := compoundPool.Get().(*compound)
	*c = compound{
		Server:         s,
		ctx:            ctx,
		rpcRequest:     request,
		decoder:        decoder,
		isInline:       isInline,
		startTime:      time.Now(),
		connection:     connection{request.Conn(), client.isForwarded},
		minorVersion:   decoder.MinorVersion,
		peer:           client,
		view:           s.namespace.BeginView(),
		reply:          nfs4.BeginReply(request.BeginReply(), decoder.Tag),
		replyLimit:     session.MaxMessageSize,
		overflowStatus: nfs4.ErrRepTooBig,
	}
	c.setCaller(&request.Credential)
	switch {
	case c.minorVersion != 1 && c.minorVersion != 2:
		c.reply.SetStatus(nfs4.ErrMinorVersMismatch)
	case !utf8.ValidString(decoder.Tag):
		c.reply.SetStatus(nfs4.ErrInval)
	case decoder.OperationCount > 0:
		c.decodeOperations()
		c.executeOperations()
	default:
		c.skipCommitWait()
	}
	c.replyOrContinue()
}

func (c *compound) completeExecution() {
	if c.hasRequest && len(c.request.CachedReply) > 0 {
		c.reply.ReplaceReply(c.request.CachedReply)
	}
	c.peer.pendingReplies.Add(1)
	c.scheduleReply()
}

// finishRequest sends the reply, unless durabilityErr says that what it reveals
// may never become durable.
func (c *compound) finishRequest(durabilityErr error) {
	if c.hasRequest {
		var reply []byte
		if c.request.CachesReply(c.reply.Len()) {
			reply = c.reply.Bytes() // This copies the payload of a READ.
		}
		// The request has stayed in progress until now, so a slow disk expires no lease.
		c.sessions.EndRequest(&c.request, reply)
	}
	// This wait lasts while no data server is up, so it keeps no lease alive.
	if c.isReplyHeld && c.logWitnesses != nil && durabilityErr == nil {
		c.logWitnesses.RunAfterWitnessed(true, c.sendHeldReply)
	} else {
		c.sendReply(durabilityErr)
	}
}

func (c *compound) sendReply(durabilityErr error) {
	c.recordLatency()
	if c.finishBarrierOperation != nil {
		c.finishBarrierOperation()
	}
	if c.isReplyHeld && c.hasRequest {
		c.request.GetChangeCounts().Held.Add(-1)
	}
	if durabilityErr == nil {
		c.rpcRequest.SendReply()
	} else {
		// No status is true, because the changes may or may not commit. The
		// client reconnects and retries.
		c.connection.conn.Close()
		c.rpcRequest.Drop()
	}
	c.peer.pendingReplies.Done()
	c.decoder.Release()
	*c = compound{}
	compoundPool.Put(c)
}

func (c *compound) decodeOperations() {
	count := int(min(c.decoder.OperationCount, session.MaxOperationCount))
	c.operations = slices.Grow(c.operationBuffer[:0], count)[:count]
	for index := range c.operations {
		opcode, args, status := c.decoder.DecodeOperation()
		if c.peer.access.IsReadOnly {
			removeEvidence(args)
		}
		c.operations[index] = operation{opcode: opcode, args: args, status: status}
		if status != nfs4.OK {
			c.operations = c.operations[:index+1]
			return
		}
	}
}

// executeOperations applies the rules for the first operation of a compound
// (RFC 8881 section 18.46.3).
func (c *compound) executeOperations() {
	switch first := c.operations[0]; {
	case first.status != nfs4.OK && first.status != nfs4.ErrNotSupp:
		c.reply.AppendResult(first.opcode, first.status, nil)
	case first.opcode == nfs4.OpSequence:
		c.sequence = first.args.(*nfs4.SequenceArgs)
		c.executeSequence()
	case !isAllowedWithoutSession(first.opcode):
		c.reply.AppendResult(first.opcode, nfs4.ErrOpNotInSession, nil)
	case c.decoder.OperationCount > 1:
		c.reply.AppendResult(first.opcode, nfs4.ErrNotOnlyOp, nil)
	default:
		c.executeFrom(0)
	}
}

func isAllowedWithoutSession(opcode nfs4.Opcode) bool {
	switch opcode {
	case nfs4.OpExchangeID, nfs4.OpCreateSession, nfs4.OpDestroySession, nfs4.OpBindConnToSession, nfs4.OpDestroyClientID:
		return true
	}
	return false
}

func (c *compound) executeSequence() {
	var err error
	c.request, err = c.sessions.BeginRequest(c.sequence, session.RequestSummary{
		Connection:       c.connection,
		Size:             c.rpcRequest.Size(),
		OperationCount:   c.decoder.OperationCount,
		MinimumReplySize: c.reply.Len() + sequenceResultSize,
		Fingerprint:      c.computeFingerprint(),
		MustNotWait:      c.isInline,
	})
	isSessionLost := errors.Is(err, nfs4.ErrBadSession)
	// The replay record of a lost session may be on the disk.
	if c.isInline && (isSessionLost || errors.Is(err, session.ErrSlotBusy)) {
		c.needsGoroutine = true
		return
	}
	if isSessionLost {
		c.handleLostSession()
		return
	}
	c.reply.AppendResult(nfs4.OpSequence, nfs4.ToStatus(err), &c.request.Result)
	if err != nil {
		return
	}
	c.connection.conn.MarkAuthenticated()
	c.hasRequest = true
	c.setClient(c.request.GetClient())
	c.sessions.RecordCertificate(&c.request, c.connection, c.peer.certificate)
	if c.request.RecordRootTrust(c.peer.access.TrustsRoot) {
		// A gateway has added root squash, which revokes no client.
		c.cacheLeases.InvalidateClient(c.client, namespace.RootID)
	}
	c.applyDataPath()
	c.endSkippedReclaim()
	c.mayFollowSkippedFlush = c.skipsFlushInRecovery() && c.sizeRefreshes.RecordRequest(c.startTime, c.client, c.sequence.SlotID)
	c.credentials.HasUnknownGroups = c.credentials.HasUnknownGroups && !c.profile.Has(clientstate.ChecksPermissions)
	c.beginUsage()
	c.replyLimit, c.overflowStatus = c.request.GetReplyLimit()
	if !c.request.IsRetry {
		c.selectView()
		c.executeFrom(1)
	} else if len(c.operations) > 1 {
		c.holdReplyOfRetry()
		// A cached reply, if there is one, replaces this reply.
		c.reply.AppendResult(c.operations[1].opcode, nfs4.ErrRetryUncachedRep, nil)
	}
}

func (c *compound) setClient(client clientstate.Key) {
	c.client, c.profile = client, c.sessions.GetProfile(client)
}

// computeFingerprint returns an FNV-style hash of the caller and the opcodes.
// It omits the arguments, which Linux encodes afresh for a retry. Replay
// records store it.
func (c *compound) computeFingerprint() uint64 {
	const offsetBasis, prime = 14695981039346656037, 1099511628211
	fingerprint := (offsetBasis ^ uint64(c.principal)) * prime
	for _, op := range c.operations {
		fingerprint = (fingerprint ^ uint64(op.opcode)) * prime
	}
	return fingerprint
}

// executeFrom runs the operations from firstIndex on, until one fails.
func (c *compound) executeFrom(firstIndex int) {
	for c.nextIndex = firstIndex; c.nextIndex < len(c.operations); c.nextIndex++ {
		op := c.operations[c.nextIndex]
		if c.isInline && !c.canRunInline(op.args) {
			c.needsGoroutine = true
			return
		}
		var result xdr.Value
		status := op.status
		if status == nfs4.OK {
			var err error
			c.attributeOperation(op.args)
			result, err = c.executeAuditedOperation(op.args)
			status = c.explainStaleName(op.opcode, c.toStatus(op.opcode, err))
			c.extendScope(op, status)
			if status == nfs4.OK {
				c.holdReplyOfChange(op.args)
				c.maskDirectoryChanges(result)
			}
			c.endRunningChange()
		}
		c.reply.AppendResult(op.opcode, status, result)
		if c.getReplySpace() < 0 {
			c.reply.ReplaceLastResult(op.opcode, c.overflowStatus)
			return
		}
		if status != nfs4.OK {
			return
		}
	}
}

// getReplySpace returns the number of bytes by which the reply may still grow.
func (c *compound) getReplySpace() int { return c.replyLimit - failedResultSize - c.reply.Len() }

func (c *compound) toStatus(opcode nfs4.Opcode, err error) nfs4.Status {
	status := nfs4.ToStatus(err)
	if status != nfs4.ErrServerFault {
		return status
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return nfs4.ErrDelay
	}
	c.logFailure(opcode.String(), err)
	return status
}
