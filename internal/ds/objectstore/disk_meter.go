package objectstore

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	// operationBytes is the transfer that counts as one disk operation.
	operationBytes = 1 << 20
	// A read that is faster than minDiskReadDuration came from the page cache, or found no queue.
	minDiskReadDuration = 2 * time.Millisecond
	maxHoldDuration     = time.Second
)

// diskMeter is a file system that counts the work which competes with the log for
// the disk: reads and appends. The log itself uses WriteAt, which is not counted.
type diskMeter struct {
	vfs.FS
	workBytes atomic.Int64
	// readCount counts the finished reads that went to the disk, and activeReadCount all unfinished ones.
	readCount, activeReadCount atomic.Int64
	// hold is not nil while new reads must wait for its end.
	hold atomic.Pointer[context.Context]
	ages readAges
}

// runWithoutReads calls run once no read is active, unless that takes maxHoldDuration. New reads wait meanwhile, for at most that long.
func (m *diskMeter) runWithoutReads(run func()) {
	ctx, cancel := context.WithTimeout(context.Background(), maxHoldDuration)
	defer cancel()
	m.hold.Store(&ctx)
	defer m.hold.Store(nil)
	for m.activeReadCount.Load() > 0 {
		if !contexttime.Sleep(ctx, time.Millisecond) {
			return
		}
	}
	run()
}

// countOperations returns the number of operations so far.
func (m *diskMeter) countOperations() int { return int(m.workBytes.Load() / operationBytes) }

func (m *diskMeter) Unwrap() vfs.FS { return m.FS }

func (m *diskMeter) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return m.wrapFile(m.FS.Open(name, options...))
}

func (m *diskMeter) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.wrapFile(m.FS.Create(name, category))
}

func (m *diskMeter) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return meteredFile{File: file, meter: m}, nil
}

type meteredFile struct {
	vfs.File
	meter *diskMeter
}

func (f meteredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if hold := f.meter.hold.Load(); hold != nil {
		<-(*hold).Done()
	}
	f.meter.activeReadCount.Add(1)
	defer f.meter.activeReadCount.Add(-1)
	defer f.meter.ages.beginRead().Add(-1)
	startTime := time.Now()
	count, err := f.File.ReadAt(buffer, offset)
	if time.Since(startTime) >= minDiskReadDuration {
		f.meter.readCount.Add(1)
		f.meter.workBytes.Add(int64(max(count, operationBytes)))
	}
	return count, err
}

func (f meteredFile) Write(data []byte) (int, error) {
	f.meter.workBytes.Add(int64(len(data)))
	return f.File.Write(data)
}
