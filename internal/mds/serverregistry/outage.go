package serverregistry

import "time"

// offlineRecordInterval is the part of an outage that a change of leader can lose.
const offlineRecordInterval = time.Second

// recordOutage follows each failed contact. It continues the outage of earlier terms, so that
// failovers do not postpone Config.DeadTimeout. It needs s.mutex.
func (s *server) recordOutage(cause error) {
	record := &s.record
	if s.downTime.IsZero() {
		s.downTime = time.Now().Add(-record.OfflineDuration)
		record.OutageEpoch = s.registry.AllocateEpoch()
		s.registry.config.Logger.Warn("data server is unreachable", "server", record.Name, "error", cause)
	}
	duration := time.Since(s.downTime)
	if record.OfflineDuration <= s.registry.config.DeadTimeout && duration-record.OfflineDuration >= offlineRecordInterval {
		record.OfflineDuration = duration
	}
}
