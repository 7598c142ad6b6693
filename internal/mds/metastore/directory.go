package metastore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

const (
	lockFileName     = "LOCK"
	logDirectoryName = "log"
	statePrefix      = "state-"
	segmentPrefix    = "segment-"
	sparePrefix      = "spare-"
)

// directory is a path in a file system. Its numbered children are named prefix + number.
type directory struct {
	fileSystem vfs.FS
	path       string
}

func (d directory) getChild(name string) directory {
	return directory{d.fileSystem, d.fileSystem.PathJoin(d.path, name)}
}

func (d directory) getNumberedPath(prefix string, number uint64) string {
	return d.getChild(fmt.Sprintf("%s%012d", prefix, number)).path
}

// listNumbers returns the numbers of the children that have prefix, in ascending order.
func (d directory) listNumbers(prefix string) ([]uint64, error) {
	names, err := d.fileSystem.List(d.path)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, name := range names {
		if suffix, hasPrefix := strings.CutPrefix(name, prefix); hasPrefix {
			number, err := strconv.ParseUint(suffix, 10, 64)
			if err != nil {
				return nil, fmt.Errorf("unexpected file %q in %s: %w", name, d.path, err)
			}
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

// checkEmpty accepts an absent directory, and the lock file that a failed restore leaves.
func (d directory) checkEmpty() error {
	names, err := d.fileSystem.List(d.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if i := slices.IndexFunc(names, func(name string) bool { return name != lockFileName && name != "lost+found" }); i >= 0 {
		return fmt.Errorf("directory %s is not empty: it contains %q, expected an absent or empty directory", d.path, names[i])
	}
	return nil
}

func (d directory) syncEntries() error { return durabledir.Sync(d.fileSystem, d.path) }

func (d directory) createDurably() error { return durabledir.Create(d.fileSystem, d.path) }

// acquireLock creates the directory if it is absent and excludes other users until Close.
func (d directory) acquireLock() (io.Closer, error) {
	if err := d.createDurably(); err != nil {
		return nil, err
	}
	var lock io.Closer
	if err := retryLock(func() (err error) {
		lock, err = d.fileSystem.Lock(d.getChild(lockFileName).path)
		return err
	}); err != nil {
		return nil, fmt.Errorf("lock directory %s, which another metadata server may be using: %w", d.path, err)
	}
	return lock, nil
}

// retryLock repeats tryLock after EAGAIN, because a killed process keeps its lock until the kernel has released its memory.
func retryLock(tryLock func() error) error {
	const lockTimeout, retryInterval = 2 * time.Second, 2 * time.Millisecond
	for start := time.Now(); ; time.Sleep(retryInterval) {
		if err := tryLock(); !errors.Is(err, syscall.EAGAIN) || time.Since(start) >= lockTimeout {
			return err
		}
	}
}
