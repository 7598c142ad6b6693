package xdr

import "encoding/binary"

// unitSize is the alignment and the minimum size of every XDR item.
const unitSize = 4

var byteOrder = binary.BigEndian

// Uint32 codes an unsigned integer or an enumeration.
func Uint32[T ~uint32](c *Codec, value *T) {
	if c.decoding {
		*value = T(c.decodeUint32())
	} else {
		c.buffer = byteOrder.AppendUint32(c.buffer, uint32(*value))
	}
}

// Int32 codes a signed integer.
func Int32[T ~int32](c *Codec, value *T) {
	if c.decoding {
		*value = T(c.decodeUint32())
	} else {
		c.buffer = byteOrder.AppendUint32(c.buffer, uint32(*value))
	}
}

// Uint64 codes an unsigned hyper integer.
func Uint64[T ~uint64](c *Codec, value *T) {
	if c.decoding {
		*value = T(c.decodeUint64())
	} else {
		c.buffer = byteOrder.AppendUint64(c.buffer, uint64(*value))
	}
}

// Int64 codes a signed hyper integer.
func Int64[T ~int64](c *Codec, value *T) {
	if c.decoding {
		*value = T(c.decodeUint64())
	} else {
		c.buffer = byteOrder.AppendUint64(c.buffer, uint64(*value))
	}
}

// Bool codes a boolean. Values other than 0 and 1 are invalid.
func Bool[T ~bool](c *Codec, value *T) {
	var number uint32
	if c.decoding {
		if number = c.decodeUint32(); number > 1 {
			c.FailInvalid("boolean", number)
		}
		*value = number == 1
		return
	}
	if *value {
		number = 1
	}
	c.buffer = byteOrder.AppendUint32(c.buffer, number)
}

func (c *Codec) decodeUint32() uint32 {
	if input := c.buffer[c.offset:]; len(input) >= 4 {
		c.offset += 4
		return byteOrder.Uint32(input)
	}
	c.failTruncated(4)
	return 0
}

func (c *Codec) decodeUint64() uint64 {
	if input := c.buffer[c.offset:]; len(input) >= 8 {
		c.offset += 8
		return byteOrder.Uint64(input)
	}
	c.failTruncated(8)
	return 0
}
