package dashboard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/latency"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	sampleInterval = time.Second
	callTimeout    = 2 * time.Second
	maxSampleCount = 300
)

// state is all that the page shows, but for the timeline of a file.
type state struct {
	// Error is the failure of the latest poll. The other fields are then those of UpdateTimeMS.
	Error        string `json:"error"`
	UpdateTimeMS int64  `json:"update_time_ms"`
	// Status is nil until a poll has succeeded.
	Status      *admin.Status        `json:"status"`
	RepairQueue []admin.QueuedRepair `json:"repair_queue"`
	Samples     []sample             `json:"samples"`
}

// sample describes the interval that ends at TimeMS. A nil value is unknown.
type sample struct {
	TimeMS        int64 `json:"time_ms"`
	IsUnreachable bool  `json:"unreachable"`

	ReadBytesPerSecond    *float64 `json:"read_bytes_per_second"`
	WrittenBytesPerSecond *float64 `json:"written_bytes_per_second"`
	CopiedBytesPerSecond  *float64 `json:"copied_bytes_per_second"`
	MDSRequestsPerSecond  *float64 `json:"mds_requests_per_second"`
	DSRequestsPerSecond   *float64 `json:"ds_requests_per_second"`
	MDSP50MS              *float64 `json:"mds_p50_ms"`
	MDSP99MS              *float64 `json:"mds_p99_ms"`
	DSP50MS               *float64 `json:"ds_p50_ms"`
	DSP99MS               *float64 `json:"ds_p99_ms"`
}

// reading is the result of one successful poll.
type reading struct {
	time     time.Time
	activity admin.Activity
}

// sampler polls the cluster and keeps the recent samples.
type sampler struct {
	cluster Cluster
	mutex   sync.Mutex
	state   state
}

func (s *sampler) getState() state {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.state
	current.Samples = slices.Clone(current.Samples)
	return current
}

func (s *sampler) run(ctx context.Context) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for previous := (*reading)(nil); ; {
		previous = s.pollCluster(ctx, previous)
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// pollCluster appends one sample. It returns nil after a failure, so that no rate spans an outage.
func (s *sampler) pollCluster(ctx context.Context, previous *reading) *reading {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	activity, err := s.cluster.GetActivity(ctx)
	current := &reading{time: time.Now(), activity: activity}
	var status admin.Status
	if err == nil {
		status, err = s.cluster.GetStatus(ctx)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	added := sample{TimeMS: current.time.UnixMilli(), IsUnreachable: err != nil}
	if err != nil {
		s.state.Error, current = err.Error(), nil
	} else {
		s.state = state{UpdateTimeMS: added.TimeMS, Status: &status, RepairQueue: activity.RepairQueue, Samples: s.state.Samples}
		if previous != nil {
			added.setRates(previous, current)
		}
	}
	s.state.Samples = append(s.state.Samples[max(0, len(s.state.Samples)+1-maxSampleCount):], added)
	return current
}

// setRates compares counters only within one term of the MDS or one run of a data server.
func (s *sample) setRates(previous, current *reading) {
	if previous.activity.Term == current.activity.Term {
		var counts latency.Counts
		counts.AddIncrease(previous.activity.Latency, current.activity.Latency)
		s.MDSRequestsPerSecond = new(float64(counts.GetTotal()) / current.time.Sub(previous.time).Seconds())
		s.MDSP50MS, s.MDSP99MS = estimateMilliseconds(&counts, 0.5), estimateMilliseconds(&counts, 0.99)
	}
	previousByBoot := map[object.BootID]admin.ServerActivity{}
	for _, server := range previous.activity.DataServers {
		previousByBoot[server.Boot] = server
	}
	var read, written, copied, requests float64
	var counts latency.Counts
	for _, later := range current.activity.DataServers {
		earlier, found := previousByBoot[later.Boot]
		seconds := (later.Uptime - earlier.Uptime).Seconds()
		if !found || seconds <= 0 {
			continue
		}
		getRate := func(earlier, later uint64) float64 { return float64(later-min(earlier, later)) / seconds }
		read += getRate(earlier.BytesRead, later.BytesRead)
		written += getRate(earlier.BytesWritten, later.BytesWritten)
		copied += getRate(earlier.BytesCopied, later.BytesCopied)
		requests += getRate(earlier.Latency.GetTotal(), later.Latency.GetTotal())
		counts.AddIncrease(earlier.Latency, later.Latency)
	}
	s.ReadBytesPerSecond, s.WrittenBytesPerSecond, s.CopiedBytesPerSecond, s.DSRequestsPerSecond = &read, &written, &copied, &requests
	s.DSP50MS, s.DSP99MS = estimateMilliseconds(&counts, 0.5), estimateMilliseconds(&counts, 0.99)
}

func estimateMilliseconds(counts *latency.Counts, fraction float64) *float64 {
	duration, found := counts.EstimateQuantile(fraction)
	if !found {
		return nil
	}
	return new(float64(duration) / float64(time.Millisecond))
}
