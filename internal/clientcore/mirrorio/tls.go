package mirrorio

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// TLSPolicy selects the calls that use TLS. The zero value selects none.
type TLSPolicy struct {
	// GetConfig returns the configuration of a new connection.
	GetConfig func() *tls.Config
	// IsRequired, if not nil, decides for each call. Calls in progress keep their connection.
	IsRequired func() bool
}

func (p TLSPolicy) isEncrypted() bool {
	return p.GetConfig != nil && (p.IsRequired == nil || p.IsRequired())
}

// SetTLSPolicy must precede the first call.
func (p *Pool) SetTLSPolicy(policy TLSPolicy) { p.tlsPolicy = policy }

// startRPC closes transport after a failure.
func (p *Pool) startRPC(ctx context.Context, key connectionKey, transport net.Conn) (_ *rpc.Conn, err error) {
	if key.isEncrypted {
		if transport, err = rpc.StartTLS(ctx, transport, p.tlsPolicy.GetConfig(), nfs3.Program, nfs3.Version); err != nil {
			return nil, err
		}
	}
	return rpc.Start(transport, rpc.Config{}), nil
}
