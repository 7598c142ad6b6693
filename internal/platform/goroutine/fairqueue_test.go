package goroutine

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBacklogOfOneKeyDoesNotDelayAnother(t *testing.T) {
	const backlogCount, serialCount = 20_000, 500
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var queue FairQueue[string]
	// Each task of the busy key starts another, so its backlog is constant.
	var busyCount atomic.Int64
	var isStopped atomic.Bool
	var busyTasks sync.WaitGroup
	var runBusyTask func()
	runBusyTask = func() {
		busyCount.Add(1)
		if isStopped.Load() {
			busyTasks.Done()
		} else {
			queue.StartTask("busy", runBusyTask)
		}
	}
	busyTasks.Add(backlogCount)
	for range backlogCount {
		queue.StartTask("busy", runBusyTask)
	}

	delayedCount := 0
	ended := make(chan int64)
	for range serialCount {
		startCount := busyCount.Load()
		queue.StartTask("serial", func() { ended <- busyCount.Load() })
		// The newest goroutine runs first, so this one takes that advantage from the serial task.
		go func() {}()
		if <-ended-startCount > 10 {
			delayedCount++
		}
	}
	isStopped.Store(true)
	busyTasks.Wait()
	require.Less(t, delayedCount, serialCount/10, "serial tasks that waited for more than 10 busy tasks")
}

func TestBlockedTasksDoNotDelayLaterOnes(t *testing.T) {
	const taskCount = 1000
	var queue FairQueue[int]
	var begun sync.WaitGroup
	var endedCount atomic.Int32
	begun.Add(taskCount)
	for range taskCount {
		queue.StartTask(0, func() {
			begun.Done()
			begun.Wait()
			endedCount.Add(1)
		})
	}
	queue.WaitForTasks()
	require.EqualValues(t, taskCount, endedCount.Load())
}
