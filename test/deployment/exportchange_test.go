package deployment

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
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

	set, err = operator.GetMirrors(ctx, object.FileID(attributes.FileID))
	require.NoError(t, err)
	s.mustRunCommand("export", "add", unlistedHost)
	restartMember("--export", trustedHost+",no-root-squash")
	require.NoError(t, readWithOldHandle())
	s.mustRunCommand("export", "remove", unlistedHost)
	waitUntil(t, "the data server refuses the second handle", func() bool { return readWithOldHandle() != nil })
	requireContent(t, files, "/file", content)
}

func (s *site) dialFrom(sourceHost, address string) error {
	files, err := client.Dial(s.newContext(), []string{address}, client.Options{DialContext: newDialer(sourceHost).DialContext})
	if err == nil {
		err = files.Close()
	}
	return err
}

func TestStoredExportRulesApplyOnEveryRouteAndAfterFailover(t *testing.T) {
	t.Parallel()
	s := startSite(t, 3)
	s.startTwoDataServers()
	gatewayAddress := net.JoinHostPort("127.0.1.9", reservePort(t))
	s.startServer("gateway", "--nfs-listen", gatewayAddress)
	addresses := append(slices.Clone(s.nfsAddresses), gatewayAddress)
	administrator := s.connectAsRoot(trustedHost, s.nfsAddresses...)
	require.NoError(t, administrator.Mkdir(s.newContext(), "/instrument", 0o777))
	unaffectedFile, err := administrator.Create(s.newContext(), "/locked")
	require.NoError(t, err)
	require.NoError(t, unaffectedFile.TryLock(s.newContext(), client.Lock{Type: client.WriteLock}))

	for _, address := range addresses {
		ctx, content := s.newContext(), []byte(address)
		require.ErrorIs(t, s.dialFrom(unlistedHost, address), client.ErrNotAdmitted)
		s.mustRunCommand("export", "add", unlistedHost+",path=/instrument")
		files := s.connectAsRoot(unlistedHost, address)
		require.NoError(t, files.WriteFile(ctx, "/../run", content, 0o644))
		requireContent(t, administrator, "/instrument/run", content)
		s.mustRunCommand("export", "add", unlistedHost+",ro,path=/instrument")
		require.ErrorIs(t, files.Remove(ctx, "/run"), syscall.EROFS)
		requireContent(t, files, "/run", content)
		require.NoError(t, files.Close())
		s.mustRunCommand("export", "remove", unlistedHost)
	}
	_, err = unaffectedFile.Write([]byte("content"))
	require.NoError(t, errors.Join(err, unaffectedFile.Close()), "another host keeps its lock")

	s.mustRunCommand("export", "add", unlistedHost)
	s.mustRunCommand("export", "remove", "127.0.2.0/24")
	leaderIndex := int(s.waitForOnlineCount(2).LeaderID - 1)
	s.servers[leaderIndex].stop()
	for _, address := range slices.Delete(addresses, leaderIndex, leaderIndex+1) {
		require.NoError(t, s.dialFrom(unlistedHost, address))
		require.ErrorIs(t, s.dialFrom(squashedHost, address), client.ErrNotAdmitted)
	}
	output, err := s.runCommand("export", "list")
	require.NoError(t, err)
	require.Regexp(t, `(?s)127.0.2.0/24 +overridden.*127.0.3.0/24,ro +configuration.*127.0.4.1 +cluster`, output)
}

func TestExportChangeReachesAClientBehindADataServer(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	s.startForwarders()
	files := s.connectThroughForwarder(readOnlyHost)
	s.mustRunCommand("export", "add", readOnlyHost)
	require.NoError(t, files.Mkdir(s.newContext(), "/directory", 0o755))
}

func TestReducedRightsEndOpensAndLocks(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	s.startTwoDataServers()
	ctx, content := s.newContext(), []byte("saved")
	administrator := s.connectAsRoot(trustedHost, s.nfsAddresses...)
	require.NoError(t, administrator.Mkdir(ctx, "/instrument", 0o777))
	for index, option := range []string{"ro", "path=/instrument"} {
		host, name := fmt.Sprint("127.0.2.", index+1), fmt.Sprint("/file", index)
		require.NoError(t, administrator.WriteFile(ctx, name, content, 0o666))
		file, err := s.connectAsRoot(host, s.nfsAddresses...).OpenFile(ctx, name, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, file.TryLock(ctx, client.Lock{Type: client.WriteLock}))
		_, err = file.WriteAt(content, 0)
		require.NoError(t, errors.Join(err, file.SyncContext(ctx)))

		s.mustRunCommand("export", "add", host+","+option)
		other, err := administrator.OpenFile(ctx, name, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, other.Lock(ctx, client.Lock{Type: client.WriteLock}))
		_, err = file.WriteAtContext(ctx, []byte("later"), 0)
		require.ErrorIs(t, errors.Join(err, file.SyncContext(ctx)), []error{client.ErrLockLost, syscall.ESTALE}[index], option)
		require.NoError(t, other.Close())
		requireContent(t, administrator, name, content)
	}
}

func TestConfinedWriterSavesAFileThatWasMovedOut(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1, "--export", unlistedHost+",path=/instrument")
	s.startTwoDataServers()
	ctx := s.newContext()
	administrator := s.connectAsRoot(trustedHost, s.nfsAddresses...)
	require.ErrorContains(t, s.dialFrom(unlistedHost, s.nfsAddresses[0]), "export rule")
	require.NoError(t, administrator.Mkdir(ctx, "/instrument", 0o777))
	file, err := s.connectAsRoot(unlistedHost, s.nfsAddresses...).OpenFile(ctx, "/run", os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o644)
	require.NoError(t, err)
	_, err = file.WriteContext(ctx, []byte("first "))
	require.NoError(t, err)
	require.NoError(t, administrator.Rename(ctx, "/instrument/run", "/run"))
	require.NoError(t, administrator.Rmdir(ctx, "/instrument"))
	s.servers[0].stop()
	s.startServer("mds", "--member-id", "1", "--directory", filepath.Join(s.directory, "mds1"))
	_, err = file.WriteContext(ctx, []byte("second"))
	require.NoError(t, errors.Join(err, file.CloseContext(ctx)))
	requireContent(t, administrator, "/run", []byte("first second"))
}

func TestInvalidExportChangeNamesTheCauseAndChangesNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1)
	s.waitForOnlineCount(0)
	expected, err := s.runCommand("export", "list", "--json")
	require.NoError(t, err)
	for expectedMessage, arguments := range map[string][]string{
		`"/missing": no such file`: {"add", unlistedHost + ",path=/missing"},
		`option "krb5"`:            {"add", unlistedHost + ",krb5"},
		"expected at most 4096":    {"add", strings.Repeat("1", 100_000)},
		"has exactly this network": {"remove", squashedHost},
	} {
		output, err := s.runCommand(append([]string{"export"}, arguments...)...)
		require.Error(t, err)
		require.Contains(t, output, expectedMessage)
	}
	actual, err := s.runCommand("export", "list", "--json")
	require.NoError(t, err)
	require.JSONEq(t, expected, actual)
}
