package flushbarrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestMirroredIndirectWriteRunsOnce(t *testing.T) {
	var grant IndirectGrant
	var xid uint32
	isRun := func(store object.StoreID) (hasRun bool) {
		xid++
		call := object.IndirectCall{ID: object.IndirectCallID{Store: store, XID: xid}, Data: []byte("x")}
		require.NoError(t, grant.DeduplicateWrite(call, func() error {
			hasRun = true
			return nil
		})())
		return hasRun
	}
	require.Equal(t, []bool{true, false}, []bool{isRun(1), isRun(2)})
	require.Equal(t, []bool{true, false}, []bool{isRun(2), isRun(1)}, "the host writes the same bytes again")
	require.True(t, isRun(2), "the other copy has preceded the fence")
	require.Equal(t, []bool{false, true}, []bool{isRun(1), isRun(2)})
}
