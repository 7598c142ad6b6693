package session

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

const (
	validSessionFlags = nfs4.SessionPersist | nfs4.SessionBackchannel | nfs4.SessionRDMA
	// minMessageSize is the lowest channel limit that admits an RPC message
	// with a SEQUENCE operation, in bytes.
	minMessageSize = 88
)

// session is one NFSv4.1 session. It stays in Manager.sessionByID after its
// destruction until its last request has ended, so that a retry of that request
// waits for the outcome and is not told NFS4ERR_BADSESSION too early.
type session struct {
	id     nfs4.SessionID
	client *client
	limits nfs4.ChannelAttributes
	slots  []slot

	// largeReplyBytes is the size of the cached replies above alwaysCachedReplySize.
	largeReplyBytes atomic.Int64
	isDestroyed     atomic.Bool
	// referenceCount counts the executing requests, plus 1 until destruction.
	referenceCount atomic.Int32
	changeCounts   ChangeCounts

	backchannel backchannel
	// bindings is replaced under bindingMutex, never modified.
	bindings     atomic.Pointer[[]binding]
	bindingMutex sync.Mutex
}

// binding associates a connection with a session. Every bound connection may
// carry requests.
type binding struct {
	connection     Connection
	hasBackchannel bool
}

// CreateSession implements RFC 8881 section 18.36.
func (m *Manager) CreateSession(caller Caller, args *nfs4.CreateSessionArgs) (*nfs4.CreateSessionResult, error) {
	s, result, argumentErr := newSession(caller, args)

	m.mutex.Lock()
	defer m.unlock()
	c := m.clientByID[args.ClientID]
	switch {
	case c == nil:
		return nil, nfs4.ErrStaleClientID
	case c.key == 0 && c.principal != caller.Principal:
		return nil, nfs4.ErrClidInUse
	case c.key != 0 && args.SequenceID == c.lastCreation.SequenceID:
		return new(c.lastCreation), nil
	case args.SequenceID != c.lastCreation.SequenceID+1:
		return nil, nfs4.ErrSeqMisordered
	case argumentErr != nil:
		return nil, argumentErr
	case len(c.getSessions()) >= MaxSessionCount:
		return nil, nfs4.ErrNoSpc
	case c.key == 0:
		m.confirmClient(c, caller)
	}
	s.client = c
	if c.getProfile().Has(clientstate.UsesKernelLayoutDriver) {
		s.backchannel.reserveFirstSlot()
	}
	binary.BigEndian.PutUint64(s.id[:], uint64(c.key))
	result.SessionID = s.id
	c.lastCreation = *result
	c.referenceCount.Add(1)
	c.sessions.Store(new(append(slices.Clone(c.getSessions()), s)))
	c.renewLease()
	m.sessionByID.Store(s.id, s)
	return result, nil
}

// newSession negotiates and allocates a session, without the Manager's lock.
func newSession(caller Caller, args *nfs4.CreateSessionArgs) (*session, *nfs4.CreateSessionResult, error) {
	fore, back := args.ForeChannel, args.BackChannel
	switch {
	case args.Flags&^validSessionFlags != 0:
		return nil, nil, nfs4.ErrInval
	case min(fore.MaxRequestSize, fore.MaxResponseSize, back.MaxRequestSize, back.MaxResponseSize) < minMessageSize,
		fore.MaxOperations == 0, fore.MaxRequests == 0:
		return nil, nil, nfs4.ErrTooSmall
	}
	s := &session{limits: limitChannel(fore, MaxSlotCount)}
	rand.Read(s.id[:])
	s.slots = make([]slot, s.limits.MaxRequests)
	creationTime := time.Now()
	for index := range s.slots {
		s.slots[index].replyTime = creationTime
	}
	s.referenceCount.Store(1)
	s.bindings.Store(new([]binding))
	result := &nfs4.CreateSessionResult{
		SequenceID:  args.SequenceID,
		Flags:       args.Flags & nfs4.SessionBackchannel,
		ForeChannel: s.limits,
		BackChannel: limitChannel(back, MaxCallbackSlotCount),
	}
	s.backchannel.initialize(caller.MinorVersion, result.BackChannel)
	// The server may use fewer, but must not change these two (RFC 8881 section 18.36.3).
	result.BackChannel.MaxOperations, result.BackChannel.MaxRequests = back.MaxOperations, back.MaxRequests
	s.backchannel.setTarget(args.CallbackProgram, args.CallbackCredentials)
	s.bindConnection(caller.Connection, result.Flags != 0)
	return s, result, nil
}

func limitChannel(requested nfs4.ChannelAttributes, maxSlotCount uint32) nfs4.ChannelAttributes {
	return nfs4.ChannelAttributes{
		MaxRequestSize:        min(requested.MaxRequestSize, MaxMessageSize),
		MaxResponseSize:       min(requested.MaxResponseSize, MaxMessageSize),
		MaxResponseSizeCached: min(requested.MaxResponseSizeCached, MaxCachedReplySize),
		MaxOperations:         min(requested.MaxOperations, MaxOperationCount),
		MaxRequests:           min(requested.MaxRequests, maxSlotCount),
	}
}

func (m *Manager) findSession(id nfs4.SessionID) *session {
	value, _ := m.sessionByID.Load(id)
	s, _ := value.(*session)
	return s
}

// GetSessionOwner returns the client that created a session, even one that has ended. The rest of the ID is random.
func GetSessionOwner(id nfs4.SessionID) clientstate.Key {
	return clientstate.Key(binary.BigEndian.Uint64(id[:]))
}

// HasSession reports whether a session exists or still executes a request.
func (m *Manager) HasSession(id nfs4.SessionID) bool { return m.findSession(id) != nil }

// HasUnchangedRecord reports whether a session's client has returned after a restart,
// and needed no change of its record.
func (m *Manager) HasUnchangedRecord(id nfs4.SessionID) bool {
	s := m.findSession(id)
	return s != nil && s.client.hasUnchangedRecord
}

// DestroySession implements RFC 8881 section 18.37.
func (m *Manager) DestroySession(connection Connection, id nfs4.SessionID) error {
	m.mutex.Lock()
	defer m.unlock()
	s := m.findSession(id)
	switch {
	case s == nil || s.isDestroyed.Load():
		return nfs4.ErrBadSession
	case !s.isBound(connection):
		return nfs4.ErrConnNotBoundToSession
	}
	m.removeSession(s)
	return nil
}

func (m *Manager) removeSession(s *session) {
	s.isDestroyed.Store(true)
	remaining := slices.DeleteFunc(slices.Clone(s.client.getSessions()), func(other *session) bool { return other == s })
	s.client.sessions.Store(&remaining)
	m.afterUnlock = append(m.afterUnlock, func() { m.dropSessionReference(s) })
}

// acquireReference fails if the session is destroyed.
func (s *session) acquireReference() bool {
	for !s.isDestroyed.Load() {
		if count := s.referenceCount.Load(); count > 0 && s.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (m *Manager) dropSessionReference(s *session) {
	if s.referenceCount.Add(-1) == 0 {
		m.sessionByID.Delete(s.id)
		m.dropClientReference(s.client)
	}
}

// isExecuting reports whether a session that is not destroyed has a request in progress.
func (s *session) isExecuting() bool { return s.referenceCount.Load() > 1 }

// BindConnection implements BIND_CONN_TO_SESSION (RFC 8881 section 18.34).
func (m *Manager) BindConnection(connection Connection, args *nfs4.BindConnToSessionArgs) (*nfs4.BindConnToSessionResult, error) {
	s := m.findSession(args.SessionID)
	if s == nil || s.isDestroyed.Load() {
		return nil, nfs4.ErrBadSession
	}
	direction := args.Direction
	switch direction {
	case nfs4.ChannelFore, nfs4.ChannelBack, nfs4.ChannelBoth:
	case nfs4.ChannelBackOrBoth:
		direction = nfs4.ChannelBoth
	default:
		return nil, nfs4.ErrInval
	}
	previous := s.findCallbackConnection()
	s.bindConnection(connection, direction != nfs4.ChannelFore)
	if s.findCallbackConnection() != previous {
		s.backchannel.replacePath()
	}
	s.client.renewLease()
	return &nfs4.BindConnToSessionResult{SessionID: s.id, Direction: direction}, nil
}

func (s *session) isBound(connection Connection) bool {
	return slices.ContainsFunc(*s.bindings.Load(), func(b binding) bool { return b.connection == connection })
}

// bindConnection makes connection the newest binding and forgets closed
// connections. A connection never loses its backchannel.
func (s *session) bindConnection(connection Connection, hasBackchannel bool) {
	s.bindingMutex.Lock()
	defer s.bindingMutex.Unlock()
	var bindings []binding
	for _, b := range *s.bindings.Load() {
		if b.connection == connection {
			hasBackchannel = hasBackchannel || b.hasBackchannel
		} else if !b.connection.IsClosed() {
			bindings = append(bindings, b)
		}
	}
	bindings = append(bindings, binding{connection: connection, hasBackchannel: hasBackchannel})
	s.bindings.Store(new(bindings[max(0, len(bindings)-MaxConnectionCount):]))
}
