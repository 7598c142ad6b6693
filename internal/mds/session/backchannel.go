package session

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	// callbackOperationCount counts CB_SEQUENCE and one further operation.
	callbackOperationCount = 2
	// rpcCallHeaderSize is the size of a call header without the body of its
	// credential, in bytes.
	rpcCallHeaderSize = 40
)

// ErrNoBackchannel means that no open connection can carry a callback to the
// client. The replies to its SEQUENCE operations ask it to bind one.
var ErrNoBackchannel = errors.New("client has no usable backchannel")

// Connection is a transport connection to a client. Values must be comparable.
type Connection interface {
	// SendCallback sends a CB_COMPOUND and decodes its reply.
	SendCallback(ctx context.Context, program uint32, credential rpc.Credential, compound *nfs4.Compound) error
	IsClosed() bool
	// IsForwarded reports whether another server relays the connection.
	IsForwarded() bool
	// GetReceiveTime returns when the latest message arrived.
	GetReceiveTime() time.Time
}

// backchannel holds the sending side of a session's callbacks.
type backchannel struct {
	minorVersion uint32
	limits       nfs4.ChannelAttributes
	// target is nil if the client offered no supported credential.
	target    atomic.Pointer[callbackTarget]
	freeSlots chan *callbackSlot
	path      atomic.Pointer[callbackPath]
}

// callbackPath lasts until the client binds another connection to the backchannel. The
// callbacks in progress then fail, so that their senders repeat them: a connection through
// a paused forwarder stays open after its client has left, and would delay them until their timeout.
type callbackPath struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func (b *backchannel) replacePath() {
	ctx, cancel := context.WithCancel(context.Background())
	if old := b.path.Swap(&callbackPath{ctx: ctx, cancel: cancel}); old != nil {
		old.cancel()
	}
}

type callbackTarget struct {
	program    uint32
	credential rpc.Credential
}

// callbackSlot tracks the client's sequence ID for one slot. After callbacks
// without a reply it is only known to lie between confirmed and sent.
type callbackSlot struct {
	id              uint32
	confirmed, sent uint32
}

func (b *backchannel) initialize(minorVersion uint32, limits nfs4.ChannelAttributes) {
	b.minorVersion, b.limits = minorVersion, limits
	b.replacePath()
	slots := make([]callbackSlot, limits.MaxRequests)
	b.freeSlots = make(chan *callbackSlot, len(slots))
	for id := range limits.MaxRequests {
		slots[id].id = id
		b.freeSlots <- &slots[id]
	}
}

// setTarget selects the first supported credential, and reports whether there was one.
func (b *backchannel) setTarget(program uint32, credentials []rpc.Credential) bool {
	index := slices.IndexFunc(credentials, func(credential rpc.Credential) bool { return credential.Flavor != rpc.AuthGSS })
	if index >= 0 {
		b.target.Store(&callbackTarget{program: program, credential: credentials[index]})
	}
	return index >= 0
}

// ControlBackchannel implements BACKCHANNEL_CTL (RFC 8881 section 18.33).
func (r *Request) ControlBackchannel(args *nfs4.BackchannelControlArgs) error {
	if !r.session.backchannel.setTarget(args.CallbackProgram, args.CallbackCredentials) {
		return nfs4.ErrNoEnt
	}
	return nil
}

// findCallbackConnection returns the newest open connection that was bound to
// the backchannel, or nil.
func (s *session) findCallbackConnection() Connection {
	for _, b := range slices.Backward(*s.bindings.Load()) {
		if b.hasBackchannel && !b.connection.IsClosed() {
			return b.connection
		}
	}
	return nil
}

// IsForwarded reports whether one of a client's connections is relayed by another server.
func (m *Manager) IsForwarded(key clientstate.Key) bool {
	c := m.findClient(key)
	return c != nil && slices.ContainsFunc(c.getSessions(), func(s *session) bool {
		return slices.ContainsFunc(*s.bindings.Load(), func(b binding) bool { return b.connection.IsForwarded() })
	})
}

// GetReceiveTime returns when the latest message arrived on a bound connection of a client, or zero.
func (m *Manager) GetReceiveTime(key clientstate.Key) (latestTime time.Time) {
	c := m.findClient(key)
	if c == nil {
		return latestTime
	}
	for _, s := range c.getSessions() {
		for _, b := range *s.bindings.Load() {
			if receiveTime := b.connection.GetReceiveTime(); receiveTime.After(latestTime) {
				latestTime = receiveTime
			}
		}
	}
	return latestTime
}

func (s *session) hasBackchannel() bool { return s.findCallbackConnection() != nil }

func (s *session) getStatusFlags() uint32 {
	switch {
	case s.hasBackchannel():
		return 0
	case slices.ContainsFunc(s.client.getSessions(), (*session).hasBackchannel):
		return nfs4.SequenceCallbackPathDownSession
	}
	return nfs4.SequenceCallbackPathDown | nfs4.SequenceCallbackPathDownSession
}

// RecallLayout sends one CB_LAYOUTRECALL for all of a client's layouts of file,
// and waits for the reply. The error is the callback's nfs4.Status, or else the
// recall may not have arrived.
func (m *Manager) RecallLayout(ctx context.Context, key clientstate.Key, file object.FileID, handle nfs4.FileHandle, stateID nfs4.StateID) error {
	return m.sendFileCallback(ctx, key, file, newLayoutRecall(handle, stateID), nil)
}

func newLayoutRecall(handle nfs4.FileHandle, stateID nfs4.StateID) *nfs4.CallbackLayoutRecallArgs {
	return &nfs4.CallbackLayoutRecallArgs{
		LayoutType: nfs4.LayoutTypeFlexFiles,
		IOMode:     nfs4.IOModeAny,
		Changed:    true,
		RecallType: nfs4.ReturnFile,
		FileHandle: handle,
		Length:     nfs4.LengthToEOF,
		StateID:    stateID,
	}
}

// InvalidateCache sends CB_INVALIDATE_CACHE, and returns the position that the client has applied.
func (m *Manager) InvalidateCache(ctx context.Context, key clientstate.Key, invalidations coherence.Invalidations) (coherence.Position, error) {
	var applied coherence.Position
	if err := m.sendFileCallback(ctx, key, 0, &nfs4.CallbackInvalidateCacheArgs{Invalidations: invalidations}, &applied); err != nil {
		return coherence.Position{}, err
	}
	return applied, nil
}

// PushVersions sends CB_PUSH_VERSIONS, and waits for the reply.
func (m *Manager) PushVersions(ctx context.Context, key clientstate.Key, versions []coherence.FileVersion) (coherence.PendingSet, error) {
	var pending coherence.PendingSet
	if err := m.sendFileCallback(ctx, key, 0, &nfs4.CallbackPushVersionsArgs{Versions: versions}, &pending); err != nil {
		return 0, err
	}
	return pending, nil
}

// NotifyLock sends CB_NOTIFY_LOCK for a lock-owner, and waits for the reply.
func (m *Manager) NotifyLock(ctx context.Context, key clientstate.Key, file object.FileID, handle nfs4.FileHandle, owner string) error {
	return m.sendFileCallback(ctx, key, file, &nfs4.CallbackNotifyLockArgs{FileHandle: handle, Owner: nfs4.StateOwner{ClientID: m.GetClientID(key), Owner: owner}}, nil)
}

// PingClient sends a CB_SEQUENCE alone, and waits for the reply.
func (m *Manager) PingClient(ctx context.Context, key clientstate.Key) error {
	return m.sendFileCallback(ctx, key, 0, nil, nil)
}

// LacksBackchannel reports whether a client has an open connection, but none that carries callbacks.
func (m *Manager) LacksBackchannel(key clientstate.Key) bool {
	c := m.findClient(key)
	if c == nil {
		return false
	}
	sessions := c.getSessions()
	isConnected := func(s *session) bool {
		return slices.ContainsFunc(*s.bindings.Load(), func(b binding) bool { return !b.connection.IsClosed() })
	}
	return slices.ContainsFunc(sessions, isConnected) && !slices.ContainsFunc(sessions, (*session).hasBackchannel)
}

func (m *Manager) sendFileCallback(ctx context.Context, key clientstate.Key, file object.FileID, args nfs4.Args, result xdr.Value) error {
	c := m.findClient(key)
	if c == nil {
		return fmt.Errorf("client key %x: %w", uint64(key), ErrUnknownClient)
	}
	referringCalls := c.listReferringCalls(file)
	for _, s := range slices.Backward(c.getSessions()) {
		if err := s.sendCallback(ctx, args, result, referringCalls); !errors.Is(err, ErrNoBackchannel) {
			return err
		}
	}
	return ErrNoBackchannel
}

func (s *session) sendCallback(ctx context.Context, args nfs4.Args, result xdr.Value, referringCalls []nfs4.ReferringCallList) error {
	b := &s.backchannel
	sequence := &nfs4.CallbackSequenceArgs{SessionID: s.id, HighestSlotID: b.limits.MaxRequests - 1, ReferringCalls: referringCalls}
	compound := &nfs4.Compound{MinorVersion: b.minorVersion, IsCallback: true}
	compound.Add(sequence, new(nfs4.CallbackSequenceResult))
	if args != nil {
		compound.Add(args, result)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(b.path.Load().ctx, cancel)()
	connection, target := s.findCallbackConnection(), b.target.Load()
	if connection == nil || target == nil || !b.admitsCallback(target, compound) {
		return ErrNoBackchannel
	}

	var slot *callbackSlot
	select {
	case slot = <-b.freeSlots:
		defer func() { b.freeSlots <- slot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	// Trying the possible sequence IDs from the highest down finds the next one
	// without ever repeating one that the client has used.
	for ; ; slot.sent-- {
		sequence.SlotID, sequence.SequenceID = slot.id, slot.sent+1
		if err := connection.SendCallback(ctx, target.program, target.credential, compound); err != nil {
			slot.sent++
			return err
		}
		if compound.SuccessCount > 0 {
			slot.confirmed, slot.sent = sequence.SequenceID, sequence.SequenceID
		}
		if compound.Status != nfs4.ErrSeqMisordered || slot.sent == slot.confirmed {
			return compound.Err()
		}
	}
}

// admitsCallback reports whether compound is within the client's limits.
func (b *backchannel) admitsCallback(target *callbackTarget, compound *nfs4.Compound) bool {
	size := rpcCallHeaderSize + len(xdr.Marshal(compound.Request()))
	if target.credential.Flavor == rpc.AuthSys {
		size += len(xdr.Marshal(xdr.Func(target.credential.CodeAuthSys)))
	}
	return b.limits.MaxRequests > 0 && b.limits.MaxOperations >= callbackOperationCount && size <= int(b.limits.MaxRequestSize)
}
