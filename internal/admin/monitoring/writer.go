package monitoring

import (
	"maps"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/latency"
)

// Writer emits the metrics of one scrape. It prefixes each name with "mirrorfs_".
type Writer struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

// WithLabel returns a Writer that adds a label to every metric.
func (w Writer) WithLabel(name, value string) Writer {
	labels := prometheus.Labels{name: strings.ToValidUTF8(value, "\uFFFD")}
	maps.Copy(labels, w.labels)
	return Writer{output: w.output, labels: labels}
}

func (w Writer) describeMetric(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("mirrorfs_"+name, help, nil, w.labels)
}

// WriteGauge emits a value that can decrease.
func (w Writer) WriteGauge(name, help string, value float64) {
	w.output <- prometheus.MustNewConstMetric(w.describeMetric(name, help), prometheus.GaugeValue, value)
}

// WriteFlag emits a gauge that is 1 or 0.
func (w Writer) WriteFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.WriteGauge(name, help, value)
}

// WriteCounter emits a value that decreases only by a reset to zero.
func (w Writer) WriteCounter(name, help string, value uint64) {
	w.output <- prometheus.MustNewConstMetric(w.describeMetric(name, help), prometheus.CounterValue, float64(value))
}

// WriteHistogram emits durations in seconds.
func (w Writer) WriteHistogram(name, help string, snapshot latency.Snapshot) {
	countByBound := make(map[float64]uint64, latency.BucketCount)
	var cumulativeCount uint64
	for index, count := range snapshot.Counts[:latency.BucketCount-1] {
		cumulativeCount += count
		countByBound[latency.GetUpperBound(index).Seconds()] = cumulativeCount
	}
	w.output <- prometheus.MustNewConstHistogram(w.describeMetric(name, help), snapshot.Counts.GetTotal(), snapshot.SumSeconds, countByBound)
}
