package xdr_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

type element struct{ number int32 }

func (v *element) CodeXDR(c *xdr.Codec) { xdr.Int32(c, &v.number) }

type record struct {
	unsigned uint64
	signed   int64
	flag     bool
	text     string
	fixed    [3]byte
	opaque   []byte
	elements []element
	words    []uint32
	present  *element
	absent   *uint64
}

func (v *record) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &v.unsigned)
	xdr.Int64(c, &v.signed)
	xdr.Bool(c, &v.flag)
	xdr.String(c, &v.text, 5)
	xdr.FixedOpaque(c, v.fixed[:])
	xdr.Nested(c, 64, func(c *xdr.Codec) {
		xdr.Opaque(c, &v.opaque, 8)
		xdr.Slice(c, &v.elements, 4)
	})
	xdr.SliceFunc(c, &v.words, 1<<30, xdr.Uint32)
	xdr.Optional(c, &v.present)
	xdr.OptionalFunc(c, &v.absent, xdr.Uint64)
}

var sample = record{
	unsigned: 1<<32 + 2, signed: -2, flag: true, text: "abcde", fixed: [3]byte{1, 2, 3},
	opaque: []byte{9}, elements: []element{{-1}}, words: []uint32{7}, present: &element{8},
}

func TestEncodingFollowsRFC4506(t *testing.T) {
	expected, err := hex.DecodeString(strings.ReplaceAll("0000000100000002 fffffffffffffffe 00000001 "+
		"00000005 6162636465000000 01020300 00000010 00000001 09000000 00000001 ffffffff "+
		"00000001 00000007 00000001 00000008 00000000", " ", ""))
	require.NoError(t, err)
	require.Equal(t, expected, xdr.Marshal(&sample))
	decoded := record{absent: new(uint64), words: []uint32{1, 2}}
	require.NoError(t, xdr.Unmarshal(expected, &decoded))
	require.Equal(t, sample, decoded)
}

func TestInputOfWrongLengthIsRejected(t *testing.T) {
	encoded := xdr.Marshal(&sample)
	for length := range encoded {
		require.ErrorIs(t, xdr.Unmarshal(encoded[:length], new(record)), xdr.ErrTruncated, "length %d", length)
	}
	require.ErrorIs(t, xdr.Unmarshal(append(encoded, 0), new(record)), xdr.ErrTrailingBytes)
}

func TestInvalidFieldsAreRejected(t *testing.T) {
	for name, testCase := range map[string]struct {
		offset   int
		value    byte
		expected error
	}{
		"boolean":               {19, 2, xdr.ErrInvalidValue},
		"string length":         {23, 6, xdr.ErrLimitExceeded},
		"short nested body":     {39, 12, xdr.ErrTruncated},
		"long nested body":      {39, 20, xdr.ErrTrailingBytes},
		"element count":         {51, 5, xdr.ErrLimitExceeded},
		"count above the input": {56, 0x3f, xdr.ErrTruncated},
	} {
		encoded := xdr.Marshal(&sample)
		encoded[testCase.offset] = testCase.value
		var decoded record
		require.ErrorIs(t, xdr.Unmarshal(encoded, &decoded), testCase.expected, name)
		require.Zero(t, cap(decoded.words), name)
	}
}

func TestMarshalRefusesAValueThatCannotBeDecoded(t *testing.T) {
	require.Panics(t, func() { xdr.Marshal(&record{text: "abcdef"}) })
}

func TestEncodingDoesNotAllocate(t *testing.T) {
	var c xdr.Codec
	buffer := make([]byte, 0, 128)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		c.ResetEncoder(buffer)
		sample.CodeXDR(&c)
	}))
}

func TestReferencedPayloadEncodesLikeACopy(t *testing.T) {
	data := bytes.Repeat([]byte{5}, 10001)
	value := xdr.Func(func(c *xdr.Codec) {
		xdr.Nested(c, 1<<20, func(c *xdr.Codec) { xdr.Payload(c, &data, 1<<20) })
		xdr.Payload(c, &data, 1<<20)
		sample.CodeXDR(c)
	})
	expected := xdr.Marshal(value)
	var c xdr.Codec
	c.EnablePayloadReference()
	value(&c)
	c.Truncate(0)
	value(&c)
	value(&c)
	c.Truncate(len(expected))
	head, payload, tail := c.Segments()
	require.Same(t, &data[0], &payload[0])
	require.Equal(t, expected, slices.Concat(head, payload, tail))
	require.Equal(t, expected, c.Bytes())
}

func TestPayloadDestinationAcceptsOnlyAMissingPayloadSuffix(t *testing.T) {
	data := []byte("0123456789")
	value := xdr.Func(func(c *xdr.Codec) { xdr.Payload(c, &data, 100) })
	encoded, destination := xdr.Marshal(value), make([]byte, 12)

	c := xdr.NewDecoder(encoded[:8])
	c.SetPayloadDestination(destination, len(encoded)-8)
	value(c)
	require.NoError(t, c.Err())
	require.Equal(t, 6, copy(c.UnfilledPayload(), encoded[8:]))
	require.Equal(t, "0123456789", string(data))
	require.Same(t, &destination[0], &data[0])

	c.ResetDecoder(encoded[:8])
	c.SetPayloadDestination(destination, len(encoded))
	value(c)
	require.ErrorIs(t, c.Err(), xdr.ErrTruncated)
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(xdr.Marshal(&sample))
	f.Add(xdr.Marshal(new(record)))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second record
		if xdr.Unmarshal(input, &first) == nil {
			require.NoError(t, xdr.Unmarshal(xdr.Marshal(&first), &second))
			require.Equal(t, first, second)
		}
	})
}
