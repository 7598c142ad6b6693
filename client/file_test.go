package client_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestFile(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	first, second := cluster.NewClient(client.Options{}), cluster.NewClient(client.Options{})
	ctx := t.Context()

	t.Run("StreamLargerThanTheMemoryBoundRoundTrips", func(t *testing.T) {
		expected := makeData(1, 24*mebibyte+123)
		file := createFile(t, cluster.NewClient(client.Options{MaxUnsavedBytes: 4 * mebibyte}), "stream")
		_, err := io.CopyBuffer(file, io.LimitReader(bytes.NewReader(expected), 1<<40), make([]byte, 100_000))
		require.NoError(t, err)
		require.NoError(t, file.Close())

		var actual bytes.Buffer
		_, err = io.CopyBuffer(io.MultiWriter(&actual), openFile(t, second, "stream", os.O_RDONLY), make([]byte, 70_000))
		require.NoError(t, err)
		requireSameBytes(t, expected, actual.Bytes())
	})

	t.Run("ManyFilesShareASmallMemoryBound", func(t *testing.T) {
		files := cluster.NewClient(client.Options{MaxUnsavedBytes: 16 << 10})
		for index := range 30 {
			writeAt(t, createFile(t, files, fmt.Sprint("shared", index)), makeData(uint64(index), 5000), 0)
		}
		require.NoError(t, files.Close())
		for index := range 30 {
			requireContents(t, second, fmt.Sprint("shared", index), makeData(uint64(index), 5000))
		}
	})

	t.Run("UnsyncedWritesAreSavedInTheBackground", func(t *testing.T) {
		writeAt(t, createFile(t, first, "background"), []byte("data"), 0)
		require.Eventually(t, func() bool {
			info, err := second.Stat(ctx, "background")
			return err == nil && info.Size() == 4
		}, waitTimeout, pollInterval)
	})

	t.Run("OpenSeesClosedWritesWhileTheFileIsAlreadyOpen", func(t *testing.T) {
		require.NoError(t, first.WriteFile(ctx, "reopened", makeData(1, mebibyte), 0o644))
		reader := openFile(t, second, "reopened", os.O_RDONLY)
		_, err := io.CopyN(io.Discard, reader, 100_000)
		require.NoError(t, err)
		require.NoError(t, first.WriteFile(ctx, "reopened", makeData(2, 500_000), 0o644))
		requireContents(t, second, "reopened", makeData(2, 500_000))
		rest, err := io.ReadAll(reader)
		require.NoError(t, err)
		requireSameBytes(t, makeData(2, 500_000)[100_000:], rest)
	})

	t.Run("ReaderAtTheEndSeesGrowth", func(t *testing.T) {
		writer := openFile(t, first, "log", os.O_WRONLY|os.O_CREATE|os.O_SYNC)
		reader := openFile(t, second, "log", os.O_RDONLY)
		_, err := reader.Read(make([]byte, 1))
		require.Equal(t, io.EOF, err)
		writeAt(t, writer, []byte("line"), 0)
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, "line", string(actual))
	})

	t.Run("UnlinkedFileStaysUsable", func(t *testing.T) {
		file := createFile(t, first, "unlinked")
		require.NoError(t, second.Remove(ctx, "unlinked"))
		writeAt(t, file, []byte("data"), 0)
		require.NoError(t, file.Sync())
		actual, err := io.ReadAll(file)
		require.NoError(t, err)
		require.Equal(t, "data", string(actual))
		require.NoError(t, file.Close())
	})

	t.Run("MisuseIsRefused", func(t *testing.T) {
		writer := openFile(t, first, "misused", os.O_WRONLY|os.O_CREATE)
		_, err := writer.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.EBADF)
		_, err = writer.WriteAt([]byte("x"), 1<<62)
		require.ErrorIs(t, err, syscall.EFBIG)
		_, err = openFile(t, first, "misused", os.O_RDONLY).Write([]byte("x"))
		require.ErrorIs(t, err, syscall.EBADF)
		require.NoError(t, writer.Close())
		require.ErrorIs(t, writer.Close(), fs.ErrClosed)

		aborted := cluster.NewClient(client.Options{})
		file := createFile(t, aborted, "aborted")
		aborted.Abort()
		require.ErrorIs(t, file.Sync(), client.ErrClientClosed)
		require.ErrorIs(t, aborted.Mkdir(ctx, "never", 0o755), client.ErrClientClosed)
	})

	t.Run("ContendingWritersKeepEverySavedWrite", func(t *testing.T) {
		const writerCount, roundCount, blockSize = 4, 25, 3000
		expected := makeData(3, writerCount*roundCount*blockSize)
		var writers errgroup.Group
		for writerIndex := range writerCount {
			file := createFile(t, cluster.NewClient(client.Options{}), "contended")
			writers.Go(func() error {
				for round := range roundCount {
					offset := (round*writerCount + writerIndex) * blockSize
					if _, err := file.WriteAt(expected[offset:offset+blockSize], int64(offset)); err != nil {
						return err
					}
					if err := file.Sync(); err != nil {
						return err
					}
				}
				return file.Close()
			})
		}
		require.NoError(t, writers.Wait())
		requireContents(t, first, "contended", expected)
	})

	t.Run("AppendsOfSeveralClientsDoNotOverlap", func(t *testing.T) {
		const writerCount, lineCount = 4, 25
		var expected []string
		var writers errgroup.Group
		for writerIndex := range writerCount {
			file := openFile(t, cluster.NewClient(client.Options{}), "appended", os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC)
			var lines []string
			for index := range lineCount {
				lines = append(lines, fmt.Sprintf("%d-%d", writerIndex, index))
			}
			expected = append(expected, lines...)
			writers.Go(func() error {
				for _, line := range lines {
					if _, err := fmt.Fprintln(file, line); err != nil {
						return err
					}
				}
				return file.Close()
			})
		}
		require.NoError(t, writers.Wait())
		actual, err := first.ReadFile(ctx, "appended")
		require.NoError(t, err)
		require.ElementsMatch(t, expected, strings.Fields(string(actual)))
	})

	t.Run("ConcurrentOpensOfOneFileShareState", func(t *testing.T) {
		const workerCount, roundCount = 8, 30
		var workers errgroup.Group
		for worker := range workerCount {
			workers.Go(func() error {
				for round := range roundCount {
					if err := reopenAndIncrement(t, first, int64(worker), byte(round)); err != nil {
						return err
					}
				}
				return nil
			})
		}
		require.NoError(t, workers.Wait())
		requireContents(t, second, "counters", bytes.Repeat([]byte{roundCount}, workerCount))
	})

	require.NoError(t, first.Close())
	requireIdenticalMirrors(t, cluster)
}

func reopenAndIncrement(t *testing.T, files *client.Client, offset int64, expected byte) error {
	file, err := files.OpenFile(t.Context(), "counters", os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	counter := []byte{0}
	if _, err := file.ReadAt(counter, offset); counter[0] != expected {
		return fmt.Errorf("counter at offset %d is %d, expected %d: %w", offset, counter[0], expected, err)
	}
	if _, err := file.WriteAt([]byte{expected + 1}, offset); err != nil {
		return err
	}
	return file.Close()
}

func TestCommonSequencesMakeTheFewestRequests(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 2})
	network := newFaultyNetwork()
	files := cluster.NewClient(client.Options{DialContext: network.dial, Credentials: &client.Credentials{}})
	data := makeData(1, 2000)
	require.NoError(t, files.Mkdir(t.Context(), "results", 0o755))
	require.NoError(t, files.WriteFile(t.Context(), "results/fills-the-device-cache", data, 0o644))
	countRequests := func(sequence func()) int {
		before := network.countRequests(cluster.MDSAddresses()...)
		sequence()
		return network.countRequests(cluster.MDSAddresses()...) - before
	}

	require.Equal(t, 2, countRequests(func() { require.NoError(t, files.WriteFile(t.Context(), "results/small", data, 0o644)) }))
	require.Equal(t, 2, countRequests(func() { requireContents(t, files, "results/small", data) }))
	var file *client.File
	require.Equal(t, 1, countRequests(func() { file = openFile(t, files, "results/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND) }))
	require.Equal(t, 1, countRequests(func() {
		_, err := file.Write(data)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
	}))
	require.Equal(t, 1, countRequests(func() { require.NoError(t, file.Close()) }))
}
