// Package xdr implements the External Data Representation (RFC 4506) without
// reflection. A type describes its format once, in a CodeXDR method that both
// encodes and decodes, so the two directions cannot differ.
//
// Decoded byte slices alias the input. Decoded strings are copies.
package xdr

import (
	"errors"
	"fmt"
	"sync"
)

// Errors that a Codec wraps.
var (
	ErrTruncated     = errors.New("xdr: truncated input")
	ErrLimitExceeded = errors.New("xdr: length exceeds limit")
	ErrInvalidValue  = errors.New("xdr: invalid value")
	ErrTrailingBytes = errors.New("xdr: trailing bytes")
)

// Value is a type with an XDR format.
type Value interface {
	// CodeXDR encodes or decodes the receiver, according to the direction of
	// the codec. It must not modify the receiver while encoding.
	CodeXDR(*Codec)
}

// Func adapts a function to Value.
type Func func(*Codec)

// CodeXDR implements Value.
func (f Func) CodeXDR(c *Codec) { f(c) }

// Codec is an encoder or a decoder. The zero value is an empty encoder.
//
// The first error is sticky. After it a decoder has no remaining input, so
// every further field decodes as its zero value and every loop ends.
type Codec struct {
	// FormatVersion is the version of the stored record that is being coded, or zero for a
	// message. A type omits the fields that were added after that version.
	FormatVersion uint32

	buffer   []byte
	offset   int // decoder: index of the next unread byte
	decoding bool
	err      error

	// An encoder may reference one payload, which logically precedes
	// buffer[payloadOffset:].
	referenceEnabled bool
	payload          []byte
	payloadOffset    int

	// A decoder may store one payload in a destination. The last missingLength
	// bytes of the message are not part of buffer.
	destination   []byte
	missingLength int
	unfilled      []byte
}

// NewEncoder returns an encoder that appends to buffer.
func NewEncoder(buffer []byte) *Codec { return &Codec{buffer: buffer} }

// NewDecoder returns a decoder that reads input.
func NewDecoder(input []byte) *Codec { return &Codec{buffer: input, decoding: true} }

// ResetEncoder makes c an encoder that appends to buffer.
func (c *Codec) ResetEncoder(buffer []byte) { *c = Codec{buffer: buffer} }

// ResetDecoder makes c a decoder that reads input.
func (c *Codec) ResetDecoder(input []byte) { *c = Codec{buffer: input, decoding: true} }

// IsDecoding reports whether c is a decoder.
func (c *Codec) IsDecoding() bool { return c.decoding }

// Err returns the first error.
func (c *Codec) Err() error { return c.err }

// Fail records err unless an error is already recorded.
func (c *Codec) Fail(err error) {
	if c.err == nil {
		c.err = err
	}
	if c.decoding {
		c.offset = len(c.buffer)
	}
}

// FailInvalid records ErrInvalidValue for a union discriminant or enumeration.
func (c *Codec) FailInvalid(name string, value uint32) {
	c.Fail(fmt.Errorf("%w: %s %d", ErrInvalidValue, name, value))
}

// Len returns the number of bytes that an encoder holds or a decoder has read.
func (c *Codec) Len() int {
	if c.decoding {
		return c.offset
	}
	return len(c.buffer) + len(c.payload)
}

// Remaining returns the unread input of a decoder.
func (c *Codec) Remaining() []byte { return c.buffer[c.offset:] }

// HasMoreFields is false at the end of the input. It guards the fields that a later release has appended to a value.
func (c *Codec) HasMoreFields() bool { return !c.decoding || len(c.Remaining()) > 0 }

// Bytes returns the output of an encoder, first copying a referenced payload
// into it. The result is valid until the next use of c.
func (c *Codec) Bytes() []byte {
	if c.payload != nil {
		c.inlinePayload()
	}
	return c.buffer
}

// Truncate discards the output of an encoder after length, which is an earlier
// result of Len.
func (c *Codec) Truncate(length int) {
	if length <= c.payloadOffset {
		c.payload = nil
	}
	c.buffer = c.buffer[:length-len(c.payload)]
}

// PatchUint32 overwrites the integer that was encoded when Len was position.
func (c *Codec) PatchUint32(position int, value uint32) {
	if position >= c.payloadOffset {
		position -= len(c.payload)
	}
	byteOrder.PutUint32(c.buffer[position:], value)
}

// consume returns the next length bytes of input, or nil after an error.
func (c *Codec) consume(length int) []byte {
	start := c.offset
	if length > len(c.buffer)-start {
		c.failTruncated(length)
		return nil
	}
	c.offset += length
	return c.buffer[start:c.offset:c.offset]
}

func (c *Codec) failTruncated(length int) {
	if c.err == nil {
		c.Fail(fmt.Errorf("%w: %d bytes required at offset %d of %d",
			ErrTruncated, length, c.offset, len(c.buffer)))
	}
}

func (c *Codec) requireEnd() {
	if count := len(c.buffer) - c.offset; count != 0 {
		c.Fail(fmt.Errorf("%w: %d after offset %d", ErrTrailingBytes, count, c.offset))
	}
}

// codecPool holds the codecs that would otherwise escape to the heap through Value.
var codecPool = sync.Pool{New: func() any { return new(Codec) }}

func releaseCodec(c *Codec) {
	*c = Codec{}
	codecPool.Put(c)
}

// Marshal returns the encoding of value. See Append.
func Marshal(value Value) []byte { return Append(make([]byte, 0, 128), value) }

// Append appends the encoding of value to buffer. It panics if value violates
// a limit of its own format, because the output could not be decoded. Use a
// Codec for values that have not been validated.
func Append(buffer []byte, value Value) []byte {
	c := codecPool.Get().(*Codec)
	defer releaseCodec(c)
	c.ResetEncoder(buffer)
	value.CodeXDR(c)
	if c.err != nil {
		panic(fmt.Errorf("encode %T: %w", value, c.err))
	}
	return c.buffer
}

// Unmarshal decodes all of input into value.
func Unmarshal(input []byte, value Value) error {
	c := codecPool.Get().(*Codec)
	defer releaseCodec(c)
	c.ResetDecoder(input)
	value.CodeXDR(c)
	c.requireEnd()
	return c.err
}
