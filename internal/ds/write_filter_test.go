package ds

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// sendWriteWithXID sends a stable WRITE at offset 0 on a new connection.
func (s *testServer) sendWriteWithXID(xid uint32, data string) nfs3.Status {
	connection, err := net.Dial("tcp", s.identity.NFSAddress)
	require.NoError(s.t, err)
	defer connection.Close()
	var record []byte
	for _, word := range []uint32{0, xid, 0, 2, nfs3.Program, nfs3.Version, nfs3.ProcedureWrite, 0, 0, 0, 0} {
		record = binary.BigEndian.AppendUint32(record, word)
	}
	record = xdr.Append(record, &nfs3.WriteArgs{FileHandle: s.signHandle(filehandle.AccessReadWrite, 1), Stability: nfs3.FileSync, Data: []byte(data)})
	binary.BigEndian.PutUint32(record, 1<<31|uint32(len(record)-4))
	_, err = connection.Write(record)
	require.NoError(s.t, err)
	const statusOffset = 28
	reply := make([]byte, statusOffset+4)
	_, err = io.ReadFull(connection, reply)
	require.NoError(s.t, err)
	return nfs3.Status(binary.BigEndian.Uint32(reply[statusOffset:]))
}

func TestRetransmittedWriteDoesNotOverwriteANewerOne(t *testing.T) {
	s := startServer(t, Config{})
	require.Equal(t, nfs3.OK, s.sendWriteWithXID(5, "old"))
	require.Equal(t, nfs3.OK, s.sendWriteWithXID(6, "new"))
	require.Equal(t, nfs3.OK, s.sendWriteWithXID(5, "old"))
	s.requireContent([]byte("new"))

	s.fenceObject(2)
	require.Equal(t, nfs3.ErrAccess, s.sendWriteWithXID(6, "new"))
}

func TestWriteThatSharesOnlyItsXIDOrItsDataIsApplied(t *testing.T) {
	s := startServer(t, Config{})
	require.Equal(t, nfs3.OK, s.sendWriteWithXID(5, "one"))
	require.Equal(t, nfs3.OK, s.sendWriteWithXID(5, "two"))
	s.requireContent([]byte("two"))
	require.Equal(t, nfs3.OK, s.sendWriteWithXID(6, "one"))
	s.requireContent([]byte("one"))
}

func TestWriteFromAnAbandonedConnectionIsDropped(t *testing.T) {
	listener := listenOnLoopback(t)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	transport, err := listener.Accept()
	require.NoError(t, err)
	defer transport.Close()

	filter, xid := newWriteFilter(), uint32(0)
	isApplied := func(ctx context.Context, serial uint64) (wasCalled bool) {
		xid++
		_, _ = filter.filterWrite(ctx, writeCall{transport: transport, connectionSerial: serial, xid: xid, object: testObject}, func() error {
			wasCalled = true
			return nil
		})
		return wasCalled
	}
	require.True(t, isApplied(t.Context(), 2))
	require.True(t, isApplied(t.Context(), 1), "a client may use several open connections")

	endedContext, cancel := context.WithCancel(t.Context())
	cancel()
	require.False(t, isApplied(endedContext, 2))

	_, err = client.Write([]byte("unread data precedes the FIN"))
	require.NoError(t, err)
	client.Close()
	require.Eventually(t, func() bool { return isClosedByPeer(transport) }, testTimeout, pollInterval)
	require.False(t, isApplied(t.Context(), 1))
}

func TestRecentMapRetainsItsCapacityAndNoMoreThanTwice(t *testing.T) {
	const capacity = 4
	recent := newRecentMap[int, int](capacity)
	for key := range 100 {
		require.False(t, recent.storeValue(key, key))
		_, found := recent.loadValue(max(0, key-capacity+1))
		require.True(t, found)
		_, found = recent.loadValue(key - 2*capacity)
		require.False(t, found)
	}
}

func TestVeryLateWriteFromAReplacedLinuxConnectionIsDropped(t *testing.T) {
	listener := listenOnLoopback(t)
	defer listener.Close()
	transport, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer transport.Close()

	filter := newWriteFilter()
	sendWrite := func(serial uint64, number uint32) error {
		call := writeCall{transport: transport, connectionSerial: serial, xid: getCallNumber(number), object: testObject, isFromLinux: true}
		_, err := filter.filterWrite(t.Context(), call, func() error { return nil })
		return err
	}
	for number := range uint32(3 * rememberedWriteCount) {
		require.NoError(t, sendWrite(3, number))
	}
	require.NoError(t, sendWrite(2, 1<<30), "another connection of the host has its own call numbers")
	require.ErrorIs(t, sendWrite(1, 0), errConnectionAbandoned)
}
