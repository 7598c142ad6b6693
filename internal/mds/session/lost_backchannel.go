package session

import (
	"context"
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// maxLostCallbackCount limits the search for the sequence ID of a reserved slot that has been used before.
const maxLostCallbackCount = 1024

// reserveFirstSlot leaves slot 0 unused, so that a LostBackchannel knows its sequence ID.
func (b *backchannel) reserveFirstSlot() {
	if len(b.freeSlots) > 1 {
		<-b.freeSlots
	}
}

// LostBackchannel sends callbacks on a session of an earlier term. Linux accepts
// them on any connection of that session, until it has received NFS4ERR_BADSESSION.
type LostBackchannel struct {
	session session
}

// NewLostBackchannel returns the backchannel of the Linux host that has used session id on connection.
func NewLostBackchannel(connection Connection, id nfs4.SessionID, minorVersion uint32) *LostBackchannel {
	l := &LostBackchannel{session{id: id}}
	l.session.bindings.Store(&[]binding{{connection: connection, hasBackchannel: true}})
	l.session.backchannel.initialize(minorVersion, nfs4.ChannelAttributes{MaxRequests: 1, MaxOperations: callbackOperationCount, MaxRequestSize: MaxMessageSize})
	l.session.backchannel.setTarget(nfs4.CallbackProgram, []rpc.Credential{{Flavor: rpc.AuthSys}})
	return l
}

// RecallLayout is Manager.RecallLayout for the lost session.
func (l *LostBackchannel) RecallLayout(ctx context.Context, handle nfs4.FileHandle, stateID nfs4.StateID) error {
	recall := newLayoutRecall(handle, stateID)
	err := l.session.sendCallback(ctx, recall, nil, nil)
	if errors.Is(err, nfs4.ErrSeqMisordered) {
		slot := <-l.session.backchannel.freeSlots
		slot.sent = maxLostCallbackCount
		l.session.backchannel.freeSlots <- slot
	} else if !errors.Is(err, nfs4.ErrRetryUncachedRep) {
		return err
	}
	return l.session.sendCallback(ctx, recall, nil, nil)
}
