package stalls

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// fakeHost sends nothing but its replies to callbacks.
type fakeHost struct {
	isPaused, isExpired, lacksBackchannel bool
	pingErr                               error
	mutex                                 sync.Mutex
	receiveTime                           time.Time
}

func (h *fakeHost) HasClient(clientstate.Key) bool        { return !h.isExpired }
func (h *fakeHost) LacksBackchannel(clientstate.Key) bool { return h.lacksBackchannel }

func (h *fakeHost) GetReceiveTime(clientstate.Key) time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.receiveTime
}

func (h *fakeHost) PingClient(ctx context.Context, _ clientstate.Key) error {
	if h.isPaused {
		<-ctx.Done()
		return ctx.Err()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.receiveTime = time.Now()
	return h.pingErr
}

func TestMeterCountsOnlyTimeInWhichHostCannotWrite(t *testing.T) {
	const duration = 10 * time.Second
	for name, test := range map[string]struct {
		host      *fakeHost
		isStalled bool
	}{
		"idle":                {&fakeHost{}, false},
		"paused":              {&fakeHost{isPaused: true}, true},
		"in a state recovery": {&fakeHost{pingErr: nfs4.ErrDelay}, true},
		"expired":             {&fakeHost{isPaused: true, isExpired: true}, false},
		"without backchannel": {&fakeHost{isPaused: true, lacksBackchannel: true}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var meter Meter
			var sample Sample
			startTime := time.Now()
			for ; time.Since(startTime) < duration; time.Sleep(20 * time.Millisecond) {
				sample = meter.TakeSample(t.Context(), time.Now(), test.host, 1)
			}
			require.Equal(t, test.isStalled, sample.HasOutlastedTimeout(startTime, time.Now()), name)
			require.False(t, sample.HasOutlastedTimeout(time.Now(), time.Now()), name)
			if test.isStalled {
				require.Greater(t, sample.TotalDuration, duration-time.Second, name)
			} else {
				require.Zero(t, sample.TotalDuration, name)
			}
		})
	}
}

func TestPauseOfTheServerCountsAlthoughAMessagePrecedesTheNextSample(t *testing.T) {
	const pauseDuration = 3 * time.Second
	var meter Meter
	host, now := new(fakeHost), time.Now()
	meter.TakeSample(t.Context(), now, host, 1)
	host.receiveTime = now.Add(pauseDuration)
	require.Equal(t, Sample{TotalDuration: pauseDuration - maxMessageInterval}, meter.TakeSample(t.Context(), host.receiveTime, host, 1))
}
