package dashboard

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/latency"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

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

	// Users has the busiest first.
	Users []userSample `json:"users"`
}

// reading is the result of one successful poll.
type reading struct {
	time     time.Time
	activity admin.Activity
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

// mergeSamples returns one sample for consecutive ones. It keeps the highest 99th percentile,
// so that a short stall stays visible, and the mean of the other values.
func mergeSamples(samples []sample) sample {
	merged := sample{TimeMS: samples[len(samples)-1].TimeMS, Users: averageUsers(samples)}
	merged.IsUnreachable = slices.ContainsFunc(samples, func(s sample) bool { return s.IsUnreachable })
	for index, target := range merged.listValues() {
		var sum, highest, count float64
		for _, s := range samples {
			if value := *s.listValues()[index]; value != nil {
				sum += *value
				highest = max(highest, *value)
				count++
			}
		}
		switch {
		case count == 0:
		case target == &merged.MDSP99MS || target == &merged.DSP99MS:
			*target = &highest
		default:
			*target = new(sum / count)
		}
	}
	return merged
}

func (s *sample) listValues() []**float64 {
	return []**float64{
		&s.ReadBytesPerSecond, &s.WrittenBytesPerSecond, &s.CopiedBytesPerSecond, &s.MDSRequestsPerSecond, &s.DSRequestsPerSecond,
		&s.MDSP50MS, &s.MDSP99MS, &s.DSP50MS, &s.DSP99MS,
	}
}
