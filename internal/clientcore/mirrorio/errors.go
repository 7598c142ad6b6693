package mirrorio

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
)

// Operation is the kind of I/O that failed.
type Operation string

// Values of Operation.
const (
	OperationRead  Operation = "read"
	OperationWrite Operation = "write"
)

// Failure is failed I/O to one mirror.
type Failure struct {
	// MirrorIndex refers to the slice of mirrors that the caller passed.
	MirrorIndex    int
	Address        string
	Operation      Operation
	Offset, Length uint64
	// Err is an nfs3.Status or an error of the transport.
	Err error
}

// Error lists the mirrors on which I/O failed. A mirror whose I/O was only
// canceled is not listed; if no other failed, the error is the context's instead.
type Error struct {
	Failures []Failure
}

func (e *Error) Error() string {
	texts := make([]string, len(e.Failures))
	for index, f := range e.Failures {
		texts[index] = fmt.Sprintf("%s of %d bytes at offset %d on %s: %v", f.Operation, f.Length, f.Offset, f.Address, f.Err)
	}
	return strings.Join(texts, "; ")
}

// Unwrap returns the cause of each failure.
func (e *Error) Unwrap() []error {
	causes := make([]error, len(e.Failures))
	for index, failure := range e.Failures {
		causes[index] = failure.Err
	}
	return causes
}

// IsRefusal reports whether the error of a WRITE to one mirror proves that it had no effect. A data
// server checks the fence and the filehandle before it writes; any other failure can follow the write.
func IsRefusal(err error) bool {
	return errors.Is(err, nfs3.ErrAccess) || errors.Is(err, nfs3.ErrStale)
}

func isCanceled(ctx context.Context, err error) bool {
	return ctx.Err() != nil && errors.Is(err, ctx.Err())
}

// combineFailures returns the error of I/O that did not succeed.
func combineFailures(ctx context.Context, failures []Failure) error {
	if len(failures) == 0 && ctx.Err() != nil {
		return ctx.Err()
	}
	return &Error{Failures: failures}
}
