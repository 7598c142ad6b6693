package load

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScannerFindsRecordsInAnyChunking(t *testing.T) {
	var stream []byte
	var expected [][]byte
	for index, length := range []int{replyHeaderSize, 24, 1000, replyHeaderSize + 4} {
		record := bytes.Repeat([]byte{byte(index)}, length)
		stream = append(binary.BigEndian.AppendUint32(stream, 1<<31|uint32(length)), record...)
		expected = append(expected, record[:min(length, replyHeaderSize)])
	}
	for _, chunkSize := range []int{1, 3, 32, 500, len(stream)} {
		var scanner recordScanner
		var actual [][]byte
		for chunk := range slices.Chunk(stream, chunkSize) {
			scanner.scanBytes(chunk, func(header []byte) { actual = append(actual, slices.Clone(header)) })
		}
		require.Equal(t, expected, actual, "chunk size %d", chunkSize)
	}
}
