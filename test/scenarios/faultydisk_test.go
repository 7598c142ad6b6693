package scenarios

import (
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const maxDiskTransferBytes = 1 << 20

// faultyDisk is a FUSE loopback file system that injects disk faults. The
// backing directory stands for the medium, and the kernel's page cache is real:
// writes that a failed sync has lost stay readable until the cache is dropped.
type faultyDisk struct {
	t                            testing.TB
	mountPoint, backingDirectory string
	server                       *fuse.Server

	operationLimit, writeByteLimit *rate.Limiter
	writtenByteCount               atomic.Int64
	// isNextSyncFailing makes the next sync of a file with unsynced writes lose them and return EIO.
	isNextSyncFailing atomic.Bool
	// isHung blocks every read, write and sync.
	isHung atomic.Bool
	// isUnreadable makes every read return EIO.
	isUnreadable atomic.Bool

	// mutex makes a write atomic with its entry in unsyncedByNode.
	mutex          sync.Mutex
	unsyncedByNode map[*diskNode][]undoRecord
}

// undoRecord holds the bytes that an unsynced write replaced.
type undoRecord struct {
	offset int64
	data   []byte
}

// mountFaultyDisk moves the contents of directory, which no process may use, onto a new faultyDisk.
func mountFaultyDisk(t testing.TB, directory string) *faultyDisk {
	t.Helper()
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil && os.Getenv("CI") != "true" {
		t.Skipf("disk fault injection needs /dev/fuse: %v", err)
	}
	disk := &faultyDisk{
		t: t, mountPoint: directory, backingDirectory: directory + ".backing",
		operationLimit: rate.NewLimiter(rate.Inf, 1), writeByteLimit: rate.NewLimiter(rate.Inf, maxDiskTransferBytes),
	}
	require.NoError(t, os.Rename(directory, disk.backingDirectory))
	require.NoError(t, os.Mkdir(directory, 0o700))
	disk.mount()
	return disk
}

func (d *faultyDisk) mount() {
	d.unsyncedByNode = map[*diskNode][]undoRecord{}
	root, err := fs.NewLoopbackRoot(d.backingDirectory)
	require.NoError(d.t, err)
	d.server, err = fs.Mount(d.mountPoint, &diskNode{LoopbackNode: root.(*fs.LoopbackNode), disk: d}, &fs.Options{
		MountOptions: fuse.MountOptions{
			DirectMount: true, DisableXAttrs: true, MaxWrite: maxDiskTransferBytes, ExplicitDataCacheControl: true,
			DisableSplice: true, // A reply of maxDiskTransferBytes and its header exceed the largest pipe.
		},
	})
	require.NoError(d.t, err)
}

// unmount requires that the disk's server process has exited.
func (d *faultyDisk) unmount() {
	harness.WaitUntil(d.t, "the faulty disk is unmounted", func() bool { return d.server.Unmount() == nil })
}

// cutPower loses all unsynced file data and the page cache. The disk's server process must have exited.
func (d *faultyDisk) cutPower() {
	d.mutex.Lock()
	for node := range d.unsyncedByNode {
		require.NoError(d.t, node.undoUnsyncedWrites())
	}
	d.mutex.Unlock()
	d.unmount()
	d.mount()
}

func (d *faultyDisk) limitOperationRate(perSecond rate.Limit) { d.operationLimit.SetLimit(perSecond) }

func (d *faultyDisk) limitWriteRate(bytesPerSecond rate.Limit) {
	d.writeByteLimit.SetLimit(bytesPerSecond)
}

func (d *faultyDisk) removeLimits() {
	d.isHung.Store(false)
	d.limitOperationRate(rate.Inf)
	d.limitWriteRate(rate.Inf)
}

// delayOperation delays one operation. Like a real disk, it ignores interrupts.
func (d *faultyDisk) delayOperation(writeByteCount int) {
	for d.isHung.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(max(d.operationLimit.Reserve().Delay(), d.writeByteLimit.ReserveN(time.Now(), writeByteCount).Delay()))
}

type diskNode struct {
	*fs.LoopbackNode
	disk *faultyDisk
}

func (n *diskNode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &diskNode{LoopbackNode: child.(*fs.LoopbackNode), disk: n.disk}
}

// getBackingFlags permits the reads of the undo log, and the server's unaligned buffers.
func getBackingFlags(flags uint32) uint32 {
	return flags&^(syscall.O_DIRECT|syscall.O_ACCMODE) | syscall.O_RDWR
}

func (n *diskNode) Open(ctx context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	handle, _, errno := n.LoopbackNode.Open(ctx, getBackingFlags(flags))
	if errno != 0 {
		return nil, 0, errno
	}
	return &diskFile{LoopbackFile: handle.(*fs.LoopbackFile), node: n}, fuse.FOPEN_KEEP_CACHE, 0
}

func (n *diskNode) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	inode, handle, _, errno := n.LoopbackNode.Create(ctx, name, getBackingFlags(flags), mode, out)
	if errno != 0 {
		return nil, nil, 0, errno
	}
	return inode, &diskFile{LoopbackFile: handle.(*fs.LoopbackFile), node: inode.Operations().(*diskNode)}, fuse.FOPEN_KEEP_CACHE, 0
}

// undoUnsyncedWrites requires disk.mutex. Ranges that the writes appended become zeros.
func (n *diskNode) undoUnsyncedWrites() error {
	records := n.disk.unsyncedByNode[n]
	delete(n.disk.unsyncedByNode, n)
	if _, parent := n.Parent(); parent == nil {
		return nil
	}
	file, err := os.OpenFile(n.disk.backingDirectory+"/"+n.Path(nil), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, record := range slices.Backward(records) {
		if _, err := file.WriteAt(record.data, record.offset); err != nil {
			return err
		}
	}
	return nil
}

type diskFile struct {
	*fs.LoopbackFile
	node *diskNode
}

// PassthroughFd keeps the kernel from bypassing the file system.
func (f *diskFile) PassthroughFd() (int, bool) { return 0, false }

func (f *diskFile) Read(ctx context.Context, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	f.node.disk.delayOperation(0)
	if f.node.disk.isUnreadable.Load() {
		return nil, syscall.EIO
	}
	return f.LoopbackFile.Read(ctx, buffer, offset)
}

func (f *diskFile) Write(ctx context.Context, data []byte, offset int64) (uint32, syscall.Errno) {
	disk := f.node.disk
	disk.delayOperation(len(data))
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	descriptor, _ := f.LoopbackFile.PassthroughFd()
	record := undoRecord{offset: offset, data: make([]byte, len(data))}
	if _, err := syscall.Pread(descriptor, record.data, offset); err != nil {
		return 0, fs.ToErrno(err)
	}
	disk.unsyncedByNode[f.node] = append(disk.unsyncedByNode[f.node], record)
	disk.writtenByteCount.Add(int64(len(data)))
	return f.LoopbackFile.Write(ctx, data, offset)
}

// Fsync only discards the undo log, because the backing directory never loses power.
func (f *diskFile) Fsync(context.Context, uint32) syscall.Errno {
	disk := f.node.disk
	disk.delayOperation(0)
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if len(disk.unsyncedByNode[f.node]) > 0 && disk.isNextSyncFailing.Swap(false) {
		if err := f.node.undoUnsyncedWrites(); err != nil {
			disk.t.Errorf("undo the unsynced writes: %v", err)
		}
		return syscall.EIO
	}
	delete(disk.unsyncedByNode, f.node)
	return 0
}
