package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// newFileWithExtra returns a verified file with a complete extra mirror on storeC.
func newFileWithExtra(t *testing.T) *fixture {
	f := newVerifiedFile(t, 2)
	require.True(t, f.AddExtra())
	planned := f.requireCopy(object.CopyDifferences, storeA, storeC)
	require.Equal(t, []object.StoreID{storeA, storeB}, f.listReadableStores())
	f.runCopy(planned, true)
	require.Equal(t, Action{}, f.runToEnd(true))
	require.Equal(t, []object.StoreID{storeA, storeB, storeC}, f.listReadableStores())
	require.False(t, f.TakeEffects().AreReadersStale)
	return f
}

func (f *fixture) requireExtraWithdrawn() {
	f.t.Helper()
	effects := f.TakeEffects()
	require.Empty(f.t, f.Extras)
	require.True(f.t, effects.AreReadersStale)
	require.NotEmpty(f.t, effects.Dropped)
	require.Equal(f.t, storeC, effects.Dropped[len(effects.Dropped)-1].Store)
}

func TestChangeOfContentWithdrawsExtras(t *testing.T) {
	f := newFileWithExtra(t)
	require.Equal(t, []object.StoreID{storeA, storeB}, listStores(f.requireGrant(writer).Mirrors))
	f.requireExtraWithdrawn()
	require.False(t, f.AddExtra())

	f = newFileWithExtra(t)
	f.Truncate(f.size, 0)
	f.requireExtraWithdrawn()
}

func TestFailedExtraCausesNoRepair(t *testing.T) {
	for name, fail := range map[string]func(*fixture){
		"outage":  func(f *fixture) { f.setState(storeC, ServerDown) },
		"restart": func(f *fixture) { f.restartServer(storeC) },
		"damage":  func(f *fixture) { f.ReportDamage(storeC) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFileWithExtra(t)
			fail(f)
			f.requireExtraWithdrawn()
			require.True(t, f.IsVerified())
		})
	}
}

func TestWaitingWriterStopsCopyToExtra(t *testing.T) {
	f := newVerifiedFile(t, 2)
	require.True(t, f.AddExtra())
	planned := f.requireCopy(object.CopyDifferences, storeA, storeC)
	require.NoError(t, f.StartCopy(planned))
	f.requireNoGrant(writer)
	f.AddWaiter(writer)
	f.ApplyCopy(planned, object.CopyResult{Source: f.statuses[storeA]}, nil)
	require.Equal(t, Action{}, f.Plan())
	f.requireGrant(writer)
	require.Error(t, f.StartCopy(planned))
}

func TestRepairTakesServerOfExtra(t *testing.T) {
	f := newFileWithExtra(t)
	f.setState(storeB, ServerDead)
	require.Equal(t, []object.StoreID{storeA, storeC}, f.listReadableStores())
	f.statuses[storeC] = object.Status{}
	f.requireCopy(object.CopyDifferences, storeA, storeC)
	f.requireExtraWithdrawn()
}

func TestCopyToExtraResumesAfterRepair(t *testing.T) {
	f := newVerifiedFile(t, 2)
	require.True(t, f.AddExtra())
	f.ReportDamage(storeB)
	f.requireCopy(object.CopyDifferences, storeA, storeC)
	require.True(t, f.IsVerified())
}

func TestExtraIsTheSourceWhenNoRegularMirrorIsLeft(t *testing.T) {
	for name, loseMirror := range map[string]func(*fixture, object.StoreID){
		"dead": func(f *fixture, store object.StoreID) { f.setState(store, ServerDead) },
		"damaged": func(f *fixture, store object.StoreID) {
			f.statuses[store].DamagedBlockCount = 1
			f.ReportDamage(store)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFileWithExtra(t)
			loseMirror(f, storeA)
			loseMirror(f, storeB)
			action := f.planPastFences()
			require.Equal(t, ActionCopy, action.Kind, "action %+v", action)
			require.Equal(t, storeC, action.Copy.Source.Store)
			f.runToEnd(true)
			require.True(t, f.IsVerified())
			require.Len(t, f.Mirrors, 2)
		})
	}
}

func TestTruncateKeepsTheOnlyReachableCopy(t *testing.T) {
	f := newFileWithExtra(t)
	f.setState(storeA, ServerDown)
	f.setState(storeB, ServerDown)
	f.truncateMirrors(f.size)
	f.requireCopy(object.CopyDifferences, storeC, storeD)
}
