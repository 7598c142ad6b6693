package fusedevice

// ThreadObserver follows the requests that a thread sends one at a time, and that concern names or
// attributes. Each shows that its thread has consumed the previous reply.
type ThreadObserver interface {
	// ObserveRequest precedes the file system's method.
	ObserveRequest(threadID uint32)
	// ObserveReply follows the reply, which has woken the thread.
	ObserveReply(threadID uint32, requestID uint64)
}

// SetThreadObserver must precede Serve.
func (c *Connection) SetThreadObserver(observer ThreadObserver) { c.observer = observer }
