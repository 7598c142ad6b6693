package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestLinuxLayoutGetThatAReturnHasOvertakenIsRepeated(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	writer := c.NewScriptedLinuxClient("writer").OpenFile("output")
	writer.GetReadLayout()
	writer.ReturnLayout()
	_, err := writer.OvertakeLayoutReturn()
	require.ErrorIs(t, err, nfs4.ErrOldStateID)
}

func TestLinuxFlushOfTruncatedFileGetsAnIndirectLayout(t *testing.T) {
	c, writer, other := startLinuxFlush(t)
	finishLinuxFlush(c, writer)
	_, err := c.NewScriptedLinuxClient("second").OpenFile("output").TryGetFlushLayout()
	require.ErrorIs(t, err, nfs4.ErrLayoutUnavailable)
	writer.ReturnLayoutWithStatistics(flushBytes, flushBytes)
	harness.WaitUntil(t, "the file is truncated", func() bool { return other.TrySetSize(0) == nil })
	writer.GetFlushLayout()
	require.Len(t, writer.Mirrors, 1)
	flushAsLinux(t, c, writer, 0, "x")
	require.Equal(t, "x", string(writer.ReadThroughMDS(1)))
}
