package ds

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

func (s *testServer) requireRefusal(handle []byte, expected nfs3.Status) {
	s.t.Helper()
	_, err := s.sendRead(handle, 0, 1)
	require.ErrorIs(s.t, err, expected, "READ")
	require.ErrorIs(s.t, s.writeStable(handle, 0, []byte("refused")), expected, "WRITE")
	_, err = s.sendCommit(handle)
	require.ErrorIs(s.t, err, expected, "COMMIT")
}

func TestWrittenBytesAreReadBack(t *testing.T) {
	s := startServer(t, Config{})
	s.requireContent(nil)
	data := generateData(1, 2*mebibyte+17)
	s.writeObject(5000, data)
	s.requireContent(slices.Concat(make([]byte, 5000), data))

	handle := s.signHandle(filehandle.AccessReadWrite, 1)
	result, err := s.sendRead(handle, 0, math.MaxUint32)
	require.NoError(t, err)
	require.Len(t, result.Data, MaxTransferSize)
	result, err = s.sendRead(handle, math.MaxUint64, 100)
	require.NoError(t, err)
	require.True(t, result.EOF && len(result.Data) == 0)
	require.ErrorIs(t, s.writeStable(handle, math.MaxUint64, []byte("xy")), nfs3.ErrFBig)
	require.NoError(t, s.writeStable(handle, 1<<30, nil))
	require.EqualValues(t, 5000+len(data), s.fenceObject(2).Length)
}

func TestShortObjectReadsAsZerosUpToTheFileSize(t *testing.T) {
	s := startServer(t, Config{})
	s.writeObject(0, []byte("abc"))
	handle := testSigner.Sign(s.identity.Store, filehandle.Handle{
		Object: s.object, Epoch: 1, Boot: s.identity.Boot, FileSize: 6, Access: filehandle.AccessRead,
	})
	for _, test := range []struct {
		offset   uint64
		count    uint32
		expected string
		isEOF    bool
	}{{0, 4, "abc\x00", false}, {1, 100, "bc\x00\x00\x00", true}, {5, 1, "\x00", true}, {7, 1, "", true}} {
		result, err := s.sendRead(handle, test.offset, test.count)
		require.NoError(t, err)
		require.Equal(t, test.expected, string(result.Data))
		require.Equal(t, test.isEOF, result.EOF, "offset %d", test.offset)
	}
}

func TestTruncatedBytesAreNeitherZerosNorDamageForAnOlderReader(t *testing.T) {
	s := startServer(t, Config{})
	s.writeObject(0, []byte("abcdef"))
	s.applyFence(object.Fence{Object: s.object, Epoch: 3, TruncateLength: 2})
	for _, test := range []struct {
		epoch         object.Epoch
		minimumLength uint64
		count         uint32
		expected      nfs3.Status
	}{{2, 0, 2, nfs3.OK}, {2, 0, 6, nfs3.ErrStale}, {2, 6, 6, nfs3.ErrStale}, {4, 0, 6, nfs3.OK}, {4, 6, 6, nfs3.ErrIO}} {
		result, _ := s.sendRead(testSigner.Sign(s.identity.Store, filehandle.Handle{
			Object: s.object, Epoch: test.epoch, Boot: s.identity.Boot, MinimumLength: test.minimumLength, FileSize: 6, Access: filehandle.AccessRead,
		}), 0, test.count)
		require.Equal(t, test.expected, result.Status, "%+v", test)
	}
}

func TestNullIsAnsweredAndOtherCallsAreRejected(t *testing.T) {
	s := startServer(t, Config{})
	for call, expected := range map[[3]uint32]error{
		{nfs3.Program, nfs3.Version, nfs3.ProcedureNull}:    nil,
		{nfs3.Program, nfs3.Version, nfs3.ProcedureGetAttr}: rpc.ErrProcedureUnavailable,
		{nfs3.Program, nfs3.Version, nfs3.ProcedureWrite}:   rpc.ErrGarbageArgs,
		{400122, 1, 1}: rpc.ErrProgramUnavailable, // the LOCALIO probe of Linux
	} {
		require.ErrorIs(t, s.nfs.Call(t.Context(), rpc.Call{Program: call[0], Version: call[1], Procedure: call[2]}), expected)
	}
}

func TestForgedAndForeignHandlesAreRefused(t *testing.T) {
	s := startServer(t, Config{})
	content := filehandle.Handle{Object: testObject, Epoch: 1, Boot: s.identity.Boot, Access: filehandle.AccessReadWrite}
	changed := testSigner.Sign(s.identity.Store, content)
	changed[27]++
	s.requireRefusal(changed, nfs3.ErrStale)
	s.requireRefusal(changed[:20], nfs3.ErrBadHandle)
	s.requireRefusal(testSigner.Sign(s.identity.Store+1, content), nfs3.ErrStale)
	s.requireRefusal(filehandle.NewSigner(clusterkey.Generate()).Sign(s.identity.Store, content), nfs3.ErrStale)
	s.requireContent(nil)
}

func TestHandleIsValidForOneAdmittedRun(t *testing.T) {
	s := startUnadmittedServer(t, Config{})
	handle := s.signHandle(filehandle.AccessReadWrite, 1)
	s.requireRefusal(handle, nfs3.ErrStale)
	require.NoError(t, s.admitTerm(1))
	before, err := s.sendCommit(handle)
	require.NoError(t, err)

	require.NoError(t, s.stop())
	s = startServer(t, s.config)
	s.requireRefusal(handle, nfs3.ErrStale)
	after, err := s.sendCommit(s.signHandle(filehandle.AccessReadWrite, 1))
	require.NoError(t, err)
	require.NotEqual(t, before.Verifier, after.Verifier)
}

func TestAccessModeIsEnforced(t *testing.T) {
	s := startServer(t, Config{})
	readHandle, partialHandle := s.signHandle(filehandle.AccessRead, 1), s.signHandle(filehandle.AccessPartial, 1)
	require.NoError(t, s.writeStable(partialHandle, 0, []byte("data")))
	require.ErrorIs(t, s.writeStable(readHandle, 0, []byte("more")), nfs3.ErrAccess)
	_, err := s.sendRead(partialHandle, 0, 4)
	require.ErrorIs(t, err, nfs3.ErrAccess)
	s.requireContent([]byte("data"))
}

func TestHandleOfASnapshotIsReadOnlyAndExpiresWithTheNextFence(t *testing.T) {
	s := startServer(t, Config{})
	s.writeObject(0, []byte("data"))
	handle := s.signHandle(filehandle.AccessReadUnchanged, 2)
	require.ErrorIs(t, s.writeStable(handle, 0, []byte("more")), nfs3.ErrAccess)
	_, err := s.sendRead(handle, 0, 4)
	require.NoError(t, err)
	s.fenceObject(3)
	_, err = s.sendRead(handle, 0, 4)
	require.ErrorIs(t, err, nfs3.ErrStale)
}

func TestShortObjectGivesAnErrorInsteadOfZeros(t *testing.T) {
	s := startServer(t, Config{})
	handle := testSigner.Sign(s.identity.Store, filehandle.Handle{
		Object: testObject, Epoch: 1, Boot: s.identity.Boot, MinimumLength: 5, Access: filehandle.AccessReadWrite,
	})
	s.requireRefusal(handle, nfs3.ErrIO)
	s.writeObject(0, []byte("1234"))
	s.requireRefusal(handle, nfs3.ErrIO)
	s.writeObject(4, []byte("5"))
	require.NoError(t, s.writeStable(handle, 5, []byte("6")))
}

func TestFenceRefusesWritersButNotReaders(t *testing.T) {
	s := startServer(t, Config{})
	s.writeObject(0, []byte("data"))
	s.fenceObject(2)
	s.requireRefusal(s.signHandle(filehandle.AccessReadWrite, 1), nfs3.ErrAccess)
	s.requireRefusal(s.signHandle(filehandle.AccessReadWrite, 1), nfs3.ErrAccess)
	s.requireContent([]byte("data"))

	for kind, expectedEpoch := range map[eventlog.Kind]object.Epoch{eventlog.KindRepairFence: 2, eventlog.KindWriteRefused: 1} {
		events := s.readEvents(kind)
		require.Len(t, events, 1)
		require.Equal(t, eventlog.Event{
			Version: 1, TimeNanoseconds: events[0].TimeNanoseconds, Kind: kind, Boot: s.identity.Boot,
			Object: testObject, Epoch: expectedEpoch, MinimumEpoch: 2, WriteEpoch: 1, WriteCount: 1, Length: 4,
		}, events[0])
	}
}

func TestWriteWithHigherEpochFencesOlderWriters(t *testing.T) {
	s := startServer(t, Config{})
	require.NoError(t, s.writeStable(s.signHandle(filehandle.AccessReadWrite, 2), 0, []byte("new")))
	s.requireRefusal(s.signHandle(filehandle.AccessReadWrite, 1), nfs3.ErrAccess)
}

func TestFenceStatusCoversExactlyTheAcknowledgedWrites(t *testing.T) {
	s := startServer(t, Config{})
	for epoch := object.Epoch(2); epoch < 40; epoch += 2 {
		handle := s.signHandle(filehandle.AccessReadWrite, epoch)
		var acknowledgedCount atomic.Uint64
		var writers errgroup.Group
		isWriting := make(chan struct{})
		for writerIndex := range uint64(8) {
			writers.Go(func() error {
				for seed := byte(0); ; seed++ {
					if _, err := s.sendWrite(handle, writerIndex*1000, generateData(seed, 1000), nfs3.Unstable); err != nil {
						return err
					}
					if acknowledgedCount.Add(1) == 20 {
						close(isWriting)
					}
				}
			})
		}
		<-isWriting
		status := s.fenceObject(epoch + 1)
		require.ErrorIs(t, writers.Wait(), nfs3.ErrAccess)
		require.Equal(t, acknowledgedCount.Load(), status.WriteCount)
		require.Equal(t, status, s.fenceObject(epoch+1), "a write changed the object after the fence")
	}
}

func TestAcknowledgedChangesSurvivePowerLoss(t *testing.T) {
	for name, makeDurable := range map[string]func(s *testServer, handle []byte) error{
		"stable write": func(s *testServer, handle []byte) error { return s.writeStable(handle, 0, []byte("data")) },
		"commit": func(s *testServer, handle []byte) error {
			s.writeRange(handle, 0, []byte("data"))
			_, err := s.sendCommit(handle)
			return err
		},
		"fence": func(s *testServer, handle []byte) error {
			s.writeRange(handle, 0, []byte("data"))
			s.fenceObject(3)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			s := startServer(t, Config{FileSystem: disk})
			require.NoError(t, makeDurable(s, s.signHandle(filehandle.AccessReadWrite, 2)))
			s = startServer(t, Config{Directory: s.config.Directory, FileSystem: disk.CrashClone(vfs.CrashCloneCfg{})})
			s.requireContent([]byte("data"))
			s.requireRefusal(s.signHandle(filehandle.AccessReadWrite, 1), nfs3.ErrAccess)
		})
	}
}

func TestDeletedObjectAndExpiredHandleAreStale(t *testing.T) {
	s := startServer(t, Config{})
	s.writeObject(0, []byte("data"))
	_, err := s.control.Probe(t.Context(), control.ProbeRequest{Header: s.getHeader(), Watermark: 2})
	require.NoError(t, err)
	_, err = s.sendRead(s.signHandle(filehandle.AccessRead, 1), 0, 4)
	require.ErrorIs(t, err, nfs3.ErrStale)

	s.applyFence(object.Fence{Object: testObject, Epoch: 3, Purpose: object.FenceToDelete})
	s.requireRefusal(s.signHandle(filehandle.AccessReadWrite, 4), nfs3.ErrStale)
}

func TestOnlyTombstoneWatermarkExpiresWriteHandleOfAbsentObject(t *testing.T) {
	for watermark, expected := range map[object.Epoch]error{0: nil, 2: nfs3.ErrStale} {
		s := startServer(t, Config{})
		_, err := s.control.Probe(t.Context(), control.ProbeRequest{Header: s.getHeader(), Watermark: 2, TombstoneWatermark: watermark})
		require.NoError(t, err)
		require.ErrorIs(t, s.writeStable(s.signHandle(filehandle.AccessReadWrite, 1), 0, []byte{1}), expected)
	}
}
