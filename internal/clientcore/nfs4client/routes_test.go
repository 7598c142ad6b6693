package nfs4client

import (
	"context"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

func TestForwarderIsUsedOnlyWithTheSameIdentity(t *testing.T) {
	for identity, expectedAddress := range map[string]string{"first network": "forwarder", "second network": "member"} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestConnector(func(_ context.Context, address string) (net.Conn, error) {
				if address == "member" {
					return serveAfter(0), nil
				}
				local, remote := net.Pipe()
				handler := func(_ context.Context, request *rpc.Request) { request.Reply(&route.Advice{Identity: identity}) }
				rpc.Start(remote, rpc.Config{Programs: []rpc.Program{{Number: route.Program, Version: route.Version, Handler: handler}}})
				return local, nil
			}, "member")
			c.advice.Store(&route.Advice{Identity: "first network", Forwarders: []string{"forwarder"}})
			connected := c.connect(t.Context(), nil)
			defer connected.Close()
			require.Equal(t, expectedAddress, connected.address)
		})
	}
}
