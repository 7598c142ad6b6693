package objectstore

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

// transferFactor is how much longer than a small write and its sync those of
// operationBytes may take. A disk below about 3 MiB/s is slow even if its syncs are fast.
const transferFactor = 8

const (
	// A batch is hung after hungBatchDuration plus a second for each operationBytes, however many reads complete meanwhile.
	hungBatchDuration = 10 * time.Second
	// The intervals between two measurements without reads, after a fast and after a slow result.
	isolationInterval     = 10 * time.Second
	slowIsolationInterval = 500 * time.Millisecond
)

// batch is the work of the log's writer between two looks at its queue.
//
// The duration of a batch grows with the load: 32 MiB take 640 ms on a healthy disk of
// 50 MiB/s. The sync latency, by which the metadata server judges the disk, must not.
// It is the duration of two operations, a write and a sync, that have the disk to themselves.
type batch struct {
	startTime time.Time
	byteCount int
	// initialOperationCount is diskMeter.countOperations at startTime.
	initialOperationCount int
	initialReadCount      int64
}

func startBatch(meter *diskMeter, byteCount int) batch {
	return batch{startTime: time.Now(), byteCount: byteCount, initialOperationCount: meter.countOperations(), initialReadCount: meter.readCount.Load()}
}

func (b batch) isLarge() bool { return b.byteCount > maxPacedBlockCount*blockSize }

// estimateLatency divides the age of the batch among the operations that shared the disk.
func (b batch) estimateLatency(meter *diskMeter, writeCount int) time.Duration {
	operationCount := writeCount + 1 + meter.countOperations() - b.initialOperationCount
	return 2 * time.Since(b.startTime) / time.Duration(operationCount)
}

// needsIsolation reports whether reads may hide a slow disk. estimateLatency assumes that they
// delayed the batch, but a disk that serves requests in parallel can be slow for each.
func (b batch) needsIsolation(meter *diskMeter, isolatedLatency time.Duration, isolationTime time.Time) bool {
	interval := isolationInterval
	if isolatedLatency > control.SlowSyncLatency {
		interval = slowIsolationInterval
	}
	return meter.readCount.Load() > b.initialReadCount && time.Since(b.startTime) > control.SlowSyncLatency && time.Since(isolationTime) > interval
}

// measureIsolatedLatency times a small write while no read competes with it. It releases l.mutex meanwhile.
func (l *writeLog) measureIsolatedLatency() {
	meter := l.writer.files.meter
	l.currentBatch = startBatch(meter, blockSize)
	var latency time.Duration
	l.runUnlocked(func() (err error) {
		meter.runWithoutReads(func() {
			measured := startBatch(meter, blockSize)
			err = l.writer.syncUnusedBlock()
			latency = measured.estimateLatency(meter, 1)
		})
		return err
	})
	l.currentBatch, l.isolatedLatency, l.isolationTime = batch{}, latency, time.Now()
}

// finishBatch measures the sync latency after the current batch. If that was large and took
// long, only a small write tells a failing disk from one of low bandwidth. finishBatch
// releases l.mutex during that write.
func (l *writeLog) finishBatch(isSynced bool) {
	finished := l.currentBatch
	defer func() { l.currentBatch = batch{} }()
	if isSynced {
		l.isolatedLatency = min(l.isolatedLatency, time.Since(finished.startTime))
	}
	meter := l.writer.files.meter
	estimate := finished.estimateLatency(meter, max(1, finished.byteCount/operationBytes))
	if !finished.isLarge() || max(estimate, l.syncLatency) <= control.SlowSyncLatency {
		l.syncLatency = estimate
		return
	}
	if !isSynced {
		l.runUnlocked(l.writer.sync)
	}
	l.currentBatch = startBatch(meter, blockSize)
	l.runUnlocked(l.writer.syncUnusedBlock)
	l.syncLatency = max(l.currentBatch.estimateLatency(meter, 1), estimate/transferFactor)
}

// runUnlocked runs operation without l.mutex, unless the store has stopped. An error stops it.
func (l *writeLog) runUnlocked(operation func() error) {
	l.mutex.Unlock()
	defer l.mutex.Lock()
	if l.lifetime.Err() != nil {
		return
	}
	if err := operation(); err != nil {
		l.stop(err)
	}
}

// syncUnusedBlock writes and syncs a block of zeros after the end of the log.
// Recovery takes it for unused space, and the next frame overwrites it.
func (w *segmentWriter) syncUnusedBlock() error {
	zeros := logBuffer{data: getFrameBuffer(), length: blockSize, start: w.end}
	defer frameBufferPool.Put(zeros.data)
	clear(zeros.data[:blockSize])
	if err := w.writeBuffer(&zeros); err != nil {
		return err
	}
	return w.sync()
}

// getSyncLatency returns the latest measurement, or more if the current batch is late.
func (l *writeLog) getSyncLatency() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := l.currentBatch
	if age := time.Since(current.startTime); !current.startTime.IsZero() && age > hungBatchDuration+time.Duration(current.byteCount/operationBytes)*time.Second {
		return age
	}
	return max(l.computeSyncLatency(), l.isolatedLatency)
}

// computeSyncLatency returns the estimate from the batches alone. It needs l.mutex.
func (l *writeLog) computeSyncLatency() time.Duration {
	current := l.currentBatch
	isInTime := current.isLarge() && time.Since(current.startTime) < 2*l.queue.drainDuration
	if current.startTime.IsZero() || isInTime {
		return l.syncLatency
	}
	return max(l.syncLatency, current.estimateLatency(l.writer.files.meter, 1))
}
