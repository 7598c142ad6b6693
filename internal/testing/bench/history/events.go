package history

import (
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// fileRepair is what all data servers logged of the repairs of one file.
type fileRepair struct {
	firstFenceAt, lastFenceAt, lastFinishedCopyAt int64
	// lastTruncationAt is the time of the latest repair fence that shortened a mirror.
	lastTruncationAt int64
	// copies has one interval for each side of each copy. A copy that failed or
	// has no end may outlive the fence that stopped it, so only its start counts.
	copies      []Interval
	bytesCopied uint64
}

type objectEpoch struct {
	object object.ID
	epoch  object.Epoch
}

// copyKey identifies the copies of one round between two objects.
type copyKey struct {
	source, target object.ID
	epoch          object.Epoch
}

func getCopyKey(event eventlog.Event) copyKey {
	if event.Role == eventlog.RoleSource {
		return copyKey{event.Object, event.PeerObject, event.Epoch}
	}
	return copyKey{event.PeerObject, event.Object, event.Epoch}
}

// collectRepairs checks the log of each server by itself, and groups the events
// by file. It ignores the files that no client observed.
func collectRepairs(input Input, result *Result) map[object.FileID]*fileRepair {
	repairs := map[object.FileID]*fileRepair{}
	startedByRole := map[eventlog.Role]map[copyKey]bool{eventlog.RoleSource: {}, eventlog.RoleTarget: {}}
	for server, events := range input.EventsByServer {
		log := serverLog{
			server: server, result: result,
			fences: map[objectEpoch]eventlog.Event{}, highestFences: map[object.ID]object.Epoch{}, copyIndexes: map[copyKey]int{},
		}
		for _, event := range events {
			id := event.Object.File
			if input.Files[id] == nil || event.Kind == eventlog.KindWriteRefused {
				continue
			}
			if repairs[id] == nil {
				repairs[id] = &fileRepair{firstFenceAt: Never}
			}
			log.applyEvent(event, repairs[id])
			if started := startedByRole[event.Role]; started != nil && event.Kind == eventlog.KindCopyStart {
				started[getCopyKey(event)] = true
			}
		}
	}
	for key := range startedByRole[eventlog.RoleTarget] {
		if !startedByRole[eventlog.RoleSource][key] {
			result.addViolation(key.target.File, "no server logged being the source %s of the copy at epoch %x", key.source, key.epoch)
		}
	}
	return repairs
}

// serverLog is the state of one pass over the events of one server.
type serverLog struct {
	server        string
	result        *Result
	fences        map[objectEpoch]eventlog.Event
	highestFences map[object.ID]object.Epoch
	// copyIndexes holds the index in fileRepair.copies of the latest start.
	copyIndexes map[copyKey]int
}

func (l *serverLog) applyEvent(event eventlog.Event, repair *fileRepair) {
	now, isTarget := event.TimeNanoseconds, event.Role == eventlog.RoleTarget
	switch event.Kind {
	case eventlog.KindRepairFence:
		if previous := l.fences[objectEpoch{event.Object, l.highestFences[event.Object]}]; event.Length < previous.Length {
			repair.lastTruncationAt = max(repair.lastTruncationAt, now)
		}
		if _, isRepeated := l.fences[objectEpoch{event.Object, event.Epoch}]; !isRepeated {
			l.fences[objectEpoch{event.Object, event.Epoch}] = event
		}
		l.highestFences[event.Object] = max(l.highestFences[event.Object], event.Epoch)
		repair.firstFenceAt = min(repair.firstFenceAt, now)
		repair.lastFenceAt = max(repair.lastFenceAt, now)
	case eventlog.KindCopyStart:
		l.checkFence(event)
		l.copyIndexes[getCopyKey(event)] = len(repair.copies)
		repair.copies = append(repair.copies, Interval{now, now})
		if isTarget {
			l.result.CopyCount++
		}
	case eventlog.KindCopyEnd:
		// Writes may resume once a later fence has stopped the copy, and a deletion resets the write counters.
		if wasStopped := event.Error != "" && (event.IsDeleted || l.highestFences[event.Object] > event.Epoch); !wasStopped {
			l.checkFence(event)
		}
		if index, hasStart := l.copyIndexes[getCopyKey(event)]; hasStart && event.Error == "" {
			repair.copies[index].End = now
		}
		if isTarget {
			repair.bytesCopied += event.Bytes
		}
		if isTarget && event.IsFinished {
			repair.lastFinishedCopyAt = max(repair.lastFinishedCopyAt, now)
		}
	}
}

// checkFence verifies that the object of a copy event was fenced at the epoch of
// the copy, and has accepted no client write since.
func (l *serverLog) checkFence(event eventlog.Event) {
	fence, isFenced := l.fences[objectEpoch{event.Object, event.Epoch}]
	switch {
	case !isFenced:
		l.result.addViolation(event.Object.File, "%s on %s, the %s, has no earlier repair fence at epoch %x", event.Kind, l.server, event.Role, event.Epoch)
	case event.WriteEpoch != fence.WriteEpoch || event.WriteCount != fence.WriteCount:
		l.result.addViolation(event.Object.File, "%s, the %s, accepted a client write with epoch %x between the fence at epoch %x and %s",
			l.server, event.Role, event.WriteEpoch, event.Epoch, event.Kind)
	case event.Error == "" && event.MinimumEpoch != event.Epoch:
		l.result.addViolation(event.Object.File, "%s on %s, the %s, has epoch %x, but the minimum epoch is %x", event.Kind, l.server, event.Role, event.Epoch, event.MinimumEpoch)
	}
}
