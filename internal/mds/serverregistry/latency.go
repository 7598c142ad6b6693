package serverregistry

import (
	"slices"
	"time"
)

func computeMedian(latencies []time.Duration) time.Duration {
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)/2]
}

// computeReferenceLatency returns the median sync latency of views, or of their
// failure domains if that is lower. One host can have most disks, and they can fail together.
func computeReferenceLatency(views []*View) time.Duration {
	var latencies, domainMedians []time.Duration
	latenciesByDomain := map[string][]time.Duration{}
	for _, view := range views {
		latencies = append(latencies, view.Health.SyncLatency)
		latenciesByDomain[view.FailureDomain] = append(latenciesByDomain[view.FailureDomain], view.Health.SyncLatency)
	}
	for _, domainLatencies := range latenciesByDomain {
		domainMedians = append(domainMedians, computeMedian(domainLatencies))
	}
	return min(computeMedian(latencies), computeMedian(domainMedians))
}

// IsHung reports whether the server stays up with a hung disk, because most others are as slow.
func (v *View) IsHung() bool { return v.connection != nil && v.Health.SyncLatency > hungLatency }
