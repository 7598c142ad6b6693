package ds

import (
	"encoding/binary"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
)

func TestNewClientWaitsForNoEvictionOfStalledRecords(t *testing.T) {
	s := startServer(t, Config{})
	// The record mark announces a call of 1 MiB.
	partialRecord := make([]byte, 32<<10)
	binary.BigEndian.PutUint32(partialRecord, 1<<31|mebibyte)
	var stalled []net.Conn
	for range 300 {
		connection, err := net.Dial("tcp", s.identity.NFSAddress)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		_, err = connection.Write(partialRecord)
		require.NoError(t, err)
		stalled = append(stalled, connection)
	}
	require.NoError(t, s.writeStable(s.signHandle(filehandle.AccessReadWrite, 1), 0, generateData(1, mebibyte)))
	for index, connection := range stalled {
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Millisecond)))
		_, err := connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded, "connection %d", index)
	}
}
