package throttle

import "time"

const (
	// maxRate exceeds the speed of any disk, in bytes per second.
	maxRate = 64 << 30
	// latencyTolerance is the ratio to the baseline above which copies slow down.
	latencyTolerance = 1.25
	increaseFactor   = 1.1
	idleFactor       = 4
	decreaseFactor   = 0.7
	// headroomFactor limits the rate relative to the rate in use, so that a
	// copy that starts under client load starts slowly.
	headroomFactor = 2
	// usageDecay is the part of the rate in use that the next window remembers.
	// At a low rate, many windows pass between two chunks.
	usageDecay = 0.9
	// negligibleUsage is the fraction of the minimum rate below which copies cause no latency.
	negligibleUsage = 0.25
	// The weights of one window in the baseline, without copies and at the minimum rate.
	baselineWeight      = 1.0 / 8
	baselineDriftWeight = 1.0 / 64
)

// window is what a data server observed during one adjustmentInterval.
type window struct {
	finishedCount int64
	totalLatency  time.Duration
	// pendingCount is the number of client requests in progress at the end.
	pendingCount int64
	// copyRate is the throughput of throttled copies, in bytes per second.
	copyRate float64
}

// controller chooses the copy rate. It performs no I/O and reads no clock.
// The rate is always between minimumRate and maxRate, in bytes per second.
type controller struct {
	minimumRate float64
	rate        float64
	// recentUsage is the decaying maximum of window.copyRate.
	recentUsage float64
	// baseline is the mean client latency that copies did not cause, in
	// seconds. It is zero until the first client request.
	baseline float64
}

func newController(minimumRate float64) controller {
	return controller{minimumRate: minimumRate, rate: minimumRate}
}

func (c *controller) adjustRate(observed window) {
	c.recentUsage = max(observed.copyRate, c.recentUsage*usageDecay)
	rateInUse := min(c.rate, c.recentUsage)
	switch {
	case observed.finishedCount == 0 && observed.pendingCount <= 0:
		c.rate *= idleFactor
	case observed.finishedCount == 0:
		c.rate = rateInUse * decreaseFactor
	default:
		latency := observed.totalLatency.Seconds() / float64(observed.finishedCount)
		c.updateBaseline(latency, c.recentUsage > c.minimumRate*negligibleUsage)
		if latency > c.baseline*latencyTolerance {
			c.rate = rateInUse * decreaseFactor
		} else {
			c.rate = min(c.rate*increaseFactor, rateInUse*headroomFactor)
		}
	}
	c.rate = max(c.minimumRate, min(c.rate, maxRate))
}

// updateBaseline learns from windows without copies. At the minimum rate it
// learns slowly, because the client load may change during a long rebuild.
func (c *controller) updateBaseline(latency float64, isCopying bool) {
	switch {
	case c.baseline == 0:
		c.baseline = latency
		c.rate = c.minimumRate
	case !isCopying:
		c.baseline += (latency - c.baseline) * baselineWeight
	case c.rate == c.minimumRate:
		c.baseline += (latency - c.baseline) * baselineDriftWeight
	}
}
