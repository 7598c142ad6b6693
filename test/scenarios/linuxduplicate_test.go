package scenarios

import (
	"encoding/binary"
	"io"
	"math/bits"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestOnlyOneLinuxHostWinsAnExclusiveCreateWithEqualVerifiers(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	first, second := c.NewScriptedLinuxClient("first"), c.NewScriptedLinuxClient("second")
	verifier := nfs4.Verifier{1}
	harness.WaitUntil(t, "the first create succeeds", func() bool { return first.TryCreateExclusively("lock", verifier) == nil })
	require.ErrorIs(t, second.TryCreateExclusively("lock", verifier), nfs4.ErrExist)
	require.NoError(t, first.TryCreateExclusively("lock", verifier))
}

// sendNumberedWrite sends a WRITE with the XID that Linux gives to callNumber, and reads the reply.
func sendNumberedWrite(transport net.Conn, mirror harness.Mirror, callNumber uint32, text string) error {
	const lastFragmentFlag, rpcVersion = 1 << 31, 2
	credential := xdr.Marshal(xdr.Func((&rpc.Credential{UID: object.FailNoWrite.GetUser()}).CodeAuthSys))
	record := make([]byte, 4)
	for _, word := range []uint32{bits.ReverseBytes32(callNumber), 0, rpcVersion, nfs3.Program, nfs3.Version, nfs3.ProcedureWrite, uint32(rpc.AuthSys), uint32(len(credential))} {
		record = binary.BigEndian.AppendUint32(record, word)
	}
	const emptyVerifier = 0
	record = binary.BigEndian.AppendUint64(append(record, credential...), emptyVerifier)
	record = xdr.Append(record, &nfs3.WriteArgs{FileHandle: mirror.Handle, Stability: nfs3.Unstable, Data: []byte(text)})
	binary.BigEndian.PutUint32(record, lastFragmentFlag|uint32(len(record)-4))
	if _, err := transport.Write(record); err != nil {
		return err
	}
	var marker uint32
	if err := binary.Read(transport, binary.BigEndian, &marker); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, transport, int64(marker&^lastFragmentFlag))
	return err
}

func TestLateDuplicateOfAForgottenLinuxWriteOverwritesNothing(t *testing.T) {
	// A data server remembers at most 65,536 writes.
	const laterWriteCount = 66000
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	writer := c.NewScriptedLinuxClient("writer").OpenFile("output")
	writer.GetLayout()
	mirror := writer.Mirrors[0]
	connectAndWrite := func(callNumber uint32, text string) net.Conn {
		transport, err := new(net.Dialer).DialContext(t.Context(), "tcp", mirror.Address)
		require.NoError(t, err)
		t.Cleanup(func() { transport.Close() })
		require.NoError(t, sendNumberedWrite(transport, mirror, callNumber, text))
		return transport
	}
	replaced := connectAndWrite(0, "first")
	current := connectAndWrite(1, "older")
	for index := range uint32(laterWriteCount) {
		require.NoError(t, sendNumberedWrite(current, mirror, 2+index, "newer"))
	}
	err := sendNumberedWrite(replaced, mirror, 1, "older")
	require.Equal(t, "newer", string(c.ReadAsLinux(mirror, 0, 5).Data))
	require.Error(t, err, "the replaced connection must be closed")
}
