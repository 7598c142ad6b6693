package ds

import (
	"context"
	"fmt"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin/monitoring"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/latency"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
)

// readinessProbeTimeout is how long a server stays ready after its last probe.
const readinessProbeTimeout = 5 * time.Second

// clientLatencies holds the durations of client requests in the store, by procedure.
type clientLatencies struct{ read, write, commit latency.Histogram }

// endClientIO accounts for a request that throttle.BeginClientIO started.
func (s *server) endClientIO(histogram *latency.Histogram, startTime time.Time, operation *usage.Operation) {
	duration := s.throttle.EndClientIO(startTime)
	histogram.Record(duration)
	s.usage.RecordOperation(*operation, duration)
}

// getAccount returns the client and user that request states.
func getAccount(request *rpc.Request) usage.Account { return usage.Account(request.Credential.GID) }

func (s controlService) TakeUsage(_ context.Context, header control.Header) (usage.Report, error) {
	if err := s.admission.checkHeader(header); err != nil {
		return usage.Report{}, err
	}
	return s.usage.TakeReport(), nil
}

// getCombinedLatency returns the counts of all procedures together.
func (s *server) getCombinedLatency() (counts latency.Counts) {
	for _, histogram := range []*latency.Histogram{&s.latencies.read, &s.latencies.write, &s.latencies.commit} {
		counts.AddIncrease(latency.Counts{}, histogram.GetSnapshot().Counts)
	}
	return counts
}

// CheckReadiness implements monitoring.Component.
func (s *server) CheckReadiness(context.Context) error {
	probeTime := s.lastProbeTime.Load()
	if probeTime == nil {
		return fmt.Errorf("data server %q waits for admission by the metadata server", s.config.Name)
	}
	if age := time.Since(*probeTime); age > readinessProbeTimeout {
		return fmt.Errorf("data server %q has had no probe from the metadata server for %v", s.config.Name, age.Round(time.Second))
	}
	return nil
}

// WriteMetrics implements monitoring.Component.
func (s *server) WriteMetrics(ctx context.Context, writer monitoring.Writer) {
	writer = writer.WithLabel("server", s.config.Name)
	statistics := s.store.GetStatistics()
	writer.WriteFlag("ds_ready", "Whether the server is admitted and probed.", s.CheckReadiness(ctx) == nil)
	writer.WriteGauge("ds_capacity_bytes", "Capacity of the store.", float64(statistics.CapacityBytes))
	writer.WriteGauge("ds_free_bytes", "Free space of the store.", float64(statistics.FreeBytes))
	writer.WriteGauge("ds_objects", "Stored objects.", float64(statistics.ObjectCount))
	writer.WriteGauge("ds_damaged_objects", "Lower bound of the objects with a wrong checksum.", float64(len(statistics.Damaged)))
	writer.WriteGauge("ds_sync_duration_seconds", "Recent duration of a disk sync.", statistics.SyncLatency.Seconds())
	writer.WriteGauge("ds_request_memory_bytes", "Memory of the client requests in progress.", float64(s.requestMemory.GetUsedBytes()))
	writer.WriteCounter("ds_read_bytes_total", "Bytes that clients read.", s.bytesRead.Load())
	writer.WriteCounter("ds_written_bytes_total", "Bytes that clients wrote.", s.bytesWritten.Load())
	writer.WriteCounter("ds_copied_bytes_total", "Bytes that repair copies transferred.", s.copies.GetBytesCopied())
	for procedure, histogram := range map[string]*latency.Histogram{
		"read": &s.latencies.read, "write": &s.latencies.write, "commit": &s.latencies.commit,
	} {
		writer.WithLabel("procedure", procedure).WriteHistogram("ds_request_duration_seconds", "Duration of client requests.", histogram.GetSnapshot())
	}
}
