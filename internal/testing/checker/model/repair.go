package model

import (
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// CheckRepairEvents verifies the event log of one data server: each copy follows
// a fence of its object, and no client write is accepted until the copy ends. If
// isComplete is false, rotation has dropped the start of the log, and with it the
// fences of the first copies.
func CheckRepairEvents(events []eventlog.Event, isComplete bool) []Violation {
	type fenceKey struct {
		object object.ID
		epoch  object.Epoch
	}
	fences := map[fenceKey]eventlog.Event{}
	var violations []Violation
	for _, event := range events {
		key := fenceKey{event.Object, event.Epoch}
		fence, isFenced := fences[key]
		problem := ""
		switch {
		case event.Kind == eventlog.KindRepairFence && !isFenced:
			fences[key] = event
		case event.Kind != eventlog.KindCopyStart && (event.Kind != eventlog.KindCopyEnd || event.Error != ""):
			// A later fence may have stopped a failed copy and admitted a writer before its end was logged.
		case !isFenced && (isComplete || event.Epoch > events[0].Epoch):
			problem = "has no earlier fence"
		case event.MinimumEpoch < event.Epoch:
			problem = "ran while older writers were admitted"
		case event.WriteEpoch > event.Epoch:
			problem = "ran after a write of a newer layout"
		case isFenced && (event.WriteEpoch != fence.WriteEpoch || event.WriteCount != fence.WriteCount):
			problem = "follows a client write that was accepted after the fence"
		}
		if problem != "" {
			violation := NewViolation(CheckRepairOrder, "%s of object %v at %v %s", event.Kind, event.Object, Time(event.TimeNanoseconds), problem)
			violation.History = []string{fmt.Sprintf("%+v", fence), fmt.Sprintf("%+v", event)}
			violations = append(violations, violation)
		}
	}
	return violations
}

// CheckCleanFiles verifies that events, which are those of all data servers, show
// no fence and no copy of a cleanly reclaimed file. It returns one violation for
// each repaired file, and the bytes that those repairs copied.
func CheckCleanFiles(events []eventlog.Event, isClean map[object.FileID]bool) (violations []Violation, copiedByteCount uint64) {
	isReported := map[object.FileID]bool{}
	for _, event := range events {
		id := event.Object.File
		if !isClean[id] {
			continue
		}
		if event.Role == eventlog.RoleTarget {
			copiedByteCount += event.Bytes
		}
		if !isReported[id] {
			isReported[id] = true
			violations = append(violations, NewViolation(CheckCleanFile, "file %d was reclaimed without an error, but has a %s at %v", id, event.Kind, Time(event.TimeNanoseconds)))
		}
	}
	return violations, copiedByteCount
}
