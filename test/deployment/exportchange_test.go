package deployment

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestOnlyChangedExportRulesEndReadHandles(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	member := s.servers[0]
	s.startTwoDataServers()
	ctx, content := s.newContext(), []byte("content")
	files := s.connectAsRoot(trustedHost, s.nfsAddresses...)
	require.NoError(t, files.WriteFile(ctx, "/file", content, 0o644))
	attributes, err := files.Resolve(ctx, "/file")
	require.NoError(t, err)
	key, err := clusterkey.Load(s.keyPath)
	require.NoError(t, err)
	operator := admin.NewClient(admin.ClientConfig{Addresses: s.adminAddresses, TLS: key.ClientTLSConfig()})
	set, err := operator.GetMirrors(ctx, object.FileID(attributes.FileID))
	require.NoError(t, err)
	pool := mirrorio.NewPool(nil)
	defer pool.Close()
	readWithOldHandle := func() error {
		_, err := pool.ReadMirror(ctx, mirrorio.Mirror{Address: set.Mirrors[0].NFSAddress, Handle: set.Mirrors[0].Handle}, 0, make([]byte, 1))
		return err
	}
	restartMember := func(arguments ...string) {
		member.stop()
		member = s.startServer(append([]string{"mds", "--member-id", "1", "--directory", filepath.Join(s.directory, "mds1")}, arguments...)...)
		s.waitForOnlineCount(2)
		requireContent(t, files, "/file", content)
	}

	restartMember()
	require.NoError(t, readWithOldHandle())
	restartMember("--export", trustedHost+",no-root-squash")
	waitUntil(t, "the data server refuses the handle", func() bool { return readWithOldHandle() != nil })
}
