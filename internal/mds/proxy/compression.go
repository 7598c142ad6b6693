package proxy

import (
	"crypto/tls"
	"net"

	"github.com/golang/snappy"
)

// compressedConnection compresses each Write. The requests or replies in one batch
// are much alike, and bytes cost a member's network as packets do (journal/forwarders.md).
// Their compressed length reveals nothing, because the client has sent the same bytes: clear text, or the records of its own TLS session.
type compressedConnection struct {
	// Conn is the socket, so that Close sends no TLS alert, which could wait for a paused peer.
	net.Conn
	reader *snappy.Reader
	writer *snappy.Writer
}

// addCompression returns connection itself unless it has negotiated ServerProtocol or MemberProtocol.
func addCompression(connection *tls.Conn) net.Conn {
	if protocol := connection.ConnectionState().NegotiatedProtocol; protocol != ServerProtocol && protocol != MemberProtocol {
		return connection
	}
	return compressedConnection{Conn: connection.NetConn(), reader: snappy.NewReader(connection), writer: snappy.NewBufferedWriter(connection)}
}

func (c compressedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c compressedConnection) Write(data []byte) (int, error) {
	count, err := c.writer.Write(data)
	if err == nil {
		err = c.writer.Flush()
	}
	return count, err
}
