package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestOnlyLinuxSeesAnotherChangeAfterItsWrite(t *testing.T) {
	for name, expectedIncrement := range map[string]uint64{"Linux NFSv4.2 host": 1, "client": 0} {
		client := newTestServer(t).connect(name)
		opened := client.createFile("name")
		args := &nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrChange)}
		for _, change := range []nfs4.Operation{newWriteOperation(opened.stateID), {Args: &nfs4.AllocateArgs{StateID: opened.stateID, Length: 1}}} {
			var written, next nfs4.GetAttrResult
			client.mustCall(putFile(opened.file), change, newOperation(args, &written))
			client.mustCall(putFile(opened.file), newOperation(args, &next))
			require.Equal(t, written.Attributes.Change+expectedIncrement, next.Attributes.Change, "%s, %v", name, change.Args.Opcode())
		}
	}
}
