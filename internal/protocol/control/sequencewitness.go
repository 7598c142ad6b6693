package control

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// SequenceWitnessCount is the most sequence witnesses that a DS has. Both quorums of that many tolerate one absent server.
const SequenceWitnessCount = 3

// SequenceWriteQuorum is the number of witnesses that must record a write. All witnesses but one therefore reveal it.
const SequenceWriteQuorum = 2

// SequenceWitness is a DS that records the sequence number of another one.
type SequenceWitness struct {
	Store   object.StoreID
	Address string
}

// CodeXDR implements xdr.Value.
func (v *SequenceWitness) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Store)
	xdr.String(c, &v.Address, MaxTextLength)
}

// WitnessAssignment gives a DS its sequence witnesses. The DS refuses it after one with a higher Epoch.
type WitnessAssignment struct {
	Header    Header
	Epoch     object.Epoch
	Witnesses []SequenceWitness
}

// CodeXDR implements xdr.Value.
func (v *WitnessAssignment) CodeXDR(c *xdr.Codec) {
	v.Header.CodeXDR(c)
	xdr.Uint64(c, &v.Epoch)
	xdr.Slice(c, &v.Witnesses, SequenceWitnessCount)
}

// AssignmentReply is the reply to a WitnessAssignment.
type AssignmentReply struct {
	// Sequence covers every write that is acknowledged without the assigned witnesses.
	Sequence uint64
	// IsStalled means that no quorum of the witnesses answers. During an upgrade, the earlier MDS then withdraws them.
	IsStalled bool
}

// CodeXDR implements xdr.Value.
func (v *AssignmentReply) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Sequence)
	xdr.Bool(c, &v.IsStalled)
}

// SequenceRecord asks a witness to raise its record of the store Subject to Sequence. Zero only reads it.
type SequenceRecord struct {
	// Witness must be the store of the called DS. A wiped disk has another, and so cannot answer for lost records.
	Witness  object.StoreID
	Subject  object.StoreID
	Sequence uint64
}

// CodeXDR implements xdr.Value.
func (v *SequenceRecord) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.Witness)
	xdr.Uint64(c, &v.Subject)
	xdr.Uint64(c, &v.Sequence)
}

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

// ConfirmSequence tells a run that the MDS has durably recorded a sequence number, which may be zero. From the first
// call on, the run acknowledges no Linux write that neither the MDS nor its witnesses have recorded. It needs no admission.
func (c *Client) ConfirmSequence(ctx context.Context, recorded RunSequence) error {
	return c.sendCall(ctx, procedureConfirmSequence, &recorded, nil, nil)
}

// AwaitUnrecordedSequence is ConfirmSequence, but then waits for a sequence number that only the MDS can record in time.
func (c *Client) AwaitUnrecordedSequence(ctx context.Context, recorded RunSequence) (RunSequence, error) {
	return callProcedure[RunSequence](ctx, c, procedureAwaitUnrecordedSequence, &recorded, nil)
}

// AssignWitnesses sets the sequence witnesses of the DS. The reply never waits for the disk.
func (c *Client) AssignWitnesses(ctx context.Context, assignment WitnessAssignment) (AssignmentReply, error) {
	return callProcedure[AssignmentReply](ctx, c, procedureAssignWitnesses, &assignment, nil)
}

// MergeSequence returns the witness's record once it durably covers update. It needs no admission.
func (c *Client) MergeSequence(ctx context.Context, update SequenceRecord) (SequenceRecord, error) {
	return callProcedure[SequenceRecord](ctx, c, procedureMergeSequence, &update, nil)
}
