package control

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// MaxReleaseCount limits each list of a ReleaseRequest, so that both fit into maxRequestSize.
const MaxReleaseCount = 30000

// ReleaseRequest asks what the deletion of Candidates would free after that of Pending.
type ReleaseRequest struct {
	Header              Header
	Pending, Candidates []object.ID
}

// CodeXDR implements xdr.Value.
func (v *ReleaseRequest) CodeXDR(c *xdr.Codec) {
	v.Header.CodeXDR(c)
	xdr.SliceFunc(c, &v.Pending, MaxReleaseCount, codeID)
	xdr.SliceFunc(c, &v.Candidates, MaxReleaseCount, codeID)
}

type releaseReply object.ReleaseEstimate

func (v *releaseReply) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.PendingBytes)
	xdr.Uint64(c, &v.FreeBytes)
	xdr.SliceFunc(c, &v.Releases, MaxReleaseCount, func(c *xdr.Codec, release *object.Release) {
		xdr.Uint64(c, &release.Origin)
		xdr.Bool(c, &release.IsNeeded)
		xdr.Uint64(c, &release.Bytes)
	})
}

// EstimateRelease changes nothing.
func (c *Client) EstimateRelease(ctx context.Context, request ReleaseRequest) (object.ReleaseEstimate, error) {
	reply, err := callProcedure[releaseReply](ctx, c, procedureEstimateRelease, &request, nil)
	return object.ReleaseEstimate(reply), err
}
