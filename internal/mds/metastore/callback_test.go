package metastore

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCallbacksRunOnceWithTheResultOfTheirGroup(t *testing.T) {
	const callbackCount = 3*callbacksPerGoroutine + 1
	for _, expected := range []error{nil, ErrNotLeader} {
		queue := newCommitQueue(true, make(chan struct{}, 1), new(stageLatencies))
		queue.enqueueBatch(&preparedBatch{data: []byte("batch")})
		var pending sync.WaitGroup
		var isFinished atomic.Bool
		register := func() {
			pending.Add(1)
			queue.runAfterDurable(func(err error) {
				defer pending.Done()
				assert.True(t, isFinished.Load())
				assert.ErrorIs(t, err, expected)
			})
		}
		for range callbackCount {
			register()
		}
		sealed := queue.sealGroup(1)
		isFinished.Store(true)
		if expected == nil {
			queue.finishOldest()
		} else {
			queue.stop()
			register()
		}
		pending.Wait()
		require.False(t, sealed.callbacks.tryPush(func(error) {}))
	}
}
