// Package rpc implements ONC RPC (RFC 5531) over a stream connection. Both ends
// of a Conn can call and serve, as the NFSv4.1 backchannel requires.
//
// An idle Conn holds one goroutine, which reads, and no pooled buffer. On a
// *net.TCPConn or *net.UnixConn the sender writes without a goroutine switch,
// and payloads (xdr.Payload) move between the socket and the memory of the
// application without a copy. Any other net.Conn works, with copies.
// An *eventloop.Conn is a socket too, and its loop receives the small messages.
// A *TLSConn (RFC 9289) is a socket if the transport beneath it is one.
package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/eventloop"
)

// Defaults of Config.
const (
	DefaultMaxMessageSize   = 1<<20 + 64<<10
	DefaultMaxInFlightCalls = 1024
	DefaultMaxInFlightBytes = 64 << 20
	DefaultOverloadTimeout  = 10 * time.Second
)

// Errors of a connection. Every error that results from the end of a connection
// wraps ErrClosed and the cause.
var (
	ErrClosed          = errors.New("rpc: connection closed")
	ErrMessageTooLarge = errors.New("rpc: message too large")
	ErrMalformed       = errors.New("rpc: malformed message")
	ErrOverloaded      = errors.New("rpc: too many unanswered calls from the peer")
	ErrStalled         = errors.New("rpc: the peer has held contended memory without progress")
)

// Handler serves one call, concurrently with other calls. It may block. It must
// complete request exactly once, before it returns or later from any goroutine.
// The context ends with the connection.
type Handler func(ctx context.Context, request *Request)

// InlineHandler serves a call on the goroutine that reads the connection, which saves a
// goroutine and its wake-up. It must not wait for a disk, for a peer, or for a lock that is
// held during such a wait, and must not call Request.AllocatePayload.
//
// If it returns false, it has not completed request, and the Handler gets it. Otherwise it
// completes request exactly once, before it returns or later from any goroutine. The Request
// itself is then reused, so none of its fields or methods may be used after its completion.
type InlineHandler func(ctx context.Context, request *Request) (isAccepted bool)

// Program is one version of an RPC program. The connection itself answers
// procedure 0 (NULL).
type Program struct {
	Number  uint32
	Version uint32
	Handler Handler
	// InlineHandler, if not nil, is offered the calls of at most 16 KiB that did not
	// have to wait for the in-flight limits. Handler must be able to serve every call.
	InlineHandler InlineHandler
}

// Config configures a Conn. A zero limit selects the default.
type Config struct {
	Programs []Program
	// MaxMessageSize limits a received message. A larger one ends the connection.
	MaxMessageSize int
	// MaxInFlightCalls limits the calls that have been passed to a handler and
	// whose replies have not been written.
	MaxInFlightCalls int
	// MaxInFlightBytes limits the arguments of those calls and, separately, the
	// buffers of Request.AllocatePayload. A single call may exceed it.
	MaxInFlightBytes int
	// OverloadTimeout ends a connection on which replies have been unreachable
	// for this long behind calls that exceed the limits.
	OverloadTimeout time.Duration
	// Limiter, if not nil, keeps the connection within low limits until Conn.MarkAuthenticated.
	Limiter Limiter
	// IsAuthentic, if not nil, gets the start of the arguments of a large call on an
	// unauthenticated connection. If it returns true, the connection is authenticated
	// before it waits for memory, which can take longer than the Limiter allows.
	IsAuthentic func(argumentPrefix []byte) bool
	// MemoryPool, if not nil, limits this connection together with others. It requires Serve.
	MemoryPool *MemoryPool
}

// Conn is one end of an RPC connection. Its methods are safe for concurrent use.
//
// Lock order: writer.ioMutex or reader.payloadMutex, then Conn.mutex, then writer.mutex.
type Conn struct {
	transport net.Conn
	config    Config
	ctx       context.Context
	cancel    context.CancelCauseFunc
	reader    reader
	writer    writer
	handlers  sync.WaitGroup

	isUnauthenticated atomic.Bool
	receivedCount     atomic.Uint64
	resultCount       atomic.Uint64
	memory            memoryAccount
	// receiveOffset is the time from creationTime to the latest received message.
	creationTime  time.Time
	receiveOffset atomic.Int64

	mutex     sync.Mutex
	closed    bool
	nextXID   uint32
	callByXID map[uint32]*PendingCall
	admission admission
}

// NewConn returns a connection that owns transport. It receives nothing, not
// even replies, until Serve runs.
func NewConn(transport net.Conn, config Config) *Conn {
	config.MaxMessageSize = cmp.Or(config.MaxMessageSize, DefaultMaxMessageSize)
	config.MaxInFlightCalls = cmp.Or(config.MaxInFlightCalls, DefaultMaxInFlightCalls)
	config.MaxInFlightBytes = cmp.Or(config.MaxInFlightBytes, DefaultMaxInFlightBytes)
	config.OverloadTimeout = cmp.Or(config.OverloadTimeout, DefaultOverloadTimeout)
	c := &Conn{transport: transport, config: config, nextXID: rand.Uint32(), creationTime: time.Now()}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.isUnauthenticated.Store(config.Limiter != nil)
	c.admission.changed.L = &c.mutex
	socket := getSocket(UnwrapTLS(transport))
	if socket != nil {
		enableLinearTimeouts(socket)
		if encrypted, isEncrypted := transport.(*TLSConn); isEncrypted {
			encrypted.records.isOutputBuffered = true
			c.reader.encrypted, c.writer.encrypted = encrypted, encrypted
		}
	}
	c.reader.initialize(transport, socket)
	c.writer.initialize(c, socket)
	return c
}

// getSocket returns the descriptor of transport, or nil if transport may be a
// wrapper whose Read and Write must not be bypassed.
func getSocket(transport net.Conn) syscall.RawConn {
	switch transport.(type) {
	case *net.TCPConn, *net.UnixConn, *eventloop.Conn:
		if socket, err := transport.(syscall.Conn).SyscallConn(); err == nil {
			return socket
		}
	}
	return nil
}

// Start returns a connection that is served by a new goroutine until it ends.
func Start(transport net.Conn, config Config) *Conn {
	c := NewConn(transport, config)
	go c.receiveMessages()
	return c
}

// Dial connects to a TCP address and calls Start. The context limits only the
// connection attempt.
func Dial(ctx context.Context, address string, config Config) (*Conn, error) {
	transport, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return Start(transport, config), nil
}

// Serve receives messages until the connection or ctx ends, waits until every
// handler has returned, and returns Err. It wraps io.EOF if the peer closed the
// connection between messages.
func (c *Conn) Serve(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { c.fail(net.ErrClosed) })()
	if pool := c.config.MemoryPool; pool != nil {
		c.JoinMemoryPool(pool)
	}
	c.receiveMessages()
	c.handlers.Wait()
	if pool := c.memory.pool.Load(); pool != nil {
		pool.removeConnection(c)
	}
	return c.Err()
}

// Close ends the connection and fails its pending calls. Unsent replies are
// lost. It does not wait for handlers, so a handler may call it.
func (c *Conn) Close() error {
	c.fail(net.ErrClosed)
	return nil
}

// Done returns a channel that is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.ctx.Done() }

// Err returns nil until the connection has ended, and then the reason.
func (c *Conn) Err() error { return context.Cause(c.ctx) }

// CountReceivedMessages returns the number of messages so far, keepalives included.
func (c *Conn) CountReceivedMessages() uint64 { return c.receivedCount.Load() }

// GetReceiveTime returns when the latest message arrived, or else when the connection was created.
func (c *Conn) GetReceiveTime() time.Time {
	return c.creationTime.Add(time.Duration(c.receiveOffset.Load()))
}

// CountReceivedResults returns the number of replies so far that hold a result, those of
// abandoned calls included. Keepalives and replies to NULL hold none.
func (c *Conn) CountReceivedResults() uint64 { return c.resultCount.Load() }

// RemoteAddr returns the address of the peer.
func (c *Conn) RemoteAddr() net.Addr { return c.transport.RemoteAddr() }

// fail ends the connection. Only the first cause is kept.
func (c *Conn) fail(cause error) {
	c.mutex.Lock()
	if c.closed {
		c.mutex.Unlock()
		return
	}
	c.closed = true
	c.cancel(fmt.Errorf("%w: %w", ErrClosed, cause))
	calls := c.callByXID
	c.callByXID, c.admission.backlog = nil, nil
	c.admission.changed.Broadcast()
	c.mutex.Unlock()

	if len(calls) > 0 {
		go c.failCalls(calls)
	}
	_ = c.transport.Close() // cause is the error that callers need
}
