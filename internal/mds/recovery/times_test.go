package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevocationRecoversTheTimesOfUncommittedWrites(t *testing.T) {
	const writeTime = 42
	loseWriter := func(f *fixture) { f.LoseClient(writer) }
	for name, test := range map[string]struct {
		savesWithoutCommit, hasWritten         bool
		endIntent                              func(*fixture)
		expectedModifyTime, expectedChangeTime int64
	}{
		"saved write":   {true, true, loseWriter, writeTime, writeTime},
		"unsaved write": {false, true, loseWriter, writeTime, 0},
		"no write":      {true, false, loseWriter, 0, 0},
		"close after a restart": {true, true, func(f *fixture) {
			f.restartMetadataServer()
			f.ReclaimOpen(writer)
			f.CompleteReclaim(writer)
			f.AbandonIntent(writer)
		}, writeTime, writeTime},
		"repair after a return": {true, true, func(f *fixture) {
			f.ReturnIntent(writer)
			f.Relocate(storeB)
		}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newVerifiedFile(t, 2)
			_, err := f.GrantWrite(Intent{Client: writer, SavesWithoutCommit: test.savesWithoutCommit}, nil)
			require.NoError(t, err)
			if test.hasWritten {
				f.appendTo(storeA, storeB)
			}
			f.statuses[storeA].WriteTime, f.statuses[storeB].WriteTime = writeTime-1, writeTime
			test.endIntent(f)
			f.runToEnd(true)
			require.True(t, f.IsVerified())
			last := f.TakeEffects().LastWrite
			require.Equal(t, test.expectedModifyTime, last.Time)
			require.Equal(t, test.expectedChangeTime != 0, last.MayBeSaved)
		})
	}
}

func TestFenceFindsTheLastWriteOfAnInterruptedWriter(t *testing.T) {
	f := newVerifiedFile(t, 2)
	grant, err := f.GrantWrite(Intent{Client: writer, UsesWriteBack: true}, nil)
	require.NoError(t, err)
	f.appendTo(storeA)
	f.setState(storeB, ServerDown)
	f.ReturnUnfinished(writer)
	f.applyFences(f.planPastWaits())
	require.Equal(t, grant.Epoch, f.TakeEffects().InterruptedWrite.Position.Epoch)
}

func TestModifyTimeComesFromTheClientUnlessItsClockIsWrong(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	grant := f.now.UnixNano()
	now := grant + 100
	for name, test := range map[string]struct{ writeTime, current, expected int64 }{
		"between grant and commit": {grant + 50, grant - 1, grant + 50},
		"after a future mtime":     {grant + 50, now + 1, grant + 50},
		"absent":                   {0, grant - 1, now},
		"before the grant":         {grant - 1, grant - 2, now},
		"repeated commit":          {grant - 1, grant - 1, grant - 1},
		"before the mtime":         {grant + 50, grant + 60, now},
		"after the commit":         {now + 1, grant - 1, now},
	} {
		require.Equal(t, test.expected, f.ChooseModifyTime(test.writeTime, 0, test.current, now), name)
	}
	require.Equal(t, grant-5, f.ChooseModifyTime(grant-5, grant+50, grant-9, now), "repeated write")
	require.Equal(t, grant-3, f.ChooseModifyTime(grant-5, grant+50, grant-4, now), "repeated write after another one")
	require.Equal(t, now, f.ChooseModifyTime(grant-5, grant-1, grant-9, now), "repeated write with a slow clock")
}
