package session

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

var firstHost, secondHost = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")

func TestTakeoverFromAnotherAddress(t *testing.T) {
	connectHolder := func(t *testing.T) (*fixture, nfs4.SessionID) {
		f := newFixture(t)
		f.host = firstHost
		id, _ := f.connectAndComplete(original)
		f.advanceTime(time.Second)
		f.host = secondHost
		return f, id
	}
	restartServer := func(f *fixture, host netip.Addr) *fixture {
		restarted := loadFixture(f.t, f.leader, Config{})
		restarted.host = host
		return restarted
	}
	t.Run("a live client keeps its name and state", func(t *testing.T) {
		f, id := connectHolder(t)
		require.ErrorIs(t, getError(f.exchange(rebooted, 0)), nfs4.ErrDelay)
		f.EndRequest(f.mustBegin(id, 2), nil)
		f.advanceTime(TickInterval)
		require.ErrorIs(t, getError(f.exchange(rebooted, 0)), nfs4.ErrClidInUse)
		require.Zero(t, f.releaseCount.Load())
	})
	t.Run("a restart with a new address waits for the old lease", func(t *testing.T) {
		f, _ := connectHolder(t)
		for range 2 {
			require.ErrorIs(t, getError(f.exchange(rebooted, 0)), nfs4.ErrDelay)
			f.advanceTime(clientstate.DefaultLeasePeriod / 2)
		}
		f.connect(rebooted)
	})
	t.Run("a running client may change its address", func(t *testing.T) {
		f, _ := connectHolder(t)
		require.NotZero(t, f.mustExchange(original).Flags&nfs4.ExchangeConfirmed)
	})
	t.Run("a client in grace keeps its name, unless its own address restarts", func(t *testing.T) {
		f, _ := connectHolder(t)
		f = restartServer(f, secondHost)
		require.ErrorIs(t, getError(f.exchange(rebooted, 0)), nfs4.ErrDelay)
		f.host = firstHost
		f.connect(rebooted)
		require.False(t, f.IsGraceActive())
	})
	t.Run("an update with another verifier waits for a client in grace", func(t *testing.T) {
		f, _ := connectHolder(t)
		f = restartServer(f, firstHost)
		require.ErrorIs(t, getError(f.exchange(original, nfs4.ExchangeUpdateConfirmed)), nfs4.ErrNoEnt)
		require.ErrorIs(t, getError(f.exchange(rebooted, nfs4.ExchangeUpdateConfirmed)), nfs4.ErrDelay)
		f.connect(original)
		require.ErrorIs(t, getError(f.exchange(rebooted, nfs4.ExchangeUpdateConfirmed)), nfs4.ErrNotSame)
	})
	t.Run("a client reclaims from a new address, which is then recorded", func(t *testing.T) {
		f, _ := connectHolder(t)
		f = restartServer(f, secondHost)
		_, id := f.connect(original)
		require.True(t, f.IsInGrace(f.mustBegin(id, 1).GetClient()))
		require.ErrorIs(t, getError(restartServer(f, firstHost).exchange(rebooted, 0)), nfs4.ErrDelay)
	})
}
