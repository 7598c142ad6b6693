package scenarios

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// linuxCallbackServer checks the sequence ID of slot 0 and the seqid of one layout, as Linux does.
type linuxCallbackServer struct {
	slotSequenceID, layoutSequence, recallCount atomic.Uint32
}

func (s *linuxCallbackServer) serveCallback(_ context.Context, request *rpc.Request) {
	decoder, err := nfs4.DecodeCallbackRequest(request.Args)
	if err != nil {
		request.Reject(rpc.ErrGarbageArgs)
		return
	}
	reply := nfs4.BeginReply(request.BeginReply(), decoder.Tag)
	defer request.SendReply()
	opcode, args, _ := decoder.DecodeOperation()
	if sequence := args.(*nfs4.CallbackSequenceArgs); sequence.SlotID != 0 || !s.slotSequenceID.CompareAndSwap(sequence.SequenceID-1, sequence.SequenceID) {
		reply.AppendResult(opcode, nfs4.ErrSeqMisordered, nil)
		return
	}
	reply.AppendResult(opcode, nfs4.OK, new(nfs4.CallbackSequenceResult))
	opcode, args, status := decoder.DecodeOperation()
	switch sequence := args.(*nfs4.CallbackLayoutRecallArgs).StateID.Sequence; {
	case sequence <= s.layoutSequence.Load():
		status = nfs4.ErrOldStateID
	case s.layoutSequence.CompareAndSwap(sequence-1, sequence):
		s.recallCount.Add(1)
	default:
		status = nfs4.ErrDelay
	}
	reply.AppendResult(opcode, status, nil)
}

func TestRestartRecallsOnlyLinuxLayoutsAtHungServers(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	linuxHost := c.NewScriptedLinuxClient("writer")
	writer := linuxHost.OpenFile("output")
	writer.GetLayout()
	var callbacks linuxCallbackServer
	callbacks.slotSequenceID.Store(7)
	callbacks.layoutSequence.Store(5)
	countRecallsAfterRestart := func() uint32 {
		c.RestartMDS()
		linuxHost.ReconnectLostSession(rpc.Program{Number: nfs4.CallbackProgram, Version: nfs4.CallbackVersion, Handler: callbacks.serveCallback})
		// On an overloaded machine, the search for the sequence ID can outlast its timeout. Linux repeats the delayed request.
		var err error
		harness.WaitUntil(t, "the request on the lost session has a final reply", func() bool {
			err = writer.TryGetSize()
			return !harness.IsTemporary(err)
		})
		require.ErrorIs(t, err, nfs4.ErrBadSession)
		return callbacks.recallCount.Load()
	}
	require.Zero(t, countRecallsAfterRestart())
	require.Zero(t, c.GetStatus().InterruptedFlushCount)

	require.NoError(t, c.PauseNode(c.ExplainFile("/output").Mirrors[0].ServerName))
	require.EqualValues(t, 1, countRecallsAfterRestart())
	require.Equal(t, 1, c.GetStatus().InterruptedFlushCount)
}

func TestReclaimWaitsForTheConnectionWithTheBackchannel(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	linuxHost := c.NewScriptedLinuxClient("writer")
	writer := linuxHost.OpenFile("output")
	writer.GetLayout()
	c.RestartMDS() // The first term would recall the layout at the pause.
	require.NoError(t, c.PauseNode(c.ExplainFile("/output").Mirrors[0].ServerName))
	c.RestartMDS()
	linuxHost.ReconnectLostSession()
	require.ErrorIs(t, writer.TryGetSize(), nfs4.ErrDelay)

	var callbacks linuxCallbackServer
	callbacks.layoutSequence.Store(1)
	linuxHost.ReconnectLostSession(rpc.Program{Number: nfs4.CallbackProgram, Version: nfs4.CallbackVersion, Handler: callbacks.serveCallback})
	require.ErrorIs(t, writer.TryGetSize(), nfs4.ErrBadSession)
	require.EqualValues(t, 1, callbacks.recallCount.Load())
}

func TestContendedFlushOnLostSessionGoesThroughTheMDS(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	firstHost, secondHost := c.NewScriptedLinuxClient("first"), c.NewScriptedLinuxClient("second")
	first, second := openBesideLinuxWriter(c, firstHost, secondHost, "output")
	c.RestartMDS()
	firstHost.ReconnectLostSession()
	secondHost.ReconnectLostSession()
	_, err := first.TryGetFlushLayout()
	require.ErrorIs(t, err, nfs4.ErrBadSession)
	_, err = second.TryGetFlushLayout()
	require.ErrorIs(t, err, nfs4.ErrLayoutUnavailable)
}
