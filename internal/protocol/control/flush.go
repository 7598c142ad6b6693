package control

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// FlushQuery asks for the object.FlushState of the layout with Epoch, after raising
// its policy to Policy. The reply never waits for the disk.
type FlushQuery struct {
	Header Header
	Object object.ID
	Epoch  object.Epoch
	Policy object.FlushPolicy
	// AnnouncesFence makes the next WRITEs wait briefly for a fence, unless a flush is in progress.
	AnnouncesFence bool
	// ReleasesReservation makes each WRITE beyond the AdmittedLength of the reply need a new reservation.
	ReleasesReservation bool
}

// CodeXDR implements xdr.Value.
func (v *FlushQuery) CodeXDR(c *xdr.Codec) {
	v.Header.CodeXDR(c)
	codeID(c, &v.Object)
	xdr.Uint64(c, &v.Epoch)
	if xdr.Uint32(c, &v.Policy); v.Policy > object.FailAllWrites {
		c.FailInvalid("flush policy", uint32(v.Policy))
	}
	// A server that has not been upgraded yet does not know these fields.
	if v.AnnouncesFence || v.ReleasesReservation || c.IsDecoding() && len(c.Remaining()) > 0 {
		xdr.Bool(c, &v.AnnouncesFence)
		xdr.Bool(c, &v.ReleasesReservation)
	}
}

type flushReply object.FlushState

// CodeXDR implements xdr.Value.
func (v *flushReply) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.WriteCount)
	xdr.Bool(c, &v.IsFlushing)
	xdr.Bool(c, &v.HasRefusedRequest)
	xdr.Bool(c, &v.HasFailedWrite)
	xdr.Int64(c, &v.IdleDuration)
	if c.IsDecoding() && len(c.Remaining()) == 0 {
		v.SyncedLength, v.PendingHoleOffset = object.MaxLength, object.MaxLength // The server has not been upgraded yet.
		return
	}
	xdr.Uint64(c, &v.SyncedLength)
	xdr.Uint64(c, &v.PendingHoleOffset)
	xdr.Uint64(c, &v.AdmittedLength)
	codeRangeSet(c, &v.WrittenRanges)
	codeRangeSet(c, &v.UnsavedRanges)
	if c.HasMoreFields() {
		xdr.Bool(c, &v.AwaitsOnlyRecord)
	}
}

func codeRangeSet(c *xdr.Codec, set *object.RangeSet) {
	xdr.SliceFunc(c, (*[]object.Range)(set), object.MaxRangeCount, func(c *xdr.Codec, r *object.Range) {
		xdr.Uint64(c, &r.Offset)
		xdr.Uint64(c, &r.Length)
	})
}

// QueryFlush returns what the DS has received under one layout of a Linux host.
func (c *Client) QueryFlush(ctx context.Context, query FlushQuery) (object.FlushState, error) {
	reply, err := callProcedure[flushReply](ctx, c, procedureQueryFlush, &query, nil)
	return object.FlushState(reply), err
}
