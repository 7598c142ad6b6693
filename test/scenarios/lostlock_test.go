package scenarios

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// A writer loses its lease while it can reach the data servers and the MDS cannot.
func TestNextLockHolderWaitsForTheFenceOfTheLastOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod})
	listeners := []*partitionedListener{c.runPartitionableServer("ds0"), c.runPartitionableServer("ds1")}
	setPartition := func(isBlocked bool) {
		for _, listener := range listeners {
			listener.setPartition(isBlocked, isBlocked)
		}
	}
	defer setPartition(false)
	saved, late := generateData(1, 8*kibibyte), generateData(2, 8*kibibyte)
	requireFenced := func(file *harness.ScriptedFile) {
		// A mirror that the MDS could not reach yet is no longer read.
		require.True(t, slices.ContainsFunc(file.Mirrors, func(mirror harness.Mirror) bool {
			return errors.Is(c.TryWriteMirror(c.newContext(), mirror, uint64(len(saved)), late), nfs3.ErrAccess)
		}), "no mirror of file %d is fenced", file.ID)
	}
	writer, contender := c.NewScriptedClient("writer"), c.NewScriptedClient("contender")
	locked, opened := writer.CreateFile("locked", saved), writer.CreateFile("opened", saved)
	require.NoError(t, locked.TryLock())
	contended := contender.OpenFile("locked")
	successor, err := c.client.OpenFile(c.newContext(), "locked", os.O_RDWR, 0)
	require.NoError(t, err)

	setPartition(true)
	writer.Disconnect()
	var lockErr, openErr error
	harness.WaitUntil(t, "the writer's state is released", func() bool {
		lockErr, openErr = contended.TryLock(), contender.TryOpenDenyingWrites("opened")
		return !errors.Is(lockErr, nfs4.ErrDenied) && !errors.Is(openErr, nfs4.ErrShareDenied)
	})
	c.WriteMirrors(slices.Concat(locked.Mirrors, opened.Mirrors), uint64(len(saved)), late)
	require.ErrorIs(t, lockErr, nfs4.ErrDelay, "LOCK while the previous holder can write")
	require.ErrorIs(t, openErr, nfs4.ErrDelay, "OPEN that denies writes while the previous holder can write")

	time.AfterFunc(observationPeriod, func() { setPartition(false) })
	require.NoError(t, successor.TryLock(c.newContext(), client.Lock{Type: client.WriteLock}))
	expected := slices.Concat(saved, late)
	require.EqualValues(t, len(expected), c.ExplainFile("locked").Size, "size under the lock")
	requireFenced(locked)
	require.NoError(t, successor.Close())
	harness.WaitUntil(t, "writes are denied", func() bool { return contender.TryOpenDenyingWrites("opened") == nil })
	requireFenced(opened)
	c.requireIntact(contentByPath{"locked": expected, "opened": expected})
}

// The repair cannot complete, and a restart discards all that the MDS has in memory.
func TestLockIsGrantedWhileTheLastHoldersFileLacksAMirror(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod})
	writer, contender := c.NewScriptedClient("writer"), c.NewScriptedClient("contender")
	written := writer.CreateFile("file", generateData(1, 8*kibibyte))
	require.NoError(t, written.TryLock())
	contended := contender.OpenFile("file")
	c.destroyDataServer("ds1")
	writer.Disconnect()
	harness.WaitUntil(t, "the lock is granted", func() bool { return contended.TryLock() == nil })

	c.RestartMDS()
	contender.Connect()
	contended.ReclaimOpen()
	contender.CompleteReclaim()
	require.NoError(t, contended.TryLock())
}
