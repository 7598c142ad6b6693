package repair

import (
	"sync"
	"time"
)

// rateWindow is the period over which repair rates are averaged.
const rateWindow = 10 * time.Second

// Rate is the recent speed of all repairs together.
type Rate struct {
	BytesPerSecond, FilesPerSecond float64
}

// EstimateDuration returns the time that a backlog needs at this rate, or 0 if
// it is unknown. It takes the higher of the estimates by files and by bytes: small files
// finish first, so their rate says nothing about the large ones that remain.
func (r Rate) EstimateDuration(fileCount int, byteCount uint64) time.Duration {
	const maxSeconds = 365 * 24 * 3600
	var seconds float64
	if byteCount > 0 {
		if r.BytesPerSecond == 0 {
			return 0
		}
		seconds = float64(byteCount) / r.BytesPerSecond
	}
	if r.FilesPerSecond > 0 {
		seconds = max(seconds, float64(fileCount)/r.FilesPerSecond)
	}
	return time.Duration(min(seconds, maxSeconds) * float64(time.Second))
}

// rateSample holds the repair counters at one time.
type rateSample struct {
	time                 time.Time
	byteCount, fileCount uint64
}

// rateMeter keeps the samples of the last rateWindow, or of the current backlog if that is younger.
type rateMeter struct {
	mutex   sync.Mutex
	samples []rateSample
}

func (m *rateMeter) addSample(sample rateSample, hasBacklog bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(m.samples) > 0 && (!hasBacklog || sample.time.Sub(m.samples[0].time) > rateWindow) {
		m.samples = m.samples[1:]
	}
	m.samples = append(m.samples, sample)
}

func (m *rateMeter) getRate() Rate {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) < 2 {
		return Rate{}
	}
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	seconds := last.time.Sub(first.time).Seconds()
	return Rate{
		BytesPerSecond: float64(last.byteCount-first.byteCount) / seconds,
		FilesPerSecond: float64(last.fileCount-first.fileCount) / seconds,
	}
}

// GetRate returns the recent speed of repairs; zero without a backlog.
func (s *Scheduler) GetRate() Rate { return s.meter.getRate() }

func (s *Scheduler) measureRate() {
	for s.waitForCheck(nil) {
		counts := s.Files.GetCounts()
		s.meter.addSample(rateSample{time.Now(), s.bytesCopied.Load(), counts.CompletedRepairs}, counts.PendingRepairs > 0)
	}
}
