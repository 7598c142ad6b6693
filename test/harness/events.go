package harness

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
)

// Event is an entry of a data server's event log.
type Event struct {
	eventlog.Event
	ServerName string
}

// Events is ordered by time. All nodes of a local cluster share one clock.
type Events []Event

// ReadEvents merges the event logs of all data servers that have one.
func (c *Cluster) ReadEvents() Events {
	c.t.Helper()
	var events Events
	for _, node := range c.NodesOfKind(localcluster.KindDS) {
		logged, err := eventlog.ReadEvents(node.Directory)
		if !errors.Is(err, fs.ErrNotExist) {
			require.NoError(c.t, err)
		}
		for _, event := range logged {
			events = append(events, Event{Event: event, ServerName: node.Name})
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.TimeNanoseconds, b.TimeNanoseconds) })
	return events
}

// WaitForEvents returns once the logs have at least count events of one kind for file.
func (c *Cluster) WaitForEvents(file object.FileID, kind eventlog.Kind, count int) {
	c.t.Helper()
	WaitUntil(c.t, fmt.Sprintf("file %d has %d %s events", file, count, kind), func() bool {
		return len(c.ReadEvents().SelectFile(file).SelectKind(kind)) >= count
	})
}

// SelectMatching returns the events for which isMatch is true.
func (e Events) SelectMatching(isMatch func(Event) bool) Events {
	return slices.DeleteFunc(slices.Clone(e), func(event Event) bool { return !isMatch(event) })
}

// SelectFile returns the events of the objects of file.
func (e Events) SelectFile(file object.FileID) Events {
	return e.SelectMatching(func(event Event) bool { return event.Object.File == file })
}

// SelectKind returns the events of one kind.
func (e Events) SelectKind(kind eventlog.Kind) Events {
	return e.SelectMatching(func(event Event) bool { return event.Kind == kind })
}

// SelectRole returns the copy events of sources, or of targets.
func (e Events) SelectRole(role eventlog.Role) Events {
	return e.SelectMatching(func(event Event) bool { return event.Role == role })
}

// SumCopiedBytes returns the data bytes that copy targets received.
func (e Events) SumCopiedBytes() (byteCount uint64) {
	for _, event := range e.SelectKind(eventlog.KindCopyEnd).SelectRole(eventlog.RoleTarget) {
		byteCount += event.Bytes
	}
	return byteCount
}

// CheckRepairOrder returns an error unless, on its source and on its target,
// every copy follows a repair fence that excludes the object's last writer, and
// no client write was admitted while it ran.
func (e Events) CheckRepairOrder() error {
	type objectEpoch struct {
		object object.ID
		epoch  object.Epoch
	}
	isFenced := map[objectEpoch]bool{}
	for _, event := range e {
		key := objectEpoch{event.Object, event.Epoch}
		isFinishedCopy := event.Kind == eventlog.KindCopyEnd && event.Error == ""
		switch {
		case event.Kind == eventlog.KindRepairFence:
			isFenced[key] = true
		case event.Kind != eventlog.KindCopyStart && !isFinishedCopy:
		case !isFenced[key]:
			return fmt.Errorf("copy without a repair fence of its epoch: %+v", event)
		case event.WriteEpoch >= event.Epoch || event.MinimumEpoch < event.Epoch:
			return fmt.Errorf("copy while a writer is not fenced: %+v", event)
		}
	}
	return nil
}
