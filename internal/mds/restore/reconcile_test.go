package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	backupLength = 100
	backupEpoch  = 10
	restoreEpoch = 1000
)

// newBackupFile returns a verified file whose mirrors have the serials 1 and 2.
func newBackupFile(objects ...foundObject) *backupFile {
	return &backupFile{
		record: recovery.Record{
			MirrorCount: 2, GrantEpoch: backupEpoch, Length: backupLength, Digest: object.Digest{backupLength},
			Mirrors: []recovery.Mirror{{Store: 1, Serial: 1, TruncateLength: object.NoTruncate}, {Store: 2, Serial: 2, TruncateLength: object.NoTruncate}},
		},
		inode:   namespace.Inode{LinkCount: 1, MirrorCount: 2, Size: backupLength},
		objects: objects, epoch: restoreEpoch, isReachable: func(object.StoreID) bool { return true },
		isRetired: func(object.StoreID) bool { return false },
	}
}

// newObject returns an object on the store with the number serial. Its length determines its content.
func newObject(serial, length uint64, writeEpoch object.Epoch) foundObject {
	return foundObject{
		id: object.ID{Serial: object.Epoch(serial)}, store: object.StoreID(serial),
		status: object.Status{Length: length, Digest: object.Digest{length}, WriteEpoch: writeEpoch},
	}
}

func requireReconciliation(t *testing.T, file *backupFile, expectedOutcome Outcome, expectedLength uint64, expectedSerials ...object.Epoch) {
	t.Helper()
	result := file.reconcile()
	var serials []object.Epoch
	for _, mirror := range result.record.Mirrors {
		serials = append(serials, mirror.Serial)
		require.Equal(t, object.NoTruncate, mirror.TruncateLength)
	}
	require.Equal(t, expectedOutcome, result.outcome)
	require.Equal(t, expectedLength, result.record.Length)
	require.ElementsMatch(t, expectedSerials, serials)
	require.Equal(t, len(serials) != 2, result.record.Evidence != 0)
	require.False(t, result.record.HasIntent())
}

func TestDifferingMirrorIsNeverACopyTarget(t *testing.T) {
	requireReconciliation(t, newBackupFile(newObject(1, backupLength, backupEpoch), newObject(2, 300, 20)), OutcomeConflict, 300, 2)
	requireReconciliation(t, newBackupFile(newObject(1, 400, 21), newObject(2, 300, 20)), OutcomeConflict, 400, 1)
}

func TestPendingTruncateAndIntentAreDiscarded(t *testing.T) {
	file := newBackupFile(newObject(1, 300, 20), newObject(2, 300, 20))
	file.record.IsUnverified, file.record.Intent.Client = true, 7
	file.record.Mirrors[0].TruncateLength, file.record.Mirrors[1].TruncateLength = 50, 50
	requireReconciliation(t, file, OutcomeUpdated, 300, 1, 2)
}

func TestUnknownObjectsAreAdoptedOnlyAsWholeIdenticalSet(t *testing.T) {
	requireReconciliation(t, newBackupFile(newObject(3, 300, 20), newObject(4, 300, 20)), OutcomeUpdated, 300, 3, 4)
	requireReconciliation(t, newBackupFile(newObject(3, 300, 20)), OutcomeLost, backupLength, restoreEpoch)
	requireReconciliation(t, newBackupFile(newObject(3, 300, 20), newObject(4, 300, 20), newObject(5, 400, 20)), OutcomeLost, backupLength, restoreEpoch)
}

func TestPartialOrRolledBackMirrorIsNoSource(t *testing.T) {
	file := newBackupFile(newObject(1, 300, 20), newObject(2, 50, 5))
	file.record.Mirrors[0].Coverage, file.objects[1].isRolledBack = recovery.CoveragePartial, true
	requireReconciliation(t, file, OutcomeLost, backupLength, restoreEpoch)
}

func TestUnreachableMirrorMustCoverSizeInBackup(t *testing.T) {
	file := newBackupFile()
	file.record.IsUnverified, file.record.Length = true, 0
	file.isReachable = func(store object.StoreID) bool { return store != 2 }
	requireReconciliation(t, file, OutcomeUnavailable, backupLength, 2)
}

func TestEveryUnreachableMirrorIsACandidate(t *testing.T) {
	file := newBackupFile()
	file.isReachable = func(object.StoreID) bool { return false }
	result := file.reconcile()
	require.Equal(t, OutcomeUnavailable, result.outcome)
	require.Len(t, result.record.Mirrors, 2)
	for _, mirror := range result.record.Mirrors {
		require.Equal(t, recovery.CoverageCandidate, mirror.Coverage)
	}
}

func TestTrailingHoleStaysUnlessObjectsShowATruncate(t *testing.T) {
	const sizeWithHole = 1000
	for objectLength, expectedSize := range map[uint64]uint64{50: 50, 300: sizeWithHole, 2000: 2000} {
		file := newBackupFile(newObject(1, objectLength, 20), newObject(2, objectLength, 20))
		file.inode.Size = sizeWithHole
		require.Equal(t, expectedSize, file.reconcile().size)
	}
}

func TestOverwriteUnderGrantOfBackupIsReported(t *testing.T) {
	for writeCount, expectedOutcome := range map[uint64]Outcome{5: OutcomeUnchanged, 6: OutcomeUpdated} {
		file := newBackupFile(newObject(1, backupLength, backupEpoch), newObject(2, backupLength, backupEpoch))
		file.record.IsUnverified, file.record.Intent.Client = true, 7
		file.inode.CommittedWrite = object.WritePosition{Epoch: backupEpoch, Count: 5}
		file.objects[0].status.WriteCount, file.objects[1].status.WriteCount = writeCount, writeCount
		requireReconciliation(t, file, expectedOutcome, backupLength, 1, 2)
	}
}

func TestMirrorThatRevokedWriterCouldReachIsNotPreferred(t *testing.T) {
	file := newBackupFile(newObject(1, 300, backupEpoch), newObject(2, backupLength, backupEpoch))
	file.record.IsUnverified, file.record.Mirrors[0].UnfencedState.RevokeTime, file.objects[0].status.WriteCount = true, 1, 9
	requireReconciliation(t, file, OutcomeConflict, backupLength, 2)
}

func TestCopyRanksByTheWritesOfItsSource(t *testing.T) {
	file := newBackupFile(newObject(1, 300, 20), newObject(2, 50, 0), newObject(3, 50, 20))
	requireReconciliation(t, file, OutcomeConflict, 50, 2, 3)
}

func TestTruncateThatHadReachedNoMirrorStaysPending(t *testing.T) {
	file := newBackupFile(newObject(1, backupLength, backupEpoch), newObject(2, backupLength, backupEpoch))
	file.record.IsUnverified, file.record.Length, file.inode.Size = true, 50, 50
	file.record.Mirrors[0].TruncateLength, file.record.Mirrors[1].TruncateLength = 50, 50
	result := file.reconcile()
	require.False(t, result.isContentUnknown)
	require.Equal(t, [2]uint64{50, 50}, [2]uint64{result.record.Mirrors[0].TruncateLength, result.record.Mirrors[1].TruncateLength})
}

func TestObjectFromBeforeTheBackupIsNoSource(t *testing.T) {
	for _, oldLength := range []uint64{50, 300} {
		requireReconciliation(t, newBackupFile(newObject(1, oldLength, 5), newObject(2, backupLength, backupEpoch)), OutcomeConflict, backupLength, 2)
	}
	requireReconciliation(t, newBackupFile(newObject(1, 50, backupEpoch), newObject(2, backupLength, backupEpoch)), OutcomeConflict, 50, 1)
}

func TestOrphansOfAnEarlierRestoreAreNoNewContent(t *testing.T) {
	file := newBackupFile(newObject(3, 300, 5), newObject(4, 300, 5))
	file.record.Succession.TruncateEpoch = 8
	requireReconciliation(t, file, OutcomeLost, backupLength, restoreEpoch)
}

func TestOrphanOfAnEarlierRestoreIsNeitherSourceNorMirror(t *testing.T) {
	orphan := newObject(3, backupLength, 5)
	requireResult := func(expectedOutcome Outcome, expectedLength uint64, first, second foundObject) {
		file := newBackupFile(orphan, first, second)
		file.record.Succession.TruncateEpoch = 8
		requireReconciliation(t, file, expectedOutcome, expectedLength, first.id.Serial, second.id.Serial)
	}
	requireResult(OutcomeUpdated, 300, newObject(11, 300, 20), newObject(12, 300, 20))
	requireResult(OutcomeUnchanged, backupLength, newObject(1, backupLength, 5), newObject(2, backupLength, 5))
}

func TestDamagedObjectsOfOneContentBothStayMirrors(t *testing.T) {
	file := newBackupFile(newObject(1, backupLength, backupEpoch), newObject(2, backupLength, backupEpoch))
	file.objects[0].status.DamagedBlockCount, file.objects[1].status.DamagedBlockCount = 1, 1
	record := file.reconcile().record
	require.Len(t, record.Mirrors, 2)
	require.Equal(t, recovery.EvidenceDamage, record.Evidence)
}

func TestOnlySurvivingCopyIsAdoptedWithoutAWrite(t *testing.T) {
	for _, length := range []uint64{50, 300} {
		file := newBackupFile(newObject(1, length, 0))
		file.inode.CommittedWrite = object.WritePosition{Epoch: backupEpoch, Count: 1}
		requireReconciliation(t, file, OutcomeUpdated, length, 1)
	}
}

func TestRepairedMirrorIsTruncatedOnlyIfItsDiskContinuesTheBackup(t *testing.T) {
	newRepairedFile := func(length uint64, isContinuation bool) *backupFile {
		file := newBackupFile(newObject(1, length, 5))
		file.inode.CommittedWrite = object.WritePosition{Epoch: backupEpoch, Count: 1}
		file.objects[0].isContinuation = isContinuation
		return file
	}
	requireReconciliation(t, newRepairedFile(50, true), OutcomeUpdated, 50, 1)
	requireReconciliation(t, newRepairedFile(50, false), OutcomeLost, backupLength, restoreEpoch)
	requireReconciliation(t, newRepairedFile(300, true), OutcomeLost, backupLength, restoreEpoch)
}

func TestDamagedObjectWithOtherDigestStaysMirrorOnlyWithEqualWritesAndBlocks(t *testing.T) {
	for _, test := range []struct {
		sourceEpoch, otherEpoch object.Epoch
		hasEqualBlocks          bool
		expectedMirrorCount     int
	}{
		{backupEpoch, 5, true, 1}, {backupEpoch, backupEpoch, true, 2}, {backupEpoch, 20, true, 1}, {20, 20, true, 2}, {20, 20, false, 1},
	} {
		for sourceDamageCount := range uint64(2) {
			file := newBackupFile(newObject(1, backupLength, test.sourceEpoch), newObject(2, backupLength, test.otherEpoch))
			file.objects[0].status.DamagedBlockCount = sourceDamageCount
			file.objects[1].status.DamagedBlockCount, file.objects[1].status.Digest = 2, object.Digest{7}
			require.NoError(t, file.compareDamagedObjects(func(objectPair) (bool, error) { return test.hasEqualBlocks, nil }))
			record := file.reconcile().record
			require.Len(t, record.Mirrors, test.expectedMirrorCount)
			if test.expectedMirrorCount == 2 {
				require.Equal(t, recovery.EvidenceDamage, record.Evidence)
			}
		}
	}
}

func TestSourceDoesNotDependOnObjectOrder(t *testing.T) {
	first, second := newObject(1, 300, 20), newObject(2, 300, 20)
	second.status.Digest = object.Digest{7}
	requireReconciliation(t, newBackupFile(first, second), OutcomeConflict, 300, 1)
	requireReconciliation(t, newBackupFile(second, first), OutcomeConflict, 300, 1)
}

func TestUnverifiedFileIsReportedIfAMirrorIsGone(t *testing.T) {
	file := newBackupFile(newObject(1, backupLength, backupEpoch), newObject(3, backupLength, 0))
	file.record.IsUnverified = true
	requireReconciliation(t, file, OutcomeUpdated, backupLength, 1, 3)
}
