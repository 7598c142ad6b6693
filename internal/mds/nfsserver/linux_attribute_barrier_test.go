package nfsserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAttributeBarrierRefusesOnlyOverlappingGetAttr(t *testing.T) {
	var table attributeBarrierTable
	key := attributeBarrierKey{file: 1}
	barrier, release := table.acquireBarrier(key)
	defer release()
	startTime := time.Now()
	finish := table.beginOperation(key)
	require.False(t, table.admitGetAttr(barrier, time.Now()), "GETATTR during the operation")
	finish()
	require.False(t, table.admitGetAttr(barrier, startTime), "GETATTR that arrived before the operation")
	require.True(t, table.admitGetAttr(barrier, time.Now().Add(replyProcessingMargin)), "retry after replyProcessingMargin")
}

func TestAttributeBarrierCoversEveryFileOfAnOperation(t *testing.T) {
	var table attributeBarrierTable
	source, target := attributeBarrierKey{file: 1}, attributeBarrierKey{file: 2}
	barrier, release := table.acquireBarrier(target)
	defer release()
	finish := table.beginOperation(source, target, target)
	require.False(t, table.admitGetAttr(barrier, time.Now()), "GETATTR during the operation")
	finish()
	require.True(t, table.admitGetAttr(barrier, time.Now().Add(replyProcessingMargin)), "retry after replyProcessingMargin")
}
