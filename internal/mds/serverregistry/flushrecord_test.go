package serverregistry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestUpgradeConfirmsOnlyRunsWhoseFlushesAreRecorded(t *testing.T) {
	stores := [3]object.StoreID{7, 8}
	for name, test := range map[string]struct {
		formatVersion uint32
		witnesses     sequenceWitnesses
		expectedRuns  []object.BootID
	}{
		"run without witnesses":           {8, sequenceWitnesses{boot: 3}, []object.BootID{3, 2, 1}},
		"run with witnesses":              {8, sequenceWitnesses{boot: 3, stores: stores}, nil},
		"unchecked earlier run":           {8, sequenceWitnesses{boot: 2, stores: stores}, []object.BootID{3}},
		"restored record":                 {8, sequenceWitnesses{}, nil},
		"release without a fallback":      {7, sequenceWitnesses{boot: 3, isPreviousBootConfirmed: true}, nil},
		"release without witness records": {4, sequenceWitnesses{}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			record := serverRecord{Boot: 3, PreviousBoot: 2, EarlierRuns: earlierRuns{{Boot: 1}}}
			record.upgradeFlushRecord(test.witnesses, test.formatVersion)
			record.beginRun(4, 0)
			require.Equal(t, test.expectedRuns, record.listConfirmedRuns())
			record.beginRun(5, 0)
			require.Equal(t, append([]object.BootID{4}, test.expectedRuns...), record.listConfirmedRuns())
		})
	}
}

func TestRunStaysConfirmedAfterManyRestarts(t *testing.T) {
	registry, _ := startFakeDataServer(t)
	registry.findServer(1).updateRecord(func(record *serverRecord) {
		for range maxEarlierRunCount + 2 {
			record.beginRun(record.Boot+1, record.Sequence)
		}
	})
	require.True(t, registry.IsRunConfirmed(1, 1))
}
