package rpc

import (
	"encoding/binary"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/eventloop"
)

// inlineReader is a Conn as its event loop sees it. The loop receives the small messages that
// arrive whole and need no wait. For anything else it wakes the connection's own goroutine,
// so fragments, backpressure and streams have one implementation, which may block.
type inlineReader Conn

// awaitBufferedInput leaves the connection to its loop until that finds input which it cannot receive.
func (c *Conn) awaitBufferedInput(socket *eventloop.Conn) error {
	for len(c.reader.unread) == 0 {
		hasInput, err := c.readOnce(socket)
		if hasInput || err != nil {
			return err
		}
		socket.DelegateReads((*inlineReader)(c))
		if err := c.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Conn) readOnce(socket *eventloop.Conn) (hasInput bool, err error) {
	if hasInput, err = socket.TryOperation(c.reader.fillFromSocket); hasInput {
		err = c.reader.socketErr
	}
	return hasInput, err
}

// ReadInline implements eventloop.InlineReader.
func (i *inlineReader) ReadInline() (isDrained bool) {
	c := (*Conn)(i)
	hasInput, err := c.readOnce(UnwrapTLS(c.transport).(*eventloop.Conn))
	// A busy connection gets its own goroutine, and so neither delays the others nor is limited by them.
	if len(c.reader.unread) == burstBufferSize {
		return false
	}
	for err == nil && c.prepareInlineMessage() {
		err = c.receiveNextMessage()
	}
	if err != nil {
		c.fail(err)
	}
	if err != nil || len(c.reader.unread) > 0 {
		return false
	}
	if hasInput {
		c.reader.releaseBurst()
	}
	return true
}

// prepareInlineMessage reports whether the next message can be received without a wait.
func (c *Conn) prepareInlineMessage() bool {
	if len(c.reader.unread) < recordMarkSize {
		return false
	}
	mark := binary.BigEndian.Uint32(c.reader.unread)
	buffered := c.reader.unread[recordMarkSize:]
	length := int(mark &^ lastFragmentFlag)
	if mark&lastFragmentFlag == 0 || length > min(len(buffered), largeMessageSize) {
		return false
	}
	if _, isCall, err := parseMessagePrefix(buffered[:length]); !isCall {
		return err == nil
	}
	// Only the reader adds calls, so the room remains.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.admission.backlog) == 0 && c.hasRoomForCall(length) && c.reserveNextSmallCall(getBufferCapacity(length))
}
