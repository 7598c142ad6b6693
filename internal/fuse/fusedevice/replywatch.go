package fusedevice

// WatchReply returns a channel that is closed once the reply to a request in progress has woken its thread.
func (c *Connection) WatchReply(requestID uint64) <-chan struct{} {
	sent, _ := c.sentByRequest.LoadOrStore(requestID, make(chan struct{}))
	return sent.(chan struct{})
}

func (c *Connection) markReplySent(answered request) {
	if sent, isWatched := c.sentByRequest.LoadAndDelete(answered.getID()); isWatched {
		close(sent.(chan struct{}))
	}
}
