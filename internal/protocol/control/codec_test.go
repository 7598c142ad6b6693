package control

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func newMessages() []xdr.Value {
	return []xdr.Value{
		new(Identity), new(AdmitRequest), new(ProbeRequest), new(ProbeReply), new(FenceRequest), new(FenceReply),
		new(CopyRequest), new(copyReply), new(ListRequest), new(ListReply),
		new(CopyNotice), new(statusReply), new(CompareRequest), new(CompareReply),
	}
}

// fillFields sets every field to a valid non-zero value, so a field that a codec omits fails the round trip.
func fillFields(value reflect.Value, random *rand.Rand) {
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillFields(value.Elem(), random)
	case reflect.Struct:
		for index := range value.NumField() {
			fillFields(value.Field(index), random)
		}
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 3, 3))
		fallthrough
	case reflect.Array:
		for index := range value.Len() {
			fillFields(value.Index(index), random)
		}
	case reflect.String:
		value.SetString(fmt.Sprint(random.Uint32()))
	case reflect.Bool:
		value.SetBool(true)
	case reflect.Int64:
		value.SetInt(random.Int64())
	case reflect.Uint64:
		value.SetUint(random.Uint64())
	default:
		value.SetUint(1 + random.Uint64N(2))
	}
}

func newFilledMessages() []xdr.Value {
	messages, random := newMessages(), rand.New(rand.NewPCG(1, 1))
	for _, message := range messages {
		fillFields(reflect.ValueOf(message).Elem(), random)
	}
	return messages
}

func TestEveryFieldSurvivesEncoding(t *testing.T) {
	decoded := newMessages()
	for index, message := range newFilledMessages() {
		require.NoError(t, xdr.Unmarshal(xdr.Marshal(message), decoded[index]))
		require.Equal(t, message, decoded[index])
	}
}

func TestLargestMessagesFitTheTransportLimits(t *testing.T) {
	const headerSize = 512
	require.Less(t, len(xdr.Marshal(&FenceRequest{Fences: make([]object.Fence, MaxFenceCount)}))+headerSize, maxRequestSize)
	reply := CompareReply{Extents: make([]Extent, maxExtentCount), Data: make([]byte, ChunkSize)}
	require.Less(t, len(xdr.Marshal(&reply))+headerSize, maxReplySize)
}

func TestErrorKeepsItsCodeAndMessage(t *testing.T) {
	for expectedCode, err := range map[Code]error{
		ErrDeposed: fmt.Errorf("term 3: %w", ErrDeposed),
		ErrFailed:  errors.New(strings.Repeat("x", 2*MaxTextLength)),
	} {
		var decoded envelope
		require.NoError(t, xdr.Unmarshal(xdr.Marshal(newEnvelope(nil, err)), &decoded))
		require.ErrorIs(t, &decoded.failure, expectedCode)
		require.Equal(t, FormatError(err), decoded.failure.Error())
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for index, message := range newFilledMessages() {
		f.Add(uint8(index), xdr.Marshal(message))
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, input []byte) {
		index := int(typeIndex) % len(newMessages())
		message, decodedAgain := newMessages()[index], newMessages()[index]
		if xdr.Unmarshal(input, message) == nil {
			require.NoError(t, xdr.Unmarshal(xdr.Marshal(message), decodedAgain))
			require.Equal(t, message, decodedAgain)
		}
	})
}
