package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

func (f *fixture) restartAndRun(duration time.Duration) *fixture {
	restarted := loadFixture(f.t, f.leader, Config{})
	restarted.advanceTime(duration)
	return restarted
}

func TestRestartDoesNotRenewTheGraceOfAnAbsentClient(t *testing.T) {
	f := newFixture(t)
	_, key := f.connectAndComplete(original)
	f = f.restartAndRun(41 * time.Second).restartAndRun(41 * time.Second).restartAndRun(9 * time.Second)
	require.True(t, f.HasClient(key))
	f.advanceTime(2 * time.Second)
	require.False(t, f.HasClient(key))
}

func TestClientThatReconnectsRegainsItsWholeGrace(t *testing.T) {
	f := newFixture(t)
	_, key := f.connectAndComplete(original)
	f = f.restartAndRun(41 * time.Second)
	f.connect(original)
	f.advanceTime(41 * time.Second)
	require.True(t, f.restartAndRun(clientstate.DefaultGracePeriod-time.Second).IsInGrace(key))
}

func TestShortTermsUseNoGrace(t *testing.T) {
	f := newFixture(t)
	_, key := f.connectAndComplete(original)
	for range 20 {
		f = f.restartAndRun(9 * time.Second)
	}
	require.True(t, f.restartAndRun(clientstate.DefaultGracePeriod-time.Second).IsInGrace(key))
}

func TestLinuxHostGetsAWholeGracePeriodAfterEachRestart(t *testing.T) {
	f := newFixture(t)
	_, key := f.connectAndComplete(identity{owner: "Linux NFSv4.2 host"})
	f = f.restartAndRun(41 * time.Second).restartAndRun(41 * time.Second).restartAndRun(clientstate.DefaultLeasePeriod - time.Second)
	require.True(t, f.IsInGrace(key))
	f.advanceTime(2 * time.Second)
	require.False(t, f.HasClient(key))
}

func TestWithheldReplyExtendsGraceAcrossReconnection(t *testing.T) {
	f := newFixture(t)
	_, key := f.connectAndComplete(original)
	f = f.restartAndRun(clientstate.DefaultGracePeriod - time.Second)
	f.findClient(key).replyDelayTime.Store(new(f.now))
	f.advanceTime(time.Minute)
	f.connect(original)
	f.advanceTime(time.Second)
	require.True(t, f.IsInGrace(key))
	f.advanceTime(time.Minute)
	require.False(t, f.HasClient(key))
}

func TestGraceOfAGoClientLastsAsLongAsItsReclaim(t *testing.T) {
	f := newFixture(t)
	_, key := f.connectAndComplete(original)
	f = f.restartAndRun(time.Second)
	f.connect(original)
	for range 3 * clientstate.DefaultGracePeriod / time.Second {
		require.True(t, f.IsInGrace(key))
		f.findClient(key).renewLease()
		f.findClient(key).isReclaiming.Store(true)
		f.advanceTime(time.Second)
	}
	f.advanceTime(10 * time.Second)
	require.False(t, f.HasClient(key))
}
