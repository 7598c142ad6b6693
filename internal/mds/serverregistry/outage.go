package serverregistry

import (
	"errors"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

// offlineRecordInterval is the part of an outage that a change of leader can lose.
const offlineRecordInterval = time.Second

// recordOutage follows each failed contact. It continues the outage of earlier terms, so that
// failovers do not postpone Config.DeadTimeout. It needs s.mutex.
func (s *server) recordOutage(cause error) {
	record := &s.record
	s.failureTime, s.refusesConnections = time.Now(), errors.Is(cause, syscall.ECONNREFUSED)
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

// GetRemainingTimeout returns the time until the server of view counts as dead because of its outage, or zero if it will not.
func (r *Registry) GetRemainingTimeout(view *View) time.Duration {
	if view.State != recovery.ServerDown || view.Policy == PolicyMaintenance {
		return 0
	}
	return max(0, r.config.DeadTimeout-time.Since(view.DownTime))
}
