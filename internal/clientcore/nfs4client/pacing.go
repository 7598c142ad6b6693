package nfs4client

import (
	"slices"
	"time"
)

const (
	// The server is congested while the mean latency of a batch is at least congestedLatency.
	congestedLatency = 8 * time.Millisecond
	// maxLatencySample keeps one outage from counting as a long congestion.
	maxLatencySample = 50 * time.Millisecond
	// latencyWeight is the number of samples that the mean mostly depends on.
	latencyWeight = 8
	// A queue of longQueueLength tasks fills a packet, and is never delayed for more.
	longQueueLength = 8
	// A task recurs if it was in minRecurrenceCount of the previous historyLength batches.
	historyLength, minRecurrenceCount = 4, 2
	// holdPercent limits the wait for recurring tasks, as a share of the mean latency.
	holdPercent = 60
)

// pacing decides when the next batch leaves. It delays nothing unless the server is
// congested. Then fewer packets make every client faster, so one batch is in flight.
//
// That alone would halve the rate of a file that is synced in a loop: its next commit
// is due one data server write after the reply, just after the next batch has left.
// That batch therefore waits for the recurring tasks of the last one. See journal/scale-run.md.
type pacing struct {
	latency time.Duration
	// history has the tasks of the latest batches, if the server was congested.
	history [historyLength][]Task
	// recurring has the recurring tasks of the latest batch.
	recurring []Task
}

func (p *pacing) recordReply(tasks []Task, latency time.Duration) {
	p.latency += (min(latency, maxLatencySample) - p.latency) / latencyWeight
	if p.latency < congestedLatency {
		p.history, p.recurring = [historyLength][]Task{}, nil
		return
	}
	p.recurring = slices.DeleteFunc(slices.Clone(tasks), func(task Task) bool {
		count := 0
		for _, earlier := range p.history {
			if slices.Contains(earlier, task) {
				count++
			}
		}
		return count < minRecurrenceCount
	})
	copy(p.history[1:], p.history[:])
	p.history[0] = slices.Clone(tasks)
}

// getWindow returns the number of batches that may be in flight.
func (p *pacing) getWindow(queue []Task) int {
	if p.latency >= congestedLatency && len(queue) < longQueueLength {
		return 1
	}
	return maxBatchesInFlight
}

// getHoldTimeout returns how long queue may wait for more tasks, or 0 if none are expected.
func (p *pacing) getHoldTimeout(queue []Task) time.Duration {
	isMissing := func(task Task) bool { return !slices.Contains(queue, task) }
	if len(queue) == 0 || len(queue) >= longQueueLength || !slices.ContainsFunc(p.recurring, isMissing) {
		return 0
	}
	return p.latency * holdPercent / 100
}
