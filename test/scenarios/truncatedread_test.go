package scenarios

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// The reader's size from before the truncate covers an append that has no LAYOUTCOMMIT.
func TestReadAfterTruncateReturnsNoUncommittedAppend(t *testing.T) {
	t.Parallel()
	for name, isRecallLost := range map[string]bool{"recall is delivered": false, "recall is lost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{})
			writer := newLogWriter(t, c, "writer", logAppendFlags)
			writer.saveString("old1old2old3")
			var dialer harness.Dialer
			reader, err := c.NewClient(client.Options{DialContext: dialer.DialContext}).Open(c.newContext(), "log")
			require.NoError(t, err)
			buffer := make([]byte, 12)
			_, err = reader.ReadAt(buffer, 0)
			require.NoError(t, err)

			if isRecallLost {
				dialer.Block(c.MDSAddresses()...)
			}
			require.NoError(t, writer.Truncate(4))
			require.NoError(t, writer.Close())
			appender := newLogWriter(t, c, "appender", logAppendFlags)
			appender.saveString("new2")
			observer := c.NewScriptedClient("mirror observer").OpenFile("log")
			observer.GetReadLayout()
			appender.Delay(c.MDSAddresses()...)
			appender.writeString("new3")
			harness.WaitUntil(t, "the append reaches the mirror", func() bool {
				return string(c.ReadMirror(observer.Mirrors[0])) == "old1new2new3"
			})

			time.AfterFunc(observationPeriod, func() { dialer.Restore(c.MDSAddresses()...) })
			count, err := reader.ReadAtContext(c.newContext(), buffer, 0)
			appender.Restore(c.MDSAddresses()...)
			require.Equal(t, "old1new2", string(buffer[:count]))
			require.ErrorIs(t, err, io.EOF)

			require.NoError(t, appender.Close())
			_, err = reader.ReadAtContext(c.newContext(), buffer, 0)
			require.NoError(t, err)
			require.Equal(t, "old1new2new3", string(buffer))
		})
	}
}

// Each attempt of one read is overtaken by a truncate, and the last one by an append that has no LAYOUTCOMMIT.
func TestReadDuringManyTruncatesReturnsNoUncommittedAppend(t *testing.T) {
	t.Parallel()
	const content, truncateCount = "0123456789", 3
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	c.saveFiles(contentByPath{"log": []byte(content)})
	var dialer harness.Dialer
	addresses := []string{c.getServerStatus("ds0").NFSAddress, c.getServerStatus("ds1").NFSAddress}
	// An attempt gets two layouts. The READ under the first is delayed, and the second follows the recall.
	var layoutCount atomic.Int32
	trace := client.Trace{LayoutGranted: func(client.LayoutEvent) {
		if count := layoutCount.Add(1); count < 2*truncateCount && count%2 == 1 {
			dialer.Delay(addresses...)
		} else if count < 2*truncateCount {
			dialer.Restore(addresses...)
		}
	}}
	reader, err := c.NewClient(client.Options{DialContext: dialer.DialContext, Trace: trace}).Open(c.newContext(), "log")
	require.NoError(t, err)
	result := make(chan string, 1)
	go func() {
		buffer := make([]byte, len(content))
		count, _ := reader.ReadAt(buffer, 0) // After an error other than io.EOF, count is 0.
		result <- string(buffer[:count])
	}()
	size := len(content)
	for index := range int32(truncateCount) {
		harness.WaitUntil(t, "the next attempt is delayed", func() bool {
			return len(result) > 0 || layoutCount.Load() > 2*index && dialer.CountDelayedBytes(addresses[0])+dialer.CountDelayedBytes(addresses[1]) > 0
		})
		if len(result) == 0 {
			size--
			require.NoError(t, c.client.Truncate(c.newContext(), "log", int64(size)))
		}
	}
	appender := c.NewScriptedClient("appender").OpenFile("log")
	appender.GetLayout()
	c.WriteMirrors(appender.Mirrors, uint64(size), []byte("append"))
	dialer.Restore(addresses...)
	require.Equal(t, content[:size], <-result)
}

// The read and its read-ahead wait for one layout. The read-ahead drops it, because it exceeds the new size.
func TestReadFinishesAfterTruncateOfItsReadAheadRange(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	var hasLayout atomic.Bool
	readingClient := c.NewClient(client.Options{Trace: client.Trace{
		LayoutGranted:  func(client.LayoutEvent) { hasLayout.Store(true) },
		LayoutReleased: func(client.LayoutEvent) { hasLayout.Store(false) },
	}})
	files := generateFiles("file", 1, 20, 4*mebibyte)
	c.saveFiles(files)
	for path, content := range files {
		reader, err := readingClient.Open(c.newContext(), path)
		require.NoError(t, err)
		buffer := make([]byte, mebibyte)
		_, err = reader.ReadAtContext(c.newContext(), buffer, 0)
		require.NoError(t, err)
		require.NoError(t, c.client.Truncate(c.newContext(), path, mebibyte+kibibyte))
		harness.WaitUntil(t, "the layout is recalled", func() bool { return !hasLayout.Load() })
		_, err = reader.ReadAtContext(c.newContext(), buffer[:kibibyte], mebibyte)
		require.NoError(t, err)
		require.Equal(t, content[mebibyte:][:kibibyte], buffer[:kibibyte])
	}
}
