package nfs4client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// reservedSlotCount is the number of slots that only urgent requests use. The
// server can hold an ordinary request until a layout is returned, so commits and
// returns must never wait for one.
const reservedSlotCount = maxBatchesInFlight + 1

var errSessionLost = errors.New("the server does not know the session")

func isSessionLost(status nfs4.Status) bool {
	switch status {
	case nfs4.ErrBadSession, nfs4.ErrDeadSession, nfs4.ErrStaleClientID, nfs4.ErrSeqMisordered, nfs4.ErrBadSlot, nfs4.ErrSeqFalseRetry:
		return true
	default:
		return false
	}
}

// slot orders the requests that use it (RFC 8881 section 2.10.6).
type slot struct {
	id, sequenceID uint32
	// replyTime is the arrival of the latest reply, or that of the session.
	replyTime time.Time
	// tokens is the semaphore through which the slot was acquired.
	tokens chan struct{}
	// userTokens is the semaphore of its user, or nil for an urgent request.
	userTokens chan struct{}
}

func (s *slot) recordReply() {
	s.sequenceID++
	s.replyTime = time.Now()
}

// slotTable is the fore channel of one NFS session.
type slotTable struct {
	sessionID     nfs4.SessionID
	clientID      nfs4.ClientID
	root          nfs4.FileHandle
	slotCount     uint32
	tasksPerBatch int
	creationTime  time.Time
	// lost ends when the server no longer knows the session, or the Session is closed.
	lost     context.Context
	markLost context.CancelFunc

	// Each holder of a slot has put one token into one of these.
	ordinaryTokens, urgentTokens chan struct{}
	userShares                   userShares

	mutex sync.Mutex
	// free is a stack, so that few slots are used and the server caches few replies.
	free      []*slot
	usedCount uint32
}

func newSlotTable(ctx context.Context, clientID nfs4.ClientID, result *nfs4.CreateSessionResult) *slotTable {
	limits := &result.ForeChannel
	t := &slotTable{
		sessionID:      result.SessionID,
		clientID:       clientID,
		creationTime:   time.Now(),
		slotCount:      min(limits.MaxRequests, requestedSlotCount),
		tasksPerBatch:  int(limits.MaxOperations-1-batchExtensionOperations) / MaxTaskOperations,
		urgentTokens:   make(chan struct{}, reservedSlotCount),
		ordinaryTokens: make(chan struct{}, min(limits.MaxRequests, requestedSlotCount)-reservedSlotCount),
	}
	t.lost, t.markLost = context.WithCancel(ctx)
	return t
}

func (t *slotTable) isLost() bool { return t.lost.Err() != nil }

func (t *slotTable) acquire(ctx context.Context, isUrgent bool, user uint32) (*slot, error) {
	if isUrgent {
		return t.acquireThrough(ctx, t.urgentTokens)
	}
	userTokens := t.userShares.getTokens(user, cap(t.ordinaryTokens))
	if err := t.putToken(ctx, userTokens); err != nil {
		return nil, err
	}
	acquired, err := t.acquireThrough(ctx, t.ordinaryTokens)
	if err != nil {
		<-userTokens
		return nil, err
	}
	acquired.userTokens = userTokens
	return acquired, nil
}

func (t *slotTable) acquireThrough(ctx context.Context, tokens chan struct{}) (*slot, error) {
	if err := t.putToken(ctx, tokens); err != nil {
		return nil, err
	}
	return t.takeSlot(tokens)
}

// putToken avoids ctx.Done unless it must wait.
func (t *slotTable) putToken(ctx context.Context, tokens chan struct{}) error {
	select {
	case tokens <- struct{}{}:
		return nil
	default:
	}
	select {
	case tokens <- struct{}{}:
		return nil
	case <-t.lost.Done():
		return errSessionLost
	case <-ctx.Done():
		return ctx.Err()
	}
}

// tryAcquireUrgent returns nil if acquire would wait or fail.
func (t *slotTable) tryAcquireUrgent() *slot {
	select {
	case t.urgentTokens <- struct{}{}:
		acquired, _ := t.takeSlot(t.urgentTokens)
		return acquired
	default:
		return nil
	}
}

// takeSlot returns a slot to a caller that has put a token into tokens.
func (t *slotTable) takeSlot(tokens chan struct{}) (*slot, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isLost() {
		<-tokens
		return nil, errSessionLost
	}
	if len(t.free) == 0 {
		t.usedCount++
		return &slot{id: t.usedCount - 1, sequenceID: 1, replyTime: t.creationTime, tokens: tokens}, nil
	}
	acquired := t.free[len(t.free)-1]
	t.free, acquired.tokens = t.free[:len(t.free)-1], tokens
	return acquired, nil
}

func (t *slotTable) release(released *slot) {
	tokens := released.tokens
	if released.userTokens != nil {
		<-released.userTokens
		released.userTokens = nil
	}
	t.mutex.Lock()
	t.free = append(t.free, released)
	t.mutex.Unlock()
	<-tokens
}

// awaitIdle returns once no slot of a lost table is in use.
func (t *slotTable) awaitIdle(ctx context.Context) error {
	for _, tokens := range []chan struct{}{t.ordinaryTokens, t.urgentTokens} {
		for range cap(tokens) {
			select {
			case tokens <- struct{}{}:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}
