package witnessstore

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/recordfile"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

func openStore(t *testing.T, disk vfs.FS, directory string) *Store {
	store := New(disk, directory, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func mergeRecord(t *testing.T, store *Store, update witness.Record) (previous witness.Record) {
	t.Helper()
	reply, err := store.MergeRecord(update)
	require.NoError(t, err)
	return reply.Previous
}

func makeRecord(index uint64, dataLength int) witness.Record {
	entry := witness.Entry{Term: 5, Data: bytes.Repeat([]byte{byte(index)}, dataLength)}
	return witness.Record{ElectionTerm: 5, Tail: witness.Tail{Base: witness.Position{Term: 5, Index: index - 1}, Entries: []witness.Entry{entry}}}
}

func interceptSyncs(disk vfs.FS, intercept func() error) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileSyncData {
			return nil
		}
		return intercept()
	}))
}

func TestRecordSurvivesPowerLossAndDelayedWrites(t *testing.T) {
	disk, expected := vfs.NewCrashableMem(), makeRecord(9, witness.MaxTailBytes-16)
	require.Len(t, expected.Tail.LimitSize().Entries, 1)
	mergeRecord(t, openStore(t, disk, "/"), expected)

	store := openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/")
	require.Equal(t, witness.Record{LineageID: 2}, mergeRecord(t, store, witness.Record{LineageID: 2}))
	mergeRecord(t, store, makeRecord(8, 1))
	require.Equal(t, expected, mergeRecord(t, store, witness.Record{ElectionTerm: 4}))
}

func TestTornWriteLeavesPreviousRecord(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	var tornDisk vfs.FS
	store := openStore(t, interceptSyncs(disk, func() error {
		tornDisk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		return nil
	}), "/")
	mergeRecord(t, store, makeRecord(1, 200_000))
	for index := uint64(2); index < 20; index++ {
		mergeRecord(t, store, makeRecord(index, 200_000))
		require.Equal(t, makeRecord(index-1, 200_000), mergeRecord(t, openStore(t, tornDisk, "/"), witness.Record{}))
	}
}

func TestCallsDuringASyncShareTheNext(t *testing.T) {
	var syncCount atomic.Int32
	released := make(chan struct{})
	store := openStore(t, interceptSyncs(vfs.NewMem(), func() error {
		if syncCount.Add(1) > 1 {
			<-released
		}
		return nil
	}), "/")
	mergeRecord(t, store, witness.Record{})
	var calls errgroup.Group
	for index := uint64(1); index <= 10; index++ {
		calls.Go(func() error {
			_, err := store.MergeRecord(makeRecord(index, 1))
			return err
		})
		require.Eventually(t, func() bool {
			store.mutex.Lock()
			defer store.mutex.Unlock()
			return store.fileByLineage[0].latest.record.Tail.GetLast().Index == index && syncCount.Load() == 2
		}, time.Minute, time.Millisecond)
	}
	close(released)
	require.NoError(t, calls.Wait())
	require.EqualValues(t, 3, syncCount.Load(), "the syncs of the open, the first call and all others")
}

func TestFailedSyncIsNotTrustedByTheNextCall(t *testing.T) {
	var syncErr error
	store := openStore(t, interceptSyncs(vfs.NewMem(), func() error { return syncErr }), "/")
	mergeRecord(t, store, makeRecord(1, 1))
	syncErr = errorfs.ErrInjected
	for _, update := range []witness.Record{makeRecord(2, 1), makeRecord(2, 1), {}} {
		_, err := store.MergeRecord(update)
		require.ErrorIs(t, err, ErrWriteFailed)
	}
}

func TestRecordStaysDamagedUntilALeaderWrites(t *testing.T) {
	for name, damageContent := range map[string]func([]byte) []byte{
		"header":       func(content []byte) []byte { content[13] ^= 1; return content },
		"both records": func(content []byte) []byte { content[40] ^= 1; content[slotBytes+40] ^= 1; return content },
		"truncated":    func(content []byte) []byte { return content[:100] },
	} {
		directory := t.TempDir()
		mergeRecord(t, openStore(t, vfs.Default, directory), makeRecord(1, 1))
		path := filepath.Join(directory, "witness-0000000000000000.tail")
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, damageContent(content), 0o600))
		for _, update := range []witness.Record{{ElectionTerm: 5}, {}, makeRecord(2, 1)} {
			require.True(t, mergeRecord(t, openStore(t, vfs.Default, directory), update).IsDamaged(), name)
		}
		require.False(t, mergeRecord(t, openStore(t, vfs.Default, directory), witness.Record{}).IsDamaged(), name)
	}
}

func TestRecordsOfEarlierReleasesAreImported(t *testing.T) {
	stored := witness.LegacyRecord{ElectionTerm: 5, Exclusion: witness.Exclusion{Term: 5, Sequence: 1, MemberID: 3, MaxIndex: 7}}
	for version, expectedBase := range map[uint32]witness.Position{1: {}, 2: {Term: 5, Index: 7}} {
		disk := vfs.NewMem()
		require.NoError(t, recordfile.File{FileSystem: disk, Path: "/witness-0000000000000000", FormatVersion: version}.ReplaceRecord(&stored))
		expected := witness.Record(stored)
		expected.Tail.Base, expected.Exclusion.MaxIndex = expectedBase, expectedBase.Index
		require.Equal(t, expected, mergeRecord(t, openStore(t, disk, "/"), witness.Record{}))
	}
}

func TestRecordMovesToFastDirectoryAndItsLossIsDamage(t *testing.T) {
	disk, stored := vfs.NewMem(), makeRecord(9, 1)
	mergeRecord(t, openStore(t, disk, "/"), stored)
	readRecord := func(fastDirectory string) witness.Record {
		require.NoError(t, disk.MkdirAll(fastDirectory, 0o700))
		store := openStore(t, disk, "/")
		store.UseFastDirectory(fastDirectory)
		return mergeRecord(t, store, witness.Record{})
	}
	require.Equal(t, stored, readRecord("/fast"))
	require.Equal(t, stored, readRecord("/fast"))
	require.Equal(t, witness.MakeDamagedRecord(0), readRecord("/replaced"))
}
