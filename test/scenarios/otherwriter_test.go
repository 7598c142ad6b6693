package scenarios

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// startAbsentWriter returns a writer that has saved content, is revoked, and has accepted "A" at offset. Another has written "B" at 0.
func startAbsentWriter(t *testing.T, content string, offset int64) (*cluster, *logWriter) {
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString(content)
	writer.Block(c.MDSAddresses()...)
	c.overwriteLog(c.client, "B", 0)
	_, err := writer.WriteAt([]byte("A"), offset)
	require.NoError(t, err)
	c.WaitUntilVerified()
	return c, writer
}

// The recall for the returning writer interrupts a write that has reached only one mirror.
func TestCutOffWriterKeepsOverwriteBesideInterruptedWriter(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		otherOffset     int64
		expectedContent string
		expectedError   error
	}{
		"other bytes": {otherOffset: 1, expectedContent: "BC.A"},
		"same byte":   {otherOffset: 3, expectedContent: "B..C", expectedError: client.ErrDataLost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, writer := startAbsentWriter(t, "....", 3)
			other := newLogWriter(t, c, "other", os.O_WRONLY)
			address := c.getNode("ds0").NFSAddress
			other.Delay(address)
			_, err := other.WriteAt([]byte("C"), test.otherOffset)
			require.NoError(t, err)
			writer.Restore(c.MDSAddresses()...)
			var closing errgroup.Group
			closing.Go(writer.Close)
			time.Sleep(2 * time.Second)
			other.Restore(address)
			require.NoError(t, other.Close())
			require.ErrorIs(t, closing.Wait(), test.expectedError)
			require.Equal(t, test.expectedContent, readLogFile(t, c))
		})
	}
}

// closeAfterManyRanges returns the result of an absent writer's overwrite at offset, after others at 0, 2 and every fourth byte up to 80.
func closeAfterManyRanges(t *testing.T, offset int64) error {
	c, writer := startAbsentWriter(t, strings.Repeat(".", 200), offset)
	c.overwriteLog(c.client, "B", 2)
	for otherOffset := int64(4); otherOffset <= 80; otherOffset += 4 {
		c.overwriteLog(c.client, "B", otherOffset)
	}
	expectedContent := []byte(readLogFile(t, c))
	writer.Restore(c.MDSAddresses()...)
	err := writer.Close()
	if err == nil {
		expectedContent[offset] = 'A'
	}
	require.Equal(t, string(expectedContent), readLogFile(t, c))
	return err
}

func TestCutOffWriterKeepsOverwriteBesideManyRanges(t *testing.T) {
	t.Parallel()
	require.NoError(t, closeAfterManyRanges(t, 100))
	require.ErrorIs(t, closeAfterManyRanges(t, 2), client.ErrDataLost)
}

// This is a documented limit; see journal/short-cutoff-discards-writes.md.
func TestUnsavedOverwriteFailsBetweenManyRanges(t *testing.T) {
	t.Parallel()
	require.ErrorIs(t, closeAfterManyRanges(t, 1), client.ErrDataLost)
}

func TestCutOffWriterKeepsOverwriteAfterSecondWriterHasCommitted(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		secondOffset, thirdOffset int64
		isSecondRestored          bool
		expectedContent           string
		expectedError             error
	}{
		"other bytes":                       {1, 2, false, "BCDA.", nil},
		"byte of second writer":             {3, 2, false, "B.DC.", client.ErrDataLost},
		"byte of third writer":              {1, 3, false, "BC.D.", client.ErrDataLost},
		"other bytes after return":          {1, 2, true, "BCDAE", nil},
		"byte of third writer after return": {1, 3, true, "BC.DE", client.ErrDataLost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, writer := startAbsentWriter(t, ".....", 3)
			second := newLogWriter(t, c, "second", os.O_WRONLY)
			_, err := second.WriteAt([]byte("C"), test.secondOffset)
			require.NoError(t, err)
			require.NoError(t, second.Sync())
			second.Block(c.MDSAddresses()...)
			defer second.Restore(c.MDSAddresses()...)
			c.overwriteLog(c.client, "D", test.thirdOffset)
			if test.isSecondRestored {
				_, err = second.WriteAt([]byte("E"), 4)
				require.NoError(t, err)
				second.Restore(c.MDSAddresses()...)
				require.NoError(t, second.Close())
			}
			writer.Restore(c.MDSAddresses()...)
			require.ErrorIs(t, writer.Close(), test.expectedError)
			require.Equal(t, test.expectedContent, readLogFile(t, c))
		})
	}
}

// This is a documented limit; see journal/short-cutoff-discards-writes.md.
func TestUnsavedOverwriteFailsAfterSecondCutOffWriter(t *testing.T) {
	t.Parallel()
	c, writer := startAbsentWriter(t, "....", 3)
	second := newLogWriter(t, c, "second", os.O_WRONLY)
	second.saveString("C")
	second.Block(c.MDSAddresses()...)
	defer second.Restore(c.MDSAddresses()...)
	second.writeString("D")
	harness.WaitUntil(t, "a mirror has the uncommitted write", func() bool { return readLogFile(t, c) == "CD.." })
	writer.Restore(c.MDSAddresses()...)
	require.ErrorIs(t, writer.Close(), client.ErrDataLost)
	require.Equal(t, "CD..", readLogFile(t, c))
}

// An open with O_CREATE takes a write grant, whose revocation must not count as a write.
func TestCutOffWriterKeepsOverwriteAfterOpenerLosesItsLease(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		flag                     int
		isRestarted, isByteSaved bool
		expectedContent          string
		expectedError            error
	}{
		"plain open":                 {flag: os.O_RDWR, expectedContent: "...A"},
		"open with O_CREATE":         {flag: os.O_RDWR | os.O_CREATE, expectedContent: "...A"},
		"then a restart":             {flag: os.O_RDWR | os.O_CREATE, isRestarted: true, expectedContent: "...A"},
		"opener saves the same byte": {flag: os.O_RDWR | os.O_CREATE, isRestarted: true, isByteSaved: true, expectedContent: "...B", expectedError: client.ErrDataLost},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			cutOff := func(w *logWriter, clientName string) {
				w.Block(c.MDSAddresses()...)
				require.NoError(t, c.Admin().EvictClient(c.newContext(), clientName))
				c.WaitUntilVerified()
			}
			writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
			writer.saveString("....")
			cutOff(writer, "writer")
			_, err := writer.WriteAt([]byte("A"), 3)
			require.NoError(t, err)
			opener := newLogWriter(t, c, "opener", test.flag)
			if test.isByteSaved {
				_, err = opener.WriteAt([]byte("B"), 3)
				require.NoError(t, errors.Join(err, opener.Sync()))
			}
			cutOff(opener, "opener")
			defer opener.Restore(c.MDSAddresses()...)
			if test.isRestarted {
				c.RestartMDS()
			}
			writer.Restore(c.MDSAddresses()...)
			require.ErrorIs(t, writer.Close(), test.expectedError)
			require.Equal(t, test.expectedContent, readLogFile(t, c))
		})
	}
}

// The opener is a new client, which has not looked up the devices of its layout.
func TestCutOffWriterKeepsOverwriteBesideOpenerThroughRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("....")
	writer.Block(c.MDSAddresses()...)
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "writer"))
	c.WaitUntilVerified()
	_, err := writer.WriteAt([]byte("A"), 3)
	require.NoError(t, err)
	opener := newLogWriter(t, c, "opener", os.O_RDWR|os.O_CREATE)
	for range 2 {
		c.RestartMDS()
		harness.WaitUntil(t, "the grace period has ended", func() bool { return !c.GetStatus().Grace.IsActive })
	}
	writer.Restore(c.MDSAddresses()...)
	require.NoError(t, writer.Close())
	opener.saveString("B")
	require.Equal(t, "B..A", readLogFile(t, c))
}
