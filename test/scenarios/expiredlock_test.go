package scenarios

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// lockOutage has a holder of outageLock on the file "log", which cannot reach the MDS.
type lockOutage struct {
	*cluster
	holder *logWriter
}

var outageLock = client.Lock{Type: client.WriteLock, Length: 5}

func startLockOutage(t *testing.T) *lockOutage {
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod, GracePeriod: shortLeasePeriod})
	c.saveFiles(contentByPath{"log": []byte("saved")})
	o := &lockOutage{c, newLogWriter(t, c, "holder", os.O_RDWR)}
	require.NoError(t, o.holder.TryLock(c.newContext(), outageLock))
	o.holder.saveString("S")
	o.holder.Block(c.MDSAddresses()...)
	return o
}

func (o *lockOutage) expireHolder() { o.expireLease(o.holder) }

func (o *lockOutage) missGrace() {
	o.RestartMDS()
	harness.WaitUntil(o.t, "the grace period has ended", func() bool { return !o.GetStatus().Grace.IsActive })
}

func (o *lockOutage) reconnectHolder() {
	o.holder.Restore(o.MDSAddresses()...)
	_, err := o.holder.client.Stat(o.newContext(), "/") // It waits for the recovery of the session.
	require.NoError(o.t, err)
}

// useFile calls action on an open of "log" by another client.
func (o *lockOutage) useFile(action func(*client.File) error) error {
	file, err := o.client.OpenFile(o.newContext(), "log", os.O_RDWR, 0)
	require.NoError(o.t, err)
	defer func() { require.NoError(o.t, file.Close()) }()
	return action(file)
}

func (o *lockOutage) tryLock(lock client.Lock) error {
	return o.useFile(func(file *client.File) error { return file.TryLock(o.newContext(), lock) })
}

func (o *lockOutage) lockSameRange() { require.NoError(o.t, o.tryLock(outageLock)) }

func (o *lockOutage) lockOtherRange() {
	require.NoError(o.t, o.tryLock(client.Lock{Type: client.WriteLock, Offset: outageLock.Length, Length: 1}))
}

func (o *lockOutage) overwriteWithoutLock() {
	require.NoError(o.t, o.useFile(func(file *client.File) error {
		_, err := file.WriteAt([]byte("newer"), 0)
		return err
	}))
}

func (o *lockOutage) awaitRepair() {
	harness.WaitUntil(o.t, "the file of the expired writer is repaired", func() bool {
		status := o.GetStatus()
		return status.WriteIntentCount == 0 && status.CompletedRepairCount > 0
	})
}

func TestLockOutlastsLeaseUntilAnotherClientTakesIt(t *testing.T) {
	t.Parallel()
	type outage = *lockOutage
	for name, testCase := range map[string]struct {
		steps       []func(outage)
		expectedErr error
	}{
		"repair":           {steps: []func(outage){outage.expireHolder, outage.awaitRepair, outage.lockOtherRange}},
		"second expiry":    {steps: []func(outage){outage.expireHolder, outage.reconnectHolder, outage.expireHolder}},
		"restart":          {steps: []func(outage){outage.expireHolder, outage.RestartMDS}},
		"missed grace":     {steps: []func(outage){outage.missGrace}},
		"conflict":         {[]func(outage){outage.expireHolder, outage.lockSameRange, outage.RestartMDS}, client.ErrLockLost},
		"restart conflict": {[]func(outage){outage.expireHolder, outage.RestartMDS, outage.lockSameRange}, client.ErrLockLost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := startLockOutage(t)
			o.holder.writeString("A")
			for _, step := range testCase.steps {
				step(o)
			}
			o.reconnectHolder()
			require.ErrorIs(t, o.holder.Sync(), testCase.expectedErr)
			if testCase.expectedErr != nil {
				return
			}
			require.ErrorIs(t, o.tryLock(outageLock), syscall.EAGAIN)
			o.holder.writeString("V")
			require.NoError(t, o.holder.Close())
			o.lockSameRange()
			o.requireIntact(contentByPath{"log": []byte("SAVed")})
		})
	}
}

func TestWriteUnderExpiredLockUndoesNoLaterWrite(t *testing.T) {
	t.Parallel()
	for name, reachesMirrors := range map[string]bool{"delivered": true, "undelivered": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := startLockOutage(t)
			if !reachesMirrors {
				o.holder.Block(o.listDataAddresses()...)
			}
			o.holder.writeString("A")
			o.expireHolder()
			o.overwriteWithoutLock()
			o.holder.Restore(o.listDataAddresses()...)
			o.reconnectHolder()
			// A delivered write can be ordered before the later one.
			if err := o.holder.Sync(); err != nil || !reachesMirrors {
				require.ErrorIs(t, err, client.ErrDataLost)
			}
			o.requireIntact(contentByPath{"log": []byte("newer")})
		})
	}
}

func TestExpiredLockOutlastsReturnWithoutReclaim(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod, GracePeriod: shortLeasePeriod})
	holder := c.NewScriptedNativeClient("holder")
	file := holder.OpenFile("log")
	require.NoError(t, file.TryLock())
	holder.Disconnect()
	harness.WaitUntil(t, "the lease has expired", func() bool { return c.GetStatus().ClientCount <= 1 })
	holder.Connect()
	// The MDS sweeps each second, and ends the expired opens of a recovered client after one lease.
	time.Sleep(shortLeasePeriod + 3*time.Second)
	holder.Connect()
	file.ReclaimOpen()
}
