package tasks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/bufferpool"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
)

const (
	fileMode      = 0o666
	directoryMode = 0o777
	// visibilityTimeout is the default of Snakemake's --latency-wait.
	visibilityTimeout      = 5 * time.Second
	visibilityPollInterval = 10 * time.Millisecond
)

// host makes and measures system calls on paths that are relative to directory.
type host struct {
	directory string
	total     *measurements
}

func (h host) resolvePath(path string) string { return filepath.Join(h.directory, path) }

func (h host) statFile(path string) error {
	_, err := os.Stat(h.resolvePath(path))
	return err
}

func (h host) checkMissing(path string) error {
	err := h.statFile(path)
	if err == nil {
		return fmt.Errorf("%s exists before its creation", h.resolvePath(path))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// awaitName follows the creation of path on another mount. Some file systems cache its absence for a time.
func (h host) awaitName(ctx context.Context, path string) error {
	for start := time.Now(); ; time.Sleep(visibilityPollInterval) {
		err := h.statFile(path)
		if !errors.Is(err, fs.ErrNotExist) || time.Since(start) > visibilityTimeout || ctx.Err() != nil {
			return err
		}
		h.total.recordStaleLookup()
	}
}

// checkFile reads a whole file, and counts its different, missing and surplus bytes.
func (h host) checkFile(expected file) error {
	start := time.Now()
	opened, err := os.Open(h.resolvePath(expected.path))
	h.total.recordLatency(&h.total.opens, start, err)
	if err != nil {
		return err
	}
	defer opened.Close()
	info, err := opened.Stat()
	if err != nil {
		return err
	}
	size := len(expected.content)
	actual := bufferpool.Allocate(size)[:size]
	defer bufferpool.Release(actual)
	count, err := opened.ReadAt(actual, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	findings := workload.Findings{CheckedFileCount: 1, CheckedByteCount: uint64(size)}
	findings.WrongByteCount = countWrongBytes(actual[:count], expected.content) + uint64(max(info.Size()-int64(size), 0))
	if findings.WrongByteCount > 0 {
		findings.Problems = []string{fmt.Sprintf("%s has %d wrong bytes", opened.Name(), findings.WrongByteCount)}
	}
	h.total.addFindings(findings)
	return nil
}

// countWrongBytes requires that actual is no longer than expected.
func countWrongBytes(actual, expected []byte) uint64 {
	if bytes.Equal(actual, expected) {
		return 0
	}
	wrongCount := uint64(len(expected) - len(actual))
	for index := range actual {
		if actual[index] != expected[index] {
			wrongCount++
		}
	}
	return wrongCount
}

func (h host) createFile(created file, isSynced bool) error {
	start := time.Now()
	opened, err := os.OpenFile(h.resolvePath(created.path), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	h.total.recordLatency(&h.total.creates, start, err)
	if err != nil {
		return err
	}
	if _, err = opened.Write(created.content); err == nil && isSynced {
		err = opened.Sync()
	}
	return errors.Join(err, opened.Close())
}

// publishFile writes a file under a temporary name, and renames it.
func (h host) publishFile(published file) error {
	temporary := file{published.path + ".tmp", published.content}
	if err := h.createFile(temporary, false); err != nil {
		return err
	}
	start := time.Now()
	// os.Rename would add an lstat.
	err := syscall.Rename(h.resolvePath(temporary.path), h.resolvePath(published.path))
	h.total.recordLatency(&h.total.renames, start, err)
	return os.NewSyscallError("rename "+h.resolvePath(temporary.path), err)
}
