package nfs4

import (
	"fmt"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// RequestHeader precedes the operations of a COMPOUND or CB_COMPOUND.
type RequestHeader struct {
	Tag            string
	MinorVersion   uint32
	OperationCount uint32
}

func (v *RequestHeader) code(c *xdr.Codec, isCallback bool) {
	codeOpaqueString(c, &v.Tag)
	xdr.Uint32(c, &v.MinorVersion)
	if isCallback {
		var unusedCallbackIdentifier uint32
		xdr.Uint32(c, &unusedCallbackIdentifier)
	}
	xdr.Uint32(c, &v.OperationCount)
}

// RequestDecoder decodes a compound one operation at a time. The caller checks
// MinorVersion and OperationCount.
type RequestDecoder struct {
	RequestHeader

	codec               xdr.Codec
	operationTypes      []operationType // indexed by every opcode of the minor version
	privateTypeByOpcode map[Opcode]operationType
	arena               argsArena
}

var decoderPool = sync.Pool{New: func() any { return new(RequestDecoder) }}

// DecodeRequest decodes the header of a COMPOUND.
func DecodeRequest(input []byte) (*RequestDecoder, error) {
	return decodeRequest(input, false, operationTypeByOpcode[:], privateOperationTypeByOpcode, lastOpcode41)
}

// DecodeCallbackRequest decodes the header of a CB_COMPOUND.
func DecodeCallbackRequest(input []byte) (*RequestDecoder, error) {
	return decodeRequest(input, true, callbackTypeByOpcode[:], privateCallbackTypeByOpcode, lastCallbackOpcode41)
}

func decodeRequest(input []byte, isCallback bool, types []operationType, privateTypes map[Opcode]operationType, last41 Opcode) (*RequestDecoder, error) {
	d := decoderPool.Get().(*RequestDecoder)
	d.operationTypes = types
	d.privateTypeByOpcode = privateTypes
	d.codec.ResetDecoder(input)
	if d.code(&d.codec, isCallback); d.codec.Err() != nil {
		return nil, fmt.Errorf("compound header: %w", d.codec.Err())
	}
	if d.MinorVersion < 2 {
		d.operationTypes, d.privateTypeByOpcode = types[:last41+1], nil
	}
	return d, nil
}

// DecodeOperation decodes the next operation. If the status is not OK, args is
// nil, the opcode and status are the result to append, and the compound ends:
// ErrOpIllegal for an opcode outside the minor version, ErrNotSupp for one
// without an Args type, and ErrBadXDR for malformed arguments.
func (d *RequestDecoder) DecodeOperation() (Opcode, Args, Status) {
	var opcode Opcode
	xdr.Uint32(&d.codec, &opcode)
	var decodedType operationType
	isLegal := opcode >= firstOpcode && int(opcode) < len(d.operationTypes)
	if isLegal {
		decodedType = d.operationTypes[opcode]
	} else {
		decodedType, isLegal = d.privateTypeByOpcode[opcode]
	}
	switch {
	case d.codec.Err() != nil:
		return OpIllegal, nil, ErrBadXDR
	case !isLegal:
		return OpIllegal, nil, ErrOpIllegal
	case decodedType.newArgs == nil:
		return opcode, nil, ErrNotSupp
	}
	args := d.arena.allocateArgs(opcode, decodedType)
	if args.CodeXDR(&d.codec); d.codec.Err() != nil {
		return opcode, nil, ErrBadXDR
	}
	return opcode, args, OK
}

// Release lets a later request reuse d and the Args that it has returned. Calling it is optional.
func (d *RequestDecoder) Release() {
	d.arena.releaseAll()
	*d = RequestDecoder{arena: d.arena}
	decoderPool.Put(d)
}

// ReplyEncoder appends the reply of a compound to an encoder. The output is a
// complete reply after every method call.
type ReplyEncoder struct {
	codec              *xdr.Codec
	statusPosition     int
	countPosition      int
	lastResultPosition int
	resultCount        uint32
}

// BeginReply appends a reply with status OK and no results to c.
func BeginReply(c *xdr.Codec, tag string) ReplyEncoder {
	e, status := ReplyEncoder{codec: c, statusPosition: c.Len()}, OK
	xdr.Uint32(c, &status)
	codeOpaqueString(c, &tag)
	e.countPosition = c.Len()
	xdr.Uint32(c, &e.resultCount)
	return e
}

// SetStatus sets the status of the compound, for a failure that belongs to no
// operation, such as ErrMinorVersMismatch.
func (e *ReplyEncoder) SetStatus(status Status) {
	e.codec.PatchUint32(e.statusPosition, uint32(status))
}

// AppendResult appends the result of one operation and makes its status the
// status of the compound. The result may be nil, or a nil pointer, if the
// status is not OK. It is nil if the operation has no result type.
func (e *ReplyEncoder) AppendResult(opcode Opcode, status Status, result xdr.Value) {
	e.lastResultPosition = e.codec.Len()
	xdr.Uint32(e.codec, &opcode)
	xdr.Uint32(e.codec, &status)
	codeResult(e.codec, opcode, status, result)
	e.resultCount++
	e.codec.PatchUint32(e.countPosition, e.resultCount)
	e.SetStatus(status)
}

// ReplaceLastResult replaces the last result with a failure, such as ErrRepTooBig.
func (e *ReplyEncoder) ReplaceLastResult(opcode Opcode, status Status) {
	e.codec.Truncate(e.lastResultPosition)
	e.resultCount--
	e.AppendResult(opcode, status, nil)
}

// ReplaceResults replaces all results with one failure.
func (e *ReplyEncoder) ReplaceResults(tag string, opcode Opcode, status Status) {
	e.codec.Truncate(e.statusPosition)
	*e = BeginReply(e.codec, tag)
	e.AppendResult(opcode, status, nil)
}

// ReplaceReply replaces the whole reply with the Bytes of an earlier one. No result may follow.
func (e *ReplyEncoder) ReplaceReply(encoded []byte) {
	e.codec.Truncate(e.statusPosition)
	xdr.Raw(e.codec, encoded)
}

// Len returns the encoded size of the reply.
func (e *ReplyEncoder) Len() int { return e.codec.Len() - e.statusPosition }

// Bytes returns the encoded reply, which aliases the buffer of the encoder.
func (e *ReplyEncoder) Bytes() []byte { return e.codec.Bytes()[e.statusPosition:] }
