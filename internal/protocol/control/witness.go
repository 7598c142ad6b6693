package control

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// WitnessService is the part of Service that a dedicated witness has too.
type WitnessService interface {
	Identify() Identity
	MergeWitnessRecord(context.Context, WitnessRequest) (witness.Reply, error)
}

// IsDedicatedWitness reports whether the server stores no objects.
func (v Identity) IsDedicatedWitness() bool { return v.NFSAddress == "" }

// WitnessRequest asks a witness to merge Record into its record of the same lineage.
type WitnessRequest struct {
	// Store must be that of the witness. A wiped disk has another, and so cannot answer for the records that it has lost.
	Store  object.StoreID
	Record witness.Record
}

// CodeXDR implements xdr.Value.
func (v *WitnessRequest) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Store)
	v.Record.CodeXDR(c)
}

// legacyWitnessRequest is the WitnessRequest of release ca1c134a. Its reply is the merged witness.LegacyRecord.
type legacyWitnessRequest WitnessRequest

// CodeXDR implements xdr.Value.
func (v *legacyWitnessRequest) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Store)
	(*witness.LegacyRecord)(&v.Record).CodeXDR(c)
}

// MergeWitnessRecord returns once the merged record is durable. It needs no admission.
// A data server of release ca1c134a stores only the term and the base of the tail.
func (c *Client) MergeWitnessRecord(ctx context.Context, request WitnessRequest) (witness.Reply, error) {
	reply, err := callProcedure[witness.Reply](ctx, c, procedureMergeWitnessRecord, &request, nil)
	if !errors.Is(err, rpc.ErrProcedureUnavailable) {
		return reply, err
	}
	mergeLegacy := func(update witness.LegacyRecord) (witness.LegacyRecord, error) {
		return callProcedure[witness.LegacyRecord](ctx, c, procedureMergeLegacyRecord, &legacyWitnessRequest{request.Store, witness.Record(update)}, nil)
	}
	previous, err := mergeLegacy(witness.LegacyRecord{LineageID: request.Record.LineageID})
	if err != nil {
		return reply, err
	}
	merged, err := mergeLegacy(witness.MakeLegacyRecord(request.Record))
	// The second reply has all that the witness accepted before the term of the request deposed earlier leaders.
	if merged.ElectionTerm == request.Record.ElectionTerm {
		merged.ElectionTerm = previous.ElectionTerm
	}
	return witness.Reply{Previous: witness.Record(merged), Last: merged.Tail.Base}, err
}

// ServeWitnessConnection is ServeConnection for a dedicated witness.
func ServeWitnessConnection(ctx context.Context, transport net.Conn, tlsConfig *tls.Config, service DedicatedWitnessService, markAuthenticated func()) error {
	return serveCalls(ctx, transport, tlsConfig, func(ctx context.Context, call *rpc.Request) {
		if call.Procedure == procedureProbeWitness {
			serveCall(ctx, call, service.ProbeWitness)
		} else {
			dispatchWitnessCall(ctx, service, call)
		}
	}, nil, markAuthenticated)
}

func dispatchWitnessCall(ctx context.Context, service WitnessService, call *rpc.Request) {
	switch call.Procedure {
	case procedureIdentify:
		call.Reply(newEnvelope(new(service.Identify()), nil))
	case procedureMergeWitnessRecord:
		serveCall(ctx, call, service.MergeWitnessRecord)
	case procedureMergeLegacyRecord:
		serveCall(ctx, call, func(ctx context.Context, request legacyWitnessRequest) (witness.LegacyRecord, error) {
			reply, err := service.MergeWitnessRecord(ctx, WitnessRequest(request))
			merged, _ := reply.Previous.Merge(request.Record)
			if merged.IsDamaged() && request.Record.ElectionTerm == 0 {
				err = errors.New("the witness record was damaged, and no leader has replaced it")
			}
			return witness.LegacyRecord(merged), err
		})
	default:
		call.Reject(rpc.ErrProcedureUnavailable)
	}
}
