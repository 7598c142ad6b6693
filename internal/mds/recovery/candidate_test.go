package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestEitherCandidateIsAdoptedAndOtherIsNeverDeleted(t *testing.T) {
	for returned, absent := range map[object.StoreID]object.StoreID{storeA: storeB, storeB: storeA} {
		f := newVerifiedFile(t, 2)
		f.IsUnverified, f.Evidence = true, EvidenceDataLoss
		for index := range f.Mirrors {
			f.Mirrors[index].Coverage = CoverageCandidate
			f.setState(f.Mirrors[index].Store, ServerDown)
		}
		require.Equal(t, BlockedByNoSource, f.planPastFences().Blocker.Cause)
		f.restartServer(returned)
		f.runToEnd(true)
		require.ElementsMatch(t, []object.StoreID{returned, storeC}, f.listReadableStores())
		effects := f.TakeEffects()
		require.Empty(t, effects.Dropped)
		require.Len(t, effects.Released, 1)
		require.Equal(t, absent, effects.Released[0].Store)
	}
}

func newFileWithCandidates(t *testing.T) *fixture {
	f := newVerifiedFile(t, 2)
	f.IsUnverified, f.Evidence = true, EvidenceDataLoss
	for index := range f.Mirrors {
		f.Mirrors[index].Coverage = CoverageCandidate
	}
	return f
}

func TestShorterCandidateIsAdoptedWithItsLength(t *testing.T) {
	f := newFileWithCandidates(t)
	objectLength := f.Length
	f.Length++
	f.runToEnd(true)
	require.True(t, f.IsVerified())
	require.Equal(t, objectLength, f.TakeEffects().TruncatedSize)
}

func TestUntrustedCandidateBecomesAnOrphan(t *testing.T) {
	f := newFileWithCandidates(t)
	candidate := f.Mirrors[0]
	f.markLost(&f.Mirrors[0])
	require.Equal(t, []Mirror{candidate}, f.TakeEffects().Released)
	require.Nil(t, f.findMirrorBySerial(candidate.Serial))
	require.NotNil(t, f.findMirrorBySerial(f.Source))
}
