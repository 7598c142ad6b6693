package ds

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// prepareCopy fences the objects of both servers and returns the request that copies between them.
func prepareCopy(source, target *testServer, mode object.CopyMode, epoch object.Epoch) control.CopyRequest {
	source.fenceObject(epoch)
	target.fenceObject(epoch)
	return control.CopyRequest{
		Header: target.getHeader(), Mode: mode, Epoch: epoch, Target: target.object, Source: source.object,
		SourceAddress: source.identity.ControlAddress, SourceBoot: source.identity.Boot, Budget: time.Hour, Priority: object.CopyUnthrottled,
	}
}

func (s *testServer) runCopy(request control.CopyRequest) object.CopyResult {
	s.t.Helper()
	reply, err := s.control.Copy(s.t.Context(), request)
	require.NoError(s.t, err)
	return reply
}

// copyInSteps repeats a copy without a budget, under a new epoch each time, until it finishes.
func copyInSteps(source, target *testServer, mode object.CopyMode) (callCount int, bytesCopied uint64) {
	for isFinished := false; !isFinished; callCount++ {
		require.Less(target.t, callCount, 100, "the copy makes no progress")
		request := prepareCopy(source, target, mode, object.Epoch(10+callCount))
		request.Budget = 0
		reply := target.runCopy(request)
		isFinished, bytesCopied = reply.IsFinished, bytesCopied+reply.BytesCopied
	}
	return callCount, bytesCopied
}

func startServerPair(t testing.TB) (source, target *testServer) {
	return startServer(t, Config{}), startServer(t, Config{})
}

func TestCopyIsDurableAndLoggedOnBothSides(t *testing.T) {
	disk := vfs.NewCrashableMem()
	source, target := startServer(t, Config{}), startServer(t, Config{FileSystem: disk})
	data := generateData(1, 3*mebibyte+5)
	source.writeObject(0, data)
	request := prepareCopy(source, target, object.CopyDifferences, 2)
	request.Priority = object.CopyInBackground
	reply := target.runCopy(request)
	crashedDisk := disk.CrashClone(vfs.CrashCloneCfg{})
	require.True(t, reply.IsFinished && reply.Source.HasSameContent(reply.Target))
	require.EqualValues(t, len(data), reply.BytesCopied)
	require.Equal(t, reply.BytesCopied, target.sendProbe().BytesCopied)

	for role, servers := range map[eventlog.Role][2]*testServer{eventlog.RoleSource: {source, target}, eventlog.RoleTarget: {target, source}} {
		require.Len(t, servers[0].readEvents(eventlog.KindCopyStart), 1)
		end := servers[0].readEvents(eventlog.KindCopyEnd)[0]
		require.Equal(t, []any{role, servers[1].identity.ControlAddress, reply.BytesCopied, true}, []any{end.Role, end.Peer, end.Bytes, end.IsFinished})
	}
	target = startServer(t, Config{Directory: target.config.Directory, FileSystem: crashedDisk})
	require.GreaterOrEqual(t, target.identity.BootSequence, reply.Sequence)
	target.requireContent(data)
}

func TestDeltaCopyTransfersOnlyDifferingBlocks(t *testing.T) {
	source, target := startServerPair(t)
	data := generateData(1, 8*mebibyte)
	source.writeObject(0, data)
	target.writeObject(0, data)
	for _, offset := range []uint64{0, 3*mebibyte - 1, 8*mebibyte - 2} {
		target.writeObject(offset, []byte("xy"))
	}
	request := prepareCopy(source, target, object.CopyDifferences, 2)
	proxy := startStallingProxy(t, request.SourceAddress, math.MaxInt64)
	request.SourceAddress = proxy.address
	require.EqualValues(t, 4*blockSize, target.runCopy(request).BytesCopied)
	require.Less(t, proxy.forwardedBytes.Load(), int64(8*blockSize))
	target.requireContent(data)
}

func TestSparseCopyKeepsHolesAndErasesOldData(t *testing.T) {
	source, target := startServerPair(t)
	const farOffset = object.MaxLength / 2
	source.writeObject(blockSize, generateData(1, blockSize))
	source.writeObject(farOffset, []byte("end"))
	for _, offset := range []uint64{0, 5 * mebibyte, 1 << 40, farOffset + 3, farOffset + mebibyte} {
		target.writeObject(offset, []byte("old"))
	}
	reply := target.runCopy(prepareCopy(source, target, object.CopyDifferences, 2))
	require.True(t, reply.IsFinished && reply.Source.HasSameContent(reply.Target))
	require.EqualValues(t, blockSize+3, reply.BytesCopied)
	result, err := target.sendRead(target.signHandle(filehandle.AccessRead, 1), 1<<40, 3)
	require.NoError(t, err)
	require.Equal(t, make([]byte, 3), result.Data)
}

// writeRandomRanges writes to the server and applies the same writes to each model.
func writeRandomRanges(s *testServer, access filehandle.Access, random *rand.Rand, models ...*[]byte) {
	span := []int{100, 3 * blockSize, 3 * mebibyte}[random.IntN(3)]
	for range random.IntN(8) {
		offset, data := random.IntN(span), make([]byte, 1+random.IntN(min(span, 5*blockSize)))
		if random.IntN(3) > 0 {
			data = generateData(byte(random.Uint32()), len(data))
		}
		s.writeRange(s.signHandle(access, 1), uint64(offset), data)
		for _, model := range models {
			*model = append(*model, make([]byte, max(0, offset+len(data)-len(*model)))...)
			copy((*model)[offset:], data)
		}
	}
}

func TestRandomCopiesMatchTheModel(t *testing.T) {
	source, target := startServerPair(t)
	for seed := range uint64(100) {
		t.Logf("seed %d", seed)
		source.object, target.object = object.ID{File: object.FileID(seed), Serial: 1}, object.ID{File: object.FileID(seed), Serial: 2}
		random := rand.New(rand.NewPCG(seed, 0))
		var sourceModel, overlayModel []byte
		writeRandomRanges(target, filehandle.AccessReadWrite, random, &overlayModel)
		if seed%2 == 0 {
			writeRandomRanges(source, filehandle.AccessReadWrite, random, &sourceModel)
			copyInSteps(source, target, object.CopyDifferences)
			target.requireContent(sourceModel)
		} else {
			writeRandomRanges(source, filehandle.AccessReadWrite, random) // not recorded as written ranges
			writeRandomRanges(source, filehandle.AccessPartial, random, &overlayModel)
			copyInSteps(source, target, object.CopyWrittenRanges)
			target.requireContent(overlayModel)
		}
	}
}

func TestCopyResumesAfterItsBudget(t *testing.T) {
	source, target := startServerPair(t)
	data := generateData(1, 24*mebibyte+1)
	source.writeObject(0, data)
	callCount, bytesCopied := copyInSteps(source, target, object.CopyDifferences)
	require.Greater(t, callCount, 1)
	require.EqualValues(t, len(data), bytesCopied)
	target.requireContent(data)
}

func TestThrottledCopyWithoutBudgetTransfersOneChunk(t *testing.T) {
	source, target := startServerPair(t)
	source.writeObject(0, generateData(1, 4*control.ChunkSize))
	request := prepareCopy(source, target, object.CopyDifferences, 2)
	request.Budget, request.Priority = 0, object.CopyInBackground
	reply := target.runCopy(request)
	require.False(t, reply.IsFinished)
	require.EqualValues(t, control.ChunkSize, reply.BytesCopied)
}

func TestWrittenRangeCopyResumesAfterItsBudget(t *testing.T) {
	source, target := startServerPair(t)
	const chunkCount = 24
	data := generateData(1, chunkCount*mebibyte)
	target.writeObject(0, data)
	for chunkIndex := range chunkCount {
		offset := chunkIndex*mebibyte + blockSize - 3
		source.writeRange(source.signHandle(filehandle.AccessPartial, 1), uint64(offset), []byte("overlay"))
		copy(data[offset:], "overlay")
	}
	callCount, bytesCopied := copyInSteps(source, target, object.CopyWrittenRanges)
	require.Greater(t, callCount, 1)
	require.EqualValues(t, chunkCount*len("overlay"), bytesCopied)
	target.requireContent(data)
}

func TestCopyWithinOneServer(t *testing.T) {
	s := startServer(t, Config{})
	s.writeObject(0, []byte("data"))
	request := prepareCopy(s, s, object.CopyDifferences, 2)
	s.object.Serial++
	s.fenceObject(2)
	request.Target = s.object
	s.runCopy(request)
	s.requireContent([]byte("data"))
}

func TestCopyRequiresTheExactEpochOnBothSides(t *testing.T) {
	source, target := startServerPair(t)
	source.writeObject(0, []byte("data"))
	request := prepareCopy(source, target, object.CopyDifferences, 2)
	request.Epoch = 3
	_, err := target.control.Copy(t.Context(), request)
	require.ErrorIs(t, err, control.ErrFenced)
	target.fenceObject(3)
	_, err = target.control.Copy(t.Context(), request)
	require.ErrorIs(t, err, control.ErrSourceFailed)
	target.requireContent(nil)
	require.Empty(t, slices.Concat(source.readEvents(eventlog.KindCopyStart), target.readEvents(eventlog.KindCopyStart)))
}

// startStalledCopy returns once the source's data is held back in the network.
func startStalledCopy(source, target *testServer, client *control.Client) (*stallingProxy, <-chan error) {
	source.writeObject(0, generateData(1, 2*mebibyte))
	request := prepareCopy(source, target, object.CopyDifferences, 2)
	proxy := startStallingProxy(source.t, request.SourceAddress, mebibyte/2)
	request.SourceAddress = proxy.address
	result := make(chan error, 1)
	go func() {
		_, err := client.Copy(source.t.Context(), request)
		result <- err
	}()
	<-proxy.stalled
	return proxy, result
}

func TestStalledCopyCannotOverwriteANewerWrite(t *testing.T) {
	source, target := startServerPair(t)
	proxy, result := startStalledCopy(source, target, target.control)
	require.NoError(t, target.writeStable(target.signHandle(filehandle.AccessReadWrite, 3), 0, []byte("new")))
	proxy.resume()
	require.ErrorIs(t, <-result, control.ErrFenced)
	target.requireContent([]byte("new"))
}

func TestInterruptedCopyDoesNotShortenTarget(t *testing.T) {
	source, target := startServerPair(t)
	target.writeObject(0, generateData(2, 3*mebibyte))
	proxy, result := startStalledCopy(source, target, target.control)
	status := target.fenceObject(3)
	proxy.resume()
	require.ErrorIs(t, <-result, control.ErrFenced)
	require.EqualValues(t, 3*mebibyte, status.Length, "length of the target")
}

func TestCopyFromAStalledSourceTimesOut(t *testing.T) {
	t.Parallel()
	source, target := startServerPair(t)
	_, result := startStalledCopy(source, target, target.control)
	require.ErrorIs(t, <-result, control.ErrSourceFailed)
}

func TestCopyFailsIfItsSourceChanges(t *testing.T) {
	source, target := startServerPair(t)
	proxy, result := startStalledCopy(source, target, target.control)
	require.NoError(t, source.writeStable(source.signHandle(filehandle.AccessReadWrite, 3), 0, []byte("new")))
	proxy.resume()
	require.ErrorIs(t, <-result, control.ErrSourceFailed)
}

func TestDeletionDuringACopyIsLogged(t *testing.T) {
	source, target := startServerPair(t)
	proxy, result := startStalledCopy(source, target, target.control)
	source.applyFence(object.Fence{Object: source.object, Epoch: 3, Purpose: object.FenceToDelete})
	proxy.resume()
	require.ErrorIs(t, <-result, control.ErrSourceFailed)
	start, end := source.readEvents(eventlog.KindCopyStart)[0], source.readEvents(eventlog.KindCopyEnd)[0]
	require.True(t, !start.IsDeleted && start.WriteEpoch > 0, "%+v", start)
	require.True(t, end.IsDeleted && end.WriteEpoch == 0 && end.Error != "", "%+v", end)
}

func TestWriteDuringTheLastSyncIsNotLoggedAsPartOfTheCopy(t *testing.T) {
	var beforeSync atomic.Pointer[func() error]
	source, target := startServer(t, Config{}), startServer(t, Config{FileSystem: newFaultyDisk(&beforeSync)})
	source.writeObject(0, []byte("data"))
	request := prepareCopy(source, target, object.CopyDifferences, 2)
	writeResult := make(chan error, 1)
	beforeSync.Store(new(func() error {
		if beforeSync.Swap(nil) != nil {
			// The write cannot finish during this sync, so its effect is awaited by time.
			time.AfterFunc(100*time.Millisecond, func() {
				writeResult <- target.writeStable(target.signHandle(filehandle.AccessReadWrite, 3), 0, []byte("new"))
			})
			time.Sleep(200 * time.Millisecond)
		}
		return nil
	}))
	_, err := target.control.Copy(t.Context(), request)
	require.NoError(t, <-writeResult)
	if err != nil {
		require.ErrorIs(t, err, control.ErrFenced, "only a write before the last check may fail the copy")
		return
	}
	end := target.readEvents(eventlog.KindCopyEnd)[0]
	require.Equal(t, []object.Epoch{2, 0}, []object.Epoch{end.MinimumEpoch, end.WriteEpoch})
}

func TestNewAdmissionStopsARunningCopy(t *testing.T) {
	source, target := startServerPair(t)
	_, result := startStalledCopy(source, target, target.control)
	require.NoError(t, target.admitTerm(2))
	require.Len(t, target.readEvents(eventlog.KindCopyEnd), 1, "the copy must end before the admission is acknowledged")
	require.ErrorIs(t, <-result, control.ErrInterrupted)
}

func TestClosedControlConnectionStopsARunningCopy(t *testing.T) {
	source, target := startServerPair(t)
	client := target.dialControl()
	startStalledCopy(source, target, client)
	client.Close()
	require.Eventually(t, func() bool { return len(target.readEvents(eventlog.KindCopyEnd)) == 1 }, testTimeout, pollInterval)
	require.Contains(t, target.readEvents(eventlog.KindCopyEnd)[0].Error, "connection closed")
}

// startDamagedServer returns a server whose object holds data, with one block
// that the scrub has found damaged.
func startDamagedServer(t *testing.T, access filehandle.Access, data []byte, damagedBlockIndex int) *testServer {
	s := startServer(t, Config{ScrubPeriod: 10 * time.Millisecond})
	s.writeRange(s.signHandle(access, 1), 0, data)
	s = s.corruptStoredBytes(data[damagedBlockIndex*blockSize:][:32])
	require.Eventually(t, func() bool { return slices.Contains(s.sendProbe().Damaged, s.object) }, testTimeout, pollInterval)
	// A READ has a maximum size, so it starts at the mebibyte of the damage.
	offset := damagedBlockIndex * blockSize / mebibyte * mebibyte
	_, err := s.sendRead(s.signHandle(filehandle.AccessRead, 1), uint64(offset), uint32(min(len(data)-offset, mebibyte)))
	require.ErrorIs(t, err, nfs3.ErrIO)
	return s
}

func TestMirrorsWithDifferentDamageRepairEachOther(t *testing.T) {
	t.Parallel()
	data := generateData(1, 4*blockSize+100)
	first, second := startDamagedServer(t, filehandle.AccessReadWrite, data, 1), startDamagedServer(t, filehandle.AccessReadWrite, data, 4)
	require.EqualValues(t, 100, second.runCopy(prepareCopy(first, second, object.CopyDifferences, 2)).BytesCopied)
	second.requireContent(data)

	second.writeRange(second.signHandle(filehandle.AccessReadWrite, 3), 0, []byte("not in a damaged block"))
	require.EqualValues(t, blockSize, first.runCopy(prepareCopy(second, first, object.CopyDamagedBlocks, 4)).BytesCopied)
	first.requireContent(data)
}

func TestShortSourceDoesNotReplaceDamageWithZeros(t *testing.T) {
	t.Parallel()
	data := generateData(1, 2*blockSize)
	source, target := startServer(t, Config{}), startDamagedServer(t, filehandle.AccessReadWrite, data, 1)
	source.writeObject(0, data[:blockSize+100])
	require.EqualValues(t, 1, target.runCopy(prepareCopy(source, target, object.CopyDamagedBlocks, 2)).Target.DamagedBlockCount)
}

func TestDamagedWrittenRangeFailsTheOverlay(t *testing.T) {
	t.Parallel()
	source, target := startDamagedServer(t, filehandle.AccessPartial, generateData(1, 3*blockSize), 1), startServer(t, Config{})
	_, err := target.control.Copy(t.Context(), prepareCopy(source, target, object.CopyWrittenRanges, 2))
	require.ErrorIs(t, err, control.ErrDamaged)
}

func TestShorterSourceReplacesTheDamagedLastBlock(t *testing.T) {
	t.Parallel()
	data := generateData(1, 2*blockSize)
	source, target := startServer(t, Config{}), startDamagedServer(t, filehandle.AccessReadWrite, data, 1)
	source.writeObject(0, data[:blockSize+100])
	target.runCopy(prepareCopy(source, target, object.CopyDifferences, 2))
	target.requireContent(data[:blockSize+100])
}
