package objectstore

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/memorybudget"
)

const (
	// queueDuration is the time in which the disk should write all queued data.
	queueDuration = 150 * time.Millisecond
	// minQueueBytes keeps a disk with costly syncs from spending all its time on them.
	minQueueBytes = 4 << 20
	maxQueueBytes = 32 << 20
)

// dataQueue limits the data between appends and the disk.
//
// The log is durable in order, so a fence or an admission waits for all data that
// was appended before it. Data therefore waits here, before it takes a lock or a
// position in the log, and records without data pass it.
type dataQueue struct {
	*memorybudget.Budget
	// writeLog.mutex guards the other fields.
	limitBytes int
	// drainDuration is the expected time to write limitBytes. It exceeds queueDuration
	// on a disk that needs longer for minQueueBytes.
	drainDuration time.Duration
}

func newDataQueue() dataQueue {
	return dataQueue{Budget: memorybudget.New(minQueueBytes), limitBytes: minQueueBytes, drainDuration: queueDuration}
}

// adaptLimit accounts for a batch of byteCount bytes that took duration.
func (q *dataQueue) adaptLimit(byteCount int, duration time.Duration) {
	// The duration of a small batch is that of its sync, and says nothing about bandwidth.
	if byteCount < q.limitBytes/4 {
		return
	}
	sustainableBytes := int(int64(byteCount) * int64(queueDuration) / int64(max(duration, 1)))
	q.limitBytes = max(minQueueBytes, min(sustainableBytes, q.limitBytes+byteCount, maxQueueBytes))
	q.drainDuration = max(queueDuration, duration/time.Duration(byteCount)*time.Duration(q.limitBytes))
	q.SetLimit(q.limitBytes)
}

// admitData waits until the caller may append byteCount bytes of data. The caller
// holds no object lock, and calls finishData after the append unless this fails.
func (s *Store) admitData(byteCount int) error {
	if err := s.log.queue.Wait(s.lifetime, byteCount); err != nil {
		return err
	}
	return s.limitBacklog()
}

// finishData ends an admission. The log accounts for the appended bytes until they are written.
func (s *Store) finishData(byteCount int) { s.log.queue.Release(byteCount) }
