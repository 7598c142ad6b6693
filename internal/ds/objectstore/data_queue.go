package objectstore

import (
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/memorybudget"
)

const (
	// queueDuration is the time in which the disk should write all queued data.
	queueDuration = 150 * time.Millisecond
	// minQueueBytes keeps a disk with costly syncs from spending all its time on them.
	minQueueBytes = 4 << 20
	maxQueueBytes = 32 << 20
	// maxSmallWriteBytes holds the blocks of an unaligned write of 64 KiB.
	maxSmallWriteBytes = 64<<10 + blockSize
	// minLargeShareBytes admits one write of a stream at a time.
	minLargeShareBytes = maxRecordBlocks * blockSize
)

// dataQueue limits the data between appends and the disk.
//
// The log is durable in order, so a fence or an admission waits for all data that
// was appended before it. Data therefore waits here, before it takes a lock or a
// position in the log, and records without data pass it.
//
// For the same reason, a writer that syncs each small write would get one write into each
// batch of 150 ms. Small and large writes therefore wait separately, and the share of the
// large ones shrinks while small ones arrive; see adaptShares.
type dataQueue struct {
	smallWrites, largeWrites *memorybudget.Budget
	// recentSmallBytes counts the small writes since the last batch.
	recentSmallBytes atomic.Int64

	// writeLog.mutex guards the other fields. limitBytes is the limit of smallWrites, and
	// the maximum of largeShareBytes, which is the limit of largeWrites.
	limitBytes, largeShareBytes int
	// drainDuration is the expected time to write limitBytes. It exceeds queueDuration
	// on a disk that needs longer for minQueueBytes.
	drainDuration time.Duration
}

func newDataQueue() dataQueue {
	return dataQueue{
		smallWrites:     memorybudget.New(minQueueBytes),
		largeWrites:     memorybudget.New(minQueueBytes),
		limitBytes:      minQueueBytes,
		largeShareBytes: minQueueBytes,
		drainDuration:   queueDuration,
	}
}

func isSmallWrite(byteCount int) bool { return byteCount <= maxSmallWriteBytes }

// getBudget returns the budget that admits a write of byteCount bytes.
func (q *dataQueue) getBudget(byteCount int) *memorybudget.Budget {
	if isSmallWrite(byteCount) {
		return q.smallWrites
	}
	return q.largeWrites
}

func (q *dataQueue) getUsedBytes() int {
	return q.smallWrites.GetUsedBytes() + q.largeWrites.GetUsedBytes()
}

// chargeBuffer counts buffer until releaseBuffers.
func (q *dataQueue) chargeBuffer(buffer *logBuffer) {
	q.smallWrites.Charge(buffer.length - buffer.largeWriteBytes)
	q.largeWrites.Charge(buffer.largeWriteBytes)
}

// releaseBuffers follows a batch that wrote buffers in duration.
func (q *dataQueue) releaseBuffers(buffers []*logBuffer, duration, syncLatency time.Duration) {
	var totalBytes, largeWriteBytes int
	for _, buffer := range buffers {
		totalBytes += buffer.length
		largeWriteBytes += buffer.largeWriteBytes
	}
	q.adaptLimit(totalBytes, duration)
	q.adaptShares(syncLatency)
	q.smallWrites.Release(totalBytes - largeWriteBytes)
	q.largeWrites.Release(largeWriteBytes)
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
	q.smallWrites.SetLimit(q.limitBytes)
}

// adaptShares sets the limit of large writes after a batch.
//
// Beside small writes, that is as many bytes as those have taken, so neither kind starves. It is
// at least the data of two sync latencies, so that syncs do not take most of the disk's time.
//
// Otherwise the limit grows by a quarter with each batch. A small write after a pause thus waits
// for about a quarter of that pause, and occasional ones cost the streams little.
func (q *dataQueue) adaptShares(syncLatency time.Duration) {
	shareBytes := q.largeShareBytes + q.largeShareBytes/4
	if smallBytes := int(q.recentSmallBytes.Swap(0)); smallBytes > 0 {
		efficientBytes := int(float64(q.limitBytes) * 2 * syncLatency.Seconds() / q.drainDuration.Seconds())
		shareBytes = min(max(smallBytes, efficientBytes, minLargeShareBytes), q.limitBytes/2)
	}
	q.largeShareBytes = min(shareBytes, q.limitBytes)
	q.largeWrites.SetLimit(q.largeShareBytes)
}

// admitData waits until the caller may append byteCount bytes of data. The caller
// holds no object lock, and calls finishData after the append unless this fails.
func (s *Store) admitData(byteCount int) error {
	if err := s.log.queue.getBudget(byteCount).Wait(s.lifetime, byteCount); err != nil {
		return err
	}
	return s.limitBacklog()
}

// finishData ends an admission. The log accounts for the appended bytes until they are written.
func (s *Store) finishData(byteCount int) {
	if isSmallWrite(byteCount) {
		s.log.queue.recentSmallBytes.Add(int64(byteCount))
	}
	s.log.queue.getBudget(byteCount).Release(byteCount)
}
