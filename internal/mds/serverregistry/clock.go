package serverregistry

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// clockSampleInterval keeps the drift since the latest sample near 1 ms, at 100 ppm.
const clockSampleInterval = 10 * time.Second

// GetClockSample implements recovery.Environment.
func (r *Registry) GetClockSample(store object.StoreID) *recovery.ClockSample {
	if s := r.findServer(store); s != nil {
		return s.clockSample.Load()
	}
	return nil
}

// refreshClockSample reads the clock of the run boot, unless the server has stayed up since a recent sample.
func (s *server) refreshClockSample(ctx context.Context, client *control.Client, boot object.BootID, hasStayedUp bool) error {
	sendTime := time.Now()
	previous := s.clockSample.Load()
	if hasStayedUp && sendTime.Sub(previous.SendTime) < clockSampleInterval {
		return nil
	}
	serverTime, err := client.ReadClock(ctx)
	if err != nil {
		return err
	}
	sample := &recovery.ClockSample{Boot: boot, ServerTime: serverTime, SendTime: sendTime, ReceiveTime: time.Now()}
	if previous != nil && previous.Boot == boot {
		sample.MeasureStoppedDuration(previous)
	}
	s.clockSample.Store(sample)
	return nil
}
