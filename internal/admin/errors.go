package admin

import (
	"errors"
	"net/http"
)

var (
	// ErrNotFound means that the named file, data server or client does not exist.
	ErrNotFound = errors.New("not found")
	// ErrBadRequest means that a parameter is invalid.
	ErrBadRequest = errors.New("bad request")
	// ErrUnavailable means that no active MDS member answered. The call may
	// succeed later, and may already have taken effect.
	ErrUnavailable = errors.New("metadata server unavailable")
)

var causeByHTTPStatus = map[int]error{
	http.StatusNotFound:           ErrNotFound,
	http.StatusBadRequest:         ErrBadRequest,
	http.StatusServiceUnavailable: ErrUnavailable,
}

func getHTTPStatus(err error) int {
	for status, cause := range causeByHTTPStatus {
		if errors.Is(err, cause) {
			return status
		}
	}
	return http.StatusInternalServerError
}

// remoteError is a Backend's error, as the Client received it.
type remoteError struct {
	message string
	// cause is nil for an internal error.
	cause error
}

func (e *remoteError) Error() string { return e.message }
func (e *remoteError) Unwrap() error { return e.cause }
