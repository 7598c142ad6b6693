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
			var stores []object.StoreID
			for _, target := range f.PlanSalvage().Targets {
				stores = append(stores, target.Store)
			}
			require.Equal(t, test.expected, stores)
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

func TestPrefixIsCurrentOnlyIfMirrorWasInEveryLaterGrant(t *testing.T) {
	const grantEpoch, length = 20, 100
	for name, test := range map[string]struct {
		mirror         Mirror
		prefix         object.CurrentPrefix
		expectedLength uint64
	}{
		"former mirror":              {Mirror{Until: 10}, object.CurrentPrefix{Epoch: 21, Length: length}, length},
		"omitted after the copy":     {Mirror{Coverage: CoverageEmpty}, object.CurrentPrefix{Epoch: 19, Length: length}, 0},
		"omitted when complete":      {Mirror{Until: grantEpoch}, object.NewWholePrefix(19), 0},
		"partial before the copy":    {Mirror{Coverage: CoveragePartial, From: 10}, object.CurrentPrefix{Epoch: 11, Length: length}, length},
		"new before the copy":        {Mirror{Coverage: CoveragePartial, From: 15, HasCurrentBlocks: true}, object.CurrentPrefix{Epoch: 11, Length: length}, length},
		"reused after the copy":      {Mirror{Coverage: CoveragePartial, From: 15}, object.CurrentPrefix{Epoch: 11, Length: length}, 0},
		"partial, then omitted":      {Mirror{Coverage: CoveragePartial, From: 10, Until: 15}, object.CurrentPrefix{Epoch: 11, Length: length}, 0},
		"rolled back after the copy": {Mirror{Coverage: CoverageLost, RollbackEpoch: 22}, object.CurrentPrefix{Epoch: 21, Length: length}, 0},
		"copied after the rollback":  {Mirror{Coverage: CoverageLost, RollbackEpoch: 22}, object.CurrentPrefix{Epoch: 23, Length: length}, length},
		"found lost by its fence":    {Mirror{Coverage: CoverageLost}, object.NewWholePrefix(21), 0},
	} {
		t.Run(name, func(t *testing.T) {
			file := NewFile(1, Record{GrantEpoch: grantEpoch}, nil, nil)
			test.mirror.round = mirrorRound{fenceEpoch: 30, prefix: test.prefix}
			require.Equal(t, test.expectedLength, file.getCurrentLength(&test.mirror))
		})
	}
}
