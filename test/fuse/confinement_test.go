package fuse_test

import (
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// startConfinedMount mounts /site/instrument, which holds run/sample. The returned client is on another host, and not confined.
func startConfinedMount(t *testing.T) (cluster *mountedCluster, mountPoint string, administrator *client.Client) {
	cluster = startCluster(t, clustertest.Options{})
	require.NoError(t, os.MkdirAll(cluster.getPath(0, "site/instrument/run"), 0o755))
	writeFile(t, cluster.getPath(0, "site/instrument/run/sample"), "content")
	for _, rule := range []string{"127.0.0.1,no-root-squash,path=/site/instrument", "127.0.2.1,no-root-squash,insecure"} {
		output, err := cluster.RunCommand("export", "add", rule)
		require.NoError(t, err, output)
	}
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 2, 1)}}
	return cluster, startMount(t, cluster, nil), cluster.NewClient(client.Options{DialContext: dialer.DialContext})
}

func TestDirectoryOutsideTheExportIsStaleAndNotEmpty(t *testing.T) {
	cluster, mountPoint, administrator := startConfinedMount(t)
	run := openFile(t, mountPoint+"/run", os.O_RDONLY)
	defer run.Close()
	openSample := func() error {
		descriptor, err := unix.Openat(int(run.Fd()), "sample", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		return unix.Close(descriptor)
	}
	for _, movedPath := range []string{"/site/instrument/run", "/site/instrument", "/site"} {
		require.NoError(t, openSample())
		require.NoError(t, openSample(), "this open stays in the cache")
		require.NoError(t, administrator.Rename(t.Context(), movedPath, "/moved"))
		// A refused request renews the lease of the cache too, so the second call could use a cached open.
		require.ErrorIs(t, openSample(), syscall.ESTALE, movedPath)
		require.ErrorIs(t, openSample(), syscall.ESTALE, movedPath)
		_, err := unix.Getdents(int(run.Fd()), make([]byte, 4096))
		require.ErrorIs(t, err, syscall.ESTALE, "%s: readdir(3) takes ENOENT for the end of the directory", movedPath)
		require.ErrorIs(t, unix.Mkdirat(int(run.Fd()), "new", 0o755), syscall.ESTALE, movedPath)
		require.NoError(t, administrator.Rename(t.Context(), "/moved", movedPath))
	}

	confined := cluster.NewClient(client.Options{})
	require.NoError(t, administrator.Rename(t.Context(), "/site", "/moved"))
	require.ErrorIs(t, confined.RemoveAll(t.Context(), "/run"), syscall.ESTALE)
	require.NoError(t, administrator.Rename(t.Context(), "/moved", "/site"))
}

func TestConfinedMountKeepsDeletedFileAcrossRestart(t *testing.T) {
	cluster, mountPoint, _ := startConfinedMount(t)
	sample := openFile(t, mountPoint+"/run/sample", os.O_RDONLY)
	defer sample.Close()
	require.NoError(t, os.RemoveAll(mountPoint+"/run"))
	for range 2 {
		output, err := cluster.RunCommand("node", "restart", "mds0")
		require.NoError(t, err, output)
		require.NoError(t, os.Chmod(mountPoint, 0o755), "this waits for the reclaims")
		content := make([]byte, len("content"))
		_, err = sample.ReadAt(content, 0)
		require.NoError(t, err)
		require.Equal(t, "content", string(content))
	}
}

func TestNarrowedHostOpensNothingFromItsCache(t *testing.T) {
	cluster, mountPoint, administrator := startConfinedMount(t)
	require.NoError(t, administrator.Mkdir(t.Context(), "/other", 0o755))
	_, err := cluster.Admin().ListExports(t.Context()) // A later TLS handshake could outlast the cache lease.
	require.NoError(t, err)
	for range 3 {
		require.NoError(t, openFile(t, mountPoint+"/run/sample", os.O_RDONLY).Close())
	}
	_, err = cluster.Admin().AddExport(t.Context(), "127.0.0.1,no-root-squash,path=/other")
	require.NoError(t, err)
	sample, openError := os.Open(mountPoint + "/run/sample")
	if openError == nil {
		sample.Close()
	}
	_, err = cluster.Admin().AddExport(t.Context(), "127.0.0.1,no-root-squash,path=/site/instrument")
	require.NoError(t, err)
	require.ErrorIs(t, openError, syscall.ESTALE)
}
