// Package clockhistory measures the age of a timestamp without trusting the wall clock, which may have been
// wrong when it gave that timestamp, or be wrong now. It counts only the time for which a leader has been running.
package clockhistory

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	// minStep is the smallest change of the wall clock against the monotonic clock that starts a period.
	minStep = time.Second
	// saveInterval is the largest age of the stored end of the latest period at a call of ReadClock.
	saveInterval = time.Minute
	// maxTrustedGap is the longest time from that end to the next term that counts as elapsed. It bounds the error of an age for each election.
	maxTrustedGap = 2 * saveInterval
	// maxPeriodCount limits the record. The oldest period is dropped.
	maxPeriodCount = 256
)

var recordKey = records.MakeKey(records.PrefixClockHistory)

// period is a range of wall times, in Unix nanoseconds, that the clock has passed without a step.
type period struct{ start, end int64 }

// getDistance returns zero if the period can have issued timestamp, also after its stored end.
func (p period) getDistance(timestamp int64) time.Duration {
	at := time.Unix(0, timestamp) // Sub saturates.
	return max(0, time.Unix(0, p.start).Sub(at), at.Sub(time.Unix(0, p.end).Add(maxTrustedGap)))
}

// periodList is in the order in which the periods have followed each other.
type periodList []period

func (l *periodList) CodeXDR(c *xdr.Codec) {
	xdr.SliceFunc(c, (*[]period)(l), maxPeriodCount, func(c *xdr.Codec, p *period) {
		xdr.Int64(c, &p.start)
		xdr.Int64(c, &p.end)
	})
}

// snapshot is immutable. The last of its periods ends at baseTime, and still continues.
type snapshot struct {
	periods  periodList
	baseTime time.Time
	// saveTime is when the periods must be stored again.
	saveTime time.Time
}

func (s *snapshot) hasStepped(now time.Time) bool {
	return (now.Round(0).Sub(s.baseTime) - now.Sub(s.baseTime)).Abs() >= minStep
}

// History is that of all terms up to one leader's. It is safe for concurrent use.
type History struct {
	leader    *metastore.Leader
	readClock func() time.Time
	// mutex orders the replacements of current, and their batches.
	mutex   sync.Mutex
	current atomic.Pointer[snapshot]
}

// Load returns the history of leader's term. It writes nothing.
func Load(leader *metastore.Leader, readClock func() time.Time) (*History, error) {
	var periods periodList
	if _, err := records.GetValue(leader, recordKey, &periods); err != nil {
		return nil, err
	}
	h, now := &History{leader: leader, readClock: readClock}, readClock()
	loaded := &snapshot{baseTime: now, saveTime: now}
	if last := len(periods) - 1; last >= 0 && now.UnixNano() >= periods[last].end && periods[last].getDistance(now.UnixNano()) == 0 {
		loaded.saveTime = now.Add(saveInterval - time.Duration(now.UnixNano()-periods[last].end))
		loaded.periods, periods[last].end = periods, now.UnixNano()
	} else {
		loaded.periods = appendPeriod(periods, now)
	}
	h.current.Store(loaded)
	return h, nil
}

func appendPeriod(periods periodList, start time.Time) periodList {
	return append(periods[max(0, len(periods)+1-maxPeriodCount):], period{start.UnixNano(), start.UnixNano()})
}

// ReadClock returns the wall time. The period of that time is submitted before it returns.
func (h *History) ReadClock() time.Time {
	now, _ := h.readSnapshot()
	return now
}

func (h *History) readSnapshot() (time.Time, *snapshot) {
	current := h.current.Load()
	if now := h.readClock(); now.Before(current.saveTime) && !current.hasStepped(now) {
		return now, current
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current, now := h.current.Load(), h.readClock()
	if now.Before(current.saveTime) && !current.hasStepped(now) {
		return now, current
	}
	periods := slices.Clone(current.periods)
	periods[len(periods)-1].end += now.Sub(current.baseTime).Nanoseconds()
	if current.hasStepped(now) {
		periods = appendPeriod(periods, now)
	} else {
		periods[len(periods)-1].end = now.UnixNano()
	}
	var batch metastore.Batch
	records.SetValue(&batch, recordKey, &periods)
	h.leader.Submit(&batch)
	next := &snapshot{periods: periods, baseTime: now, saveTime: now.Add(saveInterval)}
	h.current.Store(next)
	return now, next
}

// GetAge returns the time that has elapsed since the clock last showed timestamp, which is in Unix nanoseconds.
// If it never has, as for the mtime of an imported file, the age is extrapolated from the nearest later period. A future timestamp has a negative age.
func (h *History) GetAge(timestamp int64) time.Duration {
	now, current := h.readSnapshot()
	var age, leastDistance, laterDuration time.Duration
	for index, candidate := range slices.Backward(current.periods) {
		isLatest := index == len(current.periods)-1
		if isLatest {
			candidate.end = now.UnixNano()
		}
		distance := candidate.getDistance(timestamp)
		isLater := timestamp < candidate.start && timestamp < now.UnixNano()
		if isLatest || distance == 0 || isLater && distance < leastDistance {
			leastDistance, age = distance, time.Unix(0, candidate.end).Add(laterDuration).Sub(time.Unix(0, timestamp))
		}
		if leastDistance == 0 {
			break
		}
		laterDuration += time.Duration(candidate.end - candidate.start)
	}
	return age
}
