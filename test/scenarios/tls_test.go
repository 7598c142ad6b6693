package scenarios

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// ownHostName is the name in the certificate of a local cluster's own clients.
const ownHostName = "localhost"

func startTLSCluster(t *testing.T) *cluster {
	t.Parallel()
	return startCluster(t, clustertest.Options{DataServerCount: 2, RequiresTLS: true})
}

func (c *cluster) addHost(name, path string) string {
	output, err := c.RunCommand("host", "add", name, "--output", path)
	require.NoError(c.t, err, output)
	return path
}

func (c *cluster) newHostPool(certificatePath string) *mirrorio.Pool {
	getConfig, err := hostcert.LoadClientConfig(certificatePath, slog.Default())
	require.NoError(c.t, err)
	pool := mirrorio.NewPool(nil)
	pool.SetTLSPolicy(mirrorio.TLSPolicy{GetConfig: getConfig})
	c.t.Cleanup(pool.Close)
	return pool
}

func (c *cluster) readFirstByte(pool *mirrorio.Pool, mirror harness.Mirror) error {
	_, err := pool.ReadMirror(c.newContext(), mirror, 0, make([]byte, 1))
	return err
}

func TestDataServerRequiresTheCertificateOfTheLayoutHolder(t *testing.T) {
	c := startTLSCluster(t)
	require.NoError(t, c.client.WriteFile(c.newContext(), "/file", []byte("saved"), 0o644))
	file := c.NewScriptedClient("reader").OpenFile("file")
	file.GetReadLayout()
	require.NoError(t, c.readFirstByte(c.newHostPool(c.CertificatePath()), file.Mirrors[0]))
	for _, path := range []string{"", c.addHost("other", filepath.Join(t.TempDir(), "other.pem"))} {
		require.ErrorIs(t, c.readFirstByte(c.newHostPool(path), file.Mirrors[0]), nfs3.ErrStale)
	}
}

func TestLinuxHostWithTLSGetsNoLayout(t *testing.T) {
	c := startTLSCluster(t)
	require.True(t, c.Config().DeclaresLinuxSync)
	file := c.NewScriptedLinuxClient("node1").OpenFile("file")
	require.Len(t, c.GetStatus().RelayedHosts, 1)
	require.ErrorIs(t, file.TryGetOpenLayout(), nfs4.ErrLayoutUnavailable)
	_, err := file.TryGetFlushLayout()
	require.ErrorIs(t, err, nfs4.ErrLayoutUnavailable)
	require.NoError(t, c.NewScriptedClient("other").OpenFile("file").TryGetLayout(), "nothing else prevents a layout")
}

func TestHostRevocationEndsAccessAtTheDataServers(t *testing.T) {
	for _, name := range []string{"whole host", "superseded", "superseded with restart"} {
		t.Run(name, func(t *testing.T) {
			c := startTLSCluster(t)
			ctx, content, pool := c.newContext(), []byte("saved"), c.newHostPool(c.CertificatePath())
			other := c.NewClient(client.Options{CertificateFile: c.addHost("other", filepath.Join(t.TempDir(), "other.pem"))})
			require.NoError(t, other.WriteFile(ctx, "/read", content, 0o644))
			unaffectedFile, err := other.Create(ctx, "/locked")
			require.NoError(t, err)
			require.NoError(t, unaffectedFile.TryLock(ctx, client.Lock{Type: client.WriteLock}))
			require.NoError(t, c.client.Close())
			revoked := c.NewScriptedClient("revoked")
			read, written := revoked.OpenFile("read"), revoked.OpenFile("written")
			read.GetReadLayout()
			require.NoError(t, written.TryGetLayout())
			require.NoError(t, errors.Join(c.readFirstByte(pool, read.Mirrors[0]), pool.WriteStable(ctx, written.Mirrors, 0, content)))

			request := admin.RevokeHostRequest{Name: ownHostName, KeepsNewest: name != "whole host"}
			c.addHost(ownHostName, filepath.Join(t.TempDir(), "new.pem"))
			var revocation errgroup.Group
			revocation.Go(func() error {
				_, err := c.Admin().RevokeHost(ctx, request)
				return err
			})
			harness.WaitUntil(t, "the revocation is stored", func() bool {
				certificates, err := c.Admin().ListHosts(ctx)
				return err == nil && certificates[0].State == admin.CertificateRevoked
			})
			if name == "superseded with restart" {
				require.NoError(t, c.KillNode("mds0"))
				_ = revocation.Wait() // It fails, unless it has ended before the kill.
				c.startNodes("mds0")
			} else {
				require.NoError(t, revocation.Wait())
			}

			for index := range read.Mirrors {
				harness.WaitUntil(t, "the data server refuses both filehandles", func() bool {
					return errors.Is(c.readFirstByte(pool, read.Mirrors[index]), nfs3.ErrStale) &&
						errors.Is(c.readFirstByte(pool, written.Mirrors[index]), nfs3.ErrAccess) &&
						errors.Is(pool.WriteStable(ctx, written.Mirrors[index:][:1], 0, content), nfs3.ErrAccess)
				})
			}
			_, err = client.Dial(ctx, c.MDSAddresses(), client.Options{CertificateFile: c.CertificatePath()})
			require.ErrorIs(t, err, client.ErrNotAdmitted)
			_, err = unaffectedFile.Write(content)
			require.NoError(t, errors.Join(err, unaffectedFile.Close()), "another host keeps its lock")
		})
	}
}

func TestCertificateRotationCausesNoErrorAndNoRepair(t *testing.T) {
	c := startTLSCluster(t)
	ctx := c.newContext()
	writer := c.NewClient(client.Options{Trace: client.Trace{
		ErrorReportCreated: func(report client.ErrorReport) { t.Errorf("error report: %+v", report) },
	}})
	var isStopped atomic.Bool
	var savedCount atomic.Int64
	var writers errgroup.Group
	for index := range 4 {
		file, err := writer.Create(ctx, fmt.Sprint("/file", index))
		require.NoError(t, err)
		require.NoError(t, file.TryLock(ctx, client.Lock{Type: client.WriteLock}))
		writers.Go(func() (err error) {
			for err == nil && !isStopped.Load() {
				_, err = file.Write(generateData(uint64(savedCount.Add(1)), kibibyte))
				err = errors.Join(err, file.Sync())
			}
			return errors.Join(err, file.Close())
		})
	}
	for range 3 {
		c.addHost(ownHostName, c.CertificatePath())
		output, err := c.RunCommand("host", "revoke", ownHostName, "--superseded")
		require.NoError(t, err)
		require.Contains(t, output, "Revoked 1 certificate of localhost, and the opens and locks of 0 clients.")
		expectedCount := savedCount.Load() + 20
		harness.WaitUntil(t, "the writers continue", func() bool { return savedCount.Load() >= expectedCount })
	}
	isStopped.Store(true)
	require.NoError(t, writers.Wait())
	require.Zero(t, c.WaitUntilVerified().RepairBytesCopied)
	require.Empty(t, c.ReadEvents().SelectKind(eventlog.KindCopyStart))
	output, err := c.RunCommand("verify", "/")
	require.NoError(t, err, output)
}
