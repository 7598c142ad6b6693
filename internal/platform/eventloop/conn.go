package eventloop

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Conn is a TCP connection of a loop. It is a net.Conn without deadlines, for
// one reading and one writing goroutine at a time. Any goroutine may close it.
type Conn struct {
	// readerMutex guards inlineReader, and the loop holds it while that runs.
	readerMutex  sync.Mutex
	inlineReader InlineReader
	// descriptorMutex is held shared during each use of descriptor, which is -1 after Close.
	descriptorMutex sync.RWMutex
	descriptor      int
	// isWriteBlocked is true while the writer needs a signal on writable.
	isWriteBlocked atomic.Bool
	// Each channel holds a signal if the socket may have become ready, or was closed.
	readable, writable chan struct{}

	loop                        *loop
	localAddress, remoteAddress net.Addr
}

// InlineReader consumes the input of a Conn on the goroutine of its loop.
type InlineReader interface {
	// ReadInline must not block. It returns true only if it has emptied the socket.
	ReadInline() (isDrained bool)
}

// Adopt moves a *net.TCPConn from the runtime's poller to a loop, and closes the original. It
// returns transport itself, which works as before, if that has another type or resources are lacking.
func Adopt(transport net.Conn) net.Conn {
	original, isTCP := transport.(*net.TCPConn)
	if !isTCP {
		return transport
	}
	l, err := selectLoop()
	if err != nil {
		return transport
	}
	descriptor, err := duplicateDescriptor(original)
	if err != nil {
		return transport
	}
	c := &Conn{
		descriptor: descriptor, loop: l, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1),
		localAddress: original.LocalAddr(), remoteAddress: original.RemoteAddr(),
	}
	l.setConn(descriptor, c)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	// The original fails to close if its owner has closed it meanwhile, and that must end the connection.
	if unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event) != nil || original.Close() != nil {
		c.Close()
		return transport
	}
	return c
}

// Dial is net.Dialer.DialContext followed by Adopt.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	transport, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return Adopt(transport), nil
}

func duplicateDescriptor(original *net.TCPConn) (duplicate int, err error) {
	socket, err := original.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := socket.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, cmp.Or(controlErr, err)
}

func sendSignal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (c *Conn) handleEvents(events uint32) {
	if events&(unix.EPOLLOUT|endEvents) != 0 && c.isWriteBlocked.Load() {
		sendSignal(c.writable)
	}
	if events&(unix.EPOLLIN|endEvents) == 0 {
		return
	}
	c.readerMutex.Lock()
	defer c.readerMutex.Unlock()
	// Data and a following FIN make one event, so a short read would miss the end of the input.
	if c.inlineReader == nil || events&endEvents != 0 || !c.inlineReader.ReadInline() {
		c.inlineReader = nil
		sendSignal(c.readable)
	}
}

// DelegateReads lets the loop call reader for new input. The reading goroutine calls it after a
// read that found nothing. It returns once that goroutine must read again, and reader does not run.
func (c *Conn) DelegateReads(reader InlineReader) {
	c.setInlineReader(reader)
	<-c.readable
	c.setInlineReader(nil)
}

func (c *Conn) setInlineReader(reader InlineReader) {
	c.readerMutex.Lock()
	defer c.readerMutex.Unlock()
	c.inlineReader = reader
}

// Close implements net.Conn. An InlineReader may call it.
func (c *Conn) Close() error {
	c.descriptorMutex.Lock()
	descriptor := c.descriptor
	c.descriptor = -1
	c.descriptorMutex.Unlock()
	if descriptor < 0 {
		return net.ErrClosed
	}
	sendSignal(c.readable)
	sendSignal(c.writable)
	// A duplicate, such as that of a child process before its exec, would keep the registration alive.
	_ = unix.EpollCtl(c.loop.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
	c.loop.setConn(descriptor, nil)
	return os.NewSyscallError("close", unix.Close(descriptor))
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (count int, err error) {
	waitErr := rawConn{c}.Read(func(descriptor uintptr) bool {
		count, err = unix.Read(int(descriptor), buffer)
		return !errors.Is(err, unix.EAGAIN)
	})
	if err = cmp.Or(waitErr, os.NewSyscallError("read", err)); err == nil && count == 0 && len(buffer) > 0 {
		err = io.EOF
	}
	return max(count, 0), err
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (writtenCount int, err error) {
	for err == nil && writtenCount < len(data) {
		var count int
		waitErr := rawConn{c}.Write(func(descriptor uintptr) bool {
			count, err = unix.Write(int(descriptor), data[writtenCount:])
			return !errors.Is(err, unix.EAGAIN)
		})
		writtenCount += max(count, 0)
		err = cmp.Or(waitErr, os.NewSyscallError("write", err))
	}
	return writtenCount, err
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remoteAddress }

// SetDeadline returns os.ErrNoDeadline.
func (*Conn) SetDeadline(time.Time) error { return os.ErrNoDeadline }

// SetReadDeadline returns os.ErrNoDeadline.
func (*Conn) SetReadDeadline(time.Time) error { return os.ErrNoDeadline }

// SetWriteDeadline returns os.ErrNoDeadline.
func (*Conn) SetWriteDeadline(time.Time) error { return os.ErrNoDeadline }

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c}, nil }

// TryOperation calls operation once, and returns its result. The operation must not block or close c.
func (c *Conn) TryOperation(operation func(descriptor uintptr) bool) (isDone bool, err error) {
	c.descriptorMutex.RLock()
	defer c.descriptorMutex.RUnlock()
	if c.descriptor < 0 {
		return false, net.ErrClosed
	}
	return operation(uintptr(c.descriptor)), nil
}

// rawConn implements syscall.RawConn.
type rawConn struct{ conn *Conn }

func (r rawConn) Control(operation func(uintptr)) error {
	_, err := r.conn.TryOperation(func(descriptor uintptr) bool {
		operation(descriptor)
		return true
	})
	return err
}

func (r rawConn) Read(operation func(uintptr) bool) error {
	return r.repeatOperation(operation, r.conn.readable)
}

func (r rawConn) Write(operation func(uintptr) bool) error {
	if isDone, err := r.conn.TryOperation(operation); isDone || err != nil {
		return err
	}
	// The attempt that follows covers an event that preceded the flag.
	r.conn.isWriteBlocked.Store(true)
	defer r.conn.isWriteBlocked.Store(false)
	return r.repeatOperation(operation, r.conn.writable)
}

func (r rawConn) repeatOperation(operation func(uintptr) bool, ready <-chan struct{}) error {
	for {
		if isDone, err := r.conn.TryOperation(operation); isDone || err != nil {
			return err
		}
		<-ready
	}
}
