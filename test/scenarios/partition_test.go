package scenarios

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// Scenario 1: each of two writers cannot reach a different mirror, and the MDS restarts.
func TestWritersWithOppositePartitionsConverge(t *testing.T) {
	t.Parallel()
	for _, spareCount := range []int{0, 1, 2} {
		t.Run(fmt.Sprintf("%d spare servers", spareCount), func(t *testing.T) {
			t.Parallel()
			const regionSize = 2 * mebibyte
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			content := generateData(1, 2*regionSize)
			c.saveFiles(contentByPath{"shared": content})
			for range spareCount {
				c.addDataServer()
			}
			var dialers [2]harness.Dialer
			var reportCounts [2]atomic.Int64
			var writers writerGroup
			for index := range dialers {
				files := c.NewClient(client.Options{DialContext: dialers[index].DialContext, Trace: client.Trace{
					ErrorReportAcknowledged: func(client.ErrorReport) { reportCounts[index].Add(1) },
				}})
				writers = append(writers, startWriter(t, files, workload{
					path: "shared", seed: uint64(index), isFixedSize: true,
					baseOffset: index * regionSize, initialContent: content[index*regionSize:][:regionSize],
				}))
			}
			addresses := []string{c.getNode("ds0").NFSAddress, c.getNode("ds1").NFSAddress}
			for index := range dialers {
				dialers[index].Block(addresses[index])
			}
			hasReported := func(index int) bool { return reportCounts[index].Load() > 0 }
			if spareCount == 0 {
				// No mirror can be replaced, so the first writer to fail keeps the write grant until its partition ends.
				harness.WaitUntil(t, "one writer reports errors", func() bool { return hasReported(0) || hasReported(1) })
				c.RestartMDS()
				first := slices.IndexFunc([]int{0, 1}, hasReported)
				dialers[first].Restore(addresses[first])
			}
			harness.WaitUntil(t, "both writers report errors", func() bool { return hasReported(0) && hasReported(1) })
			c.RestartMDS()
			if spareCount == 0 {
				for index := range dialers {
					dialers[index].Restore(addresses[index])
				}
			}
			writers.waitForSaves(10)
			c.requireIntact(contentByPath{"shared": slices.Concat(writers[0].finish(), writers[1].finish())})
		})
	}
}

// Without a spare server, the MDS relays the writes. Both writers finish during their partitions.
func TestLongOppositePartitionsLoseNoSavedData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	c.saveFiles(contentByPath{"log": []byte("..saved")})
	addresses := []string{c.getNode("ds0").NFSAddress, c.getNode("ds1").NFSAddress}
	var dialers [2]harness.Dialer
	var hasReported [2]atomic.Bool
	var writeErrors [2]error
	var writers sync.WaitGroup
	for index, address := range addresses {
		dialers[index].Block(address)
		file, err := c.NewClient(client.Options{DialContext: dialers[index].DialContext, Trace: client.Trace{
			ErrorReportAcknowledged: func(client.ErrorReport) { hasReported[index].Store(true) },
		}}).OpenFile(c.newContext(), "log", os.O_RDWR, 0)
		require.NoError(t, err)
		writers.Go(func() {
			_, err := file.WriteAt([]byte("x"), int64(index))
			writeErrors[index] = errors.Join(err, file.Close())
		})
		harness.WaitUntil(t, "the writer reports an error", hasReported[index].Load)
	}
	c.RestartMDS()
	writers.Wait()

	require.NoError(t, errors.Join(writeErrors[:]...))
	c.requireIntact(contentByPath{"log": []byte("xxsaved")})
}

// Each recall cancels the hung write, so no single call lasts until its timeout.
func TestContendedAppendSurvivesSilentMirror(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	var dialer harness.Dialer
	file, err := c.NewClient(client.Options{DialContext: dialer.DialContext}).OpenFile(t.Context(), "log", os.O_CREATE|os.O_WRONLY|os.O_APPEND|os.O_SYNC, 0o644)
	require.NoError(t, err)
	_, err = file.Write([]byte("first"))
	require.NoError(t, err)

	address := c.getNode("ds1").NFSAddress
	dialer.Delay(address)
	long := generateData(1, 2*mebibyte+1)
	writeErr := make(chan error, 1)
	go func() {
		_, err := file.Write(long)
		writeErr <- errors.Join(err, file.Close())
	}()
	harness.WaitUntil(t, "the write hangs", func() bool { return dialer.CountDelayedBytes(address) > 0 })
	other, err := c.NewClient(client.Options{}).OpenFile(t.Context(), "log", os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	_, err = other.Write([]byte("last"))
	require.NoError(t, errors.Join(err, other.Close(), <-writeErr))

	dialer.Restore(address)
	c.requireIntact(contentByPath{"log": slices.Concat([]byte("first"), long, []byte("last"))})
}

// Scenario 1: errors on every mirror still yield one source.
func TestReportsAgainstEveryMirrorYieldOneSource(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	saved := generateData(1, mebibyte)
	scripted := c.NewScriptedClient("writer")
	file := scripted.CreateFile("file", saved)
	unsaved := [][]byte{generateData(2, 100*kibibyte), generateData(3, 100*kibibyte)}
	for index, data := range unsaved {
		c.WriteMirrors(file.Mirrors[index:index+1], mebibyte, data)
	}
	c.RestartMDS()
	scripted.Connect()
	file.ReclaimOpen()
	file.ReportErrorsInGrace(file.Devices...)
	scripted.CompleteReclaim()
	c.WaitUntilVerified()

	content := c.ReadIdenticalMirrors(file.ID)
	require.True(t, slices.ContainsFunc(unsaved, func(tail []byte) bool { return bytes.Equal(content, slices.Concat(saved, tail)) }),
		"the file of %d bytes is not the content of either mirror", len(content))
}

// Scenario 15: all mirrors of open files stop for longer than the lease and the dead-server timeout.
func TestIOResumesAfterAllMirrorsStop(t *testing.T) {
	t.Parallel()
	for name, method := range stopMethods {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod, DeadServerTimeout: time.Second})
			files := generateFiles("idle", 1, 4, 100*kibibyte)
			c.saveFiles(files)
			reader, err := c.client.Open(c.newContext(), "idle00000")
			require.NoError(t, err)
			writers := c.startWriters(3)
			c.addDataServer()
			c.addDataServer()

			method.stop(c, "ds0", "ds1")
			actual, readResult := make([]byte, 100*kibibyte), make(chan error, 1)
			go func(ctx context.Context) {
				_, err := reader.ReadAtContext(ctx, actual, 0)
				readResult <- err
			}(c.newContext())
			c.requireUnavailable(files)
			time.Sleep(shortLeasePeriod)
			method.resume(c, "ds0", "ds1")

			require.NoError(t, <-readResult)
			harness.RequireEqualBytes(t, files["idle00000"], actual, "the read that spanned the outage")
			writers.waitForSaves(10)
			c.requireIntact(writers.finish(files))
		})
	}
}

// The recall of a truncate does not reach a reader whose layout carries the old size.
func TestReaderThatMissesATruncateGetsNoZeros(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	writer, err := c.client.Create(c.newContext(), "file")
	require.NoError(t, err)
	_, err = writer.Write(generateData(1, mebibyte))
	require.NoError(t, errors.Join(err, writer.Sync()))
	var dialer harness.Dialer
	reader, err := c.NewClient(client.Options{DialContext: dialer.DialContext}).Open(c.newContext(), "file")
	require.NoError(t, err)
	buffer := make([]byte, kibibyte)
	_, err = reader.ReadAt(buffer, 0)
	require.NoError(t, err)

	dialer.Block(c.MDSAddresses()...)
	require.NoError(t, errors.Join(writer.Truncate(10), writer.Close()))
	c.WaitUntilVerified()
	time.AfterFunc(observationPeriod, func() { dialer.Restore(c.MDSAddresses()...) })
	count, err := reader.ReadAtContext(c.newContext(), buffer, mebibyte/2)
	require.ErrorIs(t, err, io.EOF, "read %x", buffer[:min(count, 16)])
	require.Zero(t, count)
}

// stopMethod is a way to stop servers without harm to their disks.
type stopMethod struct {
	stop, resume func(c *cluster, names ...string)
	isRestart    bool
}

var stopMethods = map[string]stopMethod{
	"SIGKILL": {
		isRestart: true,
		stop:      func(c *cluster, names ...string) { c.applyToNodes(c.KillNode, names...) },
		resume:    func(c *cluster, names ...string) { c.applyToNodes(c.StartNode, names...) },
	},
	"SIGSTOP": {
		stop:   func(c *cluster, names ...string) { c.applyToNodes(c.PauseNode, names...) },
		resume: func(c *cluster, names ...string) { c.applyToNodes(c.ResumeNode, names...) },
	},
}
