package metastore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
)

func takeBackup(t testing.TB, store *Store) []byte {
	t.Helper()
	var backup bytes.Buffer
	_, err := store.Backup(newTestContext(t), &backup)
	require.NoError(t, err)
	return backup.Bytes()
}

func takeSmallBackup(t testing.TB) []byte {
	store, leader := openTestLeader(t, buildTestConfig(vfs.NewMem()))
	commitValue(t, leader, "a", "1")
	return takeBackup(t, store)
}

// restoreToDisk returns only what Restore has synced.
func restoreToDisk(t *testing.T, backup []byte, minimumTerm uint64) *vfs.MemFS {
	t.Helper()
	disk := vfs.NewCrashableMem()
	_, err := restoreBackup(t.Context(), buildTestConfig(disk), bytes.NewReader(backup), minimumTerm)
	require.NoError(t, err)
	return disk.CrashClone(vfs.CrashCloneCfg{})
}

func TestBackupUnderLoadIsConsistentAndHasAllAcknowledgedBatches(t *testing.T) {
	store, leader := openTestLeader(t, buildTestConfig(vfs.NewMem()))
	var load workload
	defer load.startWriters(t, leader)()
	for range 5 {
		load.waitForProgress(t, 20)
		expected := workload{lastTerm: 100}
		for writer := range writerCount {
			expected.acknowledged[writer].Store(load.acknowledged[writer].Load())
		}
		_, restored := openTestLeader(t, buildTestConfig(restoreToDisk(t, takeBackup(t, store), expected.lastTerm)))
		expected.verifyNewLeader(t, restored)
	}
}

func TestRestoreHandlesEmptyAndMultiTableBackups(t *testing.T) {
	value := strings.Repeat("x", maxTableBytes/4)
	for _, keyCount := range []int{0, 4, 5} {
		store, leader := openTestLeader(t, Config{Directory: t.TempDir()})
		for i := range keyCount {
			commitValue(t, leader, fmt.Sprint("k", i), value)
		}
		path := filepath.Join(t.TempDir(), "new")
		info, err := Restore(t.Context(), path, bytes.NewReader(takeBackup(t, store)), 0)
		require.NoError(t, err)
		require.Equal(t, BackupInfo{leader.Term(), leader.GetCommittedIndex()}, info)
		_, restored := openTestLeader(t, Config{Directory: path, MemberID: 7})
		require.Greater(t, restored.Term(), leader.Term())
		for i := range keyCount {
			requireValue(t, restored, fmt.Sprint("k", i), value)
		}
	}
}

func TestRestoreRefusesEveryTruncationAndBitFlip(t *testing.T) {
	backup := takeSmallBackup(t)
	config := buildTestConfig(vfs.NewMem())
	for offset := range backup {
		damaged := slices.Clone(backup)
		damaged[offset] ^= 1
		for _, input := range [][]byte{backup[:offset], damaged} {
			_, err := restoreBackup(t.Context(), config, bytes.NewReader(input), 0)
			require.Error(t, err, "offset %d", offset)
		}
	}
	_, err := restoreBackup(t.Context(), config, bytes.NewReader(backup), 0)
	require.NoError(t, err, "a failed restore leaves the directory empty")
}

func TestRestoreRefusesANewerVersionAndAUsedDirectory(t *testing.T) {
	backup, path := takeSmallBackup(t), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(path, "file"), nil, 0o600))
	_, err := Restore(t.Context(), path, bytes.NewReader(backup), 0)
	require.ErrorContains(t, err, "not empty")

	binary.BigEndian.PutUint32(backup[len(dumpMagic):], formatversion.Store+1)
	_, err = Restore(t.Context(), t.TempDir(), bytes.NewReader(backup), 0)
	require.ErrorIs(t, err, ErrUnsupportedVersion)
}

func TestRestoreSeedsThreeMembers(t *testing.T) {
	for _, restoredIDs := range [][]uint64{{2}, {1, 2, 3}} {
		t.Run(fmt.Sprint("restored ", restoredIDs), func(t *testing.T) {
			c := newTestCluster(t, 1)
			backup := takeSmallBackup(t)
			c.load.lastTerm = 50
			for _, id := range restoredIDs {
				c.members[id].disk = restoreToDisk(t, backup, c.load.lastTerm)
			}
			id, _ := c.startAll()
			c.crashMembers(id)
			_, leader := c.awaitNewLeader()
			requireValue(t, leader, "a", "1")
		})
	}
}

func TestRestoredMemberDoesNotJoinMembersWithOtherData(t *testing.T) {
	c := newTestCluster(t, 1)
	id, leader := c.startAll()
	restoredID, _ := getOtherIDs(id)
	c.crashMembers(restoredID)
	c.members[restoredID].disk = restoreToDisk(t, takeSmallBackup(t), 50)
	c.startMembers(restoredID)
	waitUntil(t, "the lineage mismatch is reported", func() bool {
		return strings.Contains(c.members[restoredID].store.GetStatus().WaitReason, "lineage")
	})
	c.load.runBatches(t, leader, 10)
	requireValue(t, leader, "a", "")
}

func TestMemberWithoutAQuorumCanBeBackedUp(t *testing.T) {
	c := newTestCluster(t, 1)
	id, leader := c.startAll()
	commitValue(t, leader, "a", "1")
	commitValue(t, leader, "b", "1") // The frame of this entry records that "a" is committed.
	c.waitUntilCaughtUp(leader, id)
	c.crashMembers(testMemberIDs...)
	c.startMembers(id)
	_, restored := openTestLeader(t, buildTestConfig(restoreToDisk(t, takeBackup(t, c.members[id].store), 0)))
	requireValue(t, restored, "a", "1")
}

func FuzzReadDump(f *testing.F) {
	valid := takeSmallBackup(f)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, input []byte) {
		dump, err := newDumpReader(bytes.NewReader(input))
		for err == nil {
			var writes []write
			if writes, err = dump.readChunk(); err == nil && len(writes) == 0 {
				require.True(t, bytes.HasPrefix(input, valid), "a modified dump was accepted")
				return
			}
		}
	})
}
