package harness

import (
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// NewScriptedLinuxClient returns a ScriptedClient that the MDS treats as a Linux host.
func (c *Cluster) NewScriptedLinuxClient(hostname string) *ScriptedClient {
	c.t.Helper()
	return c.NewScriptedClient("Linux NFSv4.2 " + hostname)
}

// WriteAsLinux sends one unstable WRITE to mirror, with the credential of a Linux host's layout.
func (c *Cluster) WriteAsLinux(mirror Mirror, offset uint64, data []byte) (result nfs3.WriteResult) {
	c.t.Helper()
	c.callAsLinux(mirror, nfs3.ProcedureWrite, &nfs3.WriteArgs{FileHandle: mirror.Handle, Offset: offset, Stability: nfs3.Unstable, Data: data}, &result)
	return result
}

// WriteAsLinuxInQuota is WriteAsLinux for a layout under a byte limit.
func (c *Cluster) WriteAsLinuxInQuota(mirror Mirror, offset uint64, data []byte) (result nfs3.WriteResult) {
	c.t.Helper()
	args := &nfs3.WriteArgs{FileHandle: mirror.Handle, Offset: offset, Stability: nfs3.Unstable, Data: data}
	c.callAsUser(object.FailNoWrite.GetUser()|object.ReservationUserFlag, mirror, nfs3.ProcedureWrite, args, &result)
	return result
}

// ReadAsLinux is WriteAsLinux for a READ of count bytes.
func (c *Cluster) ReadAsLinux(mirror Mirror, offset uint64, count uint32) (result nfs3.ReadResult) {
	c.t.Helper()
	result.Data = make([]byte, count)
	c.callAsLinux(mirror, nfs3.ProcedureRead, &nfs3.ReadArgs{FileHandle: mirror.Handle, Offset: offset, Count: count}, &result)
	return result
}

// CommitAsLinux sends the COMMIT that ends a flush by WriteAsLinux.
func (c *Cluster) CommitAsLinux(mirror Mirror) {
	c.t.Helper()
	var result nfs3.CommitResult
	c.callAsLinux(mirror, nfs3.ProcedureCommit, &nfs3.CommitArgs{FileHandle: mirror.Handle}, &result)
	require.Equal(c.t, nfs3.OK, result.Status)
}

func (c *Cluster) callAsLinux(mirror Mirror, procedure uint32, args, result xdr.Value) {
	c.t.Helper()
	c.callAsUser(object.FailNoWrite.GetUser(), mirror, procedure, args, result)
}

func (c *Cluster) callAsUser(user uint32, mirror Mirror, procedure uint32, args, result xdr.Value) {
	c.t.Helper()
	ctx := NewContext(c.t)
	conn, err := rpc.Dial(ctx, mirror.Address, rpc.Config{})
	require.NoError(c.t, err)
	defer conn.Close()
	require.NoError(c.t, conn.Call(ctx, rpc.Call{
		Program: nfs3.Program, Version: nfs3.Version, Procedure: procedure, Args: args, Result: result,
		Credential: rpc.Credential{Flavor: rpc.AuthSys, UID: user},
	}))
}

// TryGetSize sends one GETATTR for the size.
func (f *ScriptedFile) TryGetSize() error {
	return f.call(NewContext(f.cluster.t), newOperation(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrSize)}, new(nfs4.GetAttrResult)))
}

// TrySetSize sends one SETATTR of the size.
func (f *ScriptedFile) TrySetSize(size uint64) error {
	args := &nfs4.SetAttrArgs{StateID: f.openStateID, Attributes: nfs4.Attributes{Mask: nfs4.NewBitmap(nfs4.AttrSize), Size: size}}
	return f.call(NewContext(f.cluster.t), newOperation(args, new(nfs4.SetAttrResult)))
}

// WriteThroughMDS sends a WRITE to the MDS, as Linux does when it cannot connect to a data server.
func (f *ScriptedFile) WriteThroughMDS(data []byte) {
	f.cluster.t.Helper()
	f.mustCall(newOperation(&nfs4.WriteArgs{StateID: f.openStateID, Data: data}, new(nfs4.WriteResult)))
}

// ReadThroughMDS is the READ that corresponds to WriteThroughMDS.
func (f *ScriptedFile) ReadThroughMDS(count uint32) []byte {
	f.cluster.t.Helper()
	var result nfs4.ReadResult
	f.mustCall(newOperation(&nfs4.ReadArgs{StateID: f.openStateID, Count: count}, &result))
	return result.Data
}

// ReturnLayoutWithStatistics sends a LAYOUTRETURN without errors, with the same write statistics for each mirror.
func (f *ScriptedFile) ReturnLayoutWithStatistics(requestedBytes, completedBytes uint64) {
	f.cluster.t.Helper()
	operation := f.newLayoutReturn(f.layoutStateID, nil)
	body := &operation.Args.(*nfs4.LayoutReturnArgs).FlexFiles
	for _, device := range f.Devices {
		statistics := nfs4.IOStatistics{DeviceID: device}
		statistics.Update.Write = nfs4.IOLatency{BytesRequested: requestedBytes, BytesCompleted: completedBytes}
		body.IOStatistics = append(body.IOStatistics, statistics)
	}
	f.mustCall(operation)
}

// DowngradeToWriteOnly leaves the open of a program that cannot map the file.
func (f *ScriptedFile) DowngradeToWriteOnly() {
	f.cluster.t.Helper()
	var result nfs4.OpenDowngradeResult
	f.mustCall(newOperation(&nfs4.OpenDowngradeArgs{StateID: f.openStateID, ShareAccess: nfs4.ShareAccessWrite}, &result))
	f.openStateID = result.StateID
}
