package session

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

const (
	// rpcReplyHeaderSize counts against the reply limits of a channel, in bytes.
	rpcReplyHeaderSize = 24
	// alwaysCachedReplySize is the size up to which a reply is cached even if
	// the client did not ask for it, in bytes.
	alwaysCachedReplySize = 2048
)

// ErrSlotBusy is the result of BeginRequest with MustNotWait while the slot has a request in progress.
var ErrSlotBusy = errors.New("the slot has a request in progress")

// slot is one entry of a session's reply cache (RFC 8881 section 2.10.6). Its
// mutex is held from BeginRequest to EndRequest, so a retry of a request that
// is still executing waits for the reply.
type slot struct {
	mutex       sync.Mutex
	sequenceID  uint32
	isUsed      bool
	fingerprint uint64
	// replyTime is the end of the latest new request, or the creation of the session.
	replyTime time.Time
	// reply is empty if the last reply was not cached.
	reply []byte
	// isReplyHeld is Request.IsReplyHeld of the latest new request.
	isReplyHeld bool
	// layoutFile is the file of the last LAYOUTGET in the request layoutSequenceID, or
	// zero if the slot's latest request has none. Callbacks read both without the mutex.
	layoutFile       atomic.Uint64
	layoutSequenceID atomic.Uint32
}

// RequestSummary describes the compound that a SEQUENCE begins.
type RequestSummary struct {
	Connection     Connection
	Size           int
	OperationCount uint32
	// MinimumReplySize is the size of the reply up to the result of SEQUENCE.
	MinimumReplySize int
	// Fingerprint is equal for a request and its retries, and usually differs otherwise.
	Fingerprint uint64
	// MustNotWait replaces the wait for the slot by ErrSlotBusy.
	MustNotWait bool
}

// Request is a compound that occupies a slot. While it does, its client's lease
// does not expire and its client's state is not released.
type Request struct {
	// Result is the result of SEQUENCE.
	Result nfs4.SequenceResult
	// IsRetry means that the compound was executed before and must not run again.
	IsRetry bool
	// CachedReply is the reply to a retry, or empty if it was not cached. It is
	// valid until EndRequest.
	CachedReply []byte
	// IsReplyHeld means that the reply must wait for the log witnesses. The caller sets it
	// before EndRequest, and a retry has the value of its first transmission.
	IsReplyHeld bool

	session   *session
	slot      *slot
	cacheThis bool
	// isCacheFull means that the client has reached MaxClientCacheSize.
	isCacheFull bool
}

// BeginRequest implements SEQUENCE (RFC 8881 section 18.46). After a success
// the caller must call EndRequest. A failure leaves the slot unchanged.
func (m *Manager) BeginRequest(args *nfs4.SequenceArgs, summary RequestSummary) (Request, error) {
	s := m.findSession(args.SessionID)
	switch {
	case s == nil:
		return Request{}, nfs4.ErrBadSession
	case args.SlotID >= s.limits.MaxRequests:
		return Request{}, nfs4.ErrBadSlot
	case summary.OperationCount > s.limits.MaxOperations:
		return Request{}, nfs4.ErrTooManyOps
	case summary.Size > int(s.limits.MaxRequestSize):
		return Request{}, nfs4.ErrReqTooBig
	}
	request := Request{session: s, slot: &s.slots[args.SlotID], cacheThis: args.CacheThis}
	request.isCacheFull = args.CacheThis && s.client.sumLargeReplyBytes() >= MaxClientCacheSize
	if limit, status := request.GetReplyLimit(); summary.MinimumReplySize > limit {
		return Request{}, status
	}
	if !summary.MustNotWait {
		request.slot.mutex.Lock()
	} else if !request.slot.mutex.TryLock() {
		return Request{}, ErrSlotBusy
	}
	if err := request.occupySlot(args.SequenceID, summary.Fingerprint); err != nil {
		request.slot.mutex.Unlock()
		return Request{}, err
	}
	if !s.isBound(summary.Connection) {
		s.bindConnection(summary.Connection, false)
	}
	request.Result = nfs4.SequenceResult{
		SessionID:           s.id,
		SequenceID:          args.SequenceID,
		SlotID:              args.SlotID,
		HighestSlotID:       s.limits.MaxRequests - 1,
		TargetHighestSlotID: s.limits.MaxRequests - 1,
		StatusFlags:         s.getStatusFlags(),
	}
	return request, nil
}

func (r *Request) occupySlot(sequenceID uint32, fingerprint uint64) error {
	slot := r.slot
	r.IsRetry = slot.isUsed && sequenceID == slot.sequenceID
	switch {
	case r.session.isDestroyed.Load():
		return nfs4.ErrBadSession
	case r.IsRetry && fingerprint != slot.fingerprint:
		return nfs4.ErrSeqFalseRetry
	case !r.IsRetry && sequenceID != slot.sequenceID+1:
		return nfs4.ErrSeqMisordered
	case !r.session.acquireReference():
		return nfs4.ErrBadSession
	case r.IsRetry:
		r.CachedReply, r.IsReplyHeld = slot.reply, slot.isReplyHeld
	default:
		slot.sequenceID, slot.isUsed, slot.fingerprint = sequenceID, true, fingerprint
		slot.layoutFile.Store(0)
	}
	return nil
}

// EndRequest caches a copy of reply, renews the lease and frees the slot.
func (m *Manager) EndRequest(request *Request, reply []byte) {
	if slot := request.slot; !request.IsRetry {
		slot.replyTime, slot.isReplyHeld = time.Now(), request.IsReplyHeld
		previousBytes := slot.getLargeReplyBytes()
		if cap(slot.reply) > alwaysCachedReplySize {
			slot.reply = nil // One large reply must not keep its memory forever.
		}
		slot.reply = slot.reply[:0]
		if request.CachesReply(len(reply)) {
			slot.reply = append(slot.reply, reply...)
		}
		if growth := slot.getLargeReplyBytes() - previousBytes; growth != 0 {
			request.session.largeReplyBytes.Add(growth)
		}
	}
	request.session.client.renewLease()
	request.slot.mutex.Unlock()
	m.dropSessionReference(request.session)
}

// CachesReply reports whether EndRequest keeps a reply of length bytes. Otherwise that reply may be nil.
func (r *Request) CachesReply(length int) bool { return r.cacheThis || length <= alwaysCachedReplySize }

func (s *slot) getLargeReplyBytes() int64 {
	if len(s.reply) <= alwaysCachedReplySize {
		return 0
	}
	return int64(len(s.reply))
}

func (c *client) sumLargeReplyBytes() (byteCount int64) {
	for _, s := range c.getSessions() {
		byteCount += s.largeReplyBytes.Load()
	}
	return byteCount
}

// GetReplyLimit returns the largest permitted size of the compound's reply in
// bytes, and the status for a result that would exceed it.
func (r *Request) GetReplyLimit() (int, nfs4.Status) {
	limits := &r.session.limits
	if r.isCacheFull && min(limits.MaxResponseSizeCached, limits.MaxResponseSize) > alwaysCachedReplySize+rpcReplyHeaderSize {
		return alwaysCachedReplySize, nfs4.ErrRepTooBigToCache
	}
	if r.cacheThis && limits.MaxResponseSizeCached < limits.MaxResponseSize {
		return int(limits.MaxResponseSizeCached) - rpcReplyHeaderSize, nfs4.ErrRepTooBigToCache
	}
	return int(limits.MaxResponseSize) - rpcReplyHeaderSize, nfs4.ErrRepTooBig
}

// IsExpired reports whether the caller of a new request with tag may have left; see nfs4.FormatExpiryTag.
func (r *Request) IsExpired(tag string) bool {
	return nfs4.IsTagExpired(tag, time.Since(r.slot.replyTime))
}

// GetClient returns the key of the client that sent the request.
func (r *Request) GetClient() clientstate.Key { return r.session.client.key }

// ComputeIdentityHash identifies the client until it restarts. Unlike its key, the hash outlasts a revocation.
func (r *Request) ComputeIdentityHash() uint64 { return uint64(r.session.client.computeHash()) }

func (i identity) computeHash() clientstate.Identity {
	return clientstate.Identity(xxh3.HashStringSeed(i.owner, xxh3.HashSeed(i.verifier[:], uint64(i.principal))))
}

// HasCompletedReclaim reports whether the client has sent RECLAIM_COMPLETE in this term.
func (r *Request) HasCompletedReclaim() bool { return r.session.client.hasCompletedReclaim.Load() }
