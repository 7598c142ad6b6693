package ds

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

func TestRetransmittedWriteCountsOnceInAFlush(t *testing.T) {
	var table flushTable
	handle := filehandle.Handle{Object: testObject, Epoch: 1}
	for _, xid := range []uint32{5, 6, 5} {
		request := &rpc.Request{XID: xid, Credential: rpc.Credential{UID: object.FailWritesWithoutSpace.GetUser()}}
		require.NoError(t, table.beginWrite(request, handle, new(callSequence), func(object.ID) (objectstore.Info, error) { return objectstore.Info{}, nil }))
		require.NoError(t, table.endWrite(request, handle, 1, false, nil))
	}
	table.updateFlush(flushKey{handle.Object, handle.Epoch}, func(f *flush) {
		require.EqualValues(t, 2, f.state.WriteCount)
		require.Zero(t, f.requestCount)
	})
}

func TestUnsavedRangesEndAtACommitOrAStableWrite(t *testing.T) {
	var table flushTable
	handle := filehandle.Handle{Object: testObject, Epoch: 1}
	request := &rpc.Request{Credential: rpc.Credential{UID: object.FailNoWrite.GetUser()}}
	writeByte := func(offset uint64, isUnstable bool, err error) {
		table.recordRanges(handle, []nfs3.Extent{{Offset: offset, Data: []byte{1}}}, isUnstable, err)
	}
	writeByte(0, true, nil)
	require.NoError(t, table.trackCommit(t.Context(), request, handle, func() error {
		writeByte(1, true, nil)
		return nil
	}, skipStep))
	writeByte(2, true, nil)
	writeByte(2, false, nil)
	writeByte(3, false, nfs3.ErrIO)
	writeByte(5, true, errWriteFailed)
	require.Error(t, table.trackCommit(t.Context(), request, handle, func() error { return nfs3.ErrIO }, skipStep))
	table.updateFlush(flushKey{handle.Object, handle.Epoch}, func(f *flush) {
		require.Equal(t, object.RangeSet{{Offset: 1, Length: 1}, {Offset: 3, Length: 1}}, f.state.UnsavedRanges)
		require.Equal(t, object.RangeSet{{Length: 4}, {Offset: 5, Length: 1}}, f.state.WrittenRanges)
	})
}

func TestCommitWaitsOnlyForQueuedWrites(t *testing.T) {
	handle := filehandle.Handle{Object: testObject, Epoch: 1}
	newRequest := func(number uint32) *rpc.Request {
		return &rpc.Request{XID: getCallNumber(number), Credential: rpc.Credential{UID: object.FailNoWrite.GetUser()}}
	}
	for name, test := range map[string]struct {
		secondCallNumber uint32
		isHoleFilled     bool
		expectedWait     time.Duration
	}{
		"sparse write":   {secondCallNumber: 0},
		"queued write":   {secondCallNumber: 1, isHoleFilled: true, expectedWait: time.Second},
		"canceled write": {secondCallNumber: 1, expectedWait: missingCallTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var table flushTable
				var calls callSequence
				writeByte := func(number uint32, offset uint64) {
					request := newRequest(number)
					require.NoError(t, table.beginWrite(request, handle, &calls, func(object.ID) (objectstore.Info, error) { return objectstore.Info{}, nil }))
					table.recordExtents(handle, []nfs3.Extent{{Offset: offset, Data: []byte{1}}})
					calls.recordCall(request.XID)
					require.NoError(t, table.endWrite(request, handle, offset+1, true, nil))
				}
				writeByte(1<<32-1, 0)
				writeByte(test.secondCallNumber, 2)
				if test.isHoleFilled {
					time.AfterFunc(time.Second, func() { writeByte(0, 1) })
				}
				startTime := time.Now()
				require.NoError(t, table.trackCommit(t.Context(), newRequest(2), handle, skipStep, skipStep))
				require.InDelta(t, test.expectedWait, time.Since(startTime), float64(holePollInterval))
			})
		})
	}
}

// skipStep stands for a step of a request that succeeds at once.
func skipStep() error { return nil }
