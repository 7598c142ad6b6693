package rpc

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

type countingLimiter struct{ reservationCount, authenticationCount atomic.Int32 }

func (l *countingLimiter) ReserveLargeMessage() { l.reservationCount.Add(1) }
func (l *countingLimiter) MarkAuthenticated()   { l.authenticationCount.Add(1) }

func TestUnauthenticatedPeerHasOneLargeCallInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 8
		var startedCount atomic.Int32
		limiter := new(countingLimiter)
		config := newConfig(func(ctx context.Context, request *Request) {
			startedCount.Add(1)
			<-ctx.Done()
			request.Drop()
		})
		config.Limiter = limiter
		clientEnd, serverEnd := newPipePair(t)
		server := Start(serverEnd, config)
		go func() {
			for xid := range uint32(callCount) {
				_, _ = clientEnd.Write(frameRecord(encodeEchoCall(xid, make([]byte, 1<<20))))
			}
		}()
		synctest.Wait()
		require.EqualValues(t, 1, startedCount.Load())

		server.MarkAuthenticated()
		server.MarkAuthenticated()
		synctest.Wait()
		require.EqualValues(t, callCount, startedCount.Load())
		require.EqualValues(t, 2, limiter.reservationCount.Load(), "one call was in flight and one was queued")
		require.EqualValues(t, 1, limiter.authenticationCount.Load())
	})
}
