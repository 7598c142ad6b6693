// Package model decides whether a record of client calls keeps the promises in
// docs/guarantees.md. It performs no I/O and knows nothing of the implementation.
package model

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// Time is a Unix time in nanoseconds that advances with the monotonic clock.
type Time int64

// Never is the end of an operation that may still take effect.
const Never Time = math.MaxInt64

var clockBase = time.Now()

// Now returns the current Time.
func Now() Time {
	return Time(clockBase.UnixNano() + int64(time.Since(clockBase)))
}

func (t Time) String() string {
	if t == Never {
		return "never"
	}
	return time.Unix(0, int64(t)).UTC().Format("15:04:05.000000")
}

// Check names one of the checks in docs/checker.md.
type Check string

// The checks.
const (
	CheckContent      Check = "content"
	CheckSize         Check = "size"
	CheckAppend       Check = "append"
	CheckLock         Check = "lock"
	CheckNamespace    Check = "namespace"
	CheckPublish      Check = "publish"
	CheckIdentity     Check = "identity"
	CheckQuota        Check = "quota"
	CheckTrash        Check = "trash"
	CheckSnapshot     Check = "snapshot"
	CheckMirrors      Check = "mirrors"
	CheckRepairOrder  Check = "repair_order"
	CheckCleanFile    Check = "clean_file"
	CheckSuspectFile  Check = "suspect_file"
	CheckDurability   Check = "durability"
	CheckGrace        Check = "grace"
	CheckEvidence     Check = "evidence"
	CheckHealth       Check = "health"
	CheckAvailability Check = "availability"
	CheckError        Check = "error"
	CheckLiveness     Check = "liveness"
)

// Violation describes a broken promise.
type Violation struct {
	Check Check `json:"check"`
	// Subject is the path or the node concerned.
	Subject     string `json:"subject"`
	Description string `json:"description"`
	// History lists the operations that contradict each other.
	History        []string `json:"history,omitempty"`
	WrongByteCount int64    `json:"wrong_byte_count,omitempty"`
}

// String returns the description of v, and a line for each entry of its History.
func (v Violation) String() string {
	return strings.Join(append([]string{fmt.Sprintf("%s in %s: %s", v.Check, v.Subject, v.Description)}, v.History...), "\n    ")
}

// NewViolation returns a Violation with a formatted description.
func NewViolation(check Check, format string, arguments ...any) Violation {
	return Violation{Check: check, Description: fmt.Sprintf(format, arguments...)}
}

// AttachHistory returns violation with operations added to its History.
func AttachHistory[Operation fmt.Stringer](violation Violation, operations ...Operation) Violation {
	for _, operation := range operations {
		violation.History = append(violation.History, operation.String())
	}
	return violation
}
