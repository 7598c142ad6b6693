package fuse_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// jobMountsVariable has the mount points of runRestartJobs, as a list like PATH.
	jobMountsVariable = "MIRRORFS_TEST_JOB_MOUNTS"
	jobCountPerMount  = 8
	maxJobFileSize    = 64 << 10
	// cloneSourceSize is above the size up to which copy_file_range copies the bytes.
	cloneSourceSize = 1<<20 + 4096
)

// restartJob changes one file from two hosts in turn. After each change, both must read the expected content.
type restartJob struct {
	random *rand.Rand
	// directories has the job's directory on each host. readers and lockFiles stay open, and the first host holds the locks.
	directories        [2]string
	readers, lockFiles [2]*os.File
	// transferTarget receives the result of sendfile, which reads the kernel's page cache.
	transferTarget *os.File

	expected, cloneSource []byte
	usesCounter           bool
	incrementCount        uint64
	stepCount             atomic.Int64
}

// runRestartJobs runs jobs until its input ends. It answers each line with "advanced" once every job has begun and finished another step.
func runRestartJobs(t *testing.T, mounts []string) {
	counterPath := filepath.Join(mounts[0], "counter")
	require.NoError(t, os.WriteFile(counterPath, make([]byte, 8), 0o644))
	var jobs []*restartJob
	for index := range jobCountPerMount * len(mounts) {
		jobs = append(jobs, newRestartJob(t, index, mounts))
	}
	var isStopped atomic.Bool
	group, ctx := errgroup.WithContext(t.Context())
	for _, job := range jobs {
		group.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil && !isStopped.Load(); job.stepCount.Add(1) {
				err = job.runStep()
			}
			return err
		})
	}
	for input := bufio.NewScanner(os.Stdin); ctx.Err() == nil && input.Scan(); {
		var requiredCounts []int64
		for _, job := range jobs {
			requiredCounts = append(requiredCounts, job.stepCount.Load()+2)
		}
		for index, job := range jobs {
			for job.stepCount.Load() < requiredCounts[index] && ctx.Err() == nil {
				time.Sleep(pollInterval)
			}
		}
		if ctx.Err() == nil {
			fmt.Println("advanced")
		}
	}
	isStopped.Store(true)
	require.NoError(t, group.Wait())
	var incrementCount uint64
	var stepCount int64
	for _, job := range jobs {
		require.NoError(t, errors.Join(job.checkLocks(), job.lockFiles[0].Close()))
		incrementCount, stepCount = incrementCount+job.incrementCount, stepCount+job.stepCount.Load()
	}
	require.Equal(t, incrementCount, binary.BigEndian.Uint64([]byte(readFile(t, counterPath))), "the counter under the common lock")
	fmt.Printf("%d jobs have run %d steps\n", len(jobs), stepCount)
}

func newRestartJob(t *testing.T, index int, mounts []string) *restartJob {
	j := &restartJob{random: rand.New(rand.NewPCG(1, uint64(index))), cloneSource: generateData(uint64(index), cloneSourceSize), usesCounter: index < len(mounts)}
	for host := range j.directories {
		j.directories[host] = filepath.Join(mounts[(index+host)%len(mounts)], fmt.Sprint("job", index))
		require.NoError(t, os.MkdirAll(j.directories[host], 0o755))
		j.readers[host] = openFile(t, j.getPath(host, "data"), []int{os.O_RDONLY, os.O_RDWR}[index/len(mounts)%2]|os.O_CREATE)
		j.lockFiles[host] = openFile(t, j.getPath(host, "lock"), os.O_RDWR|os.O_CREATE)
	}
	require.NoError(t, os.WriteFile(j.getPath(0, "source"), j.cloneSource, 0o644))
	for _, start := range heldLockStarts {
		require.NoError(t, lockByte(j.lockFiles[0], unix.F_OFD_SETLK, start))
	}
	j.transferTarget = openFile(t, filepath.Join(t.TempDir(), "transfer"), os.O_RDWR|os.O_CREATE)
	return j
}

var heldLockStarts = []int64{0, 2, 1 << 40}

func lockByte(file *os.File, command int, start int64) error {
	return retryInterrupted(func() error {
		return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: 1})
	})
}

// retryInterrupted repeats a system call that a signal of the Go runtime has interrupted.
func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (j *restartJob) getPath(host int, name string) string {
	return filepath.Join(j.directories[host], name)
}

func (j *restartJob) runStep() error {
	steps := []struct {
		name string
		run  func(host int) error
	}{
		{"write", j.writeRange}, {"truncate", j.truncateFile}, {"O_TRUNC", j.rewriteFile}, {"allocate", j.allocateRange},
		{"clone and rename", j.publishClone}, {"increment", j.incrementCounter},
	}
	step, host := steps[j.random.IntN(len(steps))], j.random.IntN(2)
	if err := errors.Join(step.run(host), j.checkContent(1-host), j.checkContent(host), j.checkLocks()); err != nil {
		return fmt.Errorf("%s in %s at %s: %w", step.name, j.directories[host], time.Now().Format(time.RFC3339Nano), err)
	}
	return nil
}

func useFile(path string, flag int, use func(*os.File) error) error {
	file, err := os.OpenFile(path, flag, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func (j *restartJob) extendExpected(size int) {
	j.expected = append(j.expected, make([]byte, max(0, size-len(j.expected)))...)
}

func (j *restartJob) writeData(host, flag int) error {
	offset, data := j.random.IntN(maxJobFileSize/2), generateData(j.random.Uint64(), 1+j.random.IntN(maxJobFileSize/2))
	j.extendExpected(offset + len(data))
	copy(j.expected[offset:], data)
	return useFile(j.getPath(host, "data"), os.O_WRONLY|flag, func(file *os.File) error {
		_, err := file.WriteAt(data, int64(offset))
		return err
	})
}

func (j *restartJob) writeRange(host int) error { return j.writeData(host, 0) }

func (j *restartJob) rewriteFile(host int) error {
	j.expected = nil
	return j.writeData(host, os.O_TRUNC)
}

func (j *restartJob) truncateFile(host int) error {
	size := j.random.IntN(maxJobFileSize)
	j.extendExpected(size)
	j.expected = j.expected[:size]
	return os.Truncate(j.getPath(host, "data"), int64(size))
}

func (j *restartJob) allocateRange(host int) error {
	size := 1 + j.random.IntN(maxJobFileSize)
	j.extendExpected(size)
	return useFile(j.getPath(host, "data"), os.O_WRONLY, func(file *os.File) error {
		return retryInterrupted(func() error { return unix.Fallocate(int(file.Fd()), 0, 0, int64(size)) })
	})
}

// publishClone gives the clone a unique suffix, so that a previous one is recognized.
func (j *restartJob) publishClone(host int) error {
	suffix := fmt.Append(nil, j.stepCount.Load())
	err := useFile(j.getPath(host, "source"), os.O_RDONLY, func(source *os.File) error {
		return useFile(j.getPath(host, "temporary"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, func(target *os.File) error {
			_, err := io.Copy(target, source) // This calls copy_file_range.
			if err == nil {
				_, err = target.Write(suffix)
			}
			return err
		})
	})
	if err = errors.Join(err, os.Rename(j.getPath(host, "temporary"), j.getPath(host, "published"))); err != nil {
		return err
	}
	content, err := os.ReadFile(j.getPath(1-host, "published"))
	return errors.Join(err, compareContent("the published clone", content, bytes.Join([][]byte{j.cloneSource, suffix}, nil)))
}

// incrementCounter does nothing in most jobs, which would otherwise spend their time in the queue of its lock.
func (j *restartJob) incrementCounter(host int) error {
	if !j.usesCounter {
		return nil
	}
	j.incrementCount++
	return useFile(j.getPath(host, "../counter"), os.O_RDWR, func(file *os.File) error {
		if err := lockByte(file, unix.F_OFD_SETLKW, 0); err != nil {
			return err
		}
		var value [8]byte
		if _, err := file.ReadAt(value[:], 0); err != nil {
			return err
		}
		_, err := file.WriteAt(binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(value[:])+1), 0)
		return err
	})
}

func compareContent(description string, actual, expected []byte) error {
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("%s has %d bytes that differ from the expected %d", description, len(actual), len(expected))
	}
	return nil
}

// checkContent begins with the transfer, because a read would refresh the page cache.
func (j *restartJob) checkContent(host int) error {
	if _, err := j.transferTarget.Seek(0, io.SeekStart); err != nil {
		return err
	}
	var length int64
	for count := 1; count != 0; {
		if err := retryInterrupted(func() (err error) {
			count, err = unix.Sendfile(int(j.transferTarget.Fd()), int(j.readers[host].Fd()), &length, maxJobFileSize)
			return err
		}); err != nil {
			return fmt.Errorf("sendfile from %s: %w", j.readers[host].Name(), err)
		}
	}
	transferred, transferErr := io.ReadAll(io.NewSectionReader(j.transferTarget, 0, length))
	content, readErr := io.ReadAll(io.NewSectionReader(j.readers[host], 0, 2*maxJobFileSize))
	return errors.Join(transferErr, readErr, compareContent("a transfer from "+j.readers[host].Name(), transferred, j.expected),
		compareContent("a read of "+j.readers[host].Name(), content, j.expected))
}

func (j *restartJob) checkLocks() error {
	start := heldLockStarts[j.random.IntN(len(heldLockStarts))]
	if err := lockByte(j.lockFiles[1], unix.F_OFD_SETLK, start); !errors.Is(err, unix.EAGAIN) {
		return errors.Join(fmt.Errorf("another host's attempt to lock the held byte %d of %s did not give EAGAIN", start, j.lockFiles[1].Name()), err)
	}
	return nil
}
