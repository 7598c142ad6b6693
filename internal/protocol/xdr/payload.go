package xdr

import "slices"

// minimumReferenceLength is the length below which Payload copies its data.
const minimumReferenceLength = 2 << 10

// Payload has the format of Opaque, and lets a transport avoid copying bulk
// data: see EnablePayloadReference and SetPayloadDestination.
func Payload(c *Codec, data *[]byte, limit int) {
	switch {
	case c.destination != nil:
		c.decodePayload(data, limit)
	case c.referenceEnabled && c.payload == nil && len(*data) >= minimumReferenceLength:
		if length := c.codeLength(len(*data), limit); length > 0 {
			c.payload, c.payloadOffset = *data, len(c.buffer)
			c.codePadding(length)
		}
	default:
		Opaque(c, data, limit)
	}
}

// EnablePayloadReference makes an encoder reference the first large payload
// instead of copying it. The payload must not change until the output is sent.
func (c *Codec) EnablePayloadReference() { c.referenceEnabled = true }

// Segments returns the output of an encoder in three consecutive parts, for a
// vectored write. Without a referenced payload, head is the whole output.
func (c *Codec) Segments() (head, payload, tail []byte) {
	if c.payload == nil {
		return c.buffer, nil, nil
	}
	return c.buffer[:c.payloadOffset], c.payload, c.buffer[c.payloadOffset:]
}

func (c *Codec) inlinePayload() {
	c.buffer = slices.Insert(c.buffer, c.payloadOffset, c.payload...)
	c.payload = nil
}

// SetPayloadDestination makes a decoder store the first payload at the start of
// destination. A longer payload is an error.
//
// The input may lack the last missingLength bytes of the message if they all
// belong to that payload and its padding. The caller then reads them into
// UnfilledPayload.
func (c *Codec) SetPayloadDestination(destination []byte, missingLength int) {
	c.destination, c.missingLength = destination, missingLength
}

// UnfilledPayload returns the part of the decoded payload that the input lacked.
func (c *Codec) UnfilledPayload() []byte { return c.unfilled }

func (c *Codec) decodePayload(data *[]byte, limit int) {
	length := c.codeLength(0, min(limit, len(c.destination)))
	*data, c.destination = c.destination[:length], nil
	if length+getPaddingLength(length) != len(c.Remaining())+c.missingLength {
		FixedOpaque(c, *data)
		return
	}
	c.unfilled = (*data)[copy(*data, c.Remaining()):]
	c.offset = len(c.buffer)
}
