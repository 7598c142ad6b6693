package serverregistry

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestSequenceWitnessesAreReachableSuccessorsInDistinctDomains(t *testing.T) {
	var views []*View
	for index, domain := range "aabbccdd" {
		views = append(views, &View{Store: object.StoreID(index + 1), Server: recovery.Server{FailureDomain: string(domain), State: recovery.ServerUp}})
	}
	require.Equal(t, witnessStores{3, 5, 7}, selectSequenceWitnesses(views, 1))
	require.Equal(t, witnessStores{7, 1, 3}, selectSequenceWitnesses(views, 6))
	require.Equal(t, witnessStores{3, 4}, selectSequenceWitnesses(views[:4], 1))
	require.Equal(t, witnessStores{3, 5}, selectSequenceWitnesses(views[:6], 1))
	views[2].State = recovery.ServerDown
	views[4].State = recovery.ServerDead
	require.Equal(t, witnessStores{4, 6, 7}, selectSequenceWitnesses(views, 1))
	require.Zero(t, selectSequenceWitnesses(views[:4], 1))
	require.Zero(t, selectSequenceWitnesses(views[:2], 1))
}

func TestWitnessWithHigherSequenceIsNotAssigned(t *testing.T) {
	readSequence := func(store object.StoreID) (uint64, error) {
		return map[object.StoreID]uint64{1: 10, 2: 20, 3: 30}[store], map[object.StoreID]error{4: errUnavailable, 5: control.ErrDamaged}[store]
	}
	for sequence, expected := range map[uint64]witnessStores{19: {}, 20: {1, 2}, 30: {1, 3, 2}} {
		record := serverRecord{Sequence: sequence}
		require.Equal(t, expected, record.selectUsableWitnesses(witnessStores{1, 3, 2}, readSequence), "sequence %d", sequence)
	}
	// An assigned witness has newer flushes than the record.
	record := serverRecord{Witnesses: sequenceWitnesses{Stores: witnessStores{2, 3}}}
	require.Equal(t, witnessStores{3, 5}, record.selectUsableWitnesses(witnessStores{3, 4, 5}, readSequence))
}

func TestOneCheckConfirmsAllLaterRuns(t *testing.T) {
	var record serverRecord
	record.beginRun(1, 0)
	record.beginRun(2, 10)
	require.Equal(t, []object.BootID{1}, record.listConfirmedRuns(), "a run without witnesses")
	record.Witnesses.Stores = witnessStores{7, 8}
	record.beginRun(3, 20)
	record.beginRun(4, 30)
	require.Equal(t, []object.BootID{3}, record.listConfirmedRuns())
	require.Equal(t, sequenceWitnesses{Boot: 2, Stores: witnessStores{7, 8}}, record.Witnesses)
	record.Witnesses = sequenceWitnesses{Boot: 4}
	require.Equal(t, []object.BootID{3, 2, 1}, record.listConfirmedRuns())
	record.UnconfirmedBoot = 2
	require.Equal(t, []object.BootID{3}, record.listConfirmedRuns())
}

func TestUpgradeConfirmsNoRunThatLackedSequenceWitnesses(t *testing.T) {
	record := serverRecord{Boot: 3, PreviousBoot: 2, EarlierRuns: earlierRuns{{Boot: 1}}, Witnesses: sequenceWitnesses{Boot: 3, Stores: witnessStores{7, 8}}}
	record.upgradeWitnesses(false)
	require.Empty(t, record.listConfirmedRuns())
	record.upgradeWitnesses(true)
	require.Equal(t, []object.BootID{2}, record.listConfirmedRuns())
	record.beginRun(4, 0)
	require.Empty(t, record.listConfirmedRuns())
}

func TestServerGainsSequenceWitnessesWithoutAnInterval(t *testing.T) {
	defaultInterval := assignmentInterval
	assignmentInterval = time.Hour
	t.Cleanup(func() { assignmentInterval = defaultInterval })
	registry, restarted := startFakeDataServer(t)
	waitForWitnesses := func(expectedCount int) {
		require.Eventually(t, func() bool {
			return !slices.ContainsFunc(registry.servers.Load().list, func(s *server) bool {
				record, _ := s.getRecord()
				return len(record.Witnesses.Stores.listStores()) != expectedCount || !s.view.Load().HasSequenceWitnesses
			})
		}, time.Minute, time.Millisecond, "expected %d witnesses for each server", expectedCount)
	}
	announceFakeDataServer(t, registry, 2, "b")
	announceFakeDataServer(t, registry, 3, "c")
	waitForWitnesses(2)
	announceFakeDataServer(t, registry, 4, "d")
	waitForWitnesses(3)
	require.NoError(t, restarted.EndRun(control.Header{}))
	waitForRun(t, registry, 2)
	waitForWitnesses(3)
}
