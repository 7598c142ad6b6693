package nfs4

import (
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Operation pairs arguments with the destination of their result.
type Operation struct {
	Args Args
	// Result is nil for an operation whose result is only a status.
	Result xdr.Value
}

// Compound is the calling side of a COMPOUND or CB_COMPOUND. Send Request as
// the RPC arguments, decode the RPC result into Reply, then check Err. A
// Compound may be sent repeatedly.
type Compound struct {
	Tag          string
	MinorVersion uint32
	IsCallback   bool
	Operations   []Operation

	// Status is the status of the last reply.
	Status Status
	// SuccessCount is the number of operations that succeeded in the last reply.
	// After a failure it is the index of the operation that failed.
	SuccessCount int
}

// Add appends an operation.
func (v *Compound) Add(args Args, result xdr.Value) {
	v.Operations = append(v.Operations, Operation{Args: args, Result: result})
}

// Request returns the value that encodes the request.
func (v *Compound) Request() xdr.Value { return (*compoundRequest)(v) }

// Reply returns the value that decodes the reply into the results.
func (v *Compound) Reply() xdr.Value { return (*compoundReply)(v) }

// Err returns nil if every operation succeeded, and Status otherwise.
func (v *Compound) Err() error { return v.Status.Err() }

type compoundRequest Compound

func (v *compoundRequest) CodeXDR(c *xdr.Codec) {
	header := RequestHeader{Tag: v.Tag, MinorVersion: v.MinorVersion, OperationCount: uint32(len(v.Operations))}
	header.code(c, v.IsCallback)
	for _, operation := range v.Operations {
		opcode := operation.Args.Opcode()
		xdr.Uint32(c, &opcode)
		operation.Args.CodeXDR(c)
	}
}

type compoundReply Compound

func (v *compoundReply) CodeXDR(c *xdr.Codec) {
	var tag []byte
	var resultCount uint32
	xdr.Uint32(c, &v.Status)
	xdr.Opaque(c, &tag, MaxOpaqueLength)
	xdr.Uint32(c, &resultCount)
	v.SuccessCount = 0
	if int(resultCount) > len(v.Operations) {
		c.FailInvalid("result count", resultCount)
		return
	}
	for _, operation := range v.Operations[:resultCount] {
		var opcode Opcode
		var status Status
		xdr.Uint32(c, &opcode)
		xdr.Uint32(c, &status)
		if opcode != operation.Args.Opcode() && (opcode != OpIllegal || status == OK) {
			c.FailInvalid("result opcode", uint32(opcode))
		}
		if codeResult(c, opcode, status, operation.Result); status != OK || c.Err() != nil {
			break
		}
		v.SuccessCount++
	}
	if v.Status == OK && v.SuccessCount != len(v.Operations) {
		c.Fail(fmt.Errorf("%w: status is OK but %d of %d operations succeeded",
			xdr.ErrInvalidValue, v.SuccessCount, len(v.Operations)))
	}
}

// codeResult codes what follows the status of an operation. After a failure,
// result may be nil, and its zero value is used if the protocol requires data.
func codeResult(c *xdr.Codec, opcode Opcode, status Status, result xdr.Value) {
	switch {
	case opcode == OpSetAttr:
		getResultOrZero[SetAttrResult](result).CodeXDR(c)
	case status == OK && result != nil:
		result.CodeXDR(c)
	case status == ErrDenied && opcode == OpLock:
		getResultOrZero[LockResult](result).Denied.CodeXDR(c)
	case status == ErrDenied && opcode == OpLockTest:
		getResultOrZero[LockTestResult](result).Denied.CodeXDR(c)
	case status == ErrLayoutTryLater && (opcode == OpLayoutGet || opcode == OpGetCommitLayout):
		xdr.Bool(c, &getResultOrZero[LayoutGetResult](result).WillSignalAvailable)
	case status == ErrTooSmall && opcode == OpGetDeviceInfo:
		xdr.Uint32(c, &getResultOrZero[GetDeviceInfoResult](result).MinimumCount)
	}
}

func getResultOrZero[T any](result any) *T {
	if typed, _ := result.(*T); typed != nil {
		return typed
	}
	return new(T)
}
