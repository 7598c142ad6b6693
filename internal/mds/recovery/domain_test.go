package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// newFileOnTwoHosts returns a verified file on storeA and storeB. One host has storeA and storeC, and the other storeB and storeD.
func newFileOnTwoHosts(t *testing.T) *fixture {
	f := newVerifiedFile(t, 2)
	for store, domain := range map[object.StoreID]string{storeA: "first", storeB: "second", storeC: "first", storeD: "second"} {
		f.servers[store].FailureDomain = domain
	}
	return f
}

func (f *fixture) requireRepairedOn(expected ...object.StoreID) {
	f.t.Helper()
	f.runToEnd(true)
	require.True(f.t, f.IsVerified())
	require.ElementsMatch(f.t, expected, f.listReadableStores())
}

func TestWriterWaitsForSecondFailureDomainDuringDrain(t *testing.T) {
	f := newFileOnTwoHosts(t)
	f.servers[storeA].IsDraining = true
	f.setState(storeB, ServerDown)
	f.setState(storeD, ServerDown)
	f.AddWaiter(writer)
	f.runToEnd(true)
	f.requireNoGrant(writer)
	require.Equal(t, 1, f.CountAvailableCopies())

	f.setState(storeB, ServerUp)
	f.requireRepairedOn(storeB, storeC)
}

func TestCanceledDrainKeepsOneMirrorInEachFailureDomain(t *testing.T) {
	f := newFileOnTwoHosts(t)
	f.servers[storeA].IsDraining = true
	f.setState(storeB, ServerDown)
	f.runCopy(f.requireCopy(object.CopyDifferences, storeA, storeC), true)
	f.servers[storeA].IsDraining = false
	f.requireRepairedOn(storeA, storeD)
}

func TestChangedFailureDomainMovesMirror(t *testing.T) {
	f := newFileOnTwoHosts(t)
	f.servers[storeB].FailureDomain = "first"
	f.restartServer(storeB)
	f.requireNoGrant(writer)
	f.requireRepairedOn(storeA, storeD)
}

func TestDifferingMirrorOnFullServerIsReplacedInItsFailureDomain(t *testing.T) {
	f := newFileOnTwoHosts(t)
	f.servers[storeB].IsFull = true
	f.statuses[storeB].DamagedBlockCount = 1
	f.ReportDamage(storeB)
	f.requireRepairedOn(storeA, storeD)
}

func TestReadOfFileWithTooFewMirrorsStartsRepair(t *testing.T) {
	f := newFixture(t, 3)
	f.setState(storeC, ServerDown)
	f.setState(storeD, ServerDown)
	require.True(t, f.PlaceMirrors())
	f.listReadableStores()
	f.setState(storeC, ServerUp)
	f.requireRepairedOn(storeA, storeB, storeC)
}

func TestOpenFileWithTooFewMirrorsReportsBlocker(t *testing.T) {
	f := newFixture(t, 3)
	f.setState(storeC, ServerDown)
	f.setState(storeD, ServerDown)
	f.requireGrant(writer)
	require.Equal(t, Action{Blocker: Blocker{Cause: BlockedByNoTarget}}, f.Plan())
}
