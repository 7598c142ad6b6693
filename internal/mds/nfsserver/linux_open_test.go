package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestEqualVerifiersOfTwoLinuxHostsCreateAFileOnce(t *testing.T) {
	server := newTestServer(t)
	first, second := server.connect("Linux NFSv4.2 first"), server.connect("Linux NFSv4.2 second")
	args := newCreateArgs("lock", nfs4.CreateExclusive41, 0o644)
	args.Verifier = nfs4.Verifier{1}
	created := first.mustOpen(namespace.RootID, args)
	_, status := second.tryOpen(namespace.RootID, args)
	require.Equal(t, nfs4.ErrExist, status)

	server.restart()
	first.reconnect()
	first.completeReclaim()
	require.Equal(t, created.file, first.mustOpen(namespace.RootID, args).file)
}
