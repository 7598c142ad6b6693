package scenarios

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestCutOffWriterKeepsOverwriteThatConflictsWithNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		otherOffsets    []int64
		restartsMDS     bool
		expectedContent string
		expectedError   error
	}{
		"adjacent bytes": {otherOffsets: []int64{0, 3}, expectedContent: "BAAB"},
		"MDS restart":    {otherOffsets: []int64{3}, restartsMDS: true, expectedContent: ".AAB"},
		"first byte":     {otherOffsets: []int64{1}, restartsMDS: true, expectedContent: ".B..", expectedError: client.ErrDataLost},
		"last byte":      {otherOffsets: []int64{2, 0}, expectedContent: "B.B.", expectedError: client.ErrDataLost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
			writer.saveString("....")
			writer.Block(c.MDSAddresses()...)
			for _, offset := range test.otherOffsets {
				c.overwriteLog(c.client, "B", offset)
			}
			_, err := writer.WriteAt([]byte("AA"), 1)
			require.NoError(t, err)
			if test.restartsMDS {
				c.WaitUntilVerified()
				c.applyToNodes(c.KillNode, "mds0")
				c.startNodes("mds0")
			}
			writer.Restore(c.MDSAddresses()...)
			require.ErrorIs(t, writer.Close(), test.expectedError)
			require.Equal(t, test.expectedContent, readLogFile(t, c))
		})
	}
}

func TestCutOffWriterKeepsOverwriteAfterLinuxWriter(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		linuxOffset, offset int64
		expectedContent     string
		expectedError       error
	}{
		"other bytes":    {linuxOffset: 0, offset: 3, expectedContent: "B..A"},
		"same byte":      {linuxOffset: 3, offset: 3, expectedContent: "...B", expectedError: client.ErrDataLost},
		"one extension":  {linuxOffset: 3, offset: 4, expectedContent: "...BA"},
		"two extensions": {linuxOffset: 4, offset: 4, expectedContent: "....B", expectedError: client.ErrDataLost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
			writer.saveString("....")
			writer.Block(c.MDSAddresses()...)
			other := c.NewScriptedLinuxClient("other").OpenFile("log")
			harness.WaitUntil(t, "the Linux host has written", func() bool { return other.TryWriteThroughMDS(uint64(test.linuxOffset), []byte("B")) == nil })
			other.CommitThroughMDS()
			other.Close()
			_, err := writer.WriteAt([]byte("A"), test.offset)
			require.NoError(t, err)
			writer.Restore(c.MDSAddresses()...)
			require.ErrorIs(t, writer.Close(), test.expectedError)
			require.Equal(t, test.expectedContent, readLogFile(t, c))
		})
	}
}

// The MDS would not learn the range of a write under that layout.
func TestLinuxHostGetsNoWriteLayoutBesideAbsentWriter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("....")
	writer.Block(c.MDSAddresses()...)
	defer writer.Restore(c.MDSAddresses()...)
	c.overwriteLog(c.client, "B", 0)
	c.WaitUntilVerified()
	_, err := c.NewScriptedLinuxClient("other").OpenFile("log").TryGetFlushLayout()
	require.ErrorIs(t, err, nfs4.ErrLayoutUnavailable)
}

func TestCutOffWriterKeepsAcceptedWritesInQuota(t *testing.T) {
	t.Parallel()
	const recallTimeout = time.Second
	c := startCluster(t, clustertest.Options{DataServerCount: 2, RecallTimeout: recallTimeout})
	require.NoError(t, c.Admin().SetQuota(c.newContext(), "/", &admin.QuotaUpdate{Bytes: new(uint64(kibibyte))}))
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("saved")
	writer.Block(c.MDSAddresses()...)
	otherResult := make(chan error, 1)
	go func() {
		otherResult <- c.client.WriteFile(t.Context(), "other", make([]byte, kibibyte-len("saved")), 0o644)
	}()
	time.Sleep(5 * recallTimeout)
	writer.writeString("A")
	writer.Restore(c.MDSAddresses()...)
	require.NoError(t, writer.Close())
	require.Equal(t, "savedA", readLogFile(t, c))
	require.ErrorIs(t, <-otherResult, syscall.EDQUOT)
}

func TestOverwriteOfOtherBytesSurvivesLeaseExpiry(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		otherOffset, offset int64
		expectedContent     string
		expectedError       error
	}{
		"other bytes":    {otherOffset: 0, offset: 3, expectedContent: "B..A"},
		"same byte":      {otherOffset: 3, offset: 3, expectedContent: "...B", expectedError: client.ErrDataLost},
		"one extension":  {otherOffset: 3, offset: 4, expectedContent: "...BA"},
		"two extensions": {otherOffset: 4, offset: 4, expectedContent: "....B", expectedError: client.ErrDataLost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod})
			writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
			writer.saveString("....")
			restore := c.expireLeaseWithUnsavedWrite(writer, test.offset)
			c.overwriteLog(c.client, "B", test.otherOffset)
			c.WaitUntilVerified()
			c.RestartMDS()
			restore()
			require.ErrorIs(t, writer.Close(), test.expectedError)
			require.Equal(t, test.expectedContent, readLogFile(t, c))
		})
	}
}

// The ranges that the MDS records for the second writer omit that writer's own saved byte.
func TestExpiredWriterDoesNotOverwriteLaterExpiredWriter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod})
	first := newLogWriter(t, c, "first", os.O_WRONLY|os.O_CREATE)
	first.saveString("....")
	restoreFirst := c.expireLeaseWithUnsavedWrite(first, 0)
	second := newLogWriter(t, c, "second", os.O_WRONLY)
	second.saveString("B")
	second.Block(c.MDSAddresses()...)
	defer second.Restore(c.MDSAddresses()...)
	c.expireLease(second)
	restoreFirst()
	require.ErrorIs(t, first.Close(), client.ErrDataLost)
	require.Equal(t, "B...", readLogFile(t, c))
}

func TestOverwriteSurvivesLeaseExpiryAndLinuxWriter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod})
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("....")
	restore := c.expireLeaseWithUnsavedWrite(writer, 3)
	c.WaitUntilVerified()
	other := c.NewScriptedLinuxClient("other").OpenFile("log")
	_, err := other.TryGetFlushLayout()
	require.ErrorIs(t, err, nfs4.ErrLayoutUnavailable)
	harness.WaitUntil(t, "the Linux host has written", func() bool { return other.TryWriteThroughMDS(0, []byte("B")) == nil })
	other.CommitThroughMDS()
	other.Close()
	restore()
	require.NoError(t, writer.Close())
	require.Equal(t, "B..A", readLogFile(t, c))
}

// The truncate has already discarded that writer's unsaved writes.
func TestLinuxHostGetsWriteLayoutOfExpiredWriterAfterTruncate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod})
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("....")
	c.expireLease(writer)
	defer writer.Restore(c.MDSAddresses()...)
	require.NoError(t, c.client.Truncate(c.newContext(), "log", 0))
	c.WaitUntilVerified()
	c.NewScriptedLinuxClient("other").OpenFile("log").GetFlushLayout()
}
