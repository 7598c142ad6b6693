package fusedevice

import (
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// FenceReply makes the kernel accept the reply to a request in progress only while fence is 0. Otherwise the request,
// which must be idempotent, is served again. Another process can set fence to 1, even while this one is stopped
// just before its reply: the kernel reads fence as the reply's error number, and refuses a positive one.
func (c *Connection) FenceReply(requestID uint64, fence *atomic.Uint32) {
	c.fenceByRequest.Store(requestID, fence)
}

// sendReply writes replyHeader and body. isFenced means that the request is still unanswered.
func (w *worker) sendReply(current request, body []byte) (isFenced bool) {
	const statusStart, statusEnd = unsafe.Offsetof(fuse.OutHeader{}.Status), unsafe.Offsetof(fuse.OutHeader{}.Unique)
	status := w.replyHeader[statusStart:statusEnd]
	var fence *atomic.Uint32
	if value, hasFence := w.fenceByRequest.LoadAndDelete(current.getID()); hasFence && [4]byte(status) == [4]byte{} {
		fence = value.(*atomic.Uint32)
		status = (*[4]byte)(unsafe.Pointer(fence))[:]
	}
	var errno syscall.Errno
	// Control fails, like a write with ENOENT, if nobody waits for the reply any more.
	_ = w.raw.Control(func(descriptor uintptr) {
		errno = writeReply(descriptor, w.replyHeader[:statusStart], status, w.replyHeader[statusEnd:], body)
	})
	if errno == syscall.EINVAL && fence != nil {
		return true
	}
	if errno != 0 && errno != syscall.ENOENT {
		w.logger.Printf("the kernel refused the reply to opcode %d: %v", current.getOpcode(), errno)
	}
	return false
}
