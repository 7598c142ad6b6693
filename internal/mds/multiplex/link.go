// Package multiplex carries many streams over one connection to the leader,
// so that their small messages share packets and system calls (journal/scale-run.md).
// Each stream has its own flow control, so a stalled one delays no other.
package multiplex

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// A frame is a kind (1 byte), a stream ID (8 bytes) and a length (4 bytes). Only
// the dialer opens streams, and it never reuses an ID.
type frameKind byte

const (
	frameOpen frameKind = iota + 1
	// frameData is followed by length bytes.
	frameData
	// frameCredit permits length more bytes of data.
	frameCredit
	// frameClose ends both directions, after the data that precedes it.
	frameClose
)

const (
	frameHeaderSize = 13
	maxFrameLength  = 32 << 10
	// maxStreamCount exceeds the connection limit of an NFS port.
	maxStreamCount = 1 << 17
)

var errProtocol = errors.New("multiplex: protocol violation")

// link is one end of a connection. Its receiving goroutine never waits for a stream.
//
// Lock order: mutex, then stream.mutex, then sendQueue.mutex.
type link struct {
	connection net.Conn
	sendQueue  *sendQueue

	mutex sync.Mutex
	// streamsByID is nil once the link has failed with err.
	streamsByID  map[uint64]*stream
	lastStreamID uint64
	err          error
}

func startLink(connection net.Conn, flushDelay time.Duration) *link {
	l := &link{connection: connection, sendQueue: newSendQueue(flushDelay), streamsByID: map[uint64]*stream{}}
	go func() { l.fail(l.sendQueue.flushUntilFailure(connection)) }()
	return l
}

// Serve calls handle in a new goroutine for each stream of connection, and closes the
// stream afterwards. It returns when ctx or connection has ended and all calls have returned.
func Serve(ctx context.Context, connection net.Conn, handle func(net.Conn)) {
	l := startLink(connection, replyFlushDelay)
	defer context.AfterFunc(ctx, func() { l.fail(net.ErrClosed) })()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	l.fail(l.receiveFrames(func(accepted *stream) {
		handlers.Go(func() {
			defer accepted.Close()
			handle(accepted)
		})
	}))
}

// fail ends the connection and every stream. Only the first cause is kept.
func (l *link) fail(cause error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil {
		return
	}
	l.err = fmt.Errorf("multiplexed connection to %s: %w", l.connection.RemoteAddr(), cause)
	l.sendQueue.stop(l.err)
	for _, ended := range l.streamsByID {
		ended.end(l.err)
	}
	l.streamsByID = nil
	// The TLS alert is omitted, because it could wait for a paused peer.
	if encrypted, isTLS := l.connection.(*tls.Conn); isTLS {
		encrypted.NetConn().Close()
	} else {
		l.connection.Close()
	}
}

// openStream never waits for the peer.
func (l *link) openStream() (*stream, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	opened, err := l.addStreamLocked(l.lastStreamID + 1)
	if err == nil {
		l.sendQueue.sendControl(frameOpen, opened.id, 0)
	}
	return opened, err
}

func (l *link) acceptStream(id uint64) (*stream, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.addStreamLocked(id)
}

func (l *link) addStreamLocked(id uint64) (*stream, error) {
	switch {
	case l.err != nil:
		return nil, l.err
	case id <= l.lastStreamID:
		return nil, fmt.Errorf("%w: stream ID %d, expected more than %d", errProtocol, id, l.lastStreamID)
	case len(l.streamsByID) >= maxStreamCount:
		return nil, fmt.Errorf("the connection has reached its limit of %d streams", maxStreamCount)
	}
	added := newStream(l, id)
	l.lastStreamID, l.streamsByID[id] = id, added
	return added, nil
}

// findStream returns nil for a stream that this end has closed.
func (l *link) findStream(id uint64) *stream {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.streamsByID[id]
}

func (l *link) removeStream(id uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.streamsByID, id)
}

// receiveFrames returns the error that ends the link. accept is nil at the dialer.
func (l *link) receiveFrames(accept func(*stream)) error {
	reader := bufio.NewReaderSize(l.connection, 2*maxFrameLength)
	for {
		if err := l.receiveFrame(reader, accept); err != nil {
			return err
		}
	}
}

func (l *link) receiveFrame(reader *bufio.Reader, accept func(*stream)) error {
	header, err := consumeBytes(reader, frameHeaderSize)
	if err != nil {
		return err
	}
	kind, id, length := frameKind(header[0]), binary.BigEndian.Uint64(header[1:]), binary.BigEndian.Uint32(header[9:])
	switch target := l.findStream(id); {
	case kind == frameOpen && accept != nil:
		if target, err = l.acceptStream(id); err == nil {
			accept(target)
		}
	case kind == frameData && length <= maxFrameLength:
		var data []byte
		if data, err = consumeBytes(reader, int(length)); err == nil && target != nil {
			err = target.receiveData(data)
		}
	case kind == frameCredit && length <= windowSize:
		if target != nil {
			target.receiveCredit(int(length))
		}
	case kind == frameClose:
		if target != nil {
			target.end(io.EOF)
		}
	default:
		err = fmt.Errorf("%w: frame of kind %d with length %d", errProtocol, kind, length)
	}
	return err
}

// consumeBytes returns the next count bytes, which are valid until the next read.
func consumeBytes(reader *bufio.Reader, count int) ([]byte, error) {
	data, err := reader.Peek(count)
	if err == nil {
		_, err = reader.Discard(count)
	}
	return data, err
}

func appendFrameHeader(buffer []byte, kind frameKind, id uint64, length int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(buffer, byte(kind)), id), uint32(length))
}
