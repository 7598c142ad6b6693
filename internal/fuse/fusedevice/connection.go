// Package fusedevice mounts a FUSE connection and carries its messages. go-fuse
// decodes them. Its own server blocks a thread for each reader, which costs
// several context switches for each request; see journal/fuse-speed.md.
package fusedevice

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/mountpoint"
)

// requestOverhead bounds the size of the headers of a WRITE, in bytes.
const requestOverhead = 4096

// inlineTimeout covers the waits that a handler cannot foresee. A read of /proc
// can need a lock of a process that is waiting for another request.
const inlineTimeout = 20 * time.Millisecond

// CapabilitySyncFS is FUSE_HAS_SYNCFS of protocol 7.47. Without it, syncfs(2) sends no request.
const CapabilitySyncFS = 1 << 44

// FirstStaleNodeID starts the node IDs whose requests get ESTALE. Only FORGET, GETATTR and GETXATTR reach the file system.
const FirstStaleNodeID = 1 << 63

// Syncer is a file system that serves SYNCFS, which go-fuse lacks.
type Syncer interface {
	SyncFS(header *fuse.InHeader) fuse.Status
}

// KillDetector is a file system that knows whether a fatal signal is ending a thread that waits for a change.
type KillDetector interface {
	IsBeingKilled(threadID uint32) bool
}

// Connection serves one mount.
//
// Invariant: exactly one worker is the reader. It passes each request to another
// worker, except those that usually need no wait; see request.startsInline. It serves
// them inline. If one does wait, the file system must call PrepareToWait, which
// passes the reader's role on. Otherwise that happens after inlineTimeout.
type Connection struct {
	device   *os.File
	raw      syscall.RawConn
	reader   deviceReader
	protocol *fuse.ProtocolServer
	// killDetector, refresher and syncer may be nil.
	killDetector KillDetector
	refresher    CredentialRefresher
	syncer       Syncer
	logger       *log.Logger
	// readBuffers holds *[]byte. The kernel requires each to fit the largest request.
	readBuffers sync.Pool
	// inlineID is the ID of the request that the reader is serving, or 0.
	inlineID atomic.Uint64
	// hasInlineTimer means that ReleaseReader will be called within inlineTimeout.
	hasInlineTimer atomic.Bool
	writeBacks     writeBackOrder
	// sentByRequest holds the channel of each call of WatchReply.
	sentByRequest sync.Map
	// fenceByRequest holds the argument of each call of FenceReply.
	fenceByRequest sync.Map
	// markerByID holds a chan requestOrder for each call of AwaitWriteBacks.
	markerByID   sync.Map
	lastMarkerID atomic.Uint64
	// kernel is the kernel's INIT request.
	kernel fuse.InitIn

	mutex sync.Mutex
	// idleWorkers is a stack, so that few workers are active and their memory stays in cache.
	idleWorkers []*worker
	isEnded     bool
	ended       chan error
}

// Mount mounts fileSystem and answers the kernel's INIT. Of the options that
// concern mounting, it uses Name, FsName, AllowOther, MaxWrite and Options.
// MaxWrite, which is at most 1 MiB, and Logger are required.
func Mount(fileSystem fuse.RawFileSystem, mountPoint string, options *fuse.MountOptions) (*Connection, error) {
	descriptor, err := mountDevice(mountPoint, options)
	if err != nil {
		return nil, err
	}
	c := &Connection{
		device: os.NewFile(uintptr(descriptor), "/dev/fuse"), protocol: fuse.NewProtocolServer(fileSystem, options),
		logger: options.Logger, ended: make(chan error, 1),
	}
	c.refresher, _ = fileSystem.(CredentialRefresher)
	c.killDetector, _ = fileSystem.(KillDetector)
	c.syncer, _ = fileSystem.(Syncer)
	c.readBuffers.New = func() any { return new(make([]byte, options.MaxWrite+requestOverhead)) }
	if c.raw, err = c.device.SyscallConn(); err == nil {
		err = c.reader.initialize(descriptor)
	}
	if err == nil {
		err = c.serveInit()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("initialize the FUSE connection: %w", err), c.closeFiles(), mountpoint.Detach(mountPoint))
	}
	return c, nil
}

func (c *Connection) serveInit() error {
	w := &worker{Connection: c}
	current, err := w.readRequest(false)
	if err != nil {
		return err
	}
	// The request of an older kernel lacks the last fields.
	padded := make([]byte, binary.Size(&c.kernel))
	copy(padded, current)
	if _, err := binary.Decode(padded, binary.NativeEndian, &c.kernel); err != nil {
		return err
	}
	c.writeBacks.isEnabled = c.kernel.Minor < waitingWriteBackMinorVersion
	w.serveRequest(current)
	return nil
}

// HasCapability reports whether the kernel offers a fuse.CAP_* flag.
func (c *Connection) HasCapability(flag uint64) bool { return c.kernel.Flags64()&flag != 0 }

// Serve returns nil once the file system is unmounted or the connection is
// aborted. Requests may then still be in progress.
func (c *Connection) Serve() error {
	c.startReader()
	err := <-c.ended
	c.mutex.Lock()
	for _, idle := range c.idleWorkers {
		close(idle.tasks)
	}
	c.idleWorkers, c.isEnded = nil, true
	c.mutex.Unlock()
	if errors.Is(err, syscall.ENODEV) {
		err = nil
	}
	return errors.Join(err, c.closeFiles())
}

func (c *Connection) closeFiles() error {
	return errors.Join(c.reader.poller.Close(), c.device.Close())
}

// PrepareToWait lets other requests be read while the one with this ID waits.
func (c *Connection) PrepareToWait(requestID uint64) {
	if requestID != 0 && c.inlineID.CompareAndSwap(requestID, 0) {
		c.startReader()
	}
}

// ReleaseReader is PrepareToWait for a caller that does not know the ID of its request.
func (c *Connection) ReleaseReader() { c.PrepareToWait(c.inlineID.Load()) }

func (c *Connection) beginInlineRequest(requestID uint64) {
	c.inlineID.Store(requestID)
	if !c.hasInlineTimer.Swap(true) {
		time.AfterFunc(inlineTimeout, func() {
			c.hasInlineTimer.Store(false)
			c.ReleaseReader()
		})
	}
}

func (c *Connection) startReader() { c.takeWorker().tasks <- nil }
