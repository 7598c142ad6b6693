package model

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// RepairExpectation says that the data servers must, or must not, log an event
// of one kind for a file between Start and End.
type RepairExpectation struct {
	File       object.FileID
	Kind       eventlog.Kind
	IsRequired bool
	Start, End Time
	// Situation completes the sentence "The file ...".
	Situation string
}

// CheckRepairExpectations verifies events, which are those of all data servers.
func CheckRepairExpectations(events []eventlog.Event, expectations []RepairExpectation) (violations []Violation) {
	for _, expected := range expectations {
		index := slices.IndexFunc(events, func(event eventlog.Event) bool {
			eventTime := Time(event.TimeNanoseconds)
			return event.Object.File == expected.File && event.Kind == expected.Kind && expected.Start <= eventTime && eventTime <= expected.End
		})
		switch {
		case expected.IsRequired && index < 0:
			violations = append(violations, NewViolation(CheckSuspectFile, "file %d %s, but has no %s after %v", expected.File, expected.Situation, expected.Kind, expected.Start))
		case !expected.IsRequired && index >= 0:
			violations = append(violations, NewViolation(CheckRepairOrder, "file %d %s from %v to %v, but has a %s at %v",
				expected.File, expected.Situation, expected.Start, expected.End, expected.Kind, Time(events[index].TimeNanoseconds)))
		}
	}
	return violations
}
