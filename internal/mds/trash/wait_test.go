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

	waits.endWait(shortage)
	first.isRefused.Store(true)
	second := waits.joinWait(shortage)
	require.False(t, second.isRefused.Load(), "late census of a wait that has ended with ENOSPC")

	second.isRefused.Store(true)
	shortage.GrantEpoch++
	require.False(t, waits.joinWait(shortage).isRefused.Load(), "census of a wait that has ended with a grant")
}

func TestCensusRefusesNoOtherWriterOfItsFile(t *testing.T) {
	var waits waitTable
	first, second := recovery.Shortage{File: 1, Writer: 1}, recovery.Shortage{File: 1, Writer: 2}
	waits.joinWait(first).isRefused.Store(true)
	require.False(t, waits.joinWait(second).isRefused.Load())
	require.True(t, waits.joinWait(first).isRefused.Load())
}
