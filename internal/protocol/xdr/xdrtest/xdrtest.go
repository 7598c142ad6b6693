// Package xdrtest compares XDR types with an independent implementation.
package xdrtest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Encode returns the encoding of a value of the independent implementation.
func Encode(t testing.TB, value io.WriterTo) []byte {
	t.Helper()
	var output bytes.Buffer
	_, err := value.WriteTo(&output)
	require.NoError(t, err)
	return output.Bytes()
}

// NewLike returns a pointer to a zero value of the type that value points to.
func NewLike(value xdr.Value) xdr.Value {
	return reflect.New(reflect.TypeOf(value).Elem()).Interface().(xdr.Value)
}

// RequireEncoding checks that value encodes to expected, and that expected
// decodes to value.
func RequireEncoding(t testing.TB, expected []byte, value xdr.Value) {
	t.Helper()
	require.Equal(t, expected, xdr.Marshal(value), "%T", value)
	decoded := NewLike(value)
	require.NoError(t, xdr.Unmarshal(expected, decoded), "%T", value)
	require.Equal(t, value, decoded)
}

// CheckDecoder decodes arbitrary input as the type of prototype. If that
// succeeds, the value must survive another round trip.
func CheckDecoder(t testing.TB, input []byte, prototype xdr.Value) {
	t.Helper()
	if value := NewLike(prototype); xdr.Unmarshal(input, value) == nil {
		RequireEncoding(t, xdr.Marshal(value), value)
	}
}

// Concatenate encodes each int as an unsigned integer, each uint64 as a hyper
// integer, each string or []byte as variable-length opaque data, and each
// io.WriterTo by itself. It does not use package xdr.
func Concatenate(t testing.TB, items ...any) (output []byte) {
	t.Helper()
	for _, item := range items {
		switch item := item.(type) {
		case int:
			output = binary.BigEndian.AppendUint32(output, uint32(item))
		case uint64:
			output = binary.BigEndian.AppendUint64(output, item)
		case string, []byte:
			data := fmt.Appendf(nil, "%s", item)
			output = binary.BigEndian.AppendUint32(output, uint32(len(data)))
			output = append(append(output, data...), make([]byte, -len(data)&3)...)
		case io.WriterTo:
			output = append(output, Encode(t, item)...)
		default:
			t.Fatalf("item of type %T has no encoding", item)
		}
	}
	return output
}
