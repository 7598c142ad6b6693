package ds

import (
	"encoding/binary"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// benchmarkAppends appends to one object per goroutine over one connection. Allocations include the client's.
func benchmarkAppends(b *testing.B, writeSize, goroutinesPerCore int) {
	s := startServer(b, Config{})
	var lastFile atomic.Uint64
	b.SetBytes(int64(writeSize))
	b.SetParallelism(goroutinesPerCore)
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		file := lastFile.Add(1)
		handle := testSigner.Sign(s.identity.Store, filehandle.Handle{
			Object: object.ID{File: object.FileID(file)}, Epoch: 1, Boot: s.identity.Boot, Access: filehandle.AccessReadWrite,
		})
		data := generateData(byte(file), writeSize)
		for offset := uint64(0); iterations.Next(); offset += uint64(writeSize) {
			binary.BigEndian.PutUint64(data, offset)
			if _, err := s.sendWrite(handle, offset, data, nfs3.FileSync); err != nil {
				b.Error(err)
				return
			}
		}
	})
}

func BenchmarkStableAppend4KiB(b *testing.B) { benchmarkAppends(b, blockSize, 16) }

func BenchmarkStableAppend1MiB(b *testing.B) { benchmarkAppends(b, mebibyte, 2) }

func benchmarkCopy(b *testing.B, length int) {
	source, target := startServerPair(b)
	source.writeObject(0, generateData(1, length))
	b.SetBytes(int64(length))
	for b.Loop() {
		b.StopTimer()
		target.object.Serial++
		request := prepareCopy(source, target, object.CopyDifferences, 2)
		b.StartTimer()
		require.EqualValues(b, length, target.runCopy(request).BytesCopied)
	}
}

func BenchmarkCopy2KiB(b *testing.B) { benchmarkCopy(b, 2048) }

func BenchmarkCopy256MiB(b *testing.B) { benchmarkCopy(b, 256*mebibyte) }
