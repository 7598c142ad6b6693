package recovery

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ClockSample relates the clock of one run of a data server to Environment.Now. Both sides measure
// the time since the sample with their monotonic clocks, so skew and steps change no result.
type ClockSample struct {
	Boot object.BootID
	// ServerTime, in Unix nanoseconds, was read between SendTime and ReceiveTime.
	ServerTime            int64
	SendTime, ReceiveTime time.Time
	// StoppedDuration is the time that the run's clock is known to have lost in this term. No
	// clock of a virtual machine need advance while its hypervisor pauses it.
	StoppedDuration time.Duration
}

// maxDriftDivisor separates a stopped clock from a slow one, which loses up to about 100 ppm.
const maxDriftDivisor = 1000

// MeasureStoppedDuration sets StoppedDuration from the previous sample of the same run.
func (s *ClockSample) MeasureStoppedDuration(previous *ClockSample) {
	s.StoppedDuration = previous.StoppedDuration
	lostDuration := time.Duration(previous.EstimateServerTime(s.SendTime) - s.ServerTime)
	if lostDuration > s.SendTime.Sub(previous.ReceiveTime)/maxDriftDivisor {
		s.StoppedDuration += lostDuration
	}
}

// EstimateServerTime returns a lower bound of the data server's clock at now.
func (s *ClockSample) EstimateServerTime(now time.Time) int64 {
	return s.ServerTime + now.Sub(s.ReceiveTime).Nanoseconds()
}

// convertServerTime returns a lower bound of the moment serverTime, by the wall clock of now.
func (s *ClockSample) convertServerTime(serverTime int64, now time.Time) int64 {
	maximumAge := s.ServerTime - serverTime + now.Sub(s.SendTime).Nanoseconds()
	return now.UnixNano() - max(maximumAge, 0)
}
