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

// WatchReply returns a channel that is closed once the reply to a SETATTR or LINK in progress has woken its thread.
func (c *Connection) WatchReply(requestID uint64) <-chan struct{} {
	sent, _ := c.sentByRequest.LoadOrStore(requestID, make(chan struct{}))
	return sent.(chan struct{})
}

func (c *Connection) markReplySent(answered request) {
	if opcode := answered.getOpcode(); opcode != opSetAttr && opcode != opLink {
		return
	}
	if sent, isWatched := c.sentByRequest.LoadAndDelete(answered.getID()); isWatched {
		close(sent.(chan struct{}))
	}
}
