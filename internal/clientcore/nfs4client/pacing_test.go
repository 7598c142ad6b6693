package nfs4client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type numberedTask int

func (numberedTask) AppendOperations(*Compound) {}
func (numberedTask) ApplyResults(Results) bool  { return true }

func makeTasks(numbers ...int) (tasks []Task) {
	for _, number := range numbers {
		tasks = append(tasks, numberedTask(number))
	}
	return tasks
}

func recordReplies(p *pacing, latency time.Duration, tasks []Task) {
	for range 8 * latencyWeight {
		p.recordReply(tasks, latency)
	}
}

func TestFastServerIsNotPaced(t *testing.T) {
	var p pacing
	recordReplies(&p, time.Millisecond, makeTasks(1))
	p.recordReply(makeTasks(1), time.Minute) // One outage is no congestion.
	require.Equal(t, maxBatchesInFlight, p.getWindow(makeTasks(2)))
	require.Zero(t, p.getHoldTimeout(makeTasks(2)))
}

func TestCongestedServerGetsOneBatchUnlessTheQueueIsLong(t *testing.T) {
	var p pacing
	recordReplies(&p, 3*congestedLatency, makeTasks(1))
	require.Equal(t, 1, p.getWindow(makeTasks(2)))
	longQueue := makeTasks(make([]int, longQueueLength)...)
	require.Equal(t, maxBatchesInFlight, p.getWindow(longQueue))
	require.Zero(t, p.getHoldTimeout(longQueue))

	recordReplies(&p, time.Millisecond, makeTasks(1))
	require.Equal(t, maxBatchesInFlight, p.getWindow(makeTasks(2)))
}

func TestBatchWaitsOnlyForRecurringTasks(t *testing.T) {
	const latency = 3 * congestedLatency
	var p pacing
	recordReplies(&p, latency, makeTasks(1))
	p.recordReply(makeTasks(2), latency)
	require.Zero(t, p.getHoldTimeout(makeTasks(4)), "task 2 is new")
	p.recordReply(makeTasks(1, 2), latency)
	require.InEpsilon(t, latency*holdPercent/100, p.getHoldTimeout(makeTasks(4)), 0.01)
	require.Zero(t, p.getHoldTimeout(makeTasks(4, 1)), "task 1 is back, and task 2 has recurred only once")
	require.Zero(t, p.getHoldTimeout(nil), "an empty queue ends the worker")
}
