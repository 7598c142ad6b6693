package dashboard

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/latency"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// sample describes the interval that ends at TimeMS. A nil value is unknown.
type sample struct {
	TimeMS        int64 `json:"time_ms"`
	IsUnreachable bool  `json:"unreachable"`
	// Outages has the parts of a merged sample in which the MDS was unreachable. The fourth release has recorded none.
	Outages []gap `json:"outages,omitempty"`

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
// so that a short stall stays visible, and the mean of the other values over time.
func mergeSamples(samples []sample) sample {
	merged := sample{TimeMS: samples[len(samples)-1].TimeMS, Users: averageUsers(samples)}
	durationsMS := make([]int64, len(samples))
	for index, s := range samples {
		durationsMS[index] = sampleInterval.Milliseconds()
		if index > 0 && s.TimeMS-samples[index-1].TimeMS <= maxPollDistanceMS {
			durationsMS[index] = max(1, s.TimeMS-samples[index-1].TimeMS)
		}
		switch startMS, last := s.TimeMS-durationsMS[index], len(merged.Outages)-1; {
		case !s.IsUnreachable:
		case last >= 0 && merged.Outages[last].EndMS >= startMS:
			merged.Outages[last].EndMS = s.TimeMS
		default:
			merged.Outages = append(merged.Outages, gap{startMS, s.TimeMS})
		}
	}
	merged.IsUnreachable = len(merged.Outages) > 0
	for index, target := range merged.listValues() {
		var sum, highest, totalMS float64
		for sampleIndex, s := range samples {
			if value := *s.listValues()[index]; value != nil {
				sum += *value * float64(durationsMS[sampleIndex])
				highest = max(highest, *value)
				totalMS += float64(durationsMS[sampleIndex])
			}
		}
		switch {
		case totalMS == 0:
		case target == &merged.MDSP99MS || target == &merged.DSP99MS:
			*target = &highest
		default:
			*target = new(sum / totalMS)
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
