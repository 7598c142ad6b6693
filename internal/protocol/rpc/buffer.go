package rpc

import (
	"math/bits"
	"sync"
)

// Size class n holds minimumBufferSize<<n + headerAllowance bytes, so that a
// power-of-two payload with its headers does not need the next class.
const (
	minimumBufferSize = 256
	headerAllowance   = 512
	sizeClassCount    = 15
)

var poolBySizeClass [sizeClassCount]sync.Pool

// buffer is pooled memory with one owner, who calls release at most once.
type buffer struct{ data []byte }

func getSizeClass(length int) int {
	return bits.Len(uint(max(length-headerAllowance-1, 0) / minimumBufferSize))
}

// getBufferCapacity returns the memory of a pooled buffer of length bytes.
func getBufferCapacity(length int) int {
	return minimumBufferSize<<getSizeClass(length) + headerAllowance
}

// allocateBuffer returns a buffer of length bytes with arbitrary content.
func allocateBuffer(length int) *buffer {
	class := getSizeClass(length)
	if class >= sizeClassCount {
		return &buffer{data: make([]byte, length)}
	}
	if b, found := poolBySizeClass[class].Get().(*buffer); found {
		b.data = b.data[:length]
		return b
	}
	return &buffer{data: make([]byte, length, getBufferCapacity(length))}
}

// release returns b, which may be nil, to its pool.
func (b *buffer) release() {
	if b == nil {
		return
	}
	if class := getSizeClass(cap(b.data)); class < sizeClassCount {
		poolBySizeClass[class].Put(b)
	}
}
