package objectstore

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
)

// The log of a hybrid store measures only the fast device. The other may get no write for long, while
// reads wait for it under the locks of their objects, so the store measures it with a file of its own.

const (
	latencyProbeName     = "latency-probe"
	latencyProbeInterval = time.Second
)

// latencyProbe holds the sync latency of the device with the extent segments. See batch.
type latencyProbe struct {
	mutex sync.Mutex
	// current is the measurement in progress, or zero.
	current batch
	latency time.Duration
	// isolatedLatency is that of the latest measurement without reads, which ended at isolationTime.
	isolatedLatency time.Duration
	isolationTime   time.Time
}

// getLatency returns the latest measurement, or more if the current one is late.
func (p *latencyProbe) getLatency(meter *diskMeter) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	latency := max(p.latency, p.isolatedLatency)
	if p.current.startTime.IsZero() {
		return latency
	}
	if age := time.Since(p.current.startTime); age > hungBatchDuration {
		return age
	}
	return max(latency, p.current.estimateLatency(meter, 1))
}

// measureSync times one write and its sync.
func (p *latencyProbe) measureSync(meter *diskMeter, syncBlock func() error, isIsolated bool) (needsIsolation bool, _ error) {
	measured := startBatch(meter, blockSize)
	p.mutex.Lock()
	p.current = measured
	p.mutex.Unlock()
	err := syncBlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current, p.latency = batch{}, measured.estimateLatency(meter, 1)
	if isIsolated {
		p.isolatedLatency, p.isolationTime = p.latency, time.Now()
		return false, err
	}
	p.isolatedLatency = min(p.isolatedLatency, time.Since(measured.startTime))
	return measured.needsIsolation(meter, p.isolatedLatency, p.isolationTime), err
}

// runLatencyProbes measures the device of a hybrid store's extents until ctx ends, or until that device fails.
func (s *Store) runLatencyProbes(ctx context.Context) error {
	for s.isHybrid() && contexttime.Sleep(ctx, latencyProbeInterval) {
		// The disk is not measured while there is no room or no descriptor for the file.
		if err := s.probeLatency(); err != nil && !diskerror.IsFull(err) && !diskerror.IsOutOfDescriptors(err) {
			return err
		}
	}
	return nil
}

// probeLatency excludes the batches of extents, whose duration grows with the load.
func (s *Store) probeLatency() error {
	s.extents.writeMutex.Lock()
	defer s.extents.writeMutex.Unlock()
	meter := s.files.meter
	needsIsolation, err := s.latencyProbe.measureSync(meter, s.syncProbeFile, false)
	if needsIsolation && err == nil {
		meter.runWithoutReads(func() { _, err = s.latencyProbe.measureSync(meter, s.syncProbeFile, true) })
	}
	return err
}

func (s *Store) syncProbeFile() error {
	file, err := s.config.FileSystem.OpenReadWrite(s.getPath(latencyProbeName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(make([]byte, blockSize), 0); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}
