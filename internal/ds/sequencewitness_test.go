package ds

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func (s *testServer) assignWitnesses(epoch object.Epoch, witnesses ...*testServer) (control.AssignmentReply, error) {
	assignment := control.WitnessAssignment{Header: s.getHeader(), Epoch: epoch}
	for _, witness := range witnesses {
		assignment.Witnesses = append(assignment.Witnesses, control.SequenceWitness{Store: witness.identity.Store, Address: witness.identity.ControlAddress})
	}
	return s.control.AssignWitnesses(s.t.Context(), assignment)
}

func startWitnessedServer(t testing.TB) (s *testServer, witnesses []*testServer) {
	s = startServer(t, Config{})
	for range control.SequenceWitnessCount {
		witnesses = append(witnesses, startUnadmittedServer(t, Config{}))
	}
	_, err := s.assignWitnesses(1, witnesses...)
	require.NoError(t, err)
	return s, witnesses
}

func (s *testServer) callAsLinux(procedure uint32, args, result xdr.Value, status *nfs3.Status) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), testTimeout)
	defer cancel()
	credential := rpc.Credential{Flavor: rpc.AuthSys, UID: object.FailNoWrite.GetUser()}
	err := s.nfs.Call(ctx, rpc.Call{Program: nfs3.Program, Version: nfs3.Version, Procedure: procedure, Credential: credential, Args: args, Result: result})
	if err != nil {
		return err
	}
	return status.Err()
}

func (s *testServer) writeAsLinux(stability nfs3.Stability) error {
	var result nfs3.WriteResult
	args := nfs3.WriteArgs{FileHandle: s.signHandle(filehandle.AccessReadWrite, 1), Stability: stability, Data: make([]byte, blockSize)}
	return s.callAsLinux(nfs3.ProcedureWrite, &args, &result, &result.Status)
}

func (s *testServer) commitAsLinux() error {
	var result nfs3.CommitResult
	return s.callAsLinux(nfs3.ProcedureCommit, &nfs3.CommitArgs{FileHandle: s.signHandle(filehandle.AccessReadWrite, 1)}, &result, &result.Status)
}

func TestLinuxWriteIsOnTwoWitnessesBeforeItsReply(t *testing.T) {
	s, witnesses := startWitnessedServer(t)
	require.NoError(t, witnesses[0].stop())
	for _, stability := range []nfs3.Stability{nfs3.FileSync, nfs3.Unstable} {
		previousSequence := s.sendProbe().Sequence
		require.NoError(t, s.writeAsLinux(stability))
		if stability == nfs3.Unstable {
			require.NoError(t, s.commitAsLinux())
		}
		for _, witness := range witnesses[1:] {
			record, err := witness.control.MergeSequence(t.Context(), control.SequenceRecord{Witness: witness.identity.Store, Subject: s.identity.Store})
			require.NoError(t, err)
			require.Greater(t, record.Sequence, previousSequence)
		}
	}
	_, err := witnesses[1].control.MergeSequence(t.Context(), control.SequenceRecord{Witness: witnesses[0].identity.Store})
	require.ErrorContains(t, err, "store is")
}

func TestOnlyLinuxWaitsForAbsentWitnessesUntilTheyAreWithdrawn(t *testing.T) {
	s, witnesses := startWitnessedServer(t)
	require.NoError(t, witnesses[0].stop())
	require.NoError(t, witnesses[1].stop())
	result := make(chan error, 1)
	go func() { result <- s.writeAsLinux(nfs3.FileSync) }()
	require.Eventually(t, func() bool {
		reply, err := s.assignWitnesses(3, witnesses...)
		return err == nil && reply.IsStalled
	}, testTimeout, pollInterval)
	_, err := s.assignWitnesses(2)
	require.ErrorIs(t, err, control.ErrStale, "a delayed withdrawal")
	require.NoError(t, s.writeStable(s.signHandle(filehandle.AccessReadWrite, 1), 0, []byte{1}))
	require.Empty(t, result)

	syncedSequence := s.sendProbe().Sequence
	reply, err := s.assignWitnesses(4)
	require.NoError(t, err)
	require.GreaterOrEqual(t, reply.Sequence, syncedSequence)
	require.NoError(t, <-result)
}

func TestLinuxWriteWithoutWitnessQuorumWaitsForTheMDS(t *testing.T) {
	s, witnesses := startWitnessedServer(t)
	require.NoError(t, witnesses[0].stop())
	recorded := control.RunSequence{Boot: s.identity.Boot}
	require.NoError(t, s.control.ConfirmSequence(t.Context(), recorded))
	for _, assigned := range [][]*testServer{witnesses[:2], nil} {
		_, err := s.assignWitnesses(2, assigned...)
		require.NoError(t, err)
		previousSequence := s.sendProbe().Sequence
		result := make(chan error, 1)
		go func() { result <- s.writeAsLinux(nfs3.FileSync) }()
		recorded, err = s.control.AwaitUnrecordedSequence(t.Context(), recorded)
		require.NoError(t, err)
		require.Greater(t, recorded.Sequence, previousSequence)
		require.Never(t, func() bool { return len(result) > 0 }, 20*pollInterval, pollInterval)
		require.NoError(t, s.control.ConfirmSequence(t.Context(), recorded))
		require.NoError(t, <-result)
	}
}

func TestLinuxReadOnNewConnectionWaitsForTheMDSOnce(t *testing.T) {
	s := startServer(t, Config{})
	require.NoError(t, s.writeAsLinux(nfs3.FileSync))
	recorded := control.RunSequence{Boot: s.identity.Boot}
	require.NoError(t, s.control.ConfirmSequence(t.Context(), recorded))
	readAsLinux := func() error {
		var result nfs3.ReadResult
		return s.callAsLinux(nfs3.ProcedureRead, &nfs3.ReadArgs{FileHandle: s.signHandle(filehandle.AccessReadWrite, 1), Count: 1}, &result, &result.Status)
	}
	require.ErrorIs(t, readAsLinux(), nfs3.ErrStale, "ConfirmSequence precedes the check of an admission")

	_, err := s.control.AwaitUnrecordedSequence(t.Context(), recorded)
	require.NoError(t, err)
	require.NoError(t, readAsLinux())
	require.NoError(t, readAsLinux(), "without another call of the MDS")
}

func BenchmarkLinuxStableWrite4KiB(b *testing.B) {
	measureWrites := func(b *testing.B, s *testServer) {
		for b.Loop() {
			require.NoError(b, s.writeAsLinux(nfs3.FileSync))
		}
	}
	b.Run("witnesses=0", func(b *testing.B) { measureWrites(b, startServer(b, Config{})) })
	b.Run("witnesses=3", func(b *testing.B) {
		s, _ := startWitnessedServer(b)
		measureWrites(b, s)
	})
}
