package fusedevice

import (
	"encoding/binary"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// CountsUncopiedBytes in fuse.CopyFileRangeIn.Flags asks CopyFileRange for the part of Len that it has not copied.
const CountsUncopiedBytes = 1 << 63

// dispatchRequest passes current to go-fuse. That lacks FUSE_COPY_FILE_RANGE_64, but only it can deliver
// an interrupt. Such a request therefore becomes a FUSE_COPY_FILE_RANGE, whose result has 32 bits.
func (w *worker) dispatchRequest(current request, body []byte) (size int, _ fuse.Status) {
	if current.getOpcode() != opCopyFileRange64 {
		return w.protocol.HandleRequest([][]byte{current}, [][]byte{w.replyHeader[:], body})
	}
	var in fuse.CopyFileRangeIn
	_, _ = binary.Decode(current, binary.NativeEndian, &in) // The kernel sends the whole structure.
	in.Opcode, in.Flags = opCopyFileRange, CountsUncopiedBytes
	converted, _ := binary.Append(nil, binary.NativeEndian, &in) // Its size is fixed.
	size, status := w.dispatchRequest(converted, body)
	if size > replyHeaderSize {
		binary.NativeEndian.PutUint64(body, in.Len-uint64(binary.NativeEndian.Uint32(body)))
	}
	return size, status
}
