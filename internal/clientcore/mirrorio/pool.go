// Package mirrorio writes to all mirrors of a file and reads from one, over NFSv3.
//
// It never retransmits. After a failed write the caller must not write that
// range again with the same filehandles, because the first attempt could still
// arrive: it needs a layout with a higher epoch.
package mirrorio

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/eventloop"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Progress is measured in ticks, so that a pause of this process is not taken
// for a silent server.
const (
	watchdogTick = time.Second
	// After probeTickCount ticks without a reply, the server gets a NULL call. A
	// busy server answers it.
	probeTickCount = 2
	// silenceTickCount ticks without any reply end the connection.
	silenceTickCount = 10
	// stallTickCount ticks with replies to NULL only end it too: the disk hangs.
	stallTickCount = 60
	dialTimeout    = silenceTickCount * watchdogTick
	// After a timeout, a new connection must answer a NULL call within redialTimeout.
	// The metadata server replaces a mirror only after a client's second failure on it.
	redialTimeout = 2 * time.Second
)

// maxSmallCallSize is the most data in a call that can use a bypass; see connectionKey.
const maxSmallCallSize = 64 << 10

var (
	// ErrClosed is the cause of failures after Pool.Close.
	ErrClosed = errors.New("data server pool is closed")
	// ErrNoProgress is the cause of failures on a data server that stopped answering.
	ErrNoProgress = errors.New("data server makes no progress")
)

var nullCall = rpc.Call{Program: nfs3.Program, Version: nfs3.Version}

// DialFunc opens a connection, like net.Dialer.DialContext.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Pool holds the connections to the data servers in use. It is safe for concurrent use.
type Pool struct {
	dial      DialFunc
	tlsPolicy TLSPolicy
	lifetime  context.Context
	cancel    context.CancelFunc

	mutex           sync.RWMutex
	connectionByKey map[connectionKey]*connection
	// isSilentByAddress holds the servers that have not answered since a timeout.
	isSilentByAddress map[string]bool
	// watchdog is nil while there is no connection.
	watchdog *time.Timer
}

// connectionKey identifies one of the two connections to a data server.
//
// A small call would wait for all stream data ahead of it in the sockets, and the server stops
// reading a connection at its memory limit. So it uses the bypass while the main connection has a
// large call. A client that never mixes the two kinds opens no bypass.
type connectionKey struct {
	address     string
	isBypass    bool
	isEncrypted bool
}

type connection struct {
	// dialed is closed once rpc or dialErr is set.
	dialed  chan struct{}
	rpc     atomic.Pointer[rpc.Conn]
	dialErr error
	// transport is valid once rpc is set.
	transport net.Conn

	// largeCallCount is the part of pendingCount with more than maxSmallCallSize bytes.
	pendingCount, largeCallCount atomic.Int64
	// hasAbandonedCall means that a call has ended without a reply since the latest tick. It counts as
	// pending, or the gaps between the canceled writes of a contended file would restart the timeouts.
	hasAbandonedCall atomic.Bool
	// The watchdog increments these while calls are pending, and a reply resets
	// them. Replies to NULL and keepalives reset only silentTickCount.
	silentTickCount, stalledTickCount atomic.Int32
	hasTimedOut                       atomic.Bool
	// These are the numbers of received messages and results at the latest tick. Pool.mutex guards them.
	receivedCount, resultCount uint64
	// retransmissionTickCount is the timer of a lost packet at the latest message from the server. Pool.mutex guards it.
	retransmissionTickCount int32
	// Reads prefer other mirrors while slowTickCount, which counts down, is positive.
	slowTickCount atomic.Int32
}

// NewPool returns an empty pool. A nil dial uses eventloop.Dial.
func NewPool(dial DialFunc) *Pool {
	if dial == nil {
		dial = addDialAttempts(eventloop.Dial)
	}
	p := &Pool{dial: dial, connectionByKey: make(map[connectionKey]*connection), isSilentByAddress: make(map[string]bool)}
	p.lifetime, p.cancel = context.WithCancel(context.Background())
	return p
}

// Close ends all connections and fails their calls.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancel()
	for _, c := range p.connectionByKey {
		if conn := c.rpc.Load(); conn != nil {
			conn.Close()
		}
	}
	clear(p.connectionByKey)
}

func (c *connection) hasEnded() bool {
	conn := c.rpc.Load()
	return conn != nil && conn.Err() != nil
}

// findConnection returns the main connection to address, or nil.
func (p *Pool) findConnection(address string) *connection {
	_, c := p.selectConnection(address, MaxTransferSize)
	return c
}

// selectConnection returns the connection for a call with byteCount bytes of data. c is nil if it does not exist.
func (p *Pool) selectConnection(address string, byteCount int) (key connectionKey, c *connection) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	key.address, key.isEncrypted = address, p.tlsPolicy.isEncrypted()
	c = p.connectionByKey[key]
	if c != nil && byteCount <= maxSmallCallSize && c.largeCallCount.Load() > 0 {
		key.isBypass = true
		c = p.connectionByKey[key]
	}
	return key, c
}

// getConnection is selectConnection, but returns a connection that may still be dialing instead of none.
func (p *Pool) getConnection(address string, byteCount int) (*connection, error) {
	key, c := p.selectConnection(address, byteCount)
	if c != nil && !c.hasEnded() {
		return c, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	c = p.connectionByKey[key]
	if c == nil || c.hasEnded() {
		c = &connection{dialed: make(chan struct{})}
		p.connectionByKey[key] = c
		go p.connect(key, c, p.isSilentByAddress[address])
	}
	if p.watchdog == nil {
		p.watchdog = time.AfterFunc(watchdogTick, p.checkProgress)
	}
	return c, nil
}

func (p *Pool) connect(key connectionKey, c *connection, wasSilent bool) {
	defer close(c.dialed)
	address := key.address
	timeout := dialTimeout
	if wasSilent {
		timeout = redialTimeout
	}
	ctx, cancel := context.WithTimeout(p.lifetime, timeout)
	defer cancel()
	var conn *rpc.Conn
	transport, err := p.dial(ctx, "tcp", address)
	if err == nil {
		limitLossRecovery(transport)
		if conn, err = p.startRPC(ctx, key, transport); err == nil && wasSilent {
			err = conn.Call(ctx, nullCall)
		}
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.isSilentByAddress, address)
	switch {
	case p.lifetime.Err() != nil:
		err = ErrClosed
	case err == nil:
		c.transport = transport
		c.rpc.Store(conn)
		return
	case ctx.Err() != nil || errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded):
		p.isSilentByAddress[address] = true
		err = fmt.Errorf("%w: no connection within %v", ErrNoProgress, timeout)
	}
	c.dialErr = err
	delete(p.connectionByKey, key)
	if conn != nil {
		conn.Close()
	}
}

func (p *Pool) checkProgress() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for key, c := range p.connectionByKey {
		if c.slowTickCount.Load() > 0 {
			c.slowTickCount.Add(-1)
		}
		switch {
		case c.hasEnded():
			delete(p.connectionByKey, key)
		case c.hasAbandonedCall.Swap(false) || c.pendingCount.Load() > 0:
			if c.countSilentTick(); c.hasTimedOut.Load() {
				p.isSilentByAddress[key.address] = true
			}
		default:
			c.recordProgress()
		}
	}
	if len(p.connectionByKey) == 0 {
		p.watchdog = nil
	} else {
		p.watchdog.Reset(watchdogTick)
	}
}

func (c *connection) countSilentTick() {
	// A server that has stopped reading for lack of memory sends keepalives.
	if conn := c.rpc.Load(); conn != nil && conn.CountReceivedMessages() != c.receivedCount {
		c.receivedCount = conn.CountReceivedMessages()
		c.silentTickCount.Store(0)
		// The server is alive, and can get no further call until the kernel repeats the packet.
		c.retransmissionTickCount = int32(getBackoffTimeout(c.transport) / watchdogTick)
		// The result of an abandoned read shows that the disk works through the queue.
		if resultCount := conn.CountReceivedResults(); resultCount != c.resultCount {
			c.resultCount = resultCount
			c.recordProgress()
		}
	}
	silentCount, stalledCount := c.silentTickCount.Add(1), c.stalledTickCount.Add(1)
	// While the server does not read, this host's TCP may be backing off. It can take as long
	// again to send the rest of a call, and the server sends no keepalives meanwhile.
	backoffCount := max(stalledCount-silentCount, c.retransmissionTickCount)
	switch conn := c.rpc.Load(); {
	case conn == nil:
	case silentCount > silenceTickCount+backoffCount || stalledCount > stallTickCount+c.retransmissionTickCount:
		c.hasTimedOut.Store(true)
		conn.Close()
	case silentCount == probeTickCount:
		go func() { _ = conn.Call(context.Background(), nullCall) }() // The next tick sees the reply.
	}
}

func (c *connection) recordProgress() {
	c.silentTickCount.Store(0)
	c.stalledTickCount.Store(0)
}

func (p *Pool) markSlow(address string) {
	if c := p.findConnection(address); c != nil {
		c.slowTickCount.Store(silenceTickCount)
	}
}

func (p *Pool) isSlow(address string) bool {
	c := p.findConnection(address)
	return c != nil && c.slowTickCount.Load() > 0
}

// countDataBytes returns the size of the data that a call with args transfers.
func countDataBytes(args xdr.Value) int {
	switch args := args.(type) {
	case *nfs3.ReadArgs:
		return int(args.Count)
	case *nfs3.WriteArgs:
		return len(args.Data)
	case *nfs3.WriteVectorArgs:
		return nfs3.CountBytes(args.Extents)
	}
	return 0
}

// call makes one call to a data server. payload may be nil.
func (p *Pool) call(ctx context.Context, address string, procedure uint32, args, result xdr.Value, payload []byte) error {
	byteCount := countDataBytes(args)
	c, err := p.getConnection(address, byteCount)
	if err != nil {
		return err
	}
	c.pendingCount.Add(1)
	defer c.pendingCount.Add(-1)
	if byteCount > maxSmallCallSize {
		c.largeCallCount.Add(1)
		defer c.largeCallCount.Add(-1)
	}
	if c.rpc.Load() == nil {
		select {
		case <-c.dialed:
		case <-ctx.Done():
			return ctx.Err()
		}
		if c.dialErr != nil {
			return c.dialErr
		}
	}
	call := newCall(ctx, procedure, args, result)
	call.PayloadBuffer = payload
	return c.recordOutcome(c.rpc.Load().Call(ctx, call))
}

func newCall(ctx context.Context, procedure uint32, args, result xdr.Value) rpc.Call {
	return rpc.Call{
		Program: nfs3.Program, Version: nfs3.Version, Procedure: procedure,
		Credential: rpc.Credential{Flavor: rpc.AuthSys, GID: uint32(usage.GetAccount(ctx))}, Args: args, Result: result,
	}
}

// recordOutcome informs the watchdog of the end of a call. It returns err, or the timeout that caused it.
func (c *connection) recordOutcome(err error) error {
	switch {
	case err == nil:
		c.recordProgress()
	case c.hasTimedOut.Load():
		return fmt.Errorf("%w for %v", ErrNoProgress, time.Duration(c.stalledTickCount.Load())*watchdogTick)
	default:
		c.hasAbandonedCall.Store(true)
	}
	return err
}
