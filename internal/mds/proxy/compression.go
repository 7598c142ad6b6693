package proxy

import (
	"crypto/tls"
	"io"
	"net"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/compression"
)

// compressedConnection saves bytes, which cost a member's network as packets do (journal/forwarders.md).
// Their count reveals nothing, because the client has sent its requests in clear text.
type compressedConnection struct {
	// Conn is the socket, so that Close sends no TLS alert, which could wait for a paused peer.
	net.Conn
	reader io.Reader
	writer io.Writer
}

// addCompression returns connection itself unless it has negotiated ServerProtocol.
func addCompression(connection *tls.Conn) net.Conn {
	if connection.ConnectionState().NegotiatedProtocol != ServerProtocol {
		return connection
	}
	return compressedConnection{Conn: connection.NetConn(), reader: compression.NewReader(connection), writer: compression.NewWriter(connection)}
}

func (c compressedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c compressedConnection) Write(data []byte) (int, error) { return c.writer.Write(data) }
