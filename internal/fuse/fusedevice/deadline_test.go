package fusedevice

import (
	"io"
	"log"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/mountpoint"
)

// deadlineFileSystem has one file, whose size is the number of replies about it.
type deadlineFileSystem struct {
	fuse.RawFileSystem
	connection *Connection
	isLate     atomic.Bool
	replyCount atomic.Uint64
}

func (fs *deadlineFileSystem) fillEntry(header *fuse.InHeader, out *fuse.EntryOut) {
	out.NodeId = 2
	out.Attr = fuse.Attr{Mode: syscall.S_IFREG, Nlink: 1, Size: fs.replyCount.Add(1)}
	out.SetEntryTimeout(time.Hour)
	out.SetAttrTimeout(time.Hour)
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)
	if !fs.isLate.Load() {
		fs.connection.SetReplyDeadline(header.Unique, time.Duration(now.Nano())+time.Hour)
		return
	}
	fs.connection.SetReplyDeadline(header.Unique, time.Duration(now.Nano())+time.Millisecond)
	for fs.connection.deadlines.errorField.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
}

func (fs *deadlineFileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, _ string, out *fuse.EntryOut) fuse.Status {
	fs.fillEntry(header, out)
	return fuse.OK
}

func (fs *deadlineFileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Mode = syscall.S_IFDIR
	if in.NodeId != fuse.FUSE_ROOT_ID {
		var entry fuse.EntryOut
		fs.fillEntry(&in.InHeader, &entry)
		*out = fuse.AttrOut{AttrValid: entry.AttrValid, Attr: entry.Attr}
	}
	return fuse.OK
}

func (fs *deadlineFileSystem) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.OK
}

func (fs *deadlineFileSystem) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if in.Offset == 0 {
		out.AddDirLookupEntry(fuse.DirEntry{Name: "a first name"})
		fs.fillEntry(&in.InHeader, out.AddDirLookupEntry(fuse.DirEntry{Name: "file"}))
	}
	return fuse.OK
}

func TestKernelCachesOnlyReplyThatMeetsItsDeadline(t *testing.T) {
	requireFUSE(t)
	directory := t.TempDir()
	fs := &deadlineFileSystem{RawFileSystem: fuse.NewDefaultRawFileSystem()}
	var err error
	fs.connection, err = Mount(fs, directory, &fuse.MountOptions{Name: "test", FsName: "test", MaxWrite: 1 << 20, Logger: log.New(io.Discard, "", 0)})
	require.NoError(t, err)
	enableErr := fs.connection.EnableReplyDeadlines()
	served := make(chan error)
	go func() { served <- fs.connection.Serve() }()
	defer func() {
		require.NoError(t, mountpoint.Detach(directory))
		require.NoError(t, <-served)
	}()
	require.NoError(t, enableErr)
	runScript := func(script string) string {
		output, err := exec.Command("sh", "-ec", script, directory).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	const listAndStat = `ls "$0" >/dev/null; stat -c %s "$0/file"`

	fs.isLate.Store(true)
	require.Equal(t, "3\n", runScript(listAndStat), "replies to READDIRPLUS, LOOKUP and GETATTR")
	require.Equal(t, "5\n", runScript(`stat -c %s "$0/file"`), "replies to LOOKUP and GETATTR")
	fs.isLate.Store(false)
	require.Equal(t, "6\n", runScript(listAndStat), "reply to READDIRPLUS")
}
