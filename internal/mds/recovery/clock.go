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
}

// estimateServerTime returns a lower bound of the data server's clock at now.
func (s *ClockSample) estimateServerTime(now time.Time) int64 {
	return s.ServerTime + now.Sub(s.ReceiveTime).Nanoseconds()
}

// convertServerTime returns a lower bound of the moment serverTime, by the wall clock of now.
func (s *ClockSample) convertServerTime(serverTime int64, now time.Time) int64 {
	maximumAge := s.ServerTime - serverTime + now.Sub(s.SendTime).Nanoseconds()
	return now.UnixNano() - max(maximumAge, 0)
}
