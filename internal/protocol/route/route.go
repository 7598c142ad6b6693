// Package route defines the RPC program with which a Go or FUSE client asks the
// metadata server where it should connect. It shares the connection with NFS.
package route

import (
	"encoding/binary"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// The program number is in the range that RFC 5531 section 8.3 leaves to local use.
const (
	Program            = 0x206d6673
	Version            = 1
	ProcedureGetAdvice = 1
)

// QueryInterval is the longest time between two queries of an active client.
const QueryInterval = 2 * time.Second

// MaxForwarderCount limits Advice.Forwarders.
const MaxForwarderCount = 128

const maxTextLength = 1024

// programOffset is the length of the record mark, XID, message type and RPC version of a call (RFC 5531).
const programOffset = 16

// CallPrefixLength is the number of bytes that StartsWithQuery examines.
const CallPrefixLength = programOffset + 4

// StartsWithQuery reports whether stream, the first bytes that a client sends on a connection,
// starts with a call of Program. A data server forwards such a connection to the metadata server.
func StartsWithQuery(stream []byte) bool {
	return len(stream) >= CallPrefixLength && binary.BigEndian.Uint32(stream[programOffset:]) == Program
}

// Query is the argument of ProcedureGetAdvice.
type Query struct {
	// IsActive means that the client has sent requests steadily since its previous query.
	IsActive bool
}

// CodeXDR implements xdr.Value.
func (q *Query) CodeXDR(c *xdr.Codec) { xdr.Bool(c, &q.IsActive) }

// Advice is the result of ProcedureGetAdvice. If it names neither a leader nor
// forwarders, the client chooses among its configured addresses.
type Advice struct {
	// Identity names the cluster, and the client's address as the leader sees it. A client
	// uses a forwarder only if this is the same through it. Otherwise it could get another
	// export rule, for example when it reaches the data servers over a second network.
	Identity string
	// Leader is the NFS address of the active member, or empty.
	Leader string
	// Forwarders has NFS addresses of data servers.
	Forwarders []string
	// Members has the NFS addresses of the members, once the operator has changed them.
	Members []string
}

// CodeXDR implements xdr.Value.
func (a *Advice) CodeXDR(c *xdr.Codec) {
	codeText(c, &a.Identity)
	codeText(c, &a.Leader)
	xdr.SliceFunc(c, &a.Forwarders, MaxForwarderCount, codeText)
	if c.HasMoreFields() {
		CodeMemberAddresses(c, &a.Members)
	}
}

// CodeMemberAddresses codes one address of each metadata member.
func CodeMemberAddresses(c *xdr.Codec, addresses *[]string) {
	const maxMemberCount = 3
	xdr.SliceFunc(c, addresses, maxMemberCount, codeText)
}

func codeText(c *xdr.Codec, text *string) { xdr.String(c, text, maxTextLength) }
