package client_test

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func startBenchmarkClient(b *testing.B) *client.Client {
	b.ReportAllocs()
	return clustertest.Start(b, clustertest.Options{DataServerCount: 6}).NewClient(client.Options{})
}

func BenchmarkAppend4KiBAndSync(b *testing.B) {
	files, data := startBenchmarkClient(b), makeData(1, 4096)
	var fileCount atomic.Int64
	b.ResetTimer()
	b.RunParallel(func(loop *testing.PB) {
		file, err := files.Create(b.Context(), fmt.Sprint(fileCount.Add(1)))
		for err == nil && loop.Next() {
			if _, err = file.Write(data); err == nil {
				err = file.Sync()
			}
		}
		assert.NoError(b, err)
	})
}

func BenchmarkWrite16KiBFile(b *testing.B) {
	files, data := startBenchmarkClient(b), makeData(1, 16<<10)
	var fileCount atomic.Int64
	b.ResetTimer()
	b.RunParallel(func(loop *testing.PB) {
		var err error
		for err == nil && loop.Next() {
			err = files.WriteFile(b.Context(), fmt.Sprint(fileCount.Add(1)), data, 0o644)
		}
		assert.NoError(b, err)
	})
}

func BenchmarkStream(b *testing.B) {
	const fileSize, callSize = 256 * mebibyte, 128 << 10
	files, data := startBenchmarkClient(b), makeData(1, fileSize)
	writeStream := func(b *testing.B) {
		file := openFile(b, files, "stream", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		for offset := 0; offset < fileSize; offset += callSize {
			writeAt(b, file, data[offset:offset+callSize], offset)
		}
		require.NoError(b, file.Close())
	}
	writeStream(b)
	b.Run("Write", func(b *testing.B) {
		b.SetBytes(fileSize)
		for b.Loop() {
			writeStream(b)
		}
	})
	b.Run("Read", func(b *testing.B) {
		b.SetBytes(fileSize)
		for b.Loop() {
			file := openFile(b, files, "stream", os.O_RDONLY)
			count, err := io.CopyBuffer(io.MultiWriter(), file, make([]byte, callSize))
			require.NoError(b, err)
			require.EqualValues(b, fileSize, count)
			require.NoError(b, file.Close())
		}
	})
}
