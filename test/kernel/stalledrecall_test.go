package kernel

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// stalledHolder accepts every recall and returns no layout. Linux reaches that state too rarely for a test.
type stalledHolder struct{}

func (stalledHolder) RecallLayout(nfs4.FileHandle, nfs4.StateID) nfs4.Status { return nfs4.OK }
func (stalledHolder) BeginRecovery()                                         {}
func (stalledHolder) EndRecovery()                                           {}
func (stalledHolder) Reclaim(context.Context, *nfs4client.Recovery) error    { return nil }
func (stalledHolder) Reopen(context.Context, *nfs4client.Recovery) error     { return nil }

const stalledFileName = "output.bam"

// stalledClient has opened a file, and returns no layout.
type stalledClient struct {
	files     *client.Client
	open      nfs4.OpenResult
	layout    nfs4.LayoutGetResult
	getLayout func(nfs4.StateID) error
}

func startStalledClient(t *testing.T, mode nfs4.IOMode) *stalledClient {
	const name = stalledFileName
	ctx, cluster := t.Context(), clustertest.Start(t, clustertest.Options{})
	files := cluster.NewClient(client.Options{})
	require.NoError(t, files.WriteFile(ctx, "/"+name, nil, 0o644))
	require.NoError(t, files.Chmod(ctx, "/"+name, 0o666))
	session := nfs4client.NewSession(nfs4client.Config{
		Addresses: cluster.MDSAddresses(), OwnerID: "stalled", Credential: &rpc.Credential{Flavor: rpc.AuthSys},
		DialContext: new(net.Dialer).DialContext, State: stalledHolder{}, Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(session.Close)
	_, err := session.Start(ctx)
	require.NoError(t, err)
	attributes, err := files.Resolve(ctx, "/"+name)
	require.NoError(t, err)
	putFile := &nfs4.PutFHArgs{FileHandle: nfs4.FileHandle(attributes.Handle)}

	c := &stalledClient{files: files}
	require.NoError(t, session.Send(ctx, nfs4client.Request{Build: func(compound *nfs4client.Compound) {
		compound.Add(putFile, nil)
		owner := nfs4.StateOwner{ClientID: compound.ClientID, Owner: "owner"}
		compound.Add(&nfs4.OpenArgs{ShareAccess: nfs4.ShareAccessBoth, Owner: owner, Claim: nfs4.ClaimFH}, &c.open)
	}}))
	c.getLayout = func(stateID nfs4.StateID) error {
		return session.Send(ctx, nfs4client.Request{Build: func(compound *nfs4client.Compound) {
			compound.Add(putFile, nil)
			compound.Add(&nfs4.LayoutGetArgs{
				LayoutType: nfs4.LayoutTypeFlexFiles, IOMode: mode, StateID: stateID,
				Length: nfs4.LengthToEOF, MaxCount: 4 * kibibyte,
			}, &c.layout)
		}})
	}
	return c
}

func TestHolderOfAStalledRecallGetsANewLayout(t *testing.T) {
	t.Parallel()
	c := startStalledClient(t, nfs4.IOModeReadWrite)
	require.NoError(t, c.getLayout(c.open.StateID))
	recalled := c.layout.StateID

	truncated := startCall(func() error { return c.files.Truncate(t.Context(), "/"+stalledFileName, 1) })
	waitUntil(t, "the layout is recalled", func() bool { return errors.Is(c.getLayout(recalled), nfs4.ErrRecallConflict) })
	waitUntil(t, "the layout is revoked", func() bool { return errors.Is(c.getLayout(recalled), nfs4.ErrBadStateID) })
	require.NoError(t, <-truncated)
	require.NoError(t, c.getLayout(c.open.StateID))
	require.NotEqual(t, recalled.Other, c.layout.StateID.Other)
}

// A LAYOUTGET inside an OPEN has the open's stateid, so no reply makes the client discard its layout.
func TestStalledRecallOutlastsARequestWithAnOpenStateID(t *testing.T) {
	t.Parallel()
	const stalledRecallAge = 3 * time.Second
	c := startStalledClient(t, nfs4.IOModeRead)
	require.NoError(t, c.getLayout(c.open.StateID))
	require.NoError(t, c.files.Truncate(t.Context(), "/"+stalledFileName, 1))
	time.Sleep(stalledRecallAge)
	require.ErrorIs(t, c.getLayout(c.open.StateID), nfs4.ErrRecallConflict)
}
