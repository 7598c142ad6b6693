package control

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// maxReplySize holds a chunk of data with maxExtentCount extents.
const maxReplySize = 12 << 20

// maxCallDuration is the timeout of every call. It is far above the budget and the throttle delay of a copy.
// It closes the connection, because only that stops the server's work on the call.
const maxCallDuration = 10 * time.Minute

// Client is one connection to a DS. It is safe for concurrent use, and it
// neither reconnects nor retries. Cancelling the context of a call does not
// stop the DS. Closing the Client stops the copies that it started.
type Client struct {
	connection *rpc.Conn
	socket     *net.TCPConn
}

// Dial connects to the control address of a DS. ctx limits only the connection attempt.
func Dial(ctx context.Context, address string, tlsConfig *tls.Config) (*Client, error) {
	transport, err := (&tls.Dialer{Config: tlsConfig}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("connect to data server %s: %w", address, err)
	}
	stream := abortingConn{transport.(*tls.Conn)}
	return &Client{connection: rpc.Start(stream, rpc.Config{MaxMessageSize: maxReplySize}), socket: stream.NetConn().(*net.TCPConn)}, nil
}

// abortingConn closes without the TLS close_notify alert, whose write can block
// for seconds on a stalled peer. RPC record marks already reveal a truncation.
type abortingConn struct{ *tls.Conn }

func (c abortingConn) Close() error { return c.NetConn().Close() }

// Close ends the connection and fails its pending calls.
func (c *Client) Close() error { return c.connection.Close() }

// Done returns a channel that is closed when the connection has ended.
func (c *Client) Done() <-chan struct{} { return c.connection.Done() }

// IsAcknowledged reports whether the server's kernel has acknowledged all that was sent, as this kernel sees
// it. Unlike a reply, that does not depend on the load of either process.
func (c *Client) IsAcknowledged() (isAcknowledged bool) {
	socket, err := c.socket.SyscallConn()
	return err == nil && socket.Control(func(descriptor uintptr) {
		byteCount, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		isAcknowledged = err == nil && byteCount == 0
	}) == nil && isAcknowledged
}

// Identify returns the current identity of the DS. It needs no admission.
func (c *Client) Identify(ctx context.Context) (Identity, error) {
	return callProcedure[Identity](ctx, c, procedureIdentify, nil, nil)
}

// Admit lets the DS serve, and makes request.History.Term its current term.
func (c *Client) Admit(ctx context.Context, request AdmitRequest) error {
	return c.sendCall(ctx, procedureAdmit, &request, nil, nil)
}

// Probe returns the health of the DS.
func (c *Client) Probe(ctx context.Context, request ProbeRequest) (ProbeReply, error) {
	return callExtendedProcedure[ProbeReply](ctx, c, procedureProbe, &request)
}

// Fence durably applies a batch of fences.
func (c *Client) Fence(ctx context.Context, request FenceRequest) (FenceReply, error) {
	reply, err := callProcedure[FenceReply](ctx, c, procedureFence, &request, nil)
	if errors.Is(err, rpc.ErrGarbageArgs) {
		reply, err = callExtendedProcedure[FenceReply](ctx, c, procedureFence, fenceRequestWithoutWrites{&request})
	}
	if err == nil && len(reply.Statuses) != len(request.Fences) {
		return FenceReply{}, fmt.Errorf("%w: %d statuses for %d fences", rpc.ErrMalformed, len(reply.Statuses), len(request.Fences))
	}
	return reply, err
}

// Copy makes the DS copy from the source of request.
func (c *Client) Copy(ctx context.Context, request CopyRequest) (object.CopyResult, error) {
	reply, err := callExtendedProcedure[copyReply](ctx, c, procedureCopy, &request)
	return object.CopyResult(reply), err
}

// List returns one page of the objects of the DS.
func (c *Client) List(ctx context.Context, request ListRequest) (ListReply, error) {
	return callProcedure[ListReply](ctx, c, procedureList, &request, nil)
}

// ListDamaged is List for the objects that have damaged blocks.
func (c *Client) ListDamaged(ctx context.Context, request ListRequest) (ListReply, error) {
	return callProcedure[ListReply](ctx, c, procedureListDamaged, &request, nil)
}

// EndRun makes the DS end the run header.Boot and start another, which expires its filehandles. It needs no admission.
func (c *Client) EndRun(ctx context.Context, header Header) error {
	return c.sendCall(ctx, procedureEndRun, &header, nil, nil)
}

// BeginCopy announces a copy to its source.
func (c *Client) BeginCopy(ctx context.Context, notice CopyNotice) (object.Status, error) {
	status, err := callProcedure[statusReply](ctx, c, procedureBeginCopy, &notice, nil)
	return object.Status(status), err
}

// EndCopy reports the outcome of a copy to its source.
func (c *Client) EndCopy(ctx context.Context, notice CopyNotice) (object.Status, error) {
	status, err := callProcedure[statusReply](ctx, c, procedureEndCopy, &notice, nil)
	return object.Status(status), err
}

// FindDifferences returns one extent for each subrange that the copy must examine or erase.
func (c *Client) FindDifferences(ctx context.Context, request CompareRequest) (CompareReply, error) {
	return callProcedure[CompareReply](ctx, c, procedureFindDifferences, &request, nil)
}

// HasWrittenRanges reports whether a client has written to the fenced object source, of length bytes, while it was
// a partial mirror. The data server keeps those ranges after the end of the repair too.
func (c *Client) HasWrittenRanges(ctx context.Context, source CopySource, length uint64) (bool, error) {
	source.Mode = object.CopyWrittenRanges
	reply, err := c.FindDifferences(ctx, CompareRequest{Source: source, SubrangeLength: (length/object.BlockSize + 1) * object.BlockSize, SubrangeCount: 1})
	if err != nil {
		return false, fmt.Errorf("list the written ranges of object %s: %w", source.Object, err)
	}
	return len(reply.Extents) > 0, nil
}

// ReadDifferences returns the differing blocks of one chunk. The data of the
// reply is a prefix of buffer, which must hold request.SubrangeCount blocks.
func (c *Client) ReadDifferences(ctx context.Context, request CompareRequest, buffer []byte) (CompareReply, error) {
	return callProcedure[CompareReply](ctx, c, procedureReadDifferences, &request, buffer)
}

// extendedRequest has trailing fields that a DS of the previous release does not know.
type extendedRequest interface {
	xdr.Value
	codePreviousFields(*xdr.Codec)
}

// callExtendedProcedure repeats a call without those fields if the DS could not decode it, and so has not executed it.
func callExtendedProcedure[Reply any, P xdr.Pointer[Reply]](ctx context.Context, c *Client, procedure uint32, request extendedRequest) (Reply, error) {
	reply, err := callProcedure[Reply, P](ctx, c, procedure, request, nil)
	if errors.Is(err, rpc.ErrGarbageArgs) {
		return callProcedure[Reply, P](ctx, c, procedure, xdr.Func(request.codePreviousFields), nil)
	}
	return reply, err
}

func callProcedure[Reply any, P xdr.Pointer[Reply]](ctx context.Context, c *Client, procedure uint32, request xdr.Value, buffer []byte) (Reply, error) {
	var reply, zero Reply
	if err := c.sendCall(ctx, procedure, request, P(&reply), buffer); err != nil {
		return zero, err
	}
	return reply, nil
}

func (c *Client) sendCall(ctx context.Context, procedure uint32, request, reply xdr.Value, buffer []byte) error {
	timer := time.AfterFunc(maxCallDuration, func() { c.Close() })
	defer timer.Stop()
	result := envelope{body: reply}
	err := c.connection.Call(ctx, rpc.Call{
		Program: program, Version: version, Procedure: procedure,
		Args: request, Result: &result, PayloadBuffer: buffer,
	})
	if err == nil && result.failure.code != codeOK {
		return &result.failure
	}
	return err
}
