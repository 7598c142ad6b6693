package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/eventloop"
)

// replyPrefixSize is the part of a reply that is decoded before its payload is
// read directly into Call.PayloadBuffer.
const replyPrefixSize = 256

// emptyReplySize is the length of a successful reply without a result.
const emptyReplySize = messagePrefixSize + 4*4

// receiveMessages runs until the connection has ended.
func (c *Conn) receiveMessages() {
	socket, hasLoop := UnwrapTLS(c.transport).(*eventloop.Conn)
	var err error
	for err == nil {
		if hasLoop {
			err = c.awaitBufferedInput(socket)
		}
		if err == nil {
			err = c.receiveNextMessage()
		}
	}
	c.fail(err)
}

// receiveNextMessage is receiveMessage with the accounting of a message boundary.
func (c *Conn) receiveNextMessage() error {
	err := c.receiveMessage()
	if errors.Is(err, io.EOF) && (c.reader.inMessage || len(c.reader.unread) > 0) {
		return io.ErrUnexpectedEOF
	}
	if err == nil {
		c.reader.inMessage = false
		c.receivedCount.Add(1)
		c.receiveOffset.Store(int64(time.Since(c.creationTime)))
	}
	return err
}

func (c *Conn) receiveMessage() error {
	length, isLast, err := c.readRecordMark(0)
	if err != nil {
		return err
	}
	if !isLast || length < messagePrefixSize {
		return c.receiveFragments(length, isLast)
	}
	if err := c.reader.fill(min(length, replyPrefixSize)); err != nil {
		return err
	}
	xid, isCall, err := parseMessagePrefix(c.reader.unread)
	if err != nil {
		return err
	}
	if !isCall {
		if length > emptyReplySize {
			c.resultCount.Add(1)
		}
		return c.receiveReply(xid, length)
	}
	c.memory.latestXID.Store(xid)
	var reserved reservation
	if length > largeMessageSize {
		if err := c.authenticatePrefix(); err != nil {
			return err
		}
		if reserved, err = c.reserveLargeCall(length, length); err != nil {
			return err
		}
		c.memory.input.beginTransfer()
	}
	storage := allocateBuffer(length)
	if err := c.reader.readFull(storage.data); err != nil {
		return err
	}
	request := requestPool.Get().(*Request)
	*request = Request{conn: c, XID: xid, record: storage.data, recordStorage: storage, recordMemory: reserved}
	return c.acceptCall(request)
}

// acceptCall follows the last read of a call. A small one gets its memory only
// now, so that it holds none while it is incomplete.
func (c *Conn) acceptCall(request *Request) (err error) {
	if len(request.record) > largeMessageSize {
		c.memory.input.endTransfer()
	} else if request.recordMemory, err = c.reserveSmallCall(cap(request.record)); err != nil {
		return err
	}
	return c.admitRequest(request)
}

// readRecordMark reads the header of a fragment that follows receivedLength
// bytes of the same message.
func (c *Conn) readRecordMark(receivedLength int) (length int, isLast bool, err error) {
	if err := c.reader.fill(recordMarkSize); err != nil {
		return 0, false, err
	}
	mark := binary.BigEndian.Uint32(c.reader.unread)
	c.reader.unread, c.reader.inMessage = c.reader.unread[recordMarkSize:], true
	length = int(mark &^ lastFragmentFlag)
	if length > c.config.MaxMessageSize-receivedLength {
		return 0, false, fmt.Errorf("%w: fragment of %d bytes after %d bytes, limit %d",
			ErrMessageTooLarge, length, receivedLength, c.config.MaxMessageSize)
	}
	return length, mark&lastFragmentFlag != 0, nil
}

func parseMessagePrefix(record []byte) (xid uint32, isCall bool, err error) {
	if len(record) < messagePrefixSize {
		return 0, false, fmt.Errorf("%w: length %d", ErrMalformed, len(record))
	}
	messageType := binary.BigEndian.Uint32(record[4:])
	if messageType != messageTypeCall && messageType != messageTypeReply {
		return 0, false, fmt.Errorf("%w: message type %d", ErrMalformed, messageType)
	}
	return binary.BigEndian.Uint32(record), messageType == messageTypeCall, nil
}

// receiveFragments assembles a message whose first record mark has been read.
func (c *Conn) receiveFragments(length int, isLast bool) (err error) {
	var record []byte
	var reserved reservation
	for {
		start := len(record)
		// The final length is unknown, and waiting for more memory while holding some could deadlock.
		if start <= largeMessageSize && start+length > largeMessageSize {
			if reserved, err = c.reserveLargeCall(c.config.MaxMessageSize, length); err != nil {
				return err
			}
			c.memory.input.beginTransfer()
		}
		record = slices.Grow(record, length)[:start+length]
		if err := c.reader.readFull(record[start:]); err != nil {
			return err
		}
		if isLast {
			break
		}
		if length, isLast, err = c.readRecordMark(len(record)); err != nil {
			return err
		}
	}
	xid, isCall, err := parseMessagePrefix(record)
	if err != nil {
		return err
	}
	if isCall {
		c.memory.latestXID.Store(xid)
		return c.acceptCall(&Request{conn: c, XID: xid, record: record, recordMemory: reserved})
	}
	c.memory.input.endTransfer()
	c.mutex.Lock()
	c.releaseMemory(reserved)
	c.mutex.Unlock()
	c.completeCall(xid, record, false)
	return nil
}

// receiveReply reads a reply of one fragment whose prefix is buffered.
func (c *Conn) receiveReply(xid uint32, length int) error {
	if length > replyPrefixSize {
		unfilled, isPending := c.decodePrefix(xid, length)
		if !isPending {
			return c.reader.discard(length)
		}
		if len(unfilled) > 0 {
			return c.receivePayload(xid, unfilled, length)
		}
	}
	if unread := c.reader.unread; length <= len(unread) {
		c.reader.unread = unread[length:]
		c.completeCall(xid, unread[:length], true)
		return nil
	}
	record := make([]byte, length)
	if err := c.reader.readFull(record); err != nil {
		return err
	}
	c.completeCall(xid, record, false)
	return nil
}

// decodePrefix decodes a reply of length bytes from its buffered prefix, and returns the part
// of the call's payload buffer that the remainder fills. That is empty if the remainder
// holds anything except payload. Otherwise the call becomes reader.payloadOwner.
func (c *Conn) decodePrefix(xid uint32, length int) (unfilled []byte, isPending bool) {
	r := &c.reader
	// Whoever removes the call after this lookup waits for the mutex in releasePayload.
	r.payloadMutex.Lock()
	defer r.payloadMutex.Unlock()
	c.mutex.Lock()
	call := c.callByXID[xid]
	hasBuffer := call != nil && call.payloadBuffer != nil
	c.mutex.Unlock()
	if hasBuffer && call.decodeReply(slices.Clone(r.unread[:replyPrefixSize]), length-replyPrefixSize) == nil {
		r.payloadOwner = call
		unfilled = call.decoder.UnfilledPayload()
	}
	return unfilled, call != nil
}

// receivePayload reads the remainder of a reply whose prefix has been decoded.
func (c *Conn) receivePayload(xid uint32, unfilled []byte, length int) error {
	c.reader.unread = c.reader.unread[replyPrefixSize:]
	consumed, err := c.reader.readPayload(unfilled)
	if err != nil {
		return err
	}
	if err := c.reader.discard(length - replyPrefixSize - consumed); err != nil {
		return err
	}
	if call := c.takeCall(xid); call != nil {
		call.completion.CompleteCall(nil)
	}
	return nil
}
