package harness

import (
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// linuxPageBytes is the length for which Linux asks in the LAYOUTGET of a flush.
const linuxPageBytes = 4096

// GetContentAttributes returns the size and the change attribute.
func (f *ScriptedFile) GetContentAttributes() (size, change uint64) {
	f.cluster.t.Helper()
	var result nfs4.GetAttrResult
	f.mustCall(newOperation(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrSize, nfs4.AttrChange)}, &result))
	return result.Attributes.Size, result.Attributes.Change
}

// TryGetFlushLayout sends the LAYOUTGET of a Linux mount that has pages to write and no layout.
func (f *ScriptedFile) TryGetFlushLayout() (nfs4.LayoutGetResult, error) {
	return f.requestWriteLayout(f.openStateID, linuxPageBytes)
}

// GetFlushLayout is TryGetFlushLayout for a request that must succeed. It records the layout.
func (f *ScriptedFile) GetFlushLayout() {
	f.cluster.t.Helper()
	require.NoError(f.cluster.t, f.requestRange(nfs4.IOModeReadWrite, linuxPageBytes))
}

// OvertakeLayoutReturn sends the LAYOUTGET of a flush, but does not record its reply. It returns a function that does.
func (f *ScriptedFile) OvertakeLayoutReturn() (recordReply func(), err error) {
	result, err := f.requestWriteLayout(f.layoutStateID, linuxPageBytes)
	return func() { f.layoutStateID = result.StateID }, err
}

// TryGetOpenLayout sends the LAYOUTGET of a Linux host's OPEN, which does not change an existing layout.
func (f *ScriptedFile) TryGetOpenLayout() error {
	_, err := f.requestWriteLayout(f.openStateID, nfs4.LengthToEOF)
	return err
}

// IsLayoutRecalled reports whether TryGetOpenLayout meets a recall.
func (f *ScriptedFile) IsLayoutRecalled() bool {
	return nfs4.ToStatus(f.TryGetOpenLayout()) == nfs4.ErrRecallConflict
}

func (f *ScriptedFile) requestWriteLayout(stateID nfs4.StateID, length uint64) (result nfs4.LayoutGetResult, err error) {
	err = f.call(NewContext(f.cluster.t), newOperation(&nfs4.LayoutGetArgs{
		LayoutType: nfs4.LayoutTypeFlexFiles, IOMode: nfs4.IOModeReadWrite,
		Length: length, MinimumLength: linuxPageBytes, StateID: stateID, MaxCount: maxLayoutBytes,
	}, &result))
	return result, err
}

// TryWriteThroughMDS sends one WRITE to the MDS, as Linux does after NFS4ERR_LAYOUTUNAVAILABLE.
func (f *ScriptedFile) TryWriteThroughMDS(offset uint64, data []byte) error {
	return f.call(NewContext(f.cluster.t), newOperation(&nfs4.WriteArgs{StateID: f.openStateID, Offset: offset, Data: data}, new(nfs4.WriteResult)))
}

// ReconnectLostSession connects to the active MDS member, but keeps the session from before its restart.
func (c *ScriptedClient) ReconnectLostSession(callbackPrograms ...rpc.Program) {
	c.cluster.t.Helper()
	c.Disconnect()
	conn, err := rpc.Dial(NewContext(c.cluster.t), c.cluster.GetStatus().MDSAddress, rpc.Config{Programs: callbackPrograms})
	require.NoError(c.cluster.t, err)
	c.conn = conn
}

// BindConnection sends the BIND_CONN_TO_SESSION with which Linux restores its backchannel after a reconnect.
func (c *ScriptedClient) BindConnection() {
	c.cluster.t.Helper()
	args := &nfs4.BindConnToSessionArgs{SessionID: c.sessionID, Direction: nfs4.ChannelBoth}
	require.NoError(c.cluster.t, sendCompound(NewContext(c.cluster.t), c.conn, newOperation(args, new(nfs4.BindConnToSessionResult))))
}

// CommitThroughMDS sends the COMMIT that ends a flush by TryWriteThroughMDS.
func (f *ScriptedFile) CommitThroughMDS() {
	f.cluster.t.Helper()
	f.mustCall(newOperation(&nfs4.CommitArgs{}, new(nfs4.CommitResult)))
}

// TryCreateExclusively sends one OPEN that creates name with verifier.
func (c *ScriptedClient) TryCreateExclusively(name string, verifier nfs4.Verifier) error {
	args := c.newOpenArgs()
	args.Name, args.Create, args.CreateMode, args.Verifier = name, true, nfs4.CreateExclusive41, verifier
	return c.Call(NewContext(c.cluster.t), newOperation(&nfs4.PutRootFHArgs{}, nil), newOperation(args, new(nfs4.OpenResult)))
}

// Reconnect replaces the connection of the file's client, which a change of its export rule closes.
func (f *ScriptedFile) Reconnect() { f.client.ReconnectLostSession() }

// SaveThroughMDS sends one stable WRITE to the metadata server.
func (f *ScriptedFile) SaveThroughMDS(offset uint64, data []byte) {
	f.cluster.t.Helper()
	f.mustCall(newOperation(&nfs4.WriteArgs{StateID: f.openStateID, Offset: offset, Stability: nfs4.FileSync, Data: data}, new(nfs4.WriteResult)))
}
