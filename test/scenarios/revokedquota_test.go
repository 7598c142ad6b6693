package scenarios

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// startCutOffWriterInQuota returns a writer that has saved "saved" in a quota of one kibibyte. Its lease outlasts the test.
func startCutOffWriterInQuota(t *testing.T) (*cluster, *logWriter) {
	c := startCluster(t, clustertest.Options{DataServerCount: 3, RecallTimeout: time.Second, LeasePeriod: 10 * time.Minute, GracePeriod: 10 * time.Minute})
	require.NoError(t, c.Admin().SetQuota(c.newContext(), "/", &admin.QuotaUpdate{Bytes: new(uint64(kibibyte))}))
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("saved")
	writer.Block(c.MDSAddresses()...)
	t.Cleanup(func() { writer.Restore(c.MDSAddresses()...) })
	return c, writer
}

func TestRevokedWriterKeepsAcceptedWritesInQuota(t *testing.T) {
	t.Parallel()
	for name, revokeWriter := range map[string]func(*cluster){
		"other writer": func(c *cluster) { c.overwriteLog(c.client, "s", 0) },
		"other writer, then restarts": func(c *cluster) {
			c.overwriteLog(c.client, "s", 0)
			for range 2 {
				harness.WaitUntil(c.t, "the file is clean", func() bool { return c.ExplainFile("log").State == "clean" })
				c.RestartMDS()
			}
		},
		"repair": func(c *cluster) {
			c.destroyDataServer(c.listMirrorServers("log")[0])
			harness.WaitUntil(c.t, "the file is repaired", func() bool { return c.ExplainFile("log").State == "clean" })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, writer := startCutOffWriterInQuota(t)
			revokeWriter(c)
			writer.writeString("A")
			var filling errgroup.Group
			filling.Go(func() error {
				return c.client.WriteFile(t.Context(), "other", make([]byte, kibibyte-len("saved")), 0o644)
			})
			time.Sleep(2 * time.Second)
			writer.Restore(c.MDSAddresses()...)
			require.NoError(t, writer.Close())
			require.Equal(t, "savedA", readLogFile(t, c))
			require.ErrorIs(t, filling.Wait(), syscall.EDQUOT)
		})
	}
}

func TestRevokedReservationEndsBeforeLease(t *testing.T) {
	t.Parallel()
	for name, endReservation := range map[string]func(*cluster, *logWriter){
		"return": func(c *cluster, writer *logWriter) { writer.Restore(c.MDSAddresses()...) },
		"restart, then return": func(c *cluster, writer *logWriter) {
			c.RestartMDS()
			writer.Restore(c.MDSAddresses()...)
		},
		"restart, then eviction": func(c *cluster, _ *logWriter) {
			c.RestartMDS()
			require.NoError(c.t, c.Admin().EvictClient(c.newContext(), "writer"))
		},
		"eviction": func(c *cluster, _ *logWriter) { require.NoError(c.t, c.Admin().EvictClient(c.newContext(), "writer")) },
		"truncate": func(c *cluster, _ *logWriter) { require.NoError(c.t, c.client.Truncate(c.newContext(), "log", 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, writer := startCutOffWriterInQuota(t)
			c.overwriteLog(c.client, "S", 0)
			endReservation(c, writer)
			c.saveFiles(contentByPath{"other": make([]byte, kibibyte-len(readLogFile(t, c)))})
			require.ErrorIs(t, c.client.WriteFile(c.newContext(), "excess", []byte{1}, 0o644), syscall.EDQUOT)
		})
	}
}

func TestSuccessorStaysWithinLoweredQuotaAfterEviction(t *testing.T) {
	t.Parallel()
	c, _ := startCutOffWriterInQuota(t)
	require.NoError(t, c.Admin().SetQuota(c.newContext(), "/", &admin.QuotaUpdate{Bytes: new(uint64(len("savedA")))}))
	successor := newLogWriter(t, c, "successor", os.O_WRONLY|os.O_APPEND)
	successor.saveString("A")
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "writer"))
	_, err := successor.WriteContext(c.newContext(), []byte("B"))
	require.ErrorIs(t, err, syscall.EDQUOT)
}

// The revoked successor of "log" and the successor of "other" share a lowered quota.
func TestRevokedSuccessorKeepsItsPartOfLoweredQuota(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 3, RecallTimeout: time.Second, LeasePeriod: 10 * time.Minute, GracePeriod: 10 * time.Minute})
	require.NoError(t, c.Admin().SetQuota(c.newContext(), "/", &admin.QuotaUpdate{Bytes: new(uint64(mebibyte))}))
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("saved")
	other, err := writer.client.OpenFile(c.newContext(), "other", os.O_WRONLY|os.O_CREATE, 0o644)
	require.NoError(t, err)
	_, err = other.Write([]byte("x"))
	require.NoError(t, err)
	require.NoError(t, other.Sync())
	writer.Block(c.MDSAddresses()...)
	defer writer.Restore(c.MDSAddresses()...)
	require.NoError(t, c.Admin().SetQuota(c.newContext(), "/", &admin.QuotaUpdate{Bytes: new(uint64(kibibyte))}))

	successor := newLogWriter(t, c, "successor", os.O_WRONLY)
	successor.saveString("savedA")
	successor.Block(c.MDSAddresses()...)
	c.overwriteLog(c.client, "S", 0)
	successor.writeString("B")
	other, err = c.client.OpenFile(c.newContext(), "other", os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = other.Write([]byte("y"))
	require.NoError(t, err)
	var filling errgroup.Group
	filling.Go(func() error {
		_, err := other.WriteAt(make([]byte, kibibyte-len("savedA")), 0)
		return errors.Join(err, other.Close())
	})
	time.Sleep(2 * time.Second)
	successor.Restore(c.MDSAddresses()...)
	require.NoError(t, successor.Close())
	require.Equal(t, "SavedAB", readLogFile(t, c))
	require.ErrorIs(t, filling.Wait(), syscall.EDQUOT)
}
