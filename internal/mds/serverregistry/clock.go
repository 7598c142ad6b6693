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

// refreshClockSample reads the clock of the run boot, unless there is a recent sample of it.
func (s *server) refreshClockSample(ctx context.Context, client *control.Client, boot object.BootID) error {
	sendTime := time.Now()
	if previous := s.clockSample.Load(); previous != nil && previous.Boot == boot && sendTime.Sub(previous.SendTime) < clockSampleInterval {
		return nil
	}
	serverTime, err := client.ReadClock(ctx)
	if err == nil {
		s.clockSample.Store(&recovery.ClockSample{Boot: boot, ServerTime: serverTime, SendTime: sendTime, ReceiveTime: time.Now()})
	}
	return err
}
