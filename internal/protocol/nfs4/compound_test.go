package nfs4

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	reference "github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr/xdrtest"
)

type referenceValue interface {
	io.ReaderFrom
	io.WriterTo
}

func requireReferenceRoundTrip(t *testing.T, encoded []byte, value referenceValue) {
	t.Helper()
	_, err := value.ReadFrom(bytes.NewReader(encoded))
	require.NoError(t, err)
	require.Equal(t, encoded, xdrtest.Encode(t, value))
}

func encodeReply(opcode Opcode, status Status, result xdr.Value) []byte {
	reply := BeginReply(new(xdr.Codec), "tag")
	reply.AppendResult(opcode, status, result)
	return reply.Bytes()
}

func checkSample(t *testing.T, sample sample, isCallback bool) (request, reply []byte) {
	header, decode := list("tag", 2, 1), DecodeRequest
	if isCallback {
		header, decode = list("tag", 2, 0, 1), DecodeCallbackRequest
	}
	var result xdr.Value
	if sample.result != nil {
		result = xdrtest.NewLike(sample.result)
	}
	compound := Compound{Tag: "tag", MinorVersion: 2, IsCallback: isCallback}
	compound.Add(sample.args, result)
	request = xdr.Marshal(compound.Request())
	require.Equal(t, xdrtest.Concatenate(t, append(header, sample.argsFields...)...), request)

	decoder, err := decode(request)
	require.NoError(t, err)
	require.Equal(t, RequestHeader{Tag: "tag", MinorVersion: 2, OperationCount: 1}, decoder.RequestHeader)
	opcode, args, status := decoder.DecodeOperation()
	require.Equal(t, OK, status)
	require.Equal(t, sample.args, args)

	reply = encodeReply(opcode, OK, sample.result)
	require.Equal(t, xdrtest.Concatenate(t, append(list(0, "tag", 1, sample.argsFields[0], 0), sample.resultFields...)...), reply)
	require.NoError(t, xdr.Unmarshal(reply, compound.Reply()))
	require.NoError(t, compound.Err())
	require.Equal(t, sample.result, result)
	return request, reply
}

func TestOperationsMatchSpecificationAndIndependentImplementation(t *testing.T) {
	var tested Bitmap
	for _, sample := range getSamples(t) {
		opcode := sample.args.Opcode()
		tested.Set(uint32(opcode))
		t.Run(opcode.String(), func(t *testing.T) {
			request, reply := checkSample(t, sample, false)
			if opcode < OpGetXattr { // the independent implementation lacks RFC 8276
				requireReferenceRoundTrip(t, request, new(reference.Compound4args))
				requireReferenceRoundTrip(t, reply, new(reference.Compound4res))
			}
		})
	}
	for opcode, operation := range operationTypeByOpcode {
		require.Equal(t, operation.newArgs != nil, tested.Has(uint32(opcode)), "sample of %v", Opcode(opcode))
	}
	for _, sample := range getCallbackSamples() {
		t.Run(fmt.Sprintf("%T", sample.args), func(t *testing.T) {
			request, reply := checkSample(t, sample, true)
			requireReferenceRoundTrip(t, request, new(reference.CbCompound4args))
			requireReferenceRoundTrip(t, reply, new(reference.CbCompound4res))
		})
	}
}

func TestFailuresCarryTheirData(t *testing.T) {
	denied := LockDenied{Offset: 3, Length: 4, Type: LockWrite, Owner: testOwner}
	for _, testCase := range []struct {
		args   Args
		status Status
		result xdr.Value
		fields []any
	}{
		{&LockArgs{}, ErrDenied, &LockResult{Denied: denied}, list(u64(3), u64(4), 2, owner)},
		{&LockTestArgs{}, ErrDenied, &LockTestResult{Denied: denied}, list(u64(3), u64(4), 2, owner)},
		{&LockArgs{}, ErrGrace, &LockResult{}, nil},
		{&SetAttrArgs{}, ErrPerm, &SetAttrResult{AttributesSet: Bitmap{7}}, list(1, 7)},
		{&SetAttrArgs{}, ErrBadXDR, nil, list(0)},
		{&LayoutGetArgs{}, ErrLayoutTryLater, &LayoutGetResult{WillSignalAvailable: true}, list(1)},
		{&LayoutGetArgs{}, ErrLayoutTryLater, nil, list(0)},
		{&GetDeviceInfoArgs{}, ErrTooSmall, &GetDeviceInfoResult{MinimumCount: 9}, list(9)},
	} {
		opcode, status := testCase.args.Opcode(), testCase.status
		reply := encodeReply(opcode, status, testCase.result)
		expected := append(list(int(status), "tag", 1, int(opcode), int(status)), testCase.fields...)
		require.Equal(t, xdrtest.Concatenate(t, expected...), reply)
		requireReferenceRoundTrip(t, reply, new(reference.Compound4res))

		var result xdr.Value
		if testCase.result != nil {
			result = xdrtest.NewLike(testCase.result)
		}
		compound := Compound{Operations: []Operation{{testCase.args, result}, {&GetFHArgs{}, nil}}}
		require.NoError(t, xdr.Unmarshal(reply, compound.Reply()))
		require.Equal(t, status, compound.Err())
		require.Equal(t, testCase.result, result)
	}
	require.Equal(t, encodeReply(OpLayoutGet, ErrLayoutTryLater, nil),
		encodeReply(OpLayoutGet, ErrLayoutTryLater, (*LayoutGetResult)(nil)))
}

func TestUndecodableOperationsYieldTheirStatus(t *testing.T) {
	for name, testCase := range map[string]struct {
		minorVersion   int
		fields         []any
		expectedOpcode Opcode
		expectedStatus Status
	}{
		"below the first opcode": {2, list(2), OpIllegal, ErrOpIllegal},
		"above the last opcode":  {2, list(76), OpIllegal, ErrOpIllegal},
		"4.2 operation in 4.1":   {1, list(64), OpIllegal, ErrOpIllegal},
		"unsupported":            {2, list(60), 60, ErrNotSupp},
		"no opcode":              {2, nil, OpIllegal, ErrBadXDR},
		"long filehandle":        {2, list(22, make([]byte, MaxFileHandleLength+1)), OpPutFH, ErrBadXDR},
		"claim type":             {2, list(18, 0, 1, 0, owner, 0, 7), OpOpen, ErrBadXDR},
		"empty return body":      {2, list(51, 0, 4, 3, 1, u64(0), u64(1), stateID, ""), OpLayoutReturn, OK},
		"other layout type":      {2, list(51, 0, 1, 3, 1, u64(0), u64(1), stateID, "x"), OpLayoutReturn, OK},
	} {
		decoder, err := DecodeRequest(xdrtest.Concatenate(t, append(list("", testCase.minorVersion, 1), testCase.fields...)...))
		require.NoError(t, err, name)
		opcode, _, status := decoder.DecodeOperation()
		require.Equal(t, testCase.expectedOpcode, opcode, name)
		require.Equal(t, testCase.expectedStatus, status, name)
	}
}

func TestInconsistentRepliesAreRejected(t *testing.T) {
	for name, fields := range map[string][]any{
		"missing result":         list(0, "", 0),
		"extra result":           list(0, "", 2, 24, 0, 24, 0),
		"other opcode":           list(0, "", 1, 23, 0),
		"failure with status OK": list(0, "", 1, 24, 1),
	} {
		compound := Compound{Operations: []Operation{{Args: &PutRootFHArgs{}}}}
		require.ErrorIs(t, xdr.Unmarshal(xdrtest.Concatenate(t, fields...), compound.Reply()), xdr.ErrInvalidValue, name)
	}
}

func TestReplacedResultBecomesTheFailure(t *testing.T) {
	reply := BeginReply(xdr.NewEncoder([]byte("head")), "")
	reply.AppendResult(OpPutRootFH, OK, nil)
	reply.AppendResult(OpGetFH, OK, &GetFHResult{FileHandle: testHandle})
	reply.ReplaceLastResult(OpGetFH, ErrRepTooBig)
	require.Equal(t, xdrtest.Concatenate(t, 10066, "", 2, 24, 0, 10, 10066), reply.Bytes())
	require.Equal(t, len(reply.Bytes()), reply.Len())

	compound := Compound{Operations: []Operation{{Args: &PutRootFHArgs{}}, {Args: &GetFHArgs{}}}}
	require.NoError(t, xdr.Unmarshal(reply.Bytes(), compound.Reply()))
	require.Equal(t, 1, compound.SuccessCount)
}

func FuzzDecodeRequest(f *testing.F) {
	for _, sample := range getSamples(f) {
		f.Add(false, xdrtest.Concatenate(f, append(list("", 2, 1), sample.argsFields...)...))
	}
	for _, sample := range getCallbackSamples() {
		f.Add(true, xdrtest.Concatenate(f, append(list("", 2, 0, 1), sample.argsFields...)...))
	}
	f.Fuzz(func(t *testing.T, isCallback bool, input []byte) {
		decode := DecodeRequest
		if isCallback {
			decode = DecodeCallbackRequest
		}
		decoder, err := decode(input)
		for err == nil {
			opcode, args, status := decoder.DecodeOperation()
			if err = status.Err(); err != nil {
				return
			}
			require.Equal(t, opcode, args.Opcode())
			encoder := xdr.NewEncoder([]byte{})
			if args.CodeXDR(encoder); encoder.Err() != nil {
				require.ErrorContains(t, encoder.Err(), "attribute") // only unknown attributes cannot be encoded
				continue
			}
			xdrtest.RequireEncoding(t, encoder.Bytes(), args)
		}
	})
}

func FuzzDecodeReply(f *testing.F) {
	samples := append(getSamples(f), getCallbackSamples()...)
	for index, sample := range samples {
		f.Add(uint8(index), encodeReply(sample.args.Opcode(), OK, sample.result))
	}
	f.Fuzz(func(t *testing.T, index uint8, input []byte) {
		sample := samples[int(index)%len(samples)]
		compound := Compound{Operations: []Operation{{Args: sample.args}}}
		if sample.result != nil {
			compound.Operations[0].Result = xdrtest.NewLike(sample.result)
		}
		if xdr.Unmarshal(input, compound.Reply()) == nil && compound.Err() == nil {
			require.Equal(t, 1, compound.SuccessCount)
		}
	})
}

// BenchmarkOpenCompound encodes and decodes the request and the reply.
func BenchmarkOpenCompound(b *testing.B) {
	compound := Compound{MinorVersion: 2}
	var results []xdr.Value
	samples := getSamples(b)
	for _, opcode := range []Opcode{OpSequence, OpPutFH, OpOpen, OpGetFH, OpAccess, OpGetAttr, OpLayoutGet} {
		sample := samples[slices.IndexFunc(samples, func(s sample) bool { return s.args.Opcode() == opcode })]
		compound.Add(sample.args, sample.result)
		results = append(results, sample.result)
	}
	var request, reply []byte
	b.ReportAllocs()
	for b.Loop() {
		request = xdr.Append(request[:0], compound.Request())
		decoder, _ := DecodeRequest(request)
		encoder := BeginReply(xdr.NewEncoder(reply[:0]), "")
		for _, result := range results {
			opcode, _, status := decoder.DecodeOperation()
			encoder.AppendResult(opcode, status, result)
		}
		reply = encoder.Bytes()
		if err := xdr.Unmarshal(bytes.Clone(reply), compound.Reply()); err != nil || compound.Err() != nil {
			b.Fatal(err, compound.Err())
		}
	}
}
