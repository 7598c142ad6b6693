package metastore

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const (
	testTimeout = 30 * time.Second
	writerCount = 4
	// windowLength is how many of its latest records each writer keeps.
	windowLength = 40
)

// buildTestConfig has small limits, so that a short test reuses segments and takes checkpoints.
func buildTestConfig(fileSystem vfs.FS) Config {
	return Config{Directory: "/member", MemberID: 1, CacheBytes: 1 << 20, FileSystem: fileSystem, tuning: tuning{
		segmentBytes: 64 << 10, retainedSegmentCount: 2, checkpointCost: 64 << 10,
	}}
}

func newTestContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func openTestLeader(t testing.TB, config Config) (*Store, *Leader) {
	t.Helper()
	store, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	leader, err := store.AwaitLeadership(newTestContext(t))
	require.NoError(t, err)
	return store, leader
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond, description)
}

func submitValue(leader *Leader, key, value string) {
	var batch Batch
	batch.Set([]byte(key), []byte(value))
	leader.Submit(&batch)
}

func commitValue(t testing.TB, leader *Leader, key, value string) {
	t.Helper()
	submitValue(leader, key, value)
	require.NoError(t, leader.WaitDurable(newTestContext(t)))
}

func requireValue(t testing.TB, leader *Leader, key, expected string) {
	t.Helper()
	value, found, err := leader.Get([]byte(key))
	require.NoError(t, err)
	require.Equal(t, expected != "", found, "key %q", key)
	require.Equal(t, expected, string(value), "key %q", key)
}

// workload checks durability, order and atomicity. Batch n of a writer sets its counter to n, adds
// record n and deletes record n-windowLength, so the counter determines all its other keys.
type workload struct {
	acknowledged [writerCount]atomic.Uint64
	lastTerm     uint64
}

func buildCounterKey(writer int) string { return fmt.Sprintf("c%d", writer) }

func buildRecord(writer int, number uint64) (key, value []byte) {
	key = fmt.Appendf(nil, "r%d%012d-", writer, number)
	return key, bytes.Repeat(key, int(number*number%400))
}

// startWriters writes until stop is called or the term ends. leader must have passed verify.
func (w *workload) startWriters(t testing.TB, leader *Leader) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for number := w.acknowledged[writer].Load() + 1; ctx.Err() == nil; number++ {
				var batch Batch
				batch.Set(buildRecord(writer, number))
				if number > windowLength {
					expiredKey, _ := buildRecord(writer, number-windowLength)
					batch.Delete(expiredKey)
				}
				batch.Set([]byte(buildCounterKey(writer)), binary.BigEndian.AppendUint64(nil, number))
				leader.Submit(&batch)
				if number%uint64(writer+1) == 0 {
					if leader.WaitDurable(context.WithoutCancel(ctx)) != nil {
						return
					}
					w.acknowledged[writer].Store(number)
				}
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

func (w *workload) waitForProgress(t testing.TB, batchCount uint64) {
	t.Helper()
	target := w.acknowledged[0].Load() + batchCount
	waitUntil(t, "writers make progress", func() bool { return w.acknowledged[0].Load() >= target })
}

// runBatches commits at least batchCount batches and leaves none pending.
func (w *workload) runBatches(t testing.TB, leader *Leader, batchCount uint64) {
	t.Helper()
	stop := w.startWriters(t, leader)
	w.waitForProgress(t, batchCount)
	stop()
	require.NoError(t, leader.WaitDurable(newTestContext(t)))
	w.verifyContents(t, leader)
}

// verifyNewLeader also checks that the term has increased.
func (w *workload) verifyNewLeader(t testing.TB, leader *Leader) {
	t.Helper()
	require.Greater(t, leader.Term(), w.lastTerm)
	w.lastTerm = leader.Term()
	w.verifyContents(t, leader)
}

// verifyContents checks the stored keys, and regards all of them as acknowledged from now on.
func (w *workload) verifyContents(t testing.TB, leader *Leader) {
	t.Helper()
	require.NoError(t, w.tryVerifyContents(t, leader))
}

// tryVerifyContents is verifyContents, but returns the error of a read.
func (w *workload) tryVerifyContents(t testing.TB, leader *Leader) error {
	t.Helper()
	for writer := range writerCount {
		value, found, err := leader.Get([]byte(buildCounterKey(writer)))
		if err != nil {
			return err
		}
		var counter uint64
		if found {
			counter = binary.BigEndian.Uint64(value)
		}
		require.GreaterOrEqual(t, counter, w.acknowledged[writer].Load(), "counter of writer %d", writer)
		w.acknowledged[writer].Store(counter)

		next := counter - min(counter, windowLength) + 1
		if err := leader.Scan(fmt.Appendf(nil, "r%d", writer), fmt.Appendf(nil, "r%d", writer+1), func(key, value []byte) bool {
			expectedKey, expectedValue := buildRecord(writer, next)
			require.Equal(t, string(expectedKey), string(key))
			require.True(t, bytes.Equal(expectedValue, value), "value of key %q", key)
			next++
			return true
		}); err != nil {
			return err
		}
		require.Equal(t, counter+1, next, "records of writer %d", writer)
	}
	return nil
}
