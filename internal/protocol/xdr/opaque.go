package xdr

import "fmt"

var zeroPadding [unitSize]byte

func getPaddingLength(length int) int { return -length & (unitSize - 1) }

func (c *Codec) codePadding(length int) {
	if c.decoding {
		c.consume(getPaddingLength(length))
	} else {
		c.buffer = append(c.buffer, zeroPadding[:getPaddingLength(length)]...)
	}
}

// codeLength codes the length prefix of a variable-length item and returns the
// length, or 0 if it exceeds limit.
func (c *Codec) codeLength(length, limit int) int {
	prefix := uint32(length)
	Uint32(c, &prefix)
	if int64(prefix) > int64(limit) {
		c.failLimit(int64(prefix), limit)
		return 0
	}
	return int(prefix)
}

func (c *Codec) failLimit(length int64, limit int) {
	c.Fail(fmt.Errorf("%w: length %d, limit %d", ErrLimitExceeded, length, limit))
}

// FixedOpaque codes len(data) bytes without a length prefix. Decoding copies
// into data.
func FixedOpaque(c *Codec, data []byte) {
	if c.decoding {
		clear(data[copy(data, c.consume(len(data))):])
	} else {
		c.buffer = append(c.buffer, data...)
	}
	c.codePadding(len(data))
}

// Opaque codes at most limit bytes. Decoding aliases the input and yields nil
// for length 0.
func Opaque[T ~[]byte](c *Codec, data *T, limit int) {
	length := c.codeLength(len(*data), limit)
	switch {
	case !c.decoding:
		c.buffer = append(c.buffer, (*data)[:length]...)
	case length == 0:
		*data = nil
	default:
		*data = c.consume(length)
	}
	c.codePadding(length)
}

// String codes a string of at most limit bytes.
func String[T ~string](c *Codec, text *T, limit int) {
	length := c.codeLength(len(*text), limit)
	if c.decoding {
		*text = T(c.consume(length))
	} else {
		c.buffer = append(c.buffer, (*text)[:length]...)
	}
	c.codePadding(length)
}

// Raw appends bytes that are already XDR-encoded to an encoder.
func Raw(c *Codec, encoded []byte) { c.buffer = append(c.buffer, encoded...) }

// Nested codes an opaque item of at most limit bytes whose content is itself
// XDR, without an intermediate buffer. A decoding body sees only that content
// and must consume all of it.
func Nested(c *Codec, limit int, body func(*Codec)) {
	if !c.decoding {
		position := c.Len()
		c.buffer = byteOrder.AppendUint32(c.buffer, 0)
		body(c)
		length := c.Len() - position - unitSize
		if length > limit {
			c.failLimit(int64(length), limit)
		}
		c.PatchUint32(position, uint32(length))
		return
	}
	length := c.codeLength(0, limit)
	start, input := c.offset, c.buffer
	if c.consume(length); c.err != nil {
		return
	}
	c.buffer, c.offset = input[:start+length], start
	body(c)
	c.requireEnd()
	c.buffer = input
	if c.err != nil {
		c.offset = len(input)
	}
}
