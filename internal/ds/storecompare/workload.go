package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

const (
	blockSize          = 4096
	workerCount        = 64
	openFilesPerWorker = 8
	largeAppendBlocks  = 16
	sharedFileBlocks   = 256
	noSpaceTimeout     = 20 * time.Second
)

var (
	writeAccess = fencing.Access{Mode: fencing.Write, Epoch: 1}
	readAccess  = fencing.Access{Mode: fencing.Read, Epoch: 1}
	// randomPool is the source of incompressible content.
	randomPool = func() []byte {
		pool := make([]byte, 4<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(pool)
		return pool
	}()
)

// file is the model of an object: the version of each block.
type file struct {
	id                        object.ID
	versions                  []uint32
	appendBlocks, finalBlocks int
}

func (f *file) generateContent(firstBlock int, buffer []byte) {
	for i := range len(buffer) / blockSize {
		key := (uint64(f.id.File)<<40 | uint64(firstBlock+i)<<16 | uint64(f.versions[firstBlock+i])) * 0x9e3779b97f4a7c15
		copy(buffer[i*blockSize:][:blockSize], randomPool[(key>>32)%uint64(len(randomPool)-blockSize):])
		binary.LittleEndian.PutUint64(buffer[i*blockSize:], key)
	}
}

// workload is the nightly mix of docs/benchmark.md as one data server sees it.
// One file in eight has 64 KiB appends. Deletes choose random finished files,
// and keep the live data at targetBytes.
type workload struct {
	store       engine
	targetBytes int64
	workers     []*worker
	sharedFiles []*file

	lastFileID, liveBytes, writtenBytes, noSpaceCount atomic.Int64
}

type worker struct {
	*workload
	random           *rand.Rand
	popularity       *rand.Zipf
	open             [openFilesPerWorker]*file
	finished         []*file
	buffer, expected []byte
	latencies        []time.Duration
	// isUnstable omits the sync after each write, to fill the store quickly.
	isUnstable bool
}

func newWorkload(store engine, seed uint64, targetBytes int64) (*workload, error) {
	l := &workload{store: store, targetBytes: targetBytes}
	for i := range uint64(workerCount) {
		random := rand.New(rand.NewPCG(seed, i))
		w := &worker{
			workload: l, random: random, popularity: rand.NewZipf(random, 1.1, 1, openFilesPerWorker-1),
			buffer: make([]byte, 1<<20), expected: make([]byte, 1<<20),
		}
		for i := range w.open {
			w.open[i] = w.createFile()
		}
		l.workers = append(l.workers, w)
	}
	for _, w := range l.workers[:4] {
		shared := w.createFile()
		l.sharedFiles = append(l.sharedFiles, shared)
		if err := w.appendBlocks(shared, sharedFileBlocks); err != nil {
			return nil, err
		}
	}
	return l, nil
}

func (l *workload) runWorkers(run func(*worker) error) error {
	var group errgroup.Group
	for _, w := range l.workers {
		group.Go(func() error { return run(w) })
	}
	return group.Wait()
}

// createFile draws a size from a Pareto distribution, from 16 appends up to 1,024 small or 256 large ones.
func (w *worker) createFile() *file {
	f := &file{id: object.ID{File: object.FileID(w.lastFileID.Add(1))}, appendBlocks: 1}
	maxAppendCount := 1024.0
	if w.random.IntN(8) == 0 {
		f.appendBlocks, maxAppendCount = largeAppendBlocks, 256
	}
	f.finalBlocks = f.appendBlocks * int(min(maxAppendCount, 16/math.Pow(1-w.random.Float64(), 1/1.2)))
	return f
}

func (w *worker) appendBlocks(f *file, count int) error {
	f.versions = append(f.versions, make([]uint32, count)...)
	w.liveBytes.Add(int64(count) * blockSize)
	return w.writeBlocks(f, len(f.versions)-count, count)
}

// writeBlocks counts a write that is refused for lack of space, and retries it.
func (w *worker) writeBlocks(f *file, firstBlock, count int) error {
	data := w.buffer[:count*blockSize]
	f.generateContent(firstBlock, data)
	err := w.store.Write(f.id, writeAccess, uint64(firstBlock)*blockSize, data)
	if isNoSpace(err) {
		w.noSpaceCount.Add(1)
		for start := time.Now(); isNoSpace(err) && time.Since(start) < noSpaceTimeout; {
			time.Sleep(5 * time.Millisecond)
			err = w.store.Write(f.id, writeAccess, uint64(firstBlock)*blockSize, data)
		}
	}
	w.writtenBytes.Add(int64(len(data)))
	if err != nil || w.isUnstable {
		return err
	}
	return w.store.Sync()
}

func (w *worker) verifyBlocks(f *file, firstBlock, count int) error {
	actual, expected := w.buffer[:count*blockSize], w.expected[:count*blockSize]
	readCount, err := w.store.Read(f.id, readAccess, uint64(firstBlock)*blockSize, actual)
	if f.generateContent(firstBlock, expected); err == nil && !bytes.Equal(actual[:readCount], expected) {
		return fmt.Errorf("object %v: wrong content in %d blocks from block %d", f.id, count, firstBlock)
	}
	return err
}

func (w *worker) verifyFile(f *file) error {
	step := len(w.buffer) / blockSize
	for block := 0; block < len(f.versions); block += step {
		if err := w.verifyBlocks(f, block, min(step, len(f.versions)-block)); err != nil {
			return err
		}
	}
	return nil
}

// runOperation does one write, whose latency counts from start, and the reads and deletes that follow it.
func (w *worker) runOperation(start time.Time) (err error) {
	index := w.popularity.Uint64()
	switch f, choice := w.open[index], w.random.IntN(100); {
	case choice < 2:
		small := w.createFile()
		w.finished = append(w.finished, small)
		err = w.appendBlocks(small, 1)
	case choice < 12 && len(f.versions) > 0:
		block := w.random.IntN(len(f.versions))
		f.versions[block]++
		err = w.writeBlocks(f, block, 1)
	default:
		if err = w.appendBlocks(f, f.appendBlocks); len(f.versions) >= f.finalBlocks {
			w.finished, w.open[index] = append(w.finished, f), w.createFile()
		}
	}
	w.latencies = append(w.latencies, time.Since(start))
	if err == nil && w.random.IntN(100) < 5 {
		err = w.verifyBlocks(w.sharedFiles[w.random.IntN(len(w.sharedFiles))], w.random.IntN(sharedFileBlocks-3), 4)
	}
	if err == nil && w.liveBytes.Load() > w.targetBytes && len(w.finished) > 0 {
		victim := w.random.IntN(len(w.finished))
		f := w.finished[victim]
		w.finished = slices.Delete(w.finished, victim, victim+1)
		w.liveBytes.Add(-int64(len(f.versions)) * blockSize)
		err = w.store.Delete(f.id, writeAccess.Epoch+1)
	}
	return err
}

// runUntil runs a closed loop, or a Poisson schedule if rate is positive.
// Operations that are still queued at end count with their wait until then.
func (w *worker) runUntil(end time.Time, rate float64) error {
	for start := time.Now(); ; {
		if rate > 0 {
			start = start.Add(time.Duration(w.random.ExpFloat64() / rate * float64(time.Second)))
		} else {
			start = time.Now()
		}
		if start.After(end) {
			return nil
		}
		time.Sleep(time.Until(start))
		if time.Now().After(end) {
			w.latencies = append(w.latencies, time.Since(start))
		} else if err := w.runOperation(start); err != nil {
			return err
		}
	}
}

// takeLatencies returns and resets the sorted latencies of all workers.
func (l *workload) takeLatencies() (latencies []time.Duration) {
	for _, w := range l.workers {
		latencies, w.latencies = append(latencies, w.latencies...), nil
	}
	slices.Sort(latencies)
	return latencies
}
