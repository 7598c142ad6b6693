package mirrorio

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
)

func TestSilenceTimeoutGrowsByTheDurationOfKeepalives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keepaliveCount = 20
		// This is a record of 24 bytes: a successful reply with XID 0.
		keepalive := []byte{0: 0x80, 3: 24, 11: 1, 27: 0}
		pool := NewPool(func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			go func() {
				for range keepaliveCount {
					time.Sleep(watchdogTick)
					_, _ = serverEnd.Write(keepalive)
				}
			}()
			return clientEnd, nil
		})
		defer pool.Close()
		expectedTime := time.Now().Add((2*keepaliveCount + silenceTickCount) * watchdogTick)
		require.ErrorIs(t, pool.call(t.Context(), "server", nfs3.ProcedureWrite, new(nfs3.WriteArgs), new(nfs3.WriteResult), nil), ErrNoProgress)
		require.WithinDuration(t, expectedTime, time.Now(), 2*watchdogTick)
	})
}
