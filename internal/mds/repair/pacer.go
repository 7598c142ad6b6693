package repair

import (
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

const (
	// A delay below minStartDelay is not worth a timer. One above maxStartDelay is
	// computed again, because the rate changes with each probe.
	minStartDelay = time.Millisecond
	maxStartDelay = 200 * time.Millisecond
	// rolesPerCopy accounts for the copies of which a server is the other side.
	rolesPerCopy = 2
)

// pacer spaces the starts of one server's copies according to the rate of its
// throttle. The throttle itself cannot limit the overhead and the first chunk of
// a copy, and a writer cannot interrupt a wait there (journal/rebuild.md).
//
// Invariant: creditedBytes <= reservedBytes, so an idle pacer saves up no burst.
type pacer struct {
	// getRate returns bytes per second, or 0 if the rate is unknown.
	getRate func() uint64

	mutex                        sync.Mutex
	reservedBytes, creditedBytes float64
	creditTime                   time.Time
}

// reservation is due when its pacer has credited offset bytes.
type reservation struct {
	pacer          *pacer
	offset, length float64
	isDue          bool
}

// reserveStart queues the start of a copy from a source of sourceLength bytes. jitter,
// from 0 to 1, is the start's position in its own interval, so that the pacers of all
// servers do not start a copy at the moment of a failure.
func (p *pacer) reserveStart(sourceLength uint64, jitter float64, now time.Time) *reservation {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addCredit(now)
	length := rolesPerCopy * float64(control.CopyOverheadBytes+min(sourceLength, control.ChunkSize))
	r := &reservation{pacer: p, offset: p.reservedBytes + jitter*length, length: length}
	p.reservedBytes += length
	return r
}

func (p *pacer) addCredit(now time.Time) (rate float64) {
	rate = float64(p.getRate())
	p.creditedBytes = min(p.creditedBytes+rate*now.Sub(p.creditTime).Seconds(), p.reservedBytes)
	p.creditTime = now
	return rate
}

// getDelay returns zero if the reservation is due, and otherwise when to ask again.
func (r *reservation) getDelay(now time.Time) time.Duration {
	p := r.pacer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	rate := p.addCredit(now)
	missingBytes := min(r.offset, p.reservedBytes) - p.creditedBytes
	if r.isDue = rate == 0 || missingBytes < rate*minStartDelay.Seconds(); r.isDue {
		return 0
	}
	return time.Duration(min(missingBytes/rate, maxStartDelay.Seconds()) * float64(time.Second))
}

// release ends the reservation. One that has not become due returns its bytes.
func (r *reservation) release() {
	if p := r.pacer; !r.isDue {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.reservedBytes = max(p.reservedBytes-r.length, p.creditedBytes)
	}
}
