package scenarios

import (
	"context"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const (
	defaultMaxWriteSize = 48 * kibibyte
	saveInterval        = 5 * time.Millisecond
)

// workload describes what a writer does. Its writes are unaligned.
type workload struct {
	path string
	seed uint64
	// initialContent is the saved content from baseOffset on. The writer takes ownership of it.
	initialContent []byte
	baseOffset     int
	// maxWriteSize defaults to defaultMaxWriteSize.
	maxWriteSize int
	// Unless isFixedSize, every other write appends.
	isFixedSize bool
	// isReopening closes the file after each write, instead of calling Sync.
	isReopening bool
	// isTruncating sometimes cuts off the end of the file.
	isTruncating bool
}

// writer saves one write after another in the background.
type writer struct {
	workload
	t          testing.TB
	random     *rand.Rand
	saveCount  atomic.Int64
	isStopping atomic.Bool
	// longestWait is the longest time from the start of a write until it was saved.
	longestWait atomic.Int64
	done        chan struct{}

	// The remaining fields are valid once done is closed.
	content []byte
	err     error
}

// startWriter returns after the first save.
func startWriter(t testing.TB, files *client.Client, load workload) *writer {
	t.Helper()
	if load.maxWriteSize == 0 {
		load.maxWriteSize = defaultMaxWriteSize
	}
	w := &writer{workload: load, t: t, random: rand.New(rand.NewPCG(load.seed, 0)), done: make(chan struct{}), content: load.initialContent}
	go func() {
		defer close(w.done)
		for w.err == nil && !w.isStopping.Load() {
			w.err = w.writeUntilClose(t.Context(), files)
		}
	}()
	w.waitForSaves(1)
	return w
}

func (w *writer) writeUntilClose(ctx context.Context, files *client.Client) error {
	file, err := files.OpenFile(ctx, w.path, os.O_RDWR|os.O_CREATE, 0o644)
	for err == nil {
		startTime := time.Now()
		if err = w.changeFile(ctx, file); err != nil {
			break
		}
		isLast, save := w.isReopening || w.isStopping.Load(), file.SyncContext
		if isLast {
			save = file.CloseContext
		}
		if err = save(ctx); err != nil {
			break
		}
		w.longestWait.Store(max(w.longestWait.Load(), int64(time.Since(startTime))))
		w.saveCount.Add(1)
		if time.Sleep(saveInterval); isLast {
			break
		}
	}
	return err
}

func (w *writer) changeFile(ctx context.Context, file *client.File) error {
	const truncateInterval = 16
	size, offset := 1+w.random.IntN(w.maxWriteSize), len(w.content)
	switch {
	case len(w.content) <= size:
	case w.isTruncating && w.random.IntN(truncateInterval) == 0:
		w.content = w.content[:len(w.content)-size]
		return file.TruncateContext(ctx, int64(w.baseOffset+len(w.content)))
	case w.isFixedSize || w.random.IntN(2) == 0:
		offset = w.random.IntN(len(w.content) - size)
	}
	data := generateData(w.random.Uint64(), size)
	w.content = append(w.content, data[copy(w.content[offset:], data):]...)
	_, err := file.WriteAtContext(ctx, data, int64(w.baseOffset+offset))
	return err
}

// waitForSaves returns after count more saves.
func (w *writer) waitForSaves(count int64) {
	w.t.Helper()
	expectedCount := w.saveCount.Load() + count
	harness.WaitUntil(w.t, "the writer of "+w.path+" makes progress", func() bool {
		w.requireNoError()
		return w.saveCount.Load() >= expectedCount
	})
}

// takeLongestWait returns the longest wait since the previous call.
func (w *writer) takeLongestWait() time.Duration { return time.Duration(w.longestWait.Swap(0)) }

func (w *writer) requireNoError() (isDone bool) {
	select {
	case <-w.done:
		require.NoError(w.t, w.err, "the writer of %s", w.path)
		return true
	default:
		return false
	}
}

// finish closes the file and returns the saved content.
func (w *writer) finish() []byte {
	w.t.Helper()
	w.isStopping.Store(true)
	harness.WaitUntil(w.t, "the writer of "+w.path+" closes it", w.requireNoError)
	return w.content
}

// writerGroup is several writers of different files.
type writerGroup []*writer

// startWriters starts one writer for each of count new files. Some reopen and some truncate.
func (c *cluster) startWriters(count int) (group writerGroup) {
	c.t.Helper()
	files := c.NewClient(client.Options{})
	for index := range count {
		group = append(group, startWriter(c.t, files, workload{
			path: "open" + string(rune('a'+index)), seed: uint64(index), isReopening: index%3 == 1, isTruncating: index%3 == 2,
		}))
	}
	return group
}

func (g writerGroup) waitForSaves(count int64) {
	for _, w := range g {
		w.waitForSaves(count)
	}
}

// finish closes the files, adds them to files and returns files.
func (g writerGroup) finish(files contentByPath) contentByPath {
	for _, w := range g {
		files[w.path] = w.finish()
	}
	return files
}
