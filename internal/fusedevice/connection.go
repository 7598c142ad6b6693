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

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/internal/bufferpool"
)

const (
	// requestOverhead is the room for the headers of the largest WRITE, in bytes.
	requestOverhead = 4096
	// maxCopiedRequestSize is the largest request that does not keep its read buffer, in bytes.
	maxCopiedRequestSize = 1024
	maxIdleWorkerCount   = 256
)

// Connection serves one mount.
//
// Invariant: exactly one worker is the reader. It serves the request that it has
// read, after it passes that role on. LOOKUP, FORGET, FLUSH, RELEASE, OPENDIR,
// RELEASEDIR and a small WRITE from write(2) start inline instead: the worker
// stays the reader, so the file system must call PrepareToWait before it waits.
type Connection struct {
	device   *os.File
	raw      syscall.RawConn
	reader   deviceReader
	protocol *fuse.ProtocolServer
	logger   *log.Logger
	// readBuffers holds *[]byte. The kernel requires room for the largest request in each read.
	readBuffers sync.Pool
	// inlineID is the ID of the request that the reader is serving, or 0.
	inlineID atomic.Uint64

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
	c.readBuffers.New = func() any { return new(make([]byte, options.MaxWrite+requestOverhead)) }
	if c.raw, err = c.device.SyscallConn(); err == nil {
		err = c.reader.initialize(descriptor)
	}
	if err == nil {
		err = c.newWorker().serveInit()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("initialize the FUSE connection: %w", err), c.closeFiles())
	}
	return c, nil
}

// Serve returns nil once the file system is unmounted or the connection is
// aborted. Requests may then still be in progress.
func (c *Connection) Serve() error {
	c.startReader()
	err := <-c.ended
	c.mutex.Lock()
	for _, idle := range c.idleWorkers {
		close(idle.becomesReader)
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

// InvalidateInode makes the kernel drop the attributes of a node, and write back and
// drop the pages of a range. A length of 0 extends to the end. It returns ENOENT
// if the kernel has no such inode. It includes PrepareToWait.
func (c *Connection) InvalidateInode(nodeID uint64, offset, length int64) error {
	c.PrepareToWait(c.inlineID.Load())
	message := invalidateInodeMessage{NotifyInvalInodeOut: fuse.NotifyInvalInodeOut{Ino: nodeID, Off: offset, Length: length}}
	message.OutHeader.Length, message.Status = uint32(binary.Size(&message)), -fuse.NOTIFY_INVAL_INODE
	encoded, err := binary.Append(nil, binary.NativeEndian, &message)
	if err != nil {
		return err
	}
	// File.Write would serialize the notifications, and one can wait for a page that needs another.
	var writeErr error
	err = c.raw.Control(func(descriptor uintptr) { _, writeErr = syscall.Write(int(descriptor), encoded) })
	return errors.Join(err, writeErr)
}

func (c *Connection) startReader() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if lastIndex := len(c.idleWorkers) - 1; lastIndex >= 0 {
		c.idleWorkers[lastIndex].becomesReader <- struct{}{}
		c.idleWorkers = c.idleWorkers[:lastIndex]
	} else {
		go c.newWorker().run()
	}
}

// worker is a goroutine that reads and serves requests.
type worker struct {
	*Connection
	becomesReader chan struct{}
	// readBuffer holds the current request, or is nil if copiedRequest does.
	readBuffer    *[]byte
	copiedRequest [maxCopiedRequestSize]byte
	replyHeader   [replyHeaderSize]byte
}

func (c *Connection) newWorker() *worker {
	return &worker{Connection: c, becomesReader: make(chan struct{}, 1)}
}

func (w *worker) serveInit() error {
	current, err := w.readRequest(false)
	if err == nil {
		w.serveRequest(current)
	}
	return err
}

func (w *worker) run() {
	for hasRepliedInline := false; ; {
		current, err := w.readRequest(hasRepliedInline)
		if err != nil {
			w.ended <- err
			return
		}
		// No request that the kernel sends has the ID 0.
		id, isInline := current.getID(), current.startsInline()
		if isInline {
			w.inlineID.Store(id)
		} else {
			w.startReader()
		}
		w.serveRequest(current)
		if hasRepliedInline = isInline && w.inlineID.CompareAndSwap(id, 0); !hasRepliedInline && !w.awaitReaderRole() {
			return
		}
	}
}

// awaitReaderRole returns false if the worker must end.
func (w *worker) awaitReaderRole() bool {
	w.mutex.Lock()
	isNeeded := !w.isEnded && len(w.idleWorkers) < maxIdleWorkerCount
	if isNeeded {
		w.idleWorkers = append(w.idleWorkers, w)
	}
	w.mutex.Unlock()
	if isNeeded {
		_, isNeeded = <-w.becomesReader
	}
	return isNeeded
}

func (w *worker) readRequest(isExpectedSoon bool) (request, error) {
	w.readBuffer = w.readBuffers.Get().(*[]byte)
	size, err := w.reader.read(*w.readBuffer, isExpectedSoon)
	if err != nil || size > len(w.copiedRequest) {
		return (*w.readBuffer)[:size], err
	}
	copy(w.copiedRequest[:], (*w.readBuffer)[:size])
	w.releaseReadBuffer()
	return w.copiedRequest[:size], nil
}

func (w *worker) releaseReadBuffer() {
	if w.readBuffer != nil {
		w.readBuffers.Put(w.readBuffer)
		w.readBuffer = nil
	}
}

func (w *worker) serveRequest(current request) {
	defer w.releaseReadBuffer()
	maxSize := current.getMaxReplySize()
	body := bufferpool.Allocate(maxSize)[:maxSize]
	defer bufferpool.Release(body)
	size, status := w.protocol.HandleRequest([][]byte{current}, [][]byte{w.replyHeader[:], body})
	if !status.Ok() {
		size, _ = binary.Encode(w.replyHeader[:], binary.NativeEndian,
			&fuse.OutHeader{Length: uint32(replyHeaderSize), Status: -int32(status), Unique: current.getID()})
	}
	if size == 0 {
		return
	}
	var errno syscall.Errno
	// Control fails, like a write with ENOENT, if nobody waits for the reply any more.
	_ = w.raw.Control(func(descriptor uintptr) { errno = writeReply(descriptor, &w.replyHeader, body[:size-replyHeaderSize]) })
	if errno != 0 && errno != syscall.ENOENT {
		w.logger.Printf("the kernel refused the reply to opcode %d: %v", current.getOpcode(), errno)
	}
}
