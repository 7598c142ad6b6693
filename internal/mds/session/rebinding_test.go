package session

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// silentConnection stays open and answers no callback, like a stream of a paused forwarder.
type silentConnection struct{ onCallback func() }

func (*silentConnection) IsClosed() bool { return false }

func (*silentConnection) IsForwarded() bool { return false }

func (*silentConnection) GetReceiveTime() time.Time { return time.Time{} }

func (c *silentConnection) SendCallback(ctx context.Context, _ uint32, _ rpc.Credential, _ *nfs4.Compound) error {
	c.onCallback()
	<-ctx.Done()
	return ctx.Err()
}

func TestNewBindingEndsACallbackOnTheSilentConnection(t *testing.T) {
	f := newFixture(t)
	id, key := f.connectAndComplete(original)
	bindConnection := func(connection Connection) {
		require.NoError(t, getError(f.BindConnection(connection, &nfs4.BindConnToSessionArgs{SessionID: id, Direction: nfs4.ChannelBoth})))
	}
	bindConnection(&silentConnection{onCallback: func() { bindConnection(f.connection) }})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.ErrorIs(t, f.RecallLayout(ctx, key, 2, nil, nfs4.StateID{}), context.Canceled)
	require.NoError(t, f.RecallLayout(ctx, key, 2, nil, nfs4.StateID{}))
	require.Equal(t, 1, f.connection.executedCount)
}
