package deployment

import (
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
)

func TestCapabilitiesDoNotBypassRootSquash(t *testing.T) {
	t.Parallel()
	s := startSite(t, 3)
	s.startTwoDataServers()
	ctx := s.newContext()
	administrator := s.connectAsRoot(trustedHost, s.nfsAddresses...)
	require.NoError(t, administrator.WriteFile(ctx, "/private", nil, 0))
	files := s.connectAsRoot(squashedHost, s.nfsAddresses...)
	allIDs := []client.IDRange{{Count: math.MaxUint32}}
	capableCtx := files.WithCapabilities(client.WithCredentials(ctx, client.Credentials{UID: 5001, GID: 5001}), math.MaxUint64, allIDs, allIDs)
	for _, owner := range []struct {
		uid, gid int
		expected error
	}{{0, 7, syscall.EACCES}, {7, 0, syscall.EACCES}, {7, 7, nil}} {
		require.NoError(t, administrator.Chown(ctx, "/private", owner.uid, owner.gid))
		_, err := files.ReadFile(capableCtx, "/private")
		require.ErrorIs(t, err, owner.expected, "owner %d:%d", owner.uid, owner.gid)
	}
	require.ErrorIs(t, files.Chown(capableCtx, "/private", 0, 7), syscall.EPERM)
	require.ErrorIs(t, files.Chown(capableCtx, "/private", 7, 0), syscall.EPERM)
	require.NoError(t, files.Chown(capableCtx, "/private", 8, 8))
}
