package attributebarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAttributeBarrierRefusesOnlyOverlappingGetAttr(t *testing.T) {
	var table Table
	key := Key{File: 1}
	barrier, release := table.AcquireBarrier(key)
	defer release()
	startTime := time.Now()
	finish := table.BeginOperation(key)
	require.False(t, table.AdmitGetAttr(barrier, time.Now()), "GETATTR during the operation")
	finish()
	require.False(t, table.AdmitGetAttr(barrier, startTime), "GETATTR that arrived before the operation")
	require.True(t, table.AdmitGetAttr(barrier, time.Now().Add(replyProcessingMargin)), "retry after replyProcessingMargin")
}

func TestAttributeBarrierCoversEveryFileOfAnOperation(t *testing.T) {
	var table Table
	source, target := Key{File: 1}, Key{File: 2}
	barrier, release := table.AcquireBarrier(target)
	defer release()
	finish := table.BeginOperation(source, target, target)
	require.False(t, table.AdmitGetAttr(barrier, time.Now()), "GETATTR during the operation")
	finish()
	require.True(t, table.AdmitGetAttr(barrier, time.Now().Add(replyProcessingMargin)), "retry after replyProcessingMargin")
}
