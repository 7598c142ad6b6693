package scenarios

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const (
	logAppendFlags = os.O_WRONLY | os.O_CREATE | os.O_APPEND
	// backgroundWriteTimeout exceeds the second after which a client sends a write without a Sync.
	backgroundWriteTimeout = 1500 * time.Millisecond
)

// logWriter is a client with the file "log" open, whose connections a test can block.
type logWriter struct {
	*client.File
	harness.Dialer
	t      *testing.T
	client *client.Client
}

func newLogWriter(t *testing.T, c *cluster, name string, flag int) *logWriter {
	w := &logWriter{t: t}
	w.client = c.NewClient(client.Options{Name: name, DialContext: w.DialContext})
	var err error
	w.File, err = w.client.OpenFile(t.Context(), "log", flag, 0o644)
	require.NoError(t, err)
	return w
}

func (w *logWriter) writeString(text string) {
	_, err := w.Write([]byte(text))
	require.NoError(w.t, err)
}

func (w *logWriter) saveString(text string) {
	w.writeString(text)
	require.NoError(w.t, w.Sync())
}

func readLogFile(t *testing.T, c *cluster) string {
	content, err := c.client.ReadFile(t.Context(), "log")
	require.NoError(t, err)
	return string(content)
}

func TestAppendsSurviveAnotherClientsHeaderUpdates(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	first := newLogWriter(t, c, "first", logAppendFlags)
	first.saveString("00000000\n")
	header, err := first.client.OpenFile(t.Context(), "log", os.O_WRONLY, 0)
	require.NoError(t, err)
	second := newLogWriter(t, c, "second", logAppendFlags|os.O_SYNC)
	harness.CheckSharedLog(t, header, first.File, second.File, func() string { return readLogFile(t, c) })
}

func TestRevokedAppendAcrossMebibyteBoundaryStaysWhole(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	first := newLogWriter(t, c, "first", logAppendFlags)
	first.saveString(strings.Repeat(".", mebibyte-4))
	first.Block(c.MDSAddresses()...)
	var secondWriter errgroup.Group
	secondWriter.Go(func() error {
		file, err := c.client.OpenFile(t.Context(), "log", logAppendFlags|os.O_SYNC, 0o644)
		if err == nil {
			_, err = fmt.Fprintln(file, "YYYYYYY")
		}
		return err
	})
	// The revocation after 5 s falls between the append and its background write.
	time.Sleep(4500 * time.Millisecond)
	first.writeString("XXXXXXX\n")
	require.NoError(t, secondWriter.Wait())
	time.Sleep(backgroundWriteTimeout)
	first.Restore(c.MDSAddresses()...)
	if err := first.Close(); err != nil {
		// On a busy machine the write can coincide with the fence.
		require.ErrorIs(t, err, client.ErrAppendInterrupted)
		require.Contains(t, []string{"YYYYYYY\n", "XXXXXXX\nYYYYYYY\n"}, readLogFile(t, c)[mebibyte-4:])
		return
	}
	require.ElementsMatch(t, []string{"XXXXXXX", "YYYYYYY"}, strings.Fields(readLogFile(t, c)[mebibyte-4:]))
}

func TestSavedAppendsSurviveTwoRevocations(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	first := newLogWriter(t, c, "first", logAppendFlags)
	first.saveString("initial\n")
	first.Block(c.MDSAddresses()...)
	second := newLogWriter(t, c, "second", logAppendFlags)
	second.writeString("YYYYYYY\n")
	second.Block(c.MDSAddresses()...)
	first.writeString("XXXXXXX\n")
	time.Sleep(backgroundWriteTimeout)
	for _, writer := range []*logWriter{first, second} {
		writer.Restore(c.MDSAddresses()...)
		require.NoError(t, writer.Close())
	}
	require.Equal(t, "initial\nYYYYYYY\nXXXXXXX\n", readLogFile(t, c))
}

// The second writer appends on both mirrors and crashes before its LAYOUTCOMMIT.
func TestRevokedAppendFollowsRecoveredAppend(t *testing.T) {
	t.Parallel()
	shortTimeouts := clustertest.Options{LeasePeriod: 4 * time.Second, RecallTimeout: 2 * time.Second}
	for name, test := range map[string]struct {
		options        clustertest.Options
		reconnectDelay time.Duration
		record         string
	}{
		"expired lease, longer record":  {shortTimeouts, 2 * time.Second, "XXXXXXXXXXX\n"},
		"expired lease, shorter record": {shortTimeouts, 2 * time.Second, "XXX\n"},
		"valid lease":                   {clustertest.Options{}, 0, "XXX\n"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, test.options)
			revoked := newLogWriter(t, c, "revoked", logAppendFlags)
			revoked.saveString("initial\n")
			revoked.Block(c.MDSAddresses()...)

			crashed := newLogWriter(t, c, "crashed", logAppendFlags)
			crashed.writeString("YYYYYYY\n")
			crashed.Block(c.MDSAddresses()...)
			time.Sleep(backgroundWriteTimeout)
			crashed.client.Abort()
			c.NewClient(client.Options{Name: "crashed"})
			const recoveredContent = "initial\nYYYYYYY\n"
			harness.WaitUntil(t, "a reader sees the recovered record", func() bool { return readLogFile(t, c) == recoveredContent })

			time.Sleep(test.reconnectDelay)
			revoked.writeString(test.record)
			revoked.Restore(c.MDSAddresses()...)
			require.NoError(t, revoked.Close())
			require.Equal(t, recoveredContent+test.record, readLogFile(t, c))
		})
	}
}

// A job is retried on another host while the first host cannot reach the MDS.
func TestRevokedWriterDoesNotChangeTheOutputOfItsRetry(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ flag, retryFlag int }{
		"write, then truncate":  {0, os.O_TRUNC},
		"write, then overwrite": {0, 0},
		"append, then truncate": {os.O_APPEND, os.O_TRUNC},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{})
			for _, reachesMirrors := range []bool{true, false} {
				first := newLogWriter(t, c, "", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|test.flag)
				first.saveString("old1")
				blocked := c.MDSAddresses()
				if !reachesMirrors {
					blocked = nil
					for _, node := range c.Nodes() {
						blocked = append(blocked, node.NFSAddress)
					}
				}
				first.Block(blocked...)
				first.writeString("old2")

				const expected = "NEW1NEW2NEW3"
				retry := newLogWriter(t, c, "", os.O_WRONLY|test.retryFlag)
				retry.writeString(expected)
				require.NoError(t, retry.Close())
				saved, err := c.client.Stat(t.Context(), "log")
				require.NoError(t, err)
				first.Restore(blocked...)
				content, err := first.client.ReadFile(t.Context(), "log")
				require.NoError(t, err)
				require.Equal(t, expected, string(content), "content on the first host")
				err = first.Close()
				require.Equal(t, expected, readLogFile(t, c))
				if reachesMirrors {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, client.ErrDataLost)
				}
				final, err := c.client.Stat(t.Context(), "log")
				require.NoError(t, err)
				require.Equal(t, saved.ModTime(), final.ModTime())
			}
		})
	}
}

// The outage is longer than a reserved grant waits for a client that does not ask for it.
func TestTruncateWaitsForWriterThatAnOutageInterrupted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("old1")
	require.NoError(t, c.PauseNode("ds0"))
	writer.writeString("old2")
	var truncater errgroup.Group
	truncater.Go(func() error { return c.client.Truncate(t.Context(), "log", 6) })
	time.Sleep(4 * time.Second)
	require.NoError(t, c.ResumeNode("ds0"))
	require.NoError(t, truncater.Wait())
	require.NoError(t, writer.Close())
	require.Equal(t, "old1ol", readLogFile(t, c))
}

func TestModifyTimeIsTheTimeOfTheWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	writer := newLogWriter(t, c, "writer", logAppendFlags)
	time.Sleep(200 * time.Millisecond) // The timestamps of a new leader can be 100 ms ahead.
	before := time.Now()
	writer.writeString("data")
	after := time.Now()
	unsaved, err := writer.Stat()
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	saved, err := c.client.Stat(t.Context(), "log")
	require.NoError(t, err)
	require.WithinRange(t, saved.ModTime(), before, after)
	require.Equal(t, unsaved.ModTime(), saved.ModTime())
}

func TestRecallOfSlowAppendCausesNoReport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	second := newLogWriter(t, c, "second", logAppendFlags|os.O_SYNC)
	first := newLogWriter(t, c, "first", logAppendFlags)
	first.saveString("initial\n")
	require.NoError(t, c.PauseNode("ds0"))
	first.writeString("first\n")
	var secondWriter errgroup.Group
	secondWriter.Go(func() error {
		_, err := fmt.Fprintln(second, "second")
		return err
	})
	time.Sleep(200 * time.Millisecond) // The recall cancels the first append after 100 ms.
	require.NoError(t, c.ResumeNode("ds0"))
	require.NoError(t, secondWriter.Wait())
	require.NoError(t, first.Close())
	require.Equal(t, "initial\nfirst\nsecond\n", readLogFile(t, c))
	status, err := c.Admin().GetStatus(t.Context())
	require.NoError(t, err)
	require.Zero(t, status.AcceptedReportCount)
}

// lastPieceMarker ends an append of which tearingConnection drops the last WRITE.
const lastPieceMarker = "the last piece\n"

type tearingConnection struct {
	net.Conn
	droppedCount *atomic.Int32
}

func (c tearingConnection) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(lastPieceMarker)) {
		c.droppedCount.Add(1)
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestAppendThatACrashTearsIsRemoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	for _, initialContent := range []string{"", "initial\n"} {
		require.NoError(t, c.client.WriteFile(t.Context(), "log", []byte(initialContent), 0o644))
		var droppedCount atomic.Int32
		crashed := c.NewClient(client.Options{Name: "crashed", DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			return tearingConnection{connection, &droppedCount}, err
		}})
		file, err := crashed.OpenFile(t.Context(), "log", logAppendFlags, 0o644)
		require.NoError(t, err)
		_, err = fmt.Fprint(file, strings.Repeat(".", 2*mebibyte)+lastPieceMarker)
		require.NoError(t, err)
		harness.WaitUntil(t, "the last piece is dropped", func() bool { return droppedCount.Load() == 2 })
		crashed.Abort()

		next := newLogWriter(t, c, "crashed", logAppendFlags)
		next.writeString("next\n")
		require.NoError(t, next.client.Close())
		c.WaitUntilVerified()
		content := readLogFile(t, c)
		require.Equal(t, len(initialContent+"next\n"), len(content), "file size")
		require.Equal(t, initialContent+"next\n", content)
	}
}

// The write hangs for longer than a reserved grant waits for a client that does not ask for it.
func TestWriterKeepsNextGrantWhileAWriteHangsAcrossRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("old1")
	writer.Delay(c.getNode("ds0").NFSAddress)
	writer.writeString("old2")
	harness.WaitUntil(t, "the write is in flight", func() bool { return writer.CountDelayedBytes(c.getNode("ds0").NFSAddress) > 0 })
	c.RestartMDS()
	var truncater errgroup.Group
	truncater.Go(func() error { return c.client.Truncate(t.Context(), "log", 6) })
	time.Sleep(5 * time.Second)
	writer.Restore(c.getNode("ds0").NFSAddress)
	require.NoError(t, truncater.Wait())
	require.NoError(t, writer.Close())
	require.Equal(t, "old1ol", readLogFile(t, c))
}
