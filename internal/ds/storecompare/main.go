// Command storecompare runs one storage engine on one scenario in $TMPDIR, and
// prints one line of results. See journal/object-store.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type options struct {
	engineName                           string
	capacityMiB, liveMiB                 int64
	seed                                 uint64
	isSlow, isSequentialRead             bool
	closedLoopDuration, openLoopDuration time.Duration
	openLoopRate                         float64
}

func main() {
	var o options
	flag.StringVar(&o.engineName, "engine", "log", "log, or journal-64k or journal-1m by the size from which appends bypass the journal")
	flag.Int64Var(&o.capacityMiB, "capacity-mib", 8192, "capacity of the store")
	flag.Int64Var(&o.liveMiB, "live-mib", 512, "live data")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the workload")
	flag.BoolVar(&o.isSlow, "slow", false, "simulate a slow disk; set TMPDIR to a tmpfs")
	flag.BoolVar(&o.isSequentialRead, "sequential-read", false, "time a cold read of a file of interleaved 4 KiB appends, instead of the mix")
	flag.DurationVar(&o.closedLoopDuration, "closed-loop", 8*time.Second, "duration of the phase that measures the rate")
	flag.DurationVar(&o.openLoopDuration, "open-loop", 4*time.Second, "duration of the phase that measures latency")
	flag.Float64Var(&o.openLoopRate, "rate", 5000, "writes per second in the open loop")
	flag.Parse()
	if err := runScenario(o); err != nil {
		log.Fatal(o.engineName, ": ", err)
	}
}

func runScenario(o options) error {
	directory, err := os.MkdirTemp("", "storecompare")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	disk := &meteredDisk{FS: vfs.Default}
	store, err := openEngine(o, disk, directory)
	if err != nil {
		return err
	}
	load, err := newWorkload(store, o.seed, o.liveMiB<<20)
	if err != nil {
		return err
	}
	reopen := func() (err error) {
		disk.isSlow.Store(false)
		if err = load.store.Close(); err == nil {
			load.store, err = openEngine(o, disk, directory)
		}
		return err
	}
	measure := measureMix
	if o.isSequentialRead {
		measure = measureSequentialRead
	}
	result, err := measure(o, disk, load, reopen)
	if err != nil {
		return err
	}
	fmt.Println(o.engineName, result)
	disk.isSlow.Store(false)
	return load.store.Close()
}

func getProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func getPercentileMilliseconds(sorted []time.Duration, percent int) float64 {
	return sorted[(len(sorted)-1)*percent/100].Seconds() * 1000
}

// measureMix fills the store, runs both loops, and verifies every file after a reopen.
func measureMix(o options, disk *meteredDisk, load *workload, reopen func() error) (string, error) {
	err := load.runWorkers(func(w *worker) (err error) {
		for w.isUnstable = true; err == nil && load.writtenBytes.Load() < load.targetBytes; {
			err = w.runOperation(time.Now())
		}
		w.isUnstable = false
		return err
	})
	if err := errors.Join(err, load.store.Sync()); err != nil {
		return "", err
	}
	load.takeLatencies()
	load.writtenBytes.Store(0)
	disk.writtenBytes.Store(0)
	disk.syncCount.Store(0)
	disk.isSlow.Store(o.isSlow)

	start, startProcessTime := time.Now(), getProcessTime()
	if err := load.runWorkers(func(w *worker) error { return w.runUntil(start.Add(o.closedLoopDuration), 0) }); err != nil {
		return "", err
	}
	elapsed, processTime, closed := time.Since(start), getProcessTime()-startProcessTime, load.takeLatencies()
	count := float64(len(closed))
	result := fmt.Sprintf("writes/s=%.0f MiB=%d cpu_us=%.0f disk_bytes/byte=%.2f writes/sync=%.1f closed_p99_ms=%.1f closed_max_ms=%.0f",
		count/elapsed.Seconds(), load.writtenBytes.Load()>>20, float64(processTime.Microseconds())/count,
		float64(disk.writtenBytes.Load())/float64(load.writtenBytes.Load()), count/float64(disk.syncCount.Load()),
		getPercentileMilliseconds(closed, 99), getPercentileMilliseconds(closed, 100))

	load.writtenBytes.Store(0)
	disk.writtenBytes.Store(0)
	end := time.Now().Add(o.openLoopDuration)
	if err := load.runWorkers(func(w *worker) error { return w.runUntil(end, o.openLoopRate/workerCount) }); err != nil {
		return "", err
	}
	result += fmt.Sprintf(" open_p99_ms=%.1f open_disk_bytes/byte=%.2f no_space=%d", getPercentileMilliseconds(load.takeLatencies(), 99),
		float64(disk.writtenBytes.Load())/float64(load.writtenBytes.Load()), load.noSpaceCount.Load())
	if err := reopen(); err != nil {
		return "", err
	}
	return result, load.runWorkers(func(w *worker) error {
		for _, f := range append(w.finished, w.open[:]...) {
			if err := w.verifyFile(f); err != nil {
				return err
			}
		}
		return nil
	})
}

// measureSequentialRead appends 4 KiB to each of 64 files in turn, and reads one of them in
// steps of 1 MiB. Both engines write with O_DIRECT, so the data is not in the page cache.
func measureSequentialRead(o options, disk *meteredDisk, load *workload, reopen func() error) (string, error) {
	blockCount := int(load.targetBytes / blockSize / workerCount)
	for range blockCount {
		for _, w := range load.workers {
			w.isUnstable = true
			if err := w.appendBlocks(w.open[0], 1); err != nil {
				return "", err
			}
		}
	}
	if err := reopen(); err != nil {
		return "", err
	}
	disk.isSlow.Store(o.isSlow)
	disk.isCold.Store(true)
	reader := load.workers[workerCount/2]
	var rates [2]float64
	for i := range rates {
		start := time.Now()
		if err := reader.verifyFile(reader.open[0]); err != nil {
			return "", err
		}
		rates[i] = float64(blockCount) * blockSize / (1 << 20) / time.Since(start).Seconds()
	}
	return fmt.Sprintf("cold_MiB/s=%.1f cached_MiB/s=%.0f", rates[0], rates[1]), nil
}
