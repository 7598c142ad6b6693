// Package compression compresses a long-lived stream of small messages with Zstandard.
//
// A metadata request or log record mostly repeats the previous one of its file, which is in an
// earlier message. Compressing each message alone leaves two to three times the bytes (journal/failover-stall.md).
package compression

import (
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

// windowBytes is how far back a message can refer. It also limits the memory of a reader.
const windowBytes = 1 << 20

type writer struct{ encoder *zstd.Encoder }

// NewWriter returns a writer that passes the data of each Write to output before it returns. It needs no Close.
func NewWriter(output io.Writer) io.Writer {
	encoder, err := zstd.NewWriter(output,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(windowBytes), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false))
	if err != nil {
		panic(fmt.Sprintf("compression: encoder options: %v", err))
	}
	return writer{encoder}
}

func (w writer) Write(data []byte) (int, error) {
	count, err := w.encoder.Write(data)
	if err == nil {
		err = w.encoder.Flush()
	}
	return count, err
}

// NewReader returns the data that was written to a writer from NewWriter. It needs no Close.
func NewReader(input io.Reader) io.Reader {
	decoder, err := zstd.NewReader(input, zstd.WithDecoderMaxWindow(windowBytes), zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(false))
	if err != nil {
		panic(fmt.Sprintf("compression: decoder options: %v", err))
	}
	return decoder
}
