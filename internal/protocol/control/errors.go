package control

import (
	"errors"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Code is the reason why a DS refused a call. Test for one with errors.Is. An
// error without a Code comes from the transport, so the DS may or may not have
// executed the call.
type Code uint32

const (
	codeOK Code = iota
	// ErrFailed is any failure that has no other Code.
	ErrFailed
	// ErrWrongBoot means that the DS has restarted since the caller identified it.
	ErrWrongBoot
	// ErrNotAdmitted means that the caller's term has not admitted this run of the DS.
	ErrNotAdmitted
	// ErrDeposed means that the DS knows a later term, or another history of the caller's term.
	ErrDeposed
	// ErrWrongCluster means that the store belongs to another cluster.
	ErrWrongCluster
	// ErrFenced means that the epoch of a copy is not the object's minimum epoch.
	ErrFenced
	// ErrStale means that the object is deleted, or absent and below the watermark.
	ErrStale
	// ErrDamaged means that a block that a copy needs fails its checksum.
	ErrDamaged
	// ErrNoSpace means that the store is full.
	ErrNoSpace
	// ErrInterrupted means that a new admission or a shutdown stopped a copy.
	ErrInterrupted
	// ErrSourceFailed means that the source of a copy was unreachable or refused
	// a call. Every other Code, except ErrDamaged, describes the called DS.
	ErrSourceFailed
)

var messageByCode = map[Code]string{
	ErrFailed:       "call failed",
	ErrWrongBoot:    "data server has restarted",
	ErrNotAdmitted:  "data server is not admitted",
	ErrDeposed:      "metadata server is deposed",
	ErrWrongCluster: "store belongs to another cluster",
	ErrFenced:       "copy is fenced",
	ErrStale:        "object is stale",
	ErrDamaged:      "block is damaged",
	ErrNoSpace:      "store is full",
	ErrInterrupted:  "copy was interrupted",
	ErrSourceFailed: "copy source failed",
}

func (c Code) Error() string {
	if message, found := messageByCode[c]; found {
		return message
	}
	return fmt.Sprintf("control error %d", uint32(c))
}

// FormatError returns the message of err, which may be nil, within MaxTextLength.
func FormatError(err error) string {
	if err == nil {
		return ""
	}
	message := err.Error()
	return message[:min(len(message), MaxTextLength)]
}

// remoteError is an error that a DS returned.
type remoteError struct {
	code    Code
	message string
}

func (e *remoteError) Error() string { return e.message }
func (e *remoteError) Unwrap() error { return e.code }

// envelope is the result of every call: a body, which may be nil, or an error.
type envelope struct {
	failure remoteError
	body    xdr.Value
}

func newEnvelope(body xdr.Value, err error) *envelope {
	if err == nil {
		return &envelope{body: body}
	}
	code := ErrFailed
	errors.As(err, &code)
	return &envelope{failure: remoteError{code: code, message: FormatError(err)}}
}

// CodeXDR implements xdr.Value.
func (v *envelope) CodeXDR(c *xdr.Codec) {
	if xdr.Uint32(c, &v.failure.code); v.failure.code != codeOK {
		xdr.String(c, &v.failure.message, MaxTextLength)
	} else if v.body != nil {
		v.body.CodeXDR(c)
	}
}
