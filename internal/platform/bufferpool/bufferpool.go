// Package bufferpool recycles buffers of file data.
package bufferpool

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	minSizeLog2 = 9
	maxSizeLog2 = 20
)

// poolBySizeLog2 holds unused buffers whose capacity is a power of two. It holds the address
// of the first byte, because putting a slice into a pool would allocate its header.
var poolBySizeLog2 [maxSizeLog2 + 1]sync.Pool

// Allocate returns an empty buffer with room for size bytes, from 1 byte to 1 MiB.
// The bytes beyond its length are arbitrary.
func Allocate(size int) []byte {
	sizeLog2 := max(bits.Len(uint(size-1)), minSizeLog2)
	if first, ok := poolBySizeLog2[sizeLog2].Get().(*byte); ok {
		return unsafe.Slice(first, 1<<sizeLog2)[:0]
	}
	return make([]byte, 0, 1<<sizeLog2)
}

// Release recycles a buffer from Allocate. Nothing may refer to it afterwards.
func Release(buffer []byte) {
	poolBySizeLog2[bits.Len(uint(cap(buffer)-1))].Put(unsafe.SliceData(buffer))
}
