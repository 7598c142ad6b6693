package trash

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

func TestCensusRefusesOnlyTheWaitThatItFollowed(t *testing.T) {
	var waits waitTable
	shortage := recovery.Shortage{File: 1, GrantEpoch: 1}
	first := waits.joinWait(shortage)
	first.isRefused.Store(true)
	require.True(t, waits.joinWait(shortage).isRefused.Load())

	waits.endWait(shortage.File)
	first.isRefused.Store(true)
	second := waits.joinWait(shortage)
	require.False(t, second.isRefused.Load(), "late census of a wait that has ended with ENOSPC")

	second.isRefused.Store(true)
	shortage.GrantEpoch++
	require.False(t, waits.joinWait(shortage).isRefused.Load(), "census of a wait that has ended with a grant")
}
