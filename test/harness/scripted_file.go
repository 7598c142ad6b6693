package harness

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const maxLayoutBytes = 4096

// ScriptedFile is a file that a ScriptedClient has open for reading and writing.
type ScriptedFile struct {
	ID object.FileID
	// Mirrors and Devices are parallel. They describe the latest layout, in its order.
	Mirrors []Mirror
	Devices []nfs4.DeviceID

	client                     *ScriptedClient
	cluster                    *Cluster
	handle                     nfs4.FileHandle
	openStateID, layoutStateID nfs4.StateID
}

// OpenFile opens name in the root directory, and creates it if necessary.
func (c *ScriptedClient) OpenFile(name string) *ScriptedFile {
	c.cluster.t.Helper()
	args := c.newOpenArgs()
	args.Name, args.Create, args.CreateMode = name, true, nfs4.CreateUnchecked
	args.Attributes = nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrMode), Mode: 0o666}
	var opened nfs4.OpenResult
	var result nfs4.GetAttrResult
	WaitUntil(c.cluster.t, "OPEN of "+name+" succeeds", func() bool {
		err := c.Call(NewContext(c.cluster.t), newOperation(&nfs4.PutRootFHArgs{}, nil), newOperation(args, &opened),
			newOperation(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrFileHandle, nfs4.AttrFileID)}, &result))
		require.True(c.cluster.t, err == nil || IsTemporary(err), "OPEN of %s: %v", name, err)
		return err == nil
	})
	return &ScriptedFile{
		ID: object.FileID(result.Attributes.FileID), client: c, cluster: c.cluster,
		handle: result.Attributes.FileHandle, openStateID: opened.StateID,
	}
}

// CreateFile opens name, gets a read-write layout, which it keeps, and saves content.
func (c *ScriptedClient) CreateFile(name string, content []byte) *ScriptedFile {
	c.cluster.t.Helper()
	file := c.OpenFile(name)
	file.GetLayout()
	file.SaveData(0, content)
	return file
}

// TryOpenDenyingWrites sends one OPEN of name that denies writing to all others.
func (c *ScriptedClient) TryOpenDenyingWrites(name string) error {
	args := c.newOpenArgs()
	args.Name, args.ShareDeny = name, nfs4.ShareDenyWrite
	return c.Call(NewContext(c.cluster.t), newOperation(&nfs4.PutRootFHArgs{}, nil), newOperation(args, new(nfs4.OpenResult)))
}

func (c *ScriptedClient) newOpenArgs() *nfs4.OpenArgs {
	args := &nfs4.OpenArgs{ShareAccess: nfs4.ShareAccessBoth}
	args.Owner.ClientID = c.clientID
	return args
}

func (f *ScriptedFile) call(ctx context.Context, operation nfs4.Operation) error {
	return f.client.Call(ctx, newOperation(&nfs4.PutFHArgs{FileHandle: f.handle}, nil), operation)
}

func (f *ScriptedFile) mustCall(operation nfs4.Operation) {
	f.cluster.t.Helper()
	require.NoError(f.cluster.t, f.call(NewContext(f.cluster.t), operation), "%v of file %d", operation.Args.Opcode(), f.ID)
}

// ReclaimOpen sends OPEN with CLAIM_PREVIOUS.
func (f *ScriptedFile) ReclaimOpen() {
	f.cluster.t.Helper()
	require.NoError(f.cluster.t, f.TryReclaimOpen())
}

// TryReclaimOpen is ReclaimOpen, and returns its error.
func (f *ScriptedFile) TryReclaimOpen() error { return f.reclaimOpen(0) }

// DeclareUnsavedWrites repeats ReclaimOpen with that statement.
func (f *ScriptedFile) DeclareUnsavedWrites() {
	f.cluster.t.Helper()
	require.NoError(f.cluster.t, f.reclaimOpen(nfs4.ShareAccessUnsavedWrites))
}

func (f *ScriptedFile) reclaimOpen(flags nfs4.ShareAccess) error {
	args := f.client.newOpenArgs()
	args.Claim, args.ShareAccess = nfs4.ClaimPrevious, args.ShareAccess|flags
	var opened nfs4.OpenResult
	err := f.call(NewContext(f.cluster.t), newOperation(args, &opened))
	if err == nil {
		f.openStateID = opened.StateID
	}
	return err
}

// TryLock sends one LOCK for a write lock of the whole file.
func (f *ScriptedFile) TryLock() error {
	args := &nfs4.LockArgs{Type: nfs4.LockWrite, Length: nfs4.LengthToEOF, IsNewOwner: true, StateID: f.openStateID}
	args.Owner.ClientID = f.client.clientID
	return f.call(NewContext(f.cluster.t), newOperation(args, new(nfs4.LockResult)))
}

// TryGetLayout sends one LAYOUTGET for a read-write layout. It fails the test
// unless the error is nil or temporary.
func (f *ScriptedFile) TryGetLayout() error {
	f.cluster.t.Helper()
	return f.requestLayout(nfs4.IOModeReadWrite)
}

// GetReadLayout repeats LAYOUTGET until it has a read layout.
func (f *ScriptedFile) GetReadLayout() {
	f.cluster.t.Helper()
	WaitUntil(f.cluster.t, "a read layout is granted", func() bool { return f.requestLayout(nfs4.IOModeRead) == nil })
}

// GetLayoutWithSizeLimit is GetLayout as the Go client sends it, which reserves size in the file's quota.
func (f *ScriptedFile) GetLayoutWithSizeLimit(size uint64) {
	f.cluster.t.Helper()
	WaitUntil(f.cluster.t, "a write layout is granted", func() bool { return f.requestRange(nfs4.IOModeReadWrite, size) == nil })
}

func (f *ScriptedFile) requestLayout(mode nfs4.IOMode) error {
	f.cluster.t.Helper()
	return f.requestRange(mode, nfs4.LengthToEOF)
}

func (f *ScriptedFile) requestRange(mode nfs4.IOMode, length uint64) error {
	f.cluster.t.Helper()
	return f.sendLayoutGet(nfs4.LayoutGetArgs{IOMode: mode, Length: length})
}

// GetCommitLayout is GetLayout with GET_COMMIT_LAYOUT.
func (f *ScriptedFile) GetCommitLayout() {
	f.cluster.t.Helper()
	WaitUntil(f.cluster.t, "a layout for a commit is granted", func() bool {
		return f.sendLayoutGet(nfs4.LayoutGetArgs{IOMode: nfs4.IOModeReadWrite, Length: nfs4.LengthToEOF, IsForCommit: true}) == nil
	})
}

func (f *ScriptedFile) sendLayoutGet(args nfs4.LayoutGetArgs) error {
	t := f.cluster.t
	t.Helper()
	args.LayoutType, args.StateID, args.MaxCount = nfs4.LayoutTypeFlexFiles, f.openStateID, maxLayoutBytes
	var result nfs4.LayoutGetResult
	if err := f.call(NewContext(t), newOperation(&args, &result)); err != nil {
		require.True(t, IsTemporary(err), "LAYOUTGET of file %d: %v", f.ID, err)
		return err
	}
	f.layoutStateID, f.Mirrors, f.Devices = result.StateID, nil, nil
	for _, mirror := range result.Layouts[0].FlexFiles.Mirrors {
		server := mirror.DataServers[0]
		var device nfs4.GetDeviceInfoResult
		f.mustCall(newOperation(&nfs4.GetDeviceInfoArgs{
			DeviceID: server.DeviceID, LayoutType: nfs4.LayoutTypeFlexFiles, MaxCount: maxLayoutBytes,
		}, &device))
		endpoint, err := device.Address.Addresses[0].ParseEndpoint()
		require.NoError(t, err)
		f.Mirrors = append(f.Mirrors, Mirror{Address: endpoint.String(), Handle: server.FileHandles[0]})
		f.Devices = append(f.Devices, server.DeviceID)
	}
	return nil
}

// GetLayout repeats LAYOUTGET until it has a read-write layout.
func (f *ScriptedFile) GetLayout() {
	f.cluster.t.Helper()
	WaitUntil(f.cluster.t, "a read-write layout is granted", func() bool { return f.TryGetLayout() == nil })
}

// SaveData writes data durably to all mirrors and commits the layout.
func (f *ScriptedFile) SaveData(offset uint64, data []byte) {
	t := f.cluster.t
	t.Helper()
	f.cluster.WriteMirrors(f.Mirrors, offset, data)
	require.NoError(t, f.TryCommitLayout(NewContext(t), offset+uint64(len(data))))
}

// TryCommitLayout sends LAYOUTCOMMIT for writes that end at endOffset.
func (f *ScriptedFile) TryCommitLayout(ctx context.Context, endOffset uint64) error {
	return f.call(ctx, newOperation(&nfs4.LayoutCommitArgs{
		Length: endOffset, StateID: f.layoutStateID, LastWriteOffset: new(endOffset - 1), LayoutType: nfs4.LayoutTypeFlexFiles,
	}, new(nfs4.LayoutCommitResult)))
}

// ReportErrors sends LAYOUTERROR with a write error for each device. It keeps the layout.
func (f *ScriptedFile) ReportErrors(devices ...nfs4.DeviceID) {
	f.cluster.t.Helper()
	f.mustCall(newOperation(&nfs4.LayoutErrorArgs{Length: nfs4.LengthToEOF, StateID: f.layoutStateID, Errors: makeWriteErrors(devices)}, nil))
}

// ReportErrorsInGrace sends the LAYOUTRETURN with the anonymous stateid of RFC
// 9737, with a write error for each device.
func (f *ScriptedFile) ReportErrorsInGrace(devices ...nfs4.DeviceID) {
	f.cluster.t.Helper()
	f.mustCall(f.newLayoutReturn(nfs4.AnonymousStateID, devices))
}

// TryReturnLayout sends LAYOUTRETURN with a write error for each device.
func (f *ScriptedFile) TryReturnLayout(ctx context.Context, devices ...nfs4.DeviceID) error {
	return f.call(ctx, f.newLayoutReturn(f.layoutStateID, devices))
}

// ReturnLayoutWithUnsavedWrites sends the LAYOUTRETURN with which a Go client asks for the next grant.
func (f *ScriptedFile) ReturnLayoutWithUnsavedWrites() {
	f.cluster.t.Helper()
	operation := f.newLayoutReturn(f.layoutStateID, nil)
	operation.Args.(*nfs4.LayoutReturnArgs).FlexFiles.AddUndeliveredWrites(f.layoutStateID, 1)
	f.mustCall(operation)
}

// ReturnLayout is TryReturnLayout that must succeed.
func (f *ScriptedFile) ReturnLayout(devices ...nfs4.DeviceID) {
	f.cluster.t.Helper()
	f.mustCall(f.newLayoutReturn(f.layoutStateID, devices))
}

// Close sends CLOSE.
func (f *ScriptedFile) Close() {
	f.cluster.t.Helper()
	f.mustCall(newOperation(&nfs4.CloseArgs{StateID: f.openStateID}, new(nfs4.CloseResult)))
}

func (f *ScriptedFile) newLayoutReturn(stateID nfs4.StateID, devices []nfs4.DeviceID) nfs4.Operation {
	args := &nfs4.LayoutReturnArgs{
		LayoutType: nfs4.LayoutTypeFlexFiles, IOMode: nfs4.IOModeAny, ReturnType: nfs4.ReturnFile,
		Length: nfs4.LengthToEOF, StateID: stateID,
	}
	if len(devices) > 0 {
		args.FlexFiles.IOErrors = []nfs4.IOError{{Length: nfs4.LengthToEOF, StateID: f.layoutStateID, Errors: makeWriteErrors(devices)}}
	}
	return newOperation(args, new(nfs4.LayoutReturnResult))
}

func makeWriteErrors(devices []nfs4.DeviceID) []nfs4.DeviceError {
	deviceErrors := make([]nfs4.DeviceError, len(devices))
	for index, device := range devices {
		deviceErrors[index] = nfs4.DeviceError{DeviceID: device, Status: nfs4.ErrIO, Opcode: nfs4.OpWrite}
	}
	return deviceErrors
}
