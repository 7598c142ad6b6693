package fuse_test

import (
	"encoding/binary"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// lockKind takes and releases an exclusive lock on a whole file.
type lockKind struct {
	name                  string
	tryLock, lock, unlock func(*os.File) error
}

var lockKinds = []lockKind{
	{"fcntl", bindFcntl(unix.F_SETLK, unix.F_WRLCK), bindFcntl(unix.F_SETLKW, unix.F_WRLCK), bindFcntl(unix.F_SETLK, unix.F_UNLCK)},
	{"ofd", bindFcntl(unix.F_OFD_SETLK, unix.F_WRLCK), bindFcntl(unix.F_OFD_SETLKW, unix.F_WRLCK), bindFcntl(unix.F_OFD_SETLK, unix.F_UNLCK)},
	{"flock", bindFlock(unix.LOCK_EX | unix.LOCK_NB), bindFlock(unix.LOCK_EX), bindFlock(unix.LOCK_UN)},
}

func bindFcntl(command int, lockType int16) func(*os.File) error {
	return func(file *os.File) error { return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: lockType}) }
}

func bindFlock(operation int) func(*os.File) error {
	return func(file *os.File) error { return unix.Flock(int(file.Fd()), operation) }
}

func (c *mountedCluster) openOnBothHosts(name string) (first, second *os.File) {
	return openFile(c.t, c.getPath(0, name), os.O_CREATE|os.O_RDWR), openFile(c.t, c.getPath(1, name), os.O_RDWR)
}

// Scenario 18.
func TestLocksStayExclusiveAcrossMetadataServerRestart(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	for _, kind := range lockKinds {
		holder, contender := cluster.openOnBothHosts(kind.name)
		require.NoError(t, kind.tryLock(holder), kind.name)
		require.ErrorIs(t, kind.tryLock(contender), syscall.EAGAIN, kind.name)
		acquired := make(chan error, 1)
		go func() { acquired <- kind.lock(contender) }()

		cluster.RestartNode("mds0")
		cluster.WaitUntilVerified()
		require.ErrorIs(t, kind.tryLock(contender), syscall.EAGAIN, kind.name)
		require.Empty(t, acquired, kind.name)

		require.NoError(t, holder.Close(), kind.name)
		require.NoError(t, <-acquired, kind.name)
		require.ErrorIs(t, kind.tryLock(openFile(t, holder.Name(), os.O_RDWR)), syscall.EAGAIN, kind.name)
	}
}

// Scenario 18.
func TestLockIsReleasedWhenHolderDies(t *testing.T) {
	requireTools(t, "flock")
	cluster := startCluster(t, clustertest.Options{LeasePeriod: 4 * time.Second})
	_, contender := cluster.openOnBothHosts("file")
	tryLock := bindFlock(unix.LOCK_EX | unix.LOCK_NB)
	for _, killedUnit := range []string{"process", "host"} {
		holder := startProgram(t, "flock", cluster.getPath(0, "file"), "sh", "-c", "echo locked; exec sleep 600")
		holder.waitForLine("locked")
		require.ErrorIs(t, tryLock(contender), syscall.EAGAIN, killedUnit)
		if killedUnit == "process" {
			holder.kill()
		} else {
			require.NoError(t, cluster.KillNode("mount0"))
		}
		waitUntil(t, "the lock of the dead "+killedUnit+" is released", func() bool { return tryLock(contender) == nil })
		require.NoError(t, bindFlock(unix.LOCK_UN)(contender))
	}
}

func TestLockProtectsCachedAndMappedData(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	const incrementCount, counterSize = 40, 8
	for _, kind := range lockKinds {
		writeFile(t, cluster.getPath(0, kind.name), string(make([]byte, counterSize)))
		mappedFile, plainFile := cluster.openOnBothHosts(kind.name)
		mapping := mapFile(t, mappedFile, counterSize, unix.PROT_READ|unix.PROT_WRITE)
		increment := func(counter []byte) { binary.BigEndian.PutUint64(counter, binary.BigEndian.Uint64(counter)+1) }
		var hosts errgroup.Group
		startHost := func(file *os.File, update func() error) {
			hosts.Go(func() (err error) {
				for round := 0; round < incrementCount && err == nil; round++ {
					err = errors.Join(kind.lock(file), update(), kind.unlock(file))
				}
				return err
			})
		}
		startHost(mappedFile, func() error { increment(mapping); return nil })
		startHost(plainFile, func() error {
			counter := make([]byte, counterSize)
			_, readErr := plainFile.ReadAt(counter, 0)
			increment(counter)
			_, writeErr := plainFile.WriteAt(counter, 0)
			return errors.Join(readErr, writeErr)
		})
		require.NoError(t, hosts.Wait(), kind.name)
		require.EqualValues(t, 2*incrementCount, binary.BigEndian.Uint64([]byte(readFile(t, plainFile.Name()))), kind.name)
	}
}

func TestByteRangeLocksConflictOnlyWhereTheyOverlap(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	holder, contender := cluster.openOnBothHosts("file")
	require.NoError(t, unix.FcntlFlock(holder.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: 100}))
	require.NoError(t, unix.FcntlFlock(contender.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Len: 100}))
	require.NoError(t, bindFlock(unix.LOCK_EX|unix.LOCK_NB)(contender), "flock is independent of fcntl")
	conflict := unix.Flock_t{Type: unix.F_RDLCK, Start: 99, Len: 2}
	require.NoError(t, unix.FcntlFlock(contender.Fd(), unix.F_GETLK, &conflict))
	require.Equal(t, unix.Flock_t{Type: unix.F_WRLCK, Start: 100}, conflict)

	require.NoError(t, openFile(t, holder.Name(), os.O_RDONLY).Close())
	require.NoError(t, bindFcntl(unix.F_SETLK, unix.F_WRLCK)(contender), "closing any descriptor releases fcntl locks")
}

func TestFlockIsFreeOnSameHostWhenCloseReturns(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	lockTwice := func() {
		// A child that a parallel test forks would share the lock until its exec.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
		holder, successor := openFile(t, cluster.getPath(0, "file"), os.O_CREATE|os.O_RDONLY), openFile(t, cluster.getPath(0, "file"), os.O_RDONLY)
		require.NoError(t, bindFlock(unix.LOCK_EX)(holder))
		require.NoError(t, holder.Close())
		require.NoError(t, bindFlock(unix.LOCK_EX|unix.LOCK_NB)(successor))
		require.NoError(t, successor.Close())
	}
	for range coherenceRoundCount {
		lockTwice()
	}
}

func TestSignalInterruptsLockWait(t *testing.T) {
	requireTools(t, "flock")
	cluster := startCluster(t, clustertest.Options{})
	holder, _ := cluster.openOnBothHosts("file")
	require.NoError(t, bindFlock(unix.LOCK_EX)(holder))
	// flock(1) implements its timeout with a handled signal.
	waiter := startProgram(t, "flock", "--timeout", "0.2", "--conflict-exit-code", "75", cluster.getPath(1, "file"), "true")
	require.ErrorContains(t, waiter.waitForExit(), "exit status 75")
}

func TestFailedFlockUpgradeDropsSharedLock(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	first := int(openFile(t, cluster.getPath(0, "file"), os.O_CREATE|os.O_RDWR).Fd())
	second := int(openFile(t, cluster.getPath(1, "file"), os.O_RDWR).Fd())
	require.NoError(t, syscall.Flock(first, syscall.LOCK_SH))
	require.NoError(t, syscall.Flock(second, syscall.LOCK_SH))
	require.ErrorIs(t, syscall.Flock(first, syscall.LOCK_EX|syscall.LOCK_NB), syscall.EAGAIN)
	require.NoError(t, syscall.Flock(second, syscall.LOCK_EX|syscall.LOCK_NB))
}
