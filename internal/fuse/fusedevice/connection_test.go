package fusedevice

import (
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/mountpoint"
)

// waitingFileSystem answers the lookup of "waiting" only after that of another name.
type waitingFileSystem struct {
	fuse.RawFileSystem
	connection         *Connection
	announcesWait      bool
	isWaiting, mayStop chan struct{}
}

func (fs *waitingFileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, _ *fuse.EntryOut) fuse.Status {
	if name != "waiting" {
		return fuse.ENOENT
	}
	if fs.announcesWait {
		fs.connection.PrepareToWait(header.Unique)
	}
	close(fs.isWaiting)
	<-fs.mayStop
	return fuse.EACCES
}

func requireFUSE(t *testing.T) {
	t.Helper()
	_, err := exec.LookPath("fusermount3")
	if err == nil {
		err = syscall.Access("/dev/fuse", 6)
	}
	if err != nil {
		require.NotEqual(t, "true", os.Getenv("CI"), err)
		t.Skip(err)
	}
}

func TestRequestsAreServedWhileInlineRequestWaits(t *testing.T) {
	requireFUSE(t)
	t.Run("announced", func(t *testing.T) { checkLookupBesideWait(t, true) })
	t.Run("unforeseen", func(t *testing.T) { checkLookupBesideWait(t, false) })
}

func checkLookupBesideWait(t *testing.T, announcesWait bool) {
	t.Helper()
	directory := t.TempDir()
	fs := &waitingFileSystem{RawFileSystem: fuse.NewDefaultRawFileSystem(), announcesWait: announcesWait, isWaiting: make(chan struct{}), mayStop: make(chan struct{})}
	var err error
	fs.connection, err = Mount(fs, directory, &fuse.MountOptions{Name: "test", FsName: "test", MaxWrite: 1 << 20, Logger: log.New(io.Discard, "", 0)})
	require.NoError(t, err)
	served, waited := make(chan error), make(chan error)
	go func() { served <- fs.connection.Serve() }()
	defer func() {
		require.NoError(t, mountpoint.Detach(directory))
		require.NoError(t, <-served)
	}()
	statName := func(name string) error { return syscall.Stat(filepath.Join(directory, name), new(syscall.Stat_t)) }
	go func() { waited <- statName("waiting") }()
	<-fs.isWaiting
	otherErr := statName("other")
	close(fs.mayStop)
	require.ErrorIs(t, <-waited, syscall.EACCES)
	require.ErrorIs(t, otherErr, syscall.ENOENT)
	require.ErrorIs(t, fs.connection.InvalidateInode(99, 0, 0), syscall.ENOENT)
}

func TestWaitEndsIfTheConnectionHasEndedBeforeIt(t *testing.T) {
	requireFUSE(t)
	directory := t.TempDir()
	descriptor, err := mountWithHelper(directory, []string{"fsname=test"})
	require.NoError(t, err)
	defer syscall.Close(descriptor)
	var reader deviceReader
	require.NoError(t, reader.initialize(descriptor))
	defer reader.poller.Close()
	require.NoError(t, mountpoint.Detach(directory))
	// The runtime's poller consumes the event meanwhile.
	time.Sleep(100 * time.Millisecond)

	require.NoError(t, reader.poller.SetReadDeadline(time.Now().Add(20*time.Second)))
	require.NoError(t, reader.waitUntilReadable())
}

func TestHelperReturnsDescriptorOrItsMessage(t *testing.T) {
	requireFUSE(t)
	directory := t.TempDir()
	descriptor, err := mountWithHelper(directory, []string{"default_permissions", "max_read=1048576", "fsname=test", "subtype=test"})
	require.NoError(t, err)
	_, errno := readDevice(uintptr(descriptor), make([]byte, 1<<16))
	require.NoError(t, syscall.Close(descriptor))
	require.NoError(t, mountpoint.Detach(directory))
	require.Zero(t, errno, "the kernel's INIT is readable")

	_, err = mountWithHelper(filepath.Join(directory, "missing"), []string{"ro"})
	require.ErrorContains(t, err, "missing")
}

func TestFailedInitializationLeavesNoMount(t *testing.T) {
	requireFUSE(t)
	directory := t.TempDir()
	// The kernel refuses a read buffer of less than 8 KiB.
	_, err := Mount(fuse.NewDefaultRawFileSystem(), directory, &fuse.MountOptions{Name: "test", FsName: "test", MaxWrite: 1, Logger: log.New(io.Discard, "", 0)})
	require.ErrorIs(t, err, syscall.EINVAL)
	require.Error(t, mountpoint.Detach(directory), "nothing is mounted")
}
