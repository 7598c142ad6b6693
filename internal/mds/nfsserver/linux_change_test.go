package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestOnlyLinuxGetsNoChangeAttributeAfterItsWrite(t *testing.T) {
	for name, expected := range map[string]nfs4.Status{"Linux NFSv4.2 host": nfs4.ErrDelay, "client": nfs4.OK} {
		client := newTestServer(t).connect(name)
		opened := client.createFile("name")
		getChange := newOperation(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrChange)}, new(nfs4.GetAttrResult))
		require.Equal(t, expected, client.call(putFile(opened.file), newWriteOperation(opened.stateID), getChange), name)
		client.mustCall(putFile(opened.file), getChange)
	}
}
