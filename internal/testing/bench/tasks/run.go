// Package tasks runs workflow tasks through POSIX directories, and checks every byte that they read.
// journal/small-files.md derives their system calls from a trace of test/pipeline/Snakefile.
package tasks

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
)

// RootDirectory is the entry of each mount that holds all files of the benchmark.
const RootDirectory = "bench-tasks"

// Config describes a run.
type Config struct {
	// Mounts are views of one directory. The engine of a task uses the mount after the task's own.
	Mounts []string
	// WorkerCount limits the tasks in progress.
	WorkerCount int
	// Rate is the number of tasks that become due each second. Zero selects a closed loop.
	Rate     float64
	Duration time.Duration
	// Runs with the same Seed share their software tree, inputs and work directories.
	Seed uint64
}

func (c *Config) validate() error {
	switch {
	case len(c.Mounts) == 0:
		return errors.New("no mount given, expected at least 1")
	case c.WorkerCount < 1:
		return fmt.Errorf("worker count %d, expected at least 1", c.WorkerCount)
	case !(c.Rate >= 0):
		return fmt.Errorf("rate %v, expected at least 0", c.Rate)
	case c.Duration <= 0:
		return fmt.Errorf("duration %v, expected a positive value", c.Duration)
	}
	return nil
}

// run is the state that the workers share.
type run struct {
	Config
	// id keeps the tasks of concurrent and earlier runs apart.
	id            string
	shared        *sharedFiles
	start         time.Time
	nextTaskIndex atomic.Uint64
}

// Run starts tasks for config.Duration and waits for their end. A failed task is
// counted in the report. The files stay in RootDirectory.
func Run(ctx context.Context, config Config) (Report, error) {
	if err := config.validate(); err != nil {
		return Report{}, err
	}
	r := &run{Config: config, id: rand.Text(), shared: newSharedFiles(config.Seed)}
	if err := r.shared.install(ctx, config.Mounts, r.id); err != nil {
		return Report{}, err
	}
	r.start = time.Now()
	var total measurements
	var workers sync.WaitGroup
	for range config.WorkerCount {
		workers.Go(func() { r.runTasks(ctx, &total) })
	}
	workers.Wait()
	return total.buildReport(max(time.Since(r.start), config.Duration)), ctx.Err()
}

func (r *run) runTasks(ctx context.Context, total *measurements) {
	for ctx.Err() == nil && time.Since(r.start) < r.Duration {
		index := r.nextTaskIndex.Add(1) - 1
		dueTime := time.Now()
		if r.Rate > 0 {
			dueSeconds := float64(index) / r.Rate
			dueTime = r.start.Add(time.Duration(dueSeconds * float64(time.Second)))
			if dueSeconds >= r.Duration.Seconds() || workload.SleepUntil(ctx, dueTime) != nil {
				return
			}
		}
		err := r.newTask(index, total).supervise(ctx)
		total.recordTask(dueTime, err)
	}
}
