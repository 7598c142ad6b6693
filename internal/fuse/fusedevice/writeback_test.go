package fusedevice

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

func encodeRequest(t *testing.T, opcode, writeFlags uint32) request {
	t.Helper()
	encoded, err := binary.Append(nil, binary.NativeEndian, &fuse.WriteIn{InHeader: fuse.InHeader{Opcode: opcode}, WriteFlags: writeFlags})
	require.NoError(t, err)
	return encoded
}

func TestChangeWaitsForAllEarlierWriteBacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		order := writeBackOrder{isEnabled: true}
		first := order.addRequest(encodeRequest(t, opWrite, fuse.WRITE_CACHE))
		second := order.addRequest(encodeRequest(t, opWrite, fuse.WRITE_CACHE))
		create := order.addRequest(encodeRequest(t, opCreate, 0))
		require.Zero(t, order.addRequest(encodeRequest(t, opRead, 0)))
		var hasStarted atomic.Bool
		go func() {
			create.awaitStart(func() bool { return false })
			hasStarted.Store(true)
		}()
		second.awaitStart(func() bool { return false })
		go second.markDone()
		synctest.Wait()
		require.False(t, hasStarted.Load())
		require.False(t, create.awaitStart(func() bool { return true }), "a killed caller stops waiting")
		first.markDone()
		synctest.Wait()
		require.True(t, hasStarted.Load())
		require.Zero(t, order.addRequest(encodeRequest(t, opWrite, 0)))
	})
}
