// Package histogram counts latencies in buckets that can be merged across
// processes and machines without further loss of precision.
package histogram

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"time"
)

const (
	// Each power of two has 2^precisionBits buckets, so a quantile is at most 1.6% too high.
	precisionBits = 6
	// maxBucketCount covers every time.Duration.
	maxBucketCount = 64 << precisionBits
)

// Histogram counts durations with microsecond resolution. The zero value is
// empty. It is not safe for concurrent use.
type Histogram struct {
	Counts  []uint64
	Maximum time.Duration
}

func getBucketIndex(microseconds uint64) int {
	shift := max(0, bits.Len64(microseconds)-precisionBits-1)
	return shift<<precisionBits + int(microseconds>>shift)
}

// getBucketLimit returns the lowest duration above the bucket.
func getBucketLimit(index int) time.Duration {
	shift := max(0, index>>precisionBits-1)
	return time.Duration(index-shift<<precisionBits+1) << shift * time.Microsecond
}

func (h *Histogram) addCount(index int, count uint64) {
	if index >= len(h.Counts) {
		h.Counts = append(h.Counts, make([]uint64, index+1-len(h.Counts))...)
	}
	h.Counts[index] += count
}

// Record adds one duration. A negative duration counts as zero.
func (h *Histogram) Record(duration time.Duration) {
	h.addCount(getBucketIndex(uint64(max(0, duration.Microseconds()))), 1)
	h.Maximum = max(h.Maximum, duration)
}

// Merge adds all durations of other.
func (h *Histogram) Merge(other Histogram) {
	for index, count := range other.Counts {
		h.addCount(index, count)
	}
	h.Maximum = max(h.Maximum, other.Maximum)
}

// GetCount returns the number of recorded durations.
func (h Histogram) GetCount() (total uint64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// GetQuantile returns an upper bound of the given quantile, or 0 if h is empty.
func (h Histogram) GetQuantile(fraction float64) time.Duration {
	rank, total := uint64(math.Ceil(fraction*float64(h.GetCount()))), uint64(0)
	for index, count := range h.Counts {
		if total += count; total >= rank {
			return min(getBucketLimit(index), h.Maximum)
		}
	}
	return 0
}

// MarshalText returns base64 of varints: the maximum, then an index and a count
// for each bucket that is not empty.
func (h Histogram) MarshalText() ([]byte, error) {
	data := binary.AppendUvarint(nil, uint64(h.Maximum))
	for index, count := range h.Counts {
		if count > 0 {
			data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(index)), count)
		}
	}
	return base64.RawURLEncoding.AppendEncode(nil, data), nil
}

// UnmarshalText is the inverse of MarshalText.
func (h *Histogram) UnmarshalText(text []byte) error {
	data, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("decode histogram: %w", err)
	}
	var values []uint64
	for len(data) > 0 {
		value, length := binary.Uvarint(data)
		if length <= 0 {
			return fmt.Errorf("histogram value %d is not a varint", len(values))
		}
		values, data = append(values, value), data[length:]
	}
	if len(values)%2 == 0 {
		return fmt.Errorf("histogram has %d values, expected an odd number", len(values))
	}
	*h = Histogram{Maximum: time.Duration(values[0])}
	for pairs := values[1:]; len(pairs) > 0; pairs = pairs[2:] {
		if pairs[0] >= maxBucketCount {
			return fmt.Errorf("histogram bucket index %d, expected below %d", pairs[0], maxBucketCount)
		}
		h.addCount(int(pairs[0]), pairs[1])
	}
	return nil
}

// Timeline holds one Histogram for each second of a run.
type Timeline []Histogram

func (t *Timeline) getSecond(index int) *Histogram {
	for len(*t) <= index {
		*t = append(*t, Histogram{})
	}
	return &(*t)[index]
}

// Record adds a duration to the second that contains elapsed.
func (t *Timeline) Record(elapsed, duration time.Duration) {
	t.getSecond(int(max(0, elapsed) / time.Second)).Record(duration)
}

// Merge adds each second of other to the same second of t.
func (t *Timeline) Merge(other Timeline) {
	for index, second := range other {
		t.getSecond(index).Merge(second)
	}
}

// Sum merges the seconds whose index is in [from, to).
func (t Timeline) Sum(from, to int) (sum Histogram) {
	for index := from; index < min(to, len(t)); index++ {
		sum.Merge(t[index])
	}
	return sum
}

// ToMilliseconds returns duration in milliseconds, with microsecond resolution.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
