package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestLinuxOpenWithoutASizeGetsNoAttributes(t *testing.T) {
	args := &nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrType, nfs4.AttrFileID)}
	for identity, expectedMask := range map[string]nfs4.Bitmap{"Linux NFSv4.2 host": nfs4.NewBitmap(), "other": args.Mask} {
		client := newTestServer(t).connect(identity)
		open := newOperation(&nfs4.OpenArgs{Claim: nfs4.ClaimFH, ShareAccess: nfs4.ShareAccessRead}, new(nfs4.OpenResult))
		var result nfs4.GetAttrResult
		client.mustCall(putFile(client.createFile("log").file), open, newOperation(args, &result))
		require.Equal(t, expectedMask, result.Attributes.Mask, identity)
	}
}
