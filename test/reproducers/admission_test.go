package reproducers

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

const (
	admissionPollInterval = 50 * time.Millisecond
	// idleSampleCount and stealSampleCount are the windows of the two measurements, in units of admissionPollInterval.
	idleSampleCount  = 20
	stealSampleCount = 400
	// minIdleShare is the share of idle time below which the machine counts as saturated.
	minIdleShare = 0.1
	// minCapacityShare bounds the duration of the suite on a machine that stays saturated.
	minCapacityShare = 0.4
)

// processorPool admits runs by their recorded costs and by the processor time that the machine has at present.
// The costs alone overload a virtual machine whose host takes some of that time, and the scripts' servers then time out.
type processorPool struct {
	capacityMillicores int64
	usedMillicores     atomic.Int64
	// samples holds the latest readings of /proc/stat, oldest first. Only acquireProcessors uses it and sampleTime.
	samples    []procfs.CPUStat
	sampleTime time.Time
}

// acquireProcessors waits until millicores are available, or until no run is left. Calls must not overlap.
func (p *processorPool) acquireProcessors(t *testing.T, millicores int64) {
	for ; ; time.Sleep(admissionPollInterval) {
		if time.Since(p.sampleTime) >= admissionPollInterval {
			p.recordSample(t)
		}
		limit := int64(getCapacityShare(p.samples) * float64(p.capacityMillicores))
		if used := p.usedMillicores.Load(); used == 0 || used+millicores <= limit {
			p.usedMillicores.Add(millicores)
			return
		}
	}
}

func (p *processorPool) releaseProcessors(millicores int64) { p.usedMillicores.Add(-millicores) }

func (p *processorPool) recordSample(t *testing.T) {
	fileSystem, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	statistics, err := fileSystem.Stat()
	require.NoError(t, err)
	p.samples, p.sampleTime = append(p.samples, statistics.CPUTotal), time.Now()
	p.samples = slices.Delete(p.samples, 0, max(0, len(p.samples)-stealSampleCount))
}

// getCapacityShare returns the share of the capacity that the runs may occupy.
func getCapacityShare(samples []procfs.CPUStat) float64 {
	busy, stolen, idle := sumProcessorTime(samples[max(0, len(samples)-idleSampleCount):])
	if idle < minIdleShare*(busy+stolen+idle) {
		return minCapacityShare
	}
	busy, stolen, _ = sumProcessorTime(samples)
	if stolen == 0 {
		return 1
	}
	return max(minCapacityShare, busy/(busy+stolen))
}

// sumProcessorTime returns the seconds of each state between the first and the last of samples.
func sumProcessorTime(samples []procfs.CPUStat) (busy, stolen, idle float64) {
	getBusy := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ }
	first, last := samples[0], samples[len(samples)-1]
	return getBusy(last) - getBusy(first), last.Steal - first.Steal, last.Idle + last.Iowait - first.Idle - first.Iowait
}

func TestCapacityFollowsAvailableProcessorTime(t *testing.T) {
	for _, test := range []struct {
		sample        procfs.CPUStat
		expectedShare float64
	}{
		{procfs.CPUStat{}, 1},
		{procfs.CPUStat{User: 80, Idle: 20}, 1},
		{procfs.CPUStat{User: 80, Iowait: 20}, 1},
		{procfs.CPUStat{User: 60, System: 35, Idle: 5}, minCapacityShare},
		{procfs.CPUStat{User: 60, Steal: 20, Idle: 20}, 0.75},
		{procfs.CPUStat{User: 10, Steal: 70, Idle: 20}, minCapacityShare},
	} {
		require.InDelta(t, test.expectedShare, getCapacityShare([]procfs.CPUStat{{}, test.sample}), 1e-9, "%+v", test.sample)
	}
}
