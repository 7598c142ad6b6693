package nfsserver

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/latency"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// requestLatencies holds the durations of compounds, including the wait for
// durability, by the first operation that has a histogram of its own.
type requestLatencies struct{ open, layoutGet, layoutCommit, other latency.Histogram }

func (c *compound) recordLatency() {
	duration := time.Since(c.startTime)
	c.latencies.selectHistogram(c.operations).Record(duration)
	c.recordUsage(duration)
}

func (l *requestLatencies) selectHistogram(operations []operation) *latency.Histogram {
	for index := range operations {
		switch operations[index].opcode {
		case nfs4.OpOpen:
			return &l.open
		case nfs4.OpLayoutGet, nfs4.OpGetCommitLayout:
			return &l.layoutGet
		case nfs4.OpLayoutCommit, nfs4.OpAnnounceAppend, nfs4.OpCommitSuperseded:
			return &l.layoutCommit
		}
	}
	return &l.other
}

// GetLatencies returns the durations of this term's compounds, by kind.
func (s *Server) GetLatencies() map[string]latency.Snapshot {
	return map[string]latency.Snapshot{
		"open":          s.latencies.open.GetSnapshot(),
		"layout_get":    s.latencies.layoutGet.GetSnapshot(),
		"layout_commit": s.latencies.layoutCommit.GetSnapshot(),
		"other":         s.latencies.other.GetSnapshot(),
	}
}
