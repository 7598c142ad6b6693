package restore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// newWrittenObject returns an object of one layout after the backup. length and dataBlockCount determine its content.
func newWrittenObject(serial, length, dataBlockCount uint64) foundObject {
	found := newObject(serial, length, 20)
	found.status.DataBlockCount, found.status.Digest[1] = dataBlockCount, dataBlockCount
	return found
}

func markPartialSerials(t *testing.T, file *backupFile, serials ...object.Epoch) *backupFile {
	t.Helper()
	require.NoError(t, file.markPartialObjects(func(found foundObject) (bool, error) { return slices.Contains(serials, found.id.Serial), nil }))
	return file
}

func TestPartialMirrorRanksBelowMirrorThatWasNeverPartial(t *testing.T) {
	for _, length := range []uint64{200, 300, 400} {
		file := newBackupFile(newWrittenObject(1, length, 9), newWrittenObject(2, 300, 5))
		file.objects[0].status.WriteCount = 1
		requireReconciliation(t, markPartialSerials(t, file, 1), OutcomeConflict, 300, 2)
	}
}

func TestFormerPartialMirrorWithIdenticalObjectIsSource(t *testing.T) {
	for _, serials := range [][]object.Epoch{{1}, {1, 3}} {
		file := newBackupFile(newWrittenObject(1, 300, 5), newObject(2, backupLength, backupEpoch), newWrittenObject(3, 300, 5))
		requireReconciliation(t, markPartialSerials(t, file, serials...), OutcomeConflict, 300, 1, 3)
	}
}

// An unfinished copy can have more blocks than a complete mirror.
func TestFormerPartialMirrorsWithoutPrefixAreNotRankedByDataBlockCount(t *testing.T) {
	file := newBackupFile(newWrittenObject(1, 200, 4), newWrittenObject(2, 300, 5))
	requireReconciliation(t, markPartialSerials(t, file, 1, 2), OutcomeLost, backupLength, restoreEpoch)
	file = newBackupFile(newWrittenObject(1, 200, 5), newWrittenObject(2, 300, 4))
	requireReconciliation(t, markPartialSerials(t, file, 1, 2), OutcomeLost, backupLength, restoreEpoch)
}

func TestPrefixesDecideBetweenObjects(t *testing.T) {
	withPrefix := func(found foundObject, prefix object.CurrentPrefix) foundObject {
		found.prefix = prefix
		return found
	}
	rolledBack := withPrefix(newWrittenObject(1, 300, 5), object.NewWholePrefix(20))
	rolledBack.isRolledBack = true
	whole, unfinished := object.NewWholePrefix(20), object.CurrentPrefix{Epoch: 21, Length: 50}
	stale := withPrefix(newObject(1, backupLength, backupEpoch), object.NewWholePrefix(backupEpoch+1))
	for name, test := range map[string]struct {
		objects         []foundObject
		expectedOutcome Outcome
		expectedLength  uint64
		expectedSerial  object.Epoch
	}{
		"unfinished mirror is shorter": {
			[]foundObject{withPrefix(newWrittenObject(1, 200, 4), unfinished), withPrefix(newWrittenObject(2, 300, 5), whole)}, OutcomeConflict, 300, 2},
		"unfinished mirror is longer": {
			[]foundObject{withPrefix(newWrittenObject(1, 200, 5), whole), withPrefix(newWrittenObject(2, 300, 4), unfinished)}, OutcomeConflict, 200, 1},
		"unfinished mirror has more blocks": {
			[]foundObject{withPrefix(newWrittenObject(1, 300, 9), unfinished), withPrefix(newWrittenObject(2, 300, 5), whole)}, OutcomeConflict, 300, 2},
		"only an unfinished mirror": {
			[]foundObject{withPrefix(newWrittenObject(1, 300, 5), unfinished)}, OutcomeLost, backupLength, restoreEpoch},
		"identical unfinished mirrors": {
			[]foundObject{withPrefix(newWrittenObject(3, 300, 5), unfinished), withPrefix(newWrittenObject(4, 300, 5), unfinished)}, OutcomeLost, backupLength, restoreEpoch},
		"only a repaired mirror": {[]foundObject{withPrefix(newWrittenObject(1, 300, 5), whole)}, OutcomeUpdated, 300, 1},
		"repaired old disk":      {[]foundObject{rolledBack}, OutcomeUpdated, 300, 1},
		"stale mirror beside an unlisted copy": {
			[]foundObject{stale, withPrefix(newObject(3, 300, 0), whole)}, OutcomeConflict, 300, 3},
		"truncated mirror without a prefix": {[]foundObject{stale, newObject(2, 50, backupEpoch)}, OutcomeConflict, 50, 2},
	} {
		t.Run(name, func(t *testing.T) {
			file := markPartialSerials(t, newBackupFile(test.objects...), 1, 2)
			requireReconciliation(t, file, test.expectedOutcome, test.expectedLength, test.expectedSerial)
		})
	}
}

func TestOldDiskBetweenTwoTruncatesIsNoSource(t *testing.T) {
	file := newBackupFile(newObject(1, 2*backupLength, backupEpoch))
	file.record.Succession.TruncateEpoch = backupEpoch + 1
	file.objects[0].prefix, file.objects[0].isRolledBack = object.NewWholePrefix(backupEpoch+2), true
	requireReconciliation(t, file, OutcomeLost, backupLength, restoreEpoch)
}

func TestFormerPartialMirrorsWithEqualBlockCountsAreNoSource(t *testing.T) {
	file := newBackupFile(newWrittenObject(1, 200, 5), newWrittenObject(2, 300, 5))
	requireReconciliation(t, markPartialSerials(t, file, 1, 2), OutcomeLost, backupLength, restoreEpoch)
	file = newBackupFile(newWrittenObject(1, 300, 5), newWrittenObject(2, 300, 5))
	file.objects[1].status.Digest[1]++
	requireReconciliation(t, markPartialSerials(t, file, 1, 2), OutcomeLost, backupLength, restoreEpoch)
	file.objects[1].status.WriteCount++
	requireReconciliation(t, file, OutcomeLost, backupLength, restoreEpoch)
}

func TestAdoptedMirrorRecordsThatItMayHaveBeenPartial(t *testing.T) {
	for writeEpoch, expectedEpoch := range map[object.Epoch]object.Epoch{backupEpoch: 0, backupEpoch + 1: restoreEpoch} {
		file := newBackupFile(newObject(1, backupLength, writeEpoch), newObject(2, backupLength, writeEpoch))
		file.record.Mirrors[0].From = backupEpoch
		epochBySerial := map[object.Epoch]object.Epoch{}
		for _, mirror := range file.reconcile().record.Mirrors {
			epochBySerial[mirror.Serial] = mirror.From
		}
		require.Equal(t, map[object.Epoch]object.Epoch{1: backupEpoch, 2: expectedEpoch}, epochBySerial)
	}
}

func TestOnlySurvivingMirrorIsNoSourceIfItBecamePartialAfterBackup(t *testing.T) {
	requireReconciliation(t, markPartialSerials(t, newBackupFile(newWrittenObject(1, 300, 5)), 1), OutcomeLost, backupLength, restoreEpoch)
	file := newBackupFile(newWrittenObject(1, 300, 5))
	file.record.Mirrors[0].From = backupEpoch
	requireReconciliation(t, markPartialSerials(t, file, 1), OutcomeUpdated, 300, 1)
}
