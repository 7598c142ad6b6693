package nfsserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var fakeLayoutStateID = nfs4.StateID{Sequence: 1, Other: [12]byte{layoutStateIDKind}}

// layoutCall is one call of a fakeLayouts method. Arguments that the method
// lacks are zero.
type layoutCall struct {
	method       string
	client       clientstate.Key
	file         object.FileID
	stateID      nfs4.StateID
	deviceErrors []nfs4.DeviceError
	report       nfs4.Args
}

// fakeLayouts records its calls. Files read as zeros.
type fakeLayouts struct {
	// Layouts is nil. It supplies the methods that only cluster tests call.
	Layouts
	namespace *namespace.Namespace
	// attributeError is the result of CheckAttributeAccess.
	attributeError error
	// refreshAttributes, if not nil, implements RefreshAttributes.
	refreshAttributes func() error
	// waitInCommit, if not nil, runs in CommitLayout.
	waitInCommit func()
	// acceptsCopies makes CopyFile succeed without a change.
	acceptsCopies bool
	// discardsCalls keeps the mutex out of benchmarks.
	discardsCalls bool

	mutex sync.Mutex
	calls []layoutCall
}

func (f *fakeLayouts) recordCall(call layoutCall) {
	if f.discardsCalls {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.calls = append(f.calls, call)
}

func (f *fakeLayouts) getCalls(method string) []layoutCall {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(f.calls), func(call layoutCall) bool { return call.method != method })
}

// getFiles returns the file of each call of method.
func (f *fakeLayouts) getFiles(method string) (files []object.FileID) {
	for _, call := range f.getCalls(method) {
		files = append(files, call.file)
	}
	return files
}

func (f *fakeLayouts) CloseFile(client clientstate.Key, file object.FileID) {
	f.recordCall(layoutCall{method: "CloseFile", client: client, file: file})
}

func (f *fakeLayouts) GuardFile(object.FileID, clientstate.Key, clientstate.Key, bool, time.Time) {}

func (f *fakeLayouts) RecordLockGrant(clientstate.Key, object.FileID, bool) {}

func (f *fakeLayouts) CheckExclusion(object.FileID) error { return nil }

func (f *fakeLayouts) DeleteFile(file object.FileID) {
	f.recordCall(layoutCall{method: "DeleteFile", file: file})
}

func (f *fakeLayouts) GetLayout(_ context.Context, client clientstate.Key, file object.FileID, args *nfs4.LayoutGetArgs) (*nfs4.LayoutGetResult, error) {
	f.recordCall(layoutCall{method: "GetLayout", client: client, file: file, stateID: args.StateID})
	return &nfs4.LayoutGetResult{StateID: fakeLayoutStateID}, nil
}

func (f *fakeLayouts) CommitLayout(client clientstate.Key, file object.FileID, args *nfs4.LayoutCommitArgs, clearSetIDBits func() error) (*nfs4.LayoutCommitResult, error) {
	f.recordCall(layoutCall{method: "CommitLayout", client: client, file: file, stateID: args.StateID, report: &nfs4.LayoutCommitArgs{}})
	if f.waitInCommit != nil {
		f.waitInCommit()
	}
	return new(nfs4.LayoutCommitResult), clearSetIDBits()
}

func (f *fakeLayouts) CanCommitWithoutWait(clientstate.Key, object.FileID, nfs4.Args) bool {
	return f.waitInCommit == nil
}

func (f *fakeLayouts) ReturnLayout(client clientstate.Key, file object.FileID, args *nfs4.LayoutReturnArgs) (*nfs4.LayoutReturnResult, error) {
	f.recordCall(layoutCall{method: "ReturnLayout", client: client, file: file, stateID: args.StateID})
	return new(nfs4.LayoutReturnResult), nil
}

func (f *fakeLayouts) ReportLayoutError(client clientstate.Key, file object.FileID, args *nfs4.LayoutErrorArgs) error {
	f.recordCall(layoutCall{method: "ReportLayoutError", client: client, file: file, deviceErrors: args.Errors})
	return nil
}

func (f *fakeLayouts) RecordLostReports(file object.FileID, _ nfs4.StateID, deviceErrors []nfs4.DeviceError) {
	f.recordCall(layoutCall{method: "RecordLostReports", file: file, deviceErrors: deviceErrors})
}

func (f *fakeLayouts) GetDeviceInfo(*nfs4.GetDeviceInfoArgs) (*nfs4.GetDeviceInfoResult, error) {
	return nil, nfs4.ErrNoEnt
}

func (f *fakeLayouts) TestStateID(clientstate.Key, nfs4.StateID) error { return nil }

func (f *fakeLayouts) FreeStateID(clientstate.Key, nfs4.StateID) error { return nfs4.ErrLocksHeld }

func (f *fakeLayouts) ReclaimOpen(client clientstate.Key, file object.FileID) {
	f.recordCall(layoutCall{method: "ReclaimOpen", client: client, file: file})
}

func (f *fakeLayouts) ReturnUndeliveredGrant(client clientstate.Key, file object.FileID) {
	f.recordCall(layoutCall{method: "ReturnUndeliveredGrant", client: client, file: file})
}

func (f *fakeLayouts) RecordRefusedClose(clientstate.Key, object.FileID) {}

func (f *fakeLayouts) RecordUnsavedWrites(clientstate.Key, object.FileID) {}

func (f *fakeLayouts) ReclaimLayout(clientstate.Key, object.FileID, *nfs4.ReclaimLayoutArgs) bool {
	return false
}

func (f *fakeLayouts) CompleteReclaim(client clientstate.Key) {
	f.recordCall(layoutCall{method: "CompleteReclaim", client: client})
}

func (f *fakeLayouts) ReleaseClient(client clientstate.Key) {
	f.recordCall(layoutCall{method: "ReleaseClient", client: client})
}

func (f *fakeLayouts) SetAttributes(_ context.Context, client clientstate.Key, file object.FileID, size *uint64, hook namespace.BatchHook, change func(*namespace.Inode) error) (namespace.Inode, error) {
	f.recordCall(layoutCall{method: "SetAttributes", client: client, file: file})
	var batch metastore.Batch
	hook(&batch, file)
	return f.namespace.Update(file, &batch, func(inode *namespace.Inode) error {
		err := change(inode)
		if size != nil {
			inode.Size = *size
		}
		return err
	})
}

func (f *fakeLayouts) FinalizeSize(context.Context, clientstate.Key, object.FileID) error { return nil }

func (f *fakeLayouts) RecallWriteBack(context.Context, clientstate.Key, object.FileID) {}

func (f *fakeLayouts) AwaitCapture(namespace.TypedID) {}

func (f *fakeLayouts) CopyFile(context.Context, clientstate.Key, object.FileID, object.FileID, namespace.BatchHook, func(*namespace.Inode, uint64) error) error {
	if f.acceptsCopies {
		return nil
	}
	return nfs4.ErrXDev
}

func (f *fakeLayouts) ExtendFile(ctx context.Context, client clientstate.Key, file object.FileID, _ uint64, hook namespace.BatchHook, change func(*namespace.Inode) error) error {
	_, err := f.SetAttributes(ctx, client, file, nil, hook, change)
	return err
}

func (f *fakeLayouts) RefreshAttributes(context.Context, clientstate.Key, object.FileID) (uint64, error) {
	if f.refreshAttributes == nil {
		return 0, nil
	}
	return 0, f.refreshAttributes()
}

func (f *fakeLayouts) WriteUnstable(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, data []byte) error {
	return f.Write(ctx, client, file, offset, data)
}

func (f *fakeLayouts) TrackBacklog(clientstate.Key, uint32) func() { return func() {} }

func (f *fakeLayouts) CommitWrites(clientstate.Key, object.FileID) error { return nil }

func (f *fakeLayouts) LimitSize(_ clientstate.Key, _ object.FileID, size uint64) uint64 { return size }

func (f *fakeLayouts) RecordLockAttempt(clientstate.Key, object.FileID) {}

func (f *fakeLayouts) HasUnfinishedWrites(object.FileID) bool { return false }

func (f *fakeLayouts) CheckAttributeAccess(clientstate.Key, object.FileID) error {
	return f.attributeError
}

func (f *fakeLayouts) Read(_ context.Context, _ clientstate.Key, _ object.FileID, _ uint64, buffer []byte) ([]byte, bool, error) {
	return make([]byte, len(buffer)), false, nil
}

func (f *fakeLayouts) RelayWrite(context.Context, clientstate.Key, object.FileID, nfs4.StateID, uint64, []byte) error {
	return nfs4.ErrBadStateID
}

func (f *fakeLayouts) Write(_ context.Context, client clientstate.Key, file object.FileID, _ uint64, _ []byte) error {
	f.recordCall(layoutCall{method: "Write", client: client, file: file})
	return nil
}

func (f *fakeLayouts) GetSpace() (totalBytes, freeBytes uint64) { return 1 << 40, 1 << 39 }

func (*fakeLayouts) HasOfflineMirror(object.FileID) bool { return false }

func (f *fakeLayouts) RecordStateRecovery(client clientstate.Key, file object.FileID) {
	f.recordCall(layoutCall{method: "RecordStateRecovery", client: client, file: file})
}

func (f *fakeLayouts) RecordReconnect(client clientstate.Key, file object.FileID) {
	f.recordCall(layoutCall{method: "RecordReconnect", client: client, file: file})
}

func (*fakeLayouts) RecordReplayedCreate(clientstate.Key, object.FileID) {}

func (*fakeLayouts) HasWrittenUpTo(clientstate.Key, object.FileID, uint64) bool { return false }
