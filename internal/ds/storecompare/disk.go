package main

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The slow disk serves one request at a time, in order of arrival.
const (
	slowBytesPerSecond = 150 << 20
	slowRequestTime    = time.Second / 2000
	slowSeekTime       = 4 * time.Millisecond
	// readaheadBytes is the smallest unit in which a cold read fills the page cache.
	readaheadBytes = 128 << 10
)

// meteredDisk counts written bytes and syncs, and can delay them like a slow
// disk. It takes each file as contiguous. Creates, removals and size changes
// are free, which favors a design with many files.
type meteredDisk struct {
	vfs.FS
	writtenBytes, syncCount atomic.Int64
	// Buffered reads count as page cache hits unless isCold is set.
	isSlow, isCold atomic.Bool

	mutex      sync.Mutex
	busyUntil  time.Time
	headPath   string
	headOffset int64
	// cachedUnits holds what cold reads have fetched.
	cachedUnits sync.Map
}

type cacheUnit struct {
	path  string
	index int64
}

func getTransferTime(length int64) time.Duration {
	return time.Duration(length) * time.Second / slowBytesPerSecond
}

// waitForRequest delays a transfer, or a cache flush if length is zero.
func (d *meteredDisk) waitForRequest(path string, offset, length int64) {
	if !d.isSlow.Load() {
		return
	}
	d.mutex.Lock()
	cost := max(slowRequestTime, getTransferTime(length))
	if length > 0 {
		if path == d.headPath && offset >= d.headOffset {
			cost += min(slowSeekTime, getTransferTime(offset-d.headOffset))
		} else {
			cost += slowSeekTime
		}
		d.headPath, d.headOffset = path, offset+length
	}
	if now := time.Now(); d.busyUntil.Before(now) {
		d.busyUntil = now
	}
	d.busyUntil = d.busyUntil.Add(cost)
	end := d.busyUntil
	d.mutex.Unlock()
	time.Sleep(time.Until(end))
}

func (d *meteredDisk) wrapFile(file vfs.File, err error, path string, isDirect bool) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &meteredFile{File: file, disk: d, path: path, isDirect: isDirect}, nil
}

func (d *meteredDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(path, category)
	return d.wrapFile(file, err, path, false)
}

func (d *meteredDisk) OpenDir(path string) (vfs.File, error) {
	file, err := d.FS.OpenDir(path)
	return d.wrapFile(file, err, path, false)
}

// Open relies on both engines passing an option only for O_DIRECT.
func (d *meteredDisk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	return d.wrapFile(file, err, path, len(options) > 0 && options[0] != vfs.RandomReadsOption && options[0] != vfs.SequentialReadsOption)
}

func (d *meteredDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category, options...)
	return d.wrapFile(file, err, path, true)
}

type meteredFile struct {
	vfs.File
	disk     *meteredDisk
	path     string
	isDirect bool
	// bufferedBytes reach the disk at the next sync.
	bufferedBytes atomic.Int64
}

func (f *meteredFile) Write(data []byte) (int, error) {
	f.disk.writtenBytes.Add(int64(len(data)))
	f.bufferedBytes.Add(int64(len(data)))
	return f.File.Write(data)
}

func (f *meteredFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.writtenBytes.Add(int64(len(data)))
	f.disk.waitForRequest(f.path, offset, int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *meteredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.isDirect {
		f.disk.waitForRequest(f.path, offset, int64(len(buffer)))
	} else if f.disk.isCold.Load() {
		var start, length int64
		for index := offset / readaheadBytes; index*readaheadBytes < offset+int64(len(buffer)); index++ {
			if _, isCached := f.disk.cachedUnits.LoadOrStore(cacheUnit{f.path, index}, true); !isCached {
				start, length = index*readaheadBytes-length, length+readaheadBytes
			}
		}
		if length > 0 {
			f.disk.waitForRequest(f.path, start, length)
		}
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *meteredFile) recordSync() {
	f.disk.syncCount.Add(1)
	f.disk.waitForRequest(f.path, 0, f.bufferedBytes.Swap(0))
}

func (f *meteredFile) Sync() error {
	f.recordSync()
	return f.File.Sync()
}

func (f *meteredFile) SyncData() error {
	f.recordSync()
	return f.File.SyncData()
}
