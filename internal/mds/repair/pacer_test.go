package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

// testRate admits one empty copy every testInterval.
const (
	testRate     = 16 * rolesPerCopy * control.CopyOverheadBytes
	testInterval = time.Second / 16
)

func newTestPacer(rate *uint64) (*pacer, time.Time) {
	return &pacer{getRate: func() uint64 { return *rate }}, time.Unix(100, 0)
}

func TestPacerSpacesStartsAndSavesUpNoBurst(t *testing.T) {
	p, now := newTestPacer(new(uint64(testRate)))
	for range 2 {
		for index := range time.Duration(3) {
			require.Equal(t, index*testInterval, p.reserveStart(0, 0, now).getDelay(now))
		}
		now = now.Add(time.Hour)
	}
}

func TestWaitingReservationFollowsTheRate(t *testing.T) {
	rate := uint64(testRate)
	p, now := newTestPacer(&rate)
	p.reserveStart(1<<40, 0, now)
	waiting := p.reserveStart(0, 0, now)
	require.Equal(t, maxStartDelay, waiting.getDelay(now))
	rate = 64 << 30
	require.Zero(t, waiting.getDelay(now))
}

func TestAbandonedReservationsDelayNoLaterCopy(t *testing.T) {
	p, now := newTestPacer(new(uint64(testRate)))
	started := p.reserveStart(0, 0, now)
	require.Zero(t, started.getDelay(now))
	started.release()
	for range 100 {
		p.reserveStart(0, 0, now).release()
	}
	require.Equal(t, testInterval, p.reserveStart(0, 0, now).getDelay(now))
}

func TestJitterDelaysOnlyItsOwnStart(t *testing.T) {
	p, now := newTestPacer(new(uint64(testRate)))
	require.Equal(t, testInterval/2, p.reserveStart(0, 0.5, now).getDelay(now))
	require.Equal(t, testInterval, p.reserveStart(0, 0, now).getDelay(now))
}
