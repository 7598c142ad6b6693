package control

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

type versionReply string

func (v *versionReply) CodeXDR(c *xdr.Codec) { xdr.String(c, v, MaxTextLength) }

// GetVersion returns the version of the DS program. It needs no admission.
func (c *Client) GetVersion(ctx context.Context) (string, error) {
	reply, err := callProcedure[versionReply](ctx, c, procedureGetVersion, nil, nil)
	return string(reply), err
}
