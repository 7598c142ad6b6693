package mds

import (
	"context"
	"net"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// clientConnection is an NFS connection after any TLS handshake.
type clientConnection struct {
	transport   net.Conn
	certificate hostcert.Serial
}

// authenticateHost performs the handshake of RFC 9289 if the client asks for it. If that fails, it closes connection.
// A forwarder relays the records unchanged, so the session ends here on every route.
func (n *node) authenticateHost(ctx context.Context, connection net.Conn) (client clientConnection, isOpen bool) {
	if !rpc.StartsWithTLSProbe(ctx, connection) {
		return clientConnection{transport: connection}, true
	}
	encrypted, err := rpc.AcceptTLS(ctx, connection, n.authority.NewServerConfig())
	if err != nil {
		n.nfsPort.logRefusal(connection, err.Error())
		return clientConnection{}, false
	}
	peer := n.authority.GetPeer(encrypted.GetState())
	encrypted.CheckPeer = peer.CheckIssuer
	return clientConnection{transport: encrypted, certificate: peer.Serial}, true
}
