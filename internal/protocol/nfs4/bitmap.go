package nfs4

import (
	"iter"
	"math/bits"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Bitmap is a set of attribute, operation or notification numbers below 128.
// Decoding maps every larger number to 127, which has no meaning assigned.
type Bitmap [4]uint32

// NewBitmap returns the set of the given numbers.
func NewBitmap(numbers ...uint32) Bitmap {
	var bitmap Bitmap
	for _, number := range numbers {
		bitmap.Set(number)
	}
	return bitmap
}

// Set adds number.
func (b *Bitmap) Set(number uint32) { b[number/32] |= 1 << (number % 32) }

// Clear removes number.
func (b *Bitmap) Clear(number uint32) { b[number/32] &^= 1 << (number % 32) }

// Has reports whether number is in the set.
func (b Bitmap) Has(number uint32) bool { return b[number/32]&(1<<(number%32)) != 0 }

// IsEmpty reports whether the set is empty.
func (b Bitmap) IsEmpty() bool { return b == Bitmap{} }

// Intersect returns the numbers that are in both b and other.
func (b Bitmap) Intersect(other Bitmap) Bitmap {
	for index := range b {
		b[index] &= other[index]
	}
	return b
}

// Subtract returns the numbers that are in b but not in other.
func (b Bitmap) Subtract(other Bitmap) Bitmap {
	for index := range b {
		b[index] &^= other[index]
	}
	return b
}

// All yields the numbers in ascending order.
func (b Bitmap) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(index*32 + bits.TrailingZeros32(word))) {
					return
				}
			}
		}
	}
}

// CodeXDR implements xdr.Value. Encoding omits trailing zero words.
func (b *Bitmap) CodeXDR(c *xdr.Codec) {
	if c.IsDecoding() {
		*b = Bitmap{}
	}
	wordCount := uint32(len(b))
	for wordCount > 0 && b[wordCount-1] == 0 {
		wordCount--
	}
	xdr.Uint32(c, &wordCount)
	for index := 0; index < int(wordCount) && c.Err() == nil; index++ {
		if index < len(b) {
			xdr.Uint32(c, &b[index])
			continue
		}
		var word uint32
		if xdr.Uint32(c, &word); word != 0 {
			b.Set(uint32(len(b)*32 - 1))
		}
	}
}
