package namespace

import (
	"math"
	"math/bits"
	"sync"
)

// sizeSum is a 128-bit sum of file sizes. Sparse files can exceed 64 bits.
type sizeSum struct {
	low uint64
	// high is negative only if a sum that an earlier release had stored in 64 bits had wrapped.
	high int64
}

// add takes a difference of sizes in two's complement.
func (s *sizeSum) add(difference uint64) {
	var carry uint64
	s.low, carry = bits.Add64(s.low, difference, 0)
	s.high += int64(carry) + int64(difference)>>63
}

// sizeCounter is a sizeSum for concurrent use.
type sizeCounter struct {
	mutex sync.Mutex
	sum   sizeSum
}

// Add is sizeSum.add.
func (c *sizeCounter) Add(difference uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sum.add(difference)
}

// Load returns the sum, or math.MaxUint64 if it is larger.
func (c *sizeCounter) Load() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sum.high > 0 {
		return math.MaxUint64
	}
	return c.sum.low
}
