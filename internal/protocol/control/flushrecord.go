package control

import (
	"context"
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// RunSequence is a durable sequence number of the run Boot.
type RunSequence struct {
	Boot     object.BootID
	Sequence uint64
}

// CodeXDR implements xdr.Value.
func (v *RunSequence) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Boot)
	xdr.Uint64(c, &v.Sequence)
}

// ConfirmSequence tells a run that the MDS has durably recorded a sequence number, which may be zero. It needs no admission.
// Before its first such call, a DS of the previous release acknowledges Linux flushes that nobody has recorded.
func (c *Client) ConfirmSequence(ctx context.Context, recorded RunSequence) error {
	return c.sendCall(ctx, procedureConfirmSequence, &recorded, nil, nil)
}

// AwaitUnrecordedSequence is ConfirmSequence, but then waits for a sequence number that a Linux flush needs recorded.
func (c *Client) AwaitUnrecordedSequence(ctx context.Context, recorded RunSequence) (RunSequence, error) {
	return callProcedure[RunSequence](ctx, c, procedureAwaitUnrecordedSequence, &recorded, nil)
}

// OutageNotice tells a DS that the MDS has found it unreachable after the grants with an epoch below Epoch.
// Their writers may have been revoked without a fence.
type OutageNotice struct {
	Header Header
	Epoch  object.Epoch
}

// CodeXDR implements xdr.Value.
func (v *OutageNotice) CodeXDR(c *xdr.Codec) {
	v.Header.CodeXDR(c)
	xdr.Uint64(c, &v.Epoch)
}

// ReportOutage must precede the AwaitUnrecordedSequence calls of an admission. A DS of the previous release ignores it.
func (c *Client) ReportOutage(ctx context.Context, notice OutageNotice) error {
	return ignoreUnavailable(c.sendCall(ctx, procedureReportOutage, &notice, nil, nil))
}

func ignoreUnavailable(err error) error {
	if errors.Is(err, rpc.ErrProcedureUnavailable) {
		return nil
	}
	return err
}

// WithdrawSequenceWitnesses makes a DS of the previous release record its flushes only on the MDS, and no longer
// on other data servers. epoch must exceed that of their assignment. A later DS has nothing to withdraw.
func (c *Client) WithdrawSequenceWitnesses(ctx context.Context, header Header, epoch object.Epoch) error {
	emptyAssignment := xdr.Func(func(c *xdr.Codec) {
		var witnessCount uint32
		header.CodeXDR(c)
		xdr.Uint64(c, &epoch)
		xdr.Uint32(c, &witnessCount)
	})
	reply := xdr.Func(func(c *xdr.Codec) {
		var sequence uint64
		var isStalled bool
		xdr.Uint64(c, &sequence)
		xdr.Bool(c, &isStalled)
	})
	return ignoreUnavailable(c.sendCall(ctx, procedureAssignWitnesses, emptyAssignment, reply, nil))
}
