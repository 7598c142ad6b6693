package control

import (
	"context"
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// DedicatedWitnessService is the service of a witness that is no data server.
type DedicatedWitnessService interface {
	WitnessService
	ProbeWitness(context.Context, WitnessProbe) (Identity, error)
}

// WitnessBinding names the only log for which a dedicated witness answers. The zero value names none.
type WitnessBinding struct {
	ClusterID, LineageID uint64
	// RestoreTerm is the term of the restore that began the lineage, or 0. It orders the lineages of a cluster.
	RestoreTerm uint64
}

// CodeXDR implements xdr.Value.
func (v *WitnessBinding) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.ClusterID)
	xdr.Uint64(c, &v.LineageID)
	xdr.Uint64(c, &v.RestoreTerm)
}

// WitnessProbe asks the witness Store to adopt Binding, unless that is zero.
type WitnessProbe struct {
	Store   object.StoreID
	Binding WitnessBinding
}

// CodeXDR implements xdr.Value.
func (v *WitnessProbe) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Store)
	v.Binding.CodeXDR(c)
}

// ProbeWitness fails if the disk of a dedicated witness hangs, or if it is bound to another cluster or a
// later lineage. A witness of an earlier release, like a data server, only identifies itself.
func (c *Client) ProbeWitness(ctx context.Context, probe WitnessProbe) (Identity, error) {
	identity, err := callProcedure[Identity](ctx, c, procedureProbeWitness, &probe, nil)
	if errors.Is(err, rpc.ErrProcedureUnavailable) {
		return c.Identify(ctx)
	}
	return identity, err
}
