package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestOnlyCurrentBlocksOfAnUnfinishedCopyAreSalvaged(t *testing.T) {
	for name, test := range map[string]struct {
		intervene func(*fixture)
		expected  []object.StoreID
	}{
		"restart": {(*fixture).restartMetadataServer, []object.StoreID{storeC}},
		"grant with the target": {func(f *fixture) {
			f.resumeWriter()
			f.ReturnIntent(writer)
		}, []object.StoreID{storeC}},
		"grant without the target": {func(f *fixture) {
			f.setState(storeC, ServerDown)
			f.resumeWriter()
			f.ReturnIntent(writer)
			f.setState(storeC, ServerUp)
		}, nil},
		"old disk": {func(f *fixture) { f.markLost(f.findMirrorOnStore(storeC)) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newVerifiedFile(t, 2)
			require.True(t, f.Relocate(storeB))
			f.runCopy(f.requireCopy(object.CopyDifferences, storeA, storeC), false)
			f.statuses[storeC] = object.Status{Length: 1, DataBlockCount: 1}
			test.intervene(f)
			for _, store := range []object.StoreID{storeA, storeB, storeD} {
				f.servers[store] = Server{State: ServerDead, IsAbandoned: true, Boot: f.servers[store].Boot}
			}
			f.resetRound()
			require.Equal(t, BlockedByNoSource, f.planPastFences().Blocker.Cause)
			require.Equal(t, test.expected, listStores(f.PlanSalvage().Targets))
		})
	}
}

func TestSizeCoversLinuxWritesOnPartialMirror(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.MayHaveSavedTail, f.findMirrorOnStore(storeC).LinuxWriteBoot = true, f.servers[storeC].Boot
	f.statuses[storeC] = object.Status{Length: 1000}
	f.setState(storeA, ServerDead)
	f.setState(storeB, ServerDead)
	f.servers[storeA].IsAbandoned = true
	require.True(t, f.IsSavedSizeUnknown(), "the partial mirror is unfenced")
	require.Equal(t, BlockedByNoSource, f.planPastFences().Blocker.Cause)
	require.True(t, f.IsSavedSizeUnknown(), "the replaced mirror has only timed out")
	f.servers[storeB].IsAbandoned = true
	require.Equal(t, BlockedByNoSource, f.Plan().Blocker.Cause)
	require.EqualValues(t, 1000, f.TakeEffects().MinimumSize)
	require.False(t, f.IsSavedSizeUnknown())
}
