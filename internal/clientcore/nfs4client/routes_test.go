package nfs4client

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// forwardAfter returns a connection whose server answers route queries after delay.
func forwardAfter(delay time.Duration, identity string) net.Conn {
	local, remote := net.Pipe()
	handler := func(_ context.Context, request *rpc.Request) { request.Reply(&route.Advice{Identity: identity}) }
	time.AfterFunc(delay, func() {
		rpc.Start(remote, rpc.Config{Programs: []rpc.Program{{Number: route.Program, Version: route.Version, Handler: handler}}})
	})
	return local
}

func TestForwarderIsUsedOnlyWithTheSameIdentity(t *testing.T) {
	for identity, expectedAddress := range map[string]string{"first network": "forwarder", "second network": "member"} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestConnector(func(_ context.Context, address string) (net.Conn, error) {
				if address == "member" {
					return serveAfter(0), nil
				}
				return forwardAfter(0, identity), nil
			}, "member")
			c.advice.Store(&route.Advice{Identity: "first network", Forwarders: []string{"forwarder"}})
			connected := c.connect(t.Context(), nil)
			defer connected.Close()
			require.Equal(t, expectedAddress, connected.address)
		})
	}
}

func TestClientWaitsOnlyAtItsForwarderDuringAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int32
		startDelay := time.Duration(0)
		c := newTestConnector(func(context.Context, string) (net.Conn, error) {
			dialCount.Add(1)
			return forwardAfter(startDelay, ""), nil
		}, "member")
		c.advice.Store(&route.Advice{Forwarders: []string{"first", "second"}})
		old := c.connect(t.Context(), nil)
		old.Close()
		startDelay = 4 * hedgeDelay
		defer c.connect(t.Context(), old).Close()
		require.EqualValues(t, 2, dialCount.Load())
	})
}
