package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// The cases follow RFC 8881 sections 18.40 and 18.42 to 18.44.
func TestLayoutArguments(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	scripted := c.NewScriptedClient("client")
	newGetArgs := func(stateID nfs4.StateID) *nfs4.LayoutGetArgs {
		return &nfs4.LayoutGetArgs{
			LayoutType: nfs4.LayoutTypeFlexFiles, IOMode: nfs4.IOModeReadWrite, StateID: stateID, Length: nfs4.LengthToEOF, MaxCount: 4096,
		}
	}
	newReturnArgs := func(stateID nfs4.StateID) *nfs4.LayoutReturnArgs {
		return &nfs4.LayoutReturnArgs{
			LayoutType: nfs4.LayoutTypeFlexFiles, IOMode: nfs4.IOModeAny, ReturnType: nfs4.ReturnFile, Length: nfs4.LengthToEOF, StateID: stateID,
		}
	}
	createWithLayout := func(t *testing.T, name string) (layout nfs4.LayoutGetResult) {
		open := &nfs4.OpenArgs{ShareAccess: nfs4.ShareAccessBoth, Name: name, Create: true}
		require.NoError(t, scripted.Call(c.newContext(), nfs4.Operation{Args: &nfs4.PutRootFHArgs{}},
			nfs4.Operation{Args: open, Result: new(nfs4.OpenResult)}, nfs4.Operation{Args: newGetArgs(nfs4.CurrentStateID), Result: &layout}))
		return layout
	}
	getLayout := func(name string, args *nfs4.LayoutGetArgs) error {
		return c.callOnFile(scripted, name, nfs4.Operation{Args: args, Result: new(nfs4.LayoutGetResult)})
	}
	returnLayout := func(name string, args *nfs4.LayoutReturnArgs) error {
		return c.callOnFile(scripted, name, nfs4.Operation{Args: args, Result: new(nfs4.LayoutReturnResult)})
	}

	t.Run("LengthZeroRequestsAnyLayout", func(t *testing.T) {
		args := newGetArgs(createWithLayout(t, "length").StateID)
		args.Length = 0
		require.NoError(t, getLayout("length", args))
	})
	t.Run("LayoutAboveMaxCountIsRefused", func(t *testing.T) {
		layout := createWithLayout(t, "size")
		args := newGetArgs(layout.StateID)
		const arrayLengthBytes = 4
		args.MaxCount = arrayLengthBytes + uint32(len(xdr.Marshal(&layout.Layouts[0])))
		require.NoError(t, getLayout("size", args))
		args.MaxCount--
		require.ErrorIs(t, getLayout("size", args), nfs4.ErrTooSmall)
		layout.StateID.Sequence++
		require.NoError(t, returnLayout("size", newReturnArgs(layout.StateID)), "the refusal must not advance the seqid")
	})
	t.Run("SequenceZeroIsRefused", func(t *testing.T) {
		stateID := nfs4.StateID{Other: createWithLayout(t, "sequence").StateID.Other}
		require.ErrorIs(t, getLayout("sequence", newGetArgs(stateID)), nfs4.ErrBadStateID)
		require.ErrorIs(t, returnLayout("sequence", newReturnArgs(stateID)), nfs4.ErrBadStateID)
	})
	t.Run("BulkReturnCannotReclaim", func(t *testing.T) {
		args := newReturnArgs(createWithLayout(t, "bulk").StateID)
		args.ReturnType, args.Reclaim = nfs4.ReturnFSID, true
		require.ErrorIs(t, returnLayout("bulk", args), nfs4.ErrInval)
	})
	t.Run("OnlyDefinedNotificationsAreGranted", func(t *testing.T) {
		args := &nfs4.GetDeviceInfoArgs{
			DeviceID:   createWithLayout(t, "device").Layouts[0].FlexFiles.Mirrors[0].DataServers[0].DeviceID,
			LayoutType: nfs4.LayoutTypeFlexFiles, Notifications: nfs4.NewBitmap(nfs4.NotifyDeviceChange, nfs4.NotifyDeviceDelete, 3),
		}
		var result nfs4.GetDeviceInfoResult
		require.NoError(t, scripted.Call(c.newContext(), nfs4.Operation{Args: args, Result: &result}))
		require.Equal(t, nfs4.NewBitmap(nfs4.NotifyDeviceChange, nfs4.NotifyDeviceDelete), result.Notifications)
	})
	t.Run("ReclaimingCommitNeedsAnIntent", func(t *testing.T) {
		held, returned := createWithLayout(t, "held").StateID, createWithLayout(t, "returned").StateID
		require.NoError(t, returnLayout("returned", newReturnArgs(returned)))
		c.RestartMDS()
		scripted.Connect()
		commitLayout := func(name string, stateID nfs4.StateID) error {
			args := &nfs4.LayoutCommitArgs{LayoutType: nfs4.LayoutTypeFlexFiles, StateID: stateID, Reclaim: true}
			return c.callOnFile(scripted, name, nfs4.Operation{Args: args, Result: new(nfs4.LayoutCommitResult)})
		}
		require.NoError(t, commitLayout("held", held))
		require.ErrorIs(t, commitLayout("returned", returned), nfs4.ErrReclaimBad)
	})
}
