package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestSizeChangeDoesNotRecallLinuxWriterThatHasReadFirst(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	writer, other := c.NewScriptedLinuxClient("writer").OpenFile("output"), c.NewScriptedClient("other").OpenFile("output")
	writer.GetReadLayout()
	_, err := writer.OvertakeLayoutReturn()
	require.ErrorIs(t, err, nfs4.ErrBadStateID)
	_, err = writer.OvertakeLayoutReturn()
	require.ErrorIs(t, err, nfs4.ErrOldStateID)
	_, err = writer.TryGetFlushLayout()
	require.NoError(t, err)
	harness.WaitUntil(t, "the file is extended", func() bool { return other.TrySetSize(1) == nil })
	require.Zero(t, c.GetStatus().InterruptedFlushCount)
}

func TestLinuxLayoutGetThatAReturnHasOvertakenIsRepeated(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	writer := c.NewScriptedLinuxClient("writer").OpenFile("output")
	writer.GetReadLayout()
	writer.ReturnLayout()
	_, err := writer.OvertakeLayoutReturn()
	require.ErrorIs(t, err, nfs4.ErrOldStateID)
}
