package ds

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// rememberedFenceCount is the least number of recent fences whose further refused writes are not logged.
const rememberedFenceCount = 16384

// objectEpoch is one epoch of one object.
type objectEpoch struct {
	object object.ID
	epoch  object.Epoch
}

// eventRecorder writes the event log. A failure to log does not fail the
// operation, so that a full disk cannot block a repair.
type eventRecorder struct {
	writer       *eventlog.Writer
	boot         object.BootID
	logger       *slog.Logger
	warningLimit rate.Sometimes
	loggedFences *recentMap[objectEpoch, struct{}]
}

func newEventRecorder(writer *eventlog.Writer, boot object.BootID, logger *slog.Logger) *eventRecorder {
	return &eventRecorder{
		writer: writer, boot: boot, logger: logger,
		warningLimit: rate.Sometimes{Interval: time.Minute},
		loggedFences: newRecentMap[objectEpoch, struct{}](rememberedFenceCount),
	}
}

func (r *eventRecorder) recordEvent(event eventlog.Event, info objectstore.Info) {
	r.appendEvents(r.completeEvent(event, info))
}

// recordFences logs the repair fences of one call in one write, because writers wait for that call.
func (r *eventRecorder) recordFences(fences []object.Fence, infos []objectstore.Info) {
	var events []eventlog.Event
	for index, fence := range fences {
		if fence.Purpose == object.FenceToRepair {
			events = append(events, r.completeEvent(eventlog.Event{Kind: eventlog.KindRepairFence, Object: fence.Object, Epoch: fence.Epoch}, infos[index]))
		}
	}
	r.appendEvents(events...)
}

func (r *eventRecorder) completeEvent(event eventlog.Event, info objectstore.Info) eventlog.Event {
	event.Boot, event.MinimumEpoch = r.boot, info.MinimumEpoch
	event.WriteEpoch, event.WriteCount = info.Status.WriteEpoch, info.Status.WriteCount
	event.Length = info.Status.Length
	event.IsDeleted = info.Presence == fencing.Deleted
	return event
}

func (r *eventRecorder) appendEvents(events ...eventlog.Event) {
	if err := r.writer.Append(events...); err != nil {
		r.warningLimit.Do(func() { r.logger.Warn("event log is incomplete", "error", err) })
	}
}

// recordRefusedWrite logs the first write that the object's current minimum epoch refused.
func (r *eventRecorder) recordRefusedWrite(id object.ID, epoch object.Epoch, info objectstore.Info) {
	if wasPresent := r.loggedFences.storeValue(objectEpoch{id, info.MinimumEpoch}, struct{}{}); !wasPresent {
		r.recordEvent(eventlog.Event{Kind: eventlog.KindWriteRefused, Object: id, Epoch: epoch}, info)
	}
}
