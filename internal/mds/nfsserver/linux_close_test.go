package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestLinuxCloseOmitsSizeAndChangeOnlyWithStaleLayout(t *testing.T) {
	args := &nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrChange, nfs4.AttrSize, nfs4.AttrMode)}
	for attributeError, expectedMask := range map[error]nfs4.Bitmap{nil: args.Mask, nfs4.ErrDelay: nfs4.NewBitmap()} {
		server := newTestServer(t)
		server.fake.attributeError = attributeError
		client := server.connect("Linux NFSv4.2 host")
		opened := client.createFile("name")
		var result nfs4.GetAttrResult
		require.Equal(t, nfs4.ToStatus(attributeError), client.call(putFile(opened.file), newOperation(args, &result)), "GETATTR without CLOSE")

		client.mustCall(putFile(opened.file), newOperation(args, &result), newOperation(&nfs4.CloseArgs{StateID: opened.stateID}, new(nfs4.CloseResult)))
		require.Equal(t, expectedMask, result.Attributes.Mask)
		require.Len(t, server.fake.getCalls("CloseFile"), 1)
	}
}
