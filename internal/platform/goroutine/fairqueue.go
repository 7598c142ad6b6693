package goroutine

import (
	"runtime"
	"sync"
)

// FairQueue gives each task a goroutine, and shares the processors equally among the keys of the
// tasks. Its zero value is ready for use. Several FairQueues are as fair as one.
//
// The Go scheduler shares them among goroutines, so a key with 100 tasks would delay a key with
// one by all 100. Here each key has one runnable goroutine that has not begun its task. The next
// one starts at the end of the scheduler's run queue, which thus serves the keys in round-robin
// order. An idle processor takes it at once, and a task that blocks delays no other.
type FairQueue[K comparable] struct {
	mutex sync.Mutex
	// tasksByKey holds the tasks that have not begun. No value is empty.
	tasksByKey map[K][]func()
	running    sync.WaitGroup
}

// StartTask runs task in the background. The tasks of one key begin in FIFO order.
func (q *FairQueue[K]) StartTask(key K, task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.tasksByKey == nil {
		q.tasksByKey = make(map[K][]func())
	}
	q.running.Add(1)
	q.tasksByKey[key] = append(q.tasksByKey[key], task)
	if len(q.tasksByKey[key]) == 1 {
		go q.runOldestTask(key)
	}
}

// WaitForTasks returns when all tasks have ended. No StartTask may be concurrent with it.
func (q *FairQueue[K]) WaitForTasks() { q.running.Wait() }

func (q *FairQueue[K]) runOldestTask(key K) {
	defer q.running.Done()
	GrowStack()
	task, hasSuccessor := q.takeOldestTask(key)
	if hasSuccessor {
		go func() {
			runtime.Gosched()
			q.runOldestTask(key)
		}()
	}
	task()
}

func (q *FairQueue[K]) takeOldestTask(key K) (task func(), hasSuccessor bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	tasks := q.tasksByKey[key]
	if len(tasks) == 1 {
		delete(q.tasksByKey, key)
	} else {
		q.tasksByKey[key] = tasks[1:]
	}
	return tasks[0], len(tasks) > 1
}
