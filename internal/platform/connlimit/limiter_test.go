package connlimit

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var testConfig = Config{
	MaxConnectionCount: 4, MaxHostConnectionCount: 3, MaxUnauthenticatedCount: 2, MaxLargeMessageCount: 1,
	AuthenticationTimeout: 30 * time.Second, EvictionTimeout: 5 * time.Second,
}

type fakeConnection struct {
	net.Conn
	*Permit
	hostIndex byte
	isClosed  atomic.Bool
}

func (c *fakeConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, c.hostIndex)}
}

func (c *fakeConnection) Close() error {
	c.isClosed.Store(true)
	return nil
}

func admitConnection(t *testing.T, limiter *Limiter, hostIndex byte) *fakeConnection {
	connection := &fakeConnection{hostIndex: hostIndex}
	var err error
	connection.Permit, err = limiter.Admit(connection)
	require.NoError(t, err)
	return connection
}

func TestConnectionsAreLimitedPerHostAndInTotal(t *testing.T) {
	limiter := New(testConfig)
	for range 3 {
		admitConnection(t, limiter, 1).MarkAuthenticated()
	}
	refused := &fakeConnection{hostIndex: 1}
	_, err := limiter.Admit(refused)
	require.ErrorContains(t, err, "host 127.0.0.1 has reached its limit of 3")
	require.True(t, refused.isClosed.Load())

	other := admitConnection(t, limiter, 2)
	_, err = limiter.Admit(&fakeConnection{hostIndex: 3})
	require.ErrorContains(t, err, "limit of 4")
	other.Release()
	admitConnection(t, limiter, 3).Release()
}

func TestOnlyUnauthenticatedConnectionTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testConfig)
		silent, authenticated := admitConnection(t, limiter, 1), admitConnection(t, limiter, 1)
		authenticated.MarkAuthenticated()
		time.Sleep(testConfig.AuthenticationTimeout + time.Second)
		require.True(t, silent.isClosed.Load())
		require.False(t, authenticated.isClosed.Load())
	})
}

func TestBurstWaitsAndClosesNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testConfig)
		first, second := admitConnection(t, limiter, 1), admitConnection(t, limiter, 1)
		startTime := time.Now()
		time.AfterFunc(time.Second, second.MarkAuthenticated)
		admitConnection(t, limiter, 2)
		require.GreaterOrEqual(t, time.Since(startTime), time.Second)
		require.False(t, first.isClosed.Load() || second.isClosed.Load())
	})
}

func TestSilentConnectionsYieldToNewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testConfig)
		oldest, newer := admitConnection(t, limiter, 1), admitConnection(t, limiter, 1)
		startTime := time.Now()
		admitConnection(t, limiter, 2)
		require.Equal(t, testConfig.EvictionTimeout, time.Since(startTime))
		require.True(t, oldest.isClosed.Load())
		require.False(t, newer.isClosed.Load())
	})
}

func TestTruncatedLargeMessageYieldsToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testConfig)
		stalled, waiting := admitConnection(t, limiter, 1), admitConnection(t, limiter, 2)
		stalled.ReserveLargeMessage()
		stalled.ReserveLargeMessage()
		require.False(t, stalled.isClosed.Load())
		waiting.ReserveLargeMessage()
		require.True(t, stalled.isClosed.Load())
		require.False(t, waiting.isClosed.Load())
	})
}
