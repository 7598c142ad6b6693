package nfs4client

import (
	"context"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// admissionProbe is answered by a member that admits the connection, and denied by any
// other. Both would answer a NULL call.
var admissionProbe = rpc.Call{Program: nfs4.Program, Version: nfs4.Version, Procedure: nfs4.ProcedureCompound, Args: emptyCompound{}}

// emptyCompound is the arguments of a COMPOUND without a tag or operations.
type emptyCompound struct{}

// CodeXDR implements xdr.Value for encoding.
func (emptyCompound) CodeXDR(codec *xdr.Codec) {
	var tagLength, minorVersion, operationCount uint32 = 0, 1, 0
	xdr.Uint32(codec, &tagLength)
	xdr.Uint32(codec, &minorVersion)
	xdr.Uint32(codec, &operationCount)
}

// callOutcome is an rpc.Completion for one call. Its capacity must be 1.
type callOutcome chan error

func (o callOutcome) CompleteCall(err error) { o <- err }

// probeConnection makes the first call on dialed. For a data server that is a route query, after
// which it forwards the connection. The caller must close dialed after an error.
//
// An EXCHANGE_ID follows without a wait. If the server has restarted, CREATE_SESSION can then
// accompany the retransmissions, and the reclaim is the third round trip instead of the fifth.
func (c *connector) probeConnection(ctx context.Context, dialed *connection) error {
	var advice route.Advice
	probe := admissionProbe
	if dialed.isForwarder {
		probe = newAdviceCall(route.Query{}, &advice)
	}
	outcome := make(callOutcome, 1)
	if err := dialed.StartCall(new(rpc.PendingCall), probe, outcome); err != nil {
		return err
	}
	if table := c.session.findTable(); table != nil {
		c.session.prefetchClientID(ctx, dialed, table)
	}
	select {
	case err := <-outcome:
		if err != nil || !dialed.isForwarder {
			return err
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	if expected := c.advice.Load().Identity; advice.Identity != expected {
		return fmt.Errorf("the client has identity %q there, expected %q", advice.Identity, expected)
	}
	return nil
}
