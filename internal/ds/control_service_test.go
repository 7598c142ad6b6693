package ds

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

func (s *testServer) requireControlRefusal(header control.Header, expected control.Code) {
	s.t.Helper()
	ctx, source := s.t.Context(), control.CopySource{Header: header, Object: testObject}
	_, probeError := s.control.Probe(ctx, control.ProbeRequest{Header: header})
	_, fenceError := s.control.Fence(ctx, control.FenceRequest{Header: header, Fences: []object.Fence{{Object: testObject, Epoch: 9, Purpose: object.FenceToDelete}}})
	_, copyError := s.control.Copy(ctx, control.CopyRequest{Header: header, SourceAddress: s.identity.ControlAddress})
	_, listError := s.control.List(ctx, control.ListRequest{Header: header, Limit: 1})
	_, beginError := s.control.BeginCopy(ctx, control.CopyNotice{Source: source})
	_, endError := s.control.EndCopy(ctx, control.CopyNotice{Source: source})
	_, findError := s.control.FindDifferences(ctx, control.CompareRequest{Source: source})
	_, readError := s.control.ReadDifferences(ctx, control.CompareRequest{Source: source}, nil)
	for index, err := range []error{probeError, fenceError, copyError, listError, beginError, endError, findError, readError} {
		require.ErrorIs(s.t, err, expected, "call %d", index)
	}
}

func TestOnlyTheAdmittedTermControlsTheServer(t *testing.T) {
	s := startUnadmittedServer(t, Config{})
	boot := s.identity.Boot
	s.requireControlRefusal(control.Header{Term: 0, Boot: boot}, control.ErrNotAdmitted)
	require.NoError(t, s.admitTerm(1))
	s.writeObject(0, []byte("data"))
	require.NoError(t, s.admitTerm(2))

	s.requireControlRefusal(control.Header{Term: 1, Boot: boot}, control.ErrDeposed)
	s.requireControlRefusal(control.Header{Term: 3, Boot: boot}, control.ErrNotAdmitted)
	s.requireControlRefusal(control.Header{Term: 2, Boot: boot + 1}, control.ErrWrongBoot)
	s.requireContent([]byte("data"))
}

func TestBootSequenceStaysUntilAnAdmission(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := startServer(t, Config{FileSystem: disk})
	restart := func() {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		s = startUnadmittedServer(t, Config{Directory: s.config.Directory, FileSystem: disk})
	}
	restart()
	first := s.identity.BootSequence
	restart()
	require.Equal(t, first, s.identity.BootSequence)

	require.NoError(t, s.admitTerm(5))
	sequence := s.sendProbe().Sequence
	require.Greater(t, sequence, first)
	restart()
	require.GreaterOrEqual(t, s.identity.BootSequence, sequence)
}

func TestAdmissionSurvivesPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := startServer(t, Config{FileSystem: disk})
	require.NoError(t, s.admitTerm(5))
	sequence, store := s.sendProbe().Sequence, s.identity.Store

	s = startUnadmittedServer(t, Config{Directory: s.config.Directory, FileSystem: disk.CrashClone(vfs.CrashCloneCfg{})})
	history := control.HistoryPosition{Term: 5, Nonce: 5}
	require.Equal(t, store, s.identity.Store)
	require.Equal(t, history, s.identity.History)
	require.GreaterOrEqual(t, s.identity.BootSequence, sequence)
	boot := s.identity.Boot
	for request, expected := range map[control.AdmitRequest]control.Code{
		{Boot: boot + 1, ClusterID: testClusterID, History: history}:                                control.ErrWrongBoot,
		{Boot: boot, ClusterID: testClusterID + 1, History: history}:                                control.ErrWrongCluster,
		{Boot: boot, ClusterID: testClusterID, History: control.HistoryPosition{Term: 4, Nonce: 4}}: control.ErrDeposed,
		{Boot: boot, ClusterID: testClusterID, History: control.HistoryPosition{Term: 5, Nonce: 6}}: control.ErrDeposed,
	} {
		require.ErrorIs(t, s.control.Admit(t.Context(), request), expected)
	}
	require.NoError(t, s.admitTerm(5))
}

func TestStoreInAnUnsyncedDirectorySurvivesPowerLoss(t *testing.T) {
	disk, directory := vfs.NewCrashableMem(), t.TempDir()
	require.NoError(t, disk.MkdirAll(directory, 0o700))
	s := startServer(t, Config{Directory: directory, FileSystem: disk})
	restarted := startUnadmittedServer(t, Config{Directory: directory, FileSystem: disk.CrashClone(vfs.CrashCloneCfg{})})
	require.Equal(t, s.identity.Store, restarted.identity.Store)
}

func TestControlPortRequiresTheClusterKey(t *testing.T) {
	s := startServer(t, Config{})
	tlsConfig := testKey.ClientTLSConfig()
	tlsConfig.GetClientCertificate = clusterkey.Generate().ClientTLSConfig().GetClientCertificate
	client, err := control.Dial(t.Context(), s.identity.ControlAddress, tlsConfig)
	if err == nil {
		defer client.Close()
		_, err = client.Identify(t.Context())
	}
	require.Error(t, err)
}

func TestReplayedTruncateKeepsNewerData(t *testing.T) {
	s := startServer(t, Config{})
	s.writeObject(0, []byte("0123456789"))
	truncateFence := object.Fence{Object: testObject, Epoch: 2, TruncateLength: 4}
	require.EqualValues(t, 4, s.applyFence(truncateFence).Length)
	s.writeRange(s.signHandle(filehandle.AccessReadWrite, 3), 6, []byte("new"))
	s.applyFence(truncateFence)
	s.requireContent([]byte("0123\x00\x00new"))
	_, err := s.sendRead(s.signHandle(filehandle.AccessRead, 1), 6, 3)
	require.ErrorIs(t, err, nfs3.ErrStale, "filehandle from before the truncate")
}

func TestListPagesThroughPresentObjects(t *testing.T) {
	s := startServer(t, Config{})
	for file := range object.FileID(4) {
		handle := filehandle.Handle{Object: object.ID{File: file + 1}, Epoch: 1, Boot: s.identity.Boot, Access: filehandle.AccessReadWrite}
		s.writeRange(testSigner.Sign(s.identity.Store, handle), 0, []byte("data"))
	}
	s.applyFence(object.Fence{Object: object.ID{File: 2}, Epoch: 2, Purpose: object.FenceToDelete})
	for after, expected := range map[object.ID][]object.ID{{}: {{File: 1}, {File: 3}}, {File: 3}: {{File: 4}}, {File: 4}: nil} {
		reply, err := s.control.List(t.Context(), control.ListRequest{Header: s.getHeader(), After: after, Limit: 2})
		require.NoError(t, err)
		require.Equal(t, expected, reply.Objects)
	}
}

func TestProbedHistoryIsReportedAtOnceAndPersistedInTheBackground(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	s := startServer(t, Config{FileSystem: disk})
	history := control.HistoryPosition{Term: 1, Nonce: 1, Index: 42}
	_, err := s.control.Probe(t.Context(), control.ProbeRequest{Header: s.getHeader(), History: history})
	require.NoError(t, err)
	sequence := s.sendProbe().Sequence
	identity, err := s.control.Identify(t.Context())
	require.NoError(t, err)
	require.Equal(t, history, identity.History)

	// A frame that confirms the admission and a save that began before the probe can come first.
	require.Eventually(t, func() bool { return s.sendProbe().Sequence > sequence+2 }, testTimeout, pollInterval)
	s = startUnadmittedServer(t, Config{Directory: s.config.Directory, FileSystem: disk.CrashClone(vfs.CrashCloneCfg{})})
	require.Equal(t, history, s.identity.History)
}

func TestServerAnnouncesItselfUntilItSucceedsAndAgainWhenProbesCease(t *testing.T) {
	t.Parallel()
	announcements := make(chan control.Identity)
	s := startUnadmittedServer(t, Config{Announce: func(ctx context.Context, identity control.Identity) error {
		select {
		case announcements <- identity:
		case <-ctx.Done():
		}
		return errors.New("no leader")
	}})
	for range 2 {
		// The records that an idle store writes raise its sequence number at any time.
		announced := <-announcements
		require.GreaterOrEqual(t, announced.Sequence, s.identity.Sequence)
		announced.Sequence = s.identity.Sequence
		require.Equal(t, s.identity, announced)
	}
	require.NoError(t, s.admitTerm(1))
	s.sendProbe()
	<-announcements // may have begun before the probe
	require.EqualValues(t, testClusterID, (<-announcements).ClusterID)
}

// newFaultyDisk returns a disk that calls the stored function, if any, before each sync.
func newFaultyDisk(beforeSync *atomic.Pointer[func() error]) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if inject := beforeSync.Load(); isSync && inject != nil {
			return (*inject)()
		}
		return nil
	}))
}

func TestProbeOfAnIdleServerRevealsAHungDisk(t *testing.T) {
	t.Parallel()
	var beforeSync atomic.Pointer[func() error]
	s := startServer(t, Config{FileSystem: newFaultyDisk(&beforeSync)})
	beforeSync.Store(new(func() error {
		<-t.Context().Done()
		return nil
	}))
	require.Eventually(t, func() bool { return s.sendProbe().SyncLatency > 300*time.Millisecond }, testTimeout, pollInterval)
}

func TestFailedSyncStopsTheServer(t *testing.T) {
	var beforeSync atomic.Pointer[func() error]
	s := startServer(t, Config{FileSystem: newFaultyDisk(&beforeSync)})
	s.writeObject(0, []byte("data"))
	s.fenceObject(2)
	beforeSync.Store(new(func() error {
		beforeSync.Store(nil)
		return syscall.EIO
	}))
	require.Error(t, s.writeStable(s.signHandle(filehandle.AccessReadWrite, 3), 0, []byte("more")))
	<-s.done
	require.ErrorIs(t, s.stop(), syscall.EIO)
}

func TestNewerStateFormatIsRefused(t *testing.T) {
	encoded := xdr.Marshal(&serviceState{})
	encoded[3] = stateFormatVersion + 1
	require.ErrorContains(t, xdr.Unmarshal(encoded, &serviceState{}), "format version 4")
}

func TestStateWithManyRunsFitsTheStore(t *testing.T) {
	var state serviceState
	for index := range uint64(1000) {
		state.runs.AppendRun(control.Run{Boot: object.BootID(index), BootSequence: index})
	}
	require.LessOrEqual(t, len(xdr.Marshal(&state)), objectstore.MaxServiceStateBytes)
	isListed, isRolledBack := state.runs.CheckRun(998, 1000)
	require.True(t, isListed)
	require.True(t, isRolledBack)
}

// On a slow disk, one write for each fence would delay the writers that wait for the call.
func TestFencesOfOneCallAreLoggedInOneWrite(t *testing.T) {
	s := startServer(t, Config{})
	fences := make([]object.Fence, 100)
	for index := range fences {
		fences[index] = object.Fence{Object: object.ID{File: object.FileID(index + 1)}, Epoch: 1, Purpose: object.FenceToRepair, TruncateLength: object.NoTruncate}
	}
	_, err := s.control.Fence(t.Context(), control.FenceRequest{Header: s.getHeader(), Fences: fences})
	require.NoError(t, err)
	events := s.readEvents(eventlog.KindRepairFence)
	require.Len(t, events, len(fences))
	require.Equal(t, events[0].TimeNanoseconds, events[len(events)-1].TimeNanoseconds, "the times of the first and the last write")
}
