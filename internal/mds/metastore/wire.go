package metastore

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/golang/snappy"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A connection between members is TLS and starts with the dialer's hello. The dialer then sends
// length-prefixed Raft messages, and the acceptor sends a memberReport every reportInterval. On a
// snapshot connection, the dialer sends one message and a dump, and the acceptor one byte when it
// has imported the dump.
//
// Each message is compressed with Snappy, because the log is most of what a leader sends (journal/forwarders.md).
const (
	wireVersion     = 6
	maxMessageBytes = maxBacklogCost + MaxBatchBytes + maxAppendBytes
	reportInterval  = 100 * time.Millisecond
	// linkTimeout limits connection setup and the wait for a report.
	linkTimeout = 2 * time.Second
	// transferTimeout limits each write, and each read of a snapshot.
	transferTimeout = 30 * time.Second
)

type hello struct {
	Version uint32
	// StoreVersion must match, because entries and snapshots are stored as they arrive.
	StoreVersion uint32
	Sender       identity
	ReceiverID   uint64
	Incarnation  uint64
	IsSnapshot   bool
}

// wireConnection is a buffered connection on which every read and write has a timeout.
type wireConnection struct {
	reader *bufio.Reader
	writer *bufio.Writer
	stream timedStream
	// readBuffer and writeBuffer hold one message each.
	readBuffer, writeBuffer messageBuffer
}

type messageBuffer struct{ encoded, compressed []byte }

type timedStream struct {
	net.Conn
	// readTimeout is 0 for no timeout.
	readTimeout time.Duration
}

func (s *timedStream) Read(buffer []byte) (int, error) {
	var deadline time.Time
	if s.readTimeout != 0 {
		deadline = time.Now().Add(s.readTimeout)
	}
	if err := s.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	return s.Conn.Read(buffer)
}

func (s *timedStream) Write(data []byte) (int, error) {
	if err := s.SetWriteDeadline(time.Now().Add(transferTimeout)); err != nil {
		return 0, err
	}
	return s.Conn.Write(data)
}

func newWireConnection(secured net.Conn) *wireConnection {
	const bufferBytes = 64 << 10
	c := &wireConnection{stream: timedStream{secured, linkTimeout}}
	c.reader, c.writer = bufio.NewReaderSize(&c.stream, bufferBytes), bufio.NewWriterSize(&c.stream, bufferBytes)
	return c
}

// closeWithContext closes raw when ctx ends, which interrupts its reads and writes.
func closeWithContext(ctx context.Context, raw io.Closer) {
	context.AfterFunc(ctx, func() { _ = raw.Close() })
}

// sendValue writes and flushes a value of fixed size.
func (c *wireConnection) sendValue(value any) error {
	if err := binary.Write(c.writer, binary.BigEndian, value); err != nil {
		return err
	}
	return c.writer.Flush()
}

func (c *wireConnection) receiveValue(value any) error {
	return binary.Read(c.reader, binary.BigEndian, value)
}

// writeMessage buffers message; the caller flushes.
func (c *wireConnection) writeMessage(message *raftpb.Message) (err error) {
	buffer := &c.writeBuffer
	if buffer.encoded, err = (proto.MarshalOptions{}).MarshalAppend(buffer.encoded[:0], message); err != nil {
		return err
	}
	buffer.compressed = snappy.Encode(buffer.compressed[:cap(buffer.compressed)], buffer.encoded)
	if err := binary.Write(c.writer, binary.BigEndian, uint32(len(buffer.compressed))); err != nil {
		return err
	}
	_, err = c.writer.Write(buffer.compressed)
	return err
}

// receiveMessage reads a message and checks that its addresses match greeting.
func (c *wireConnection) receiveMessage(greeting hello) (*raftpb.Message, error) {
	length, err := c.receiveLength()
	if err != nil {
		return nil, err
	}
	if limit := snappy.MaxEncodedLen(maxMessageBytes); int(length) > limit {
		return nil, fmt.Errorf("compressed raft message has %d bytes, limit %d", length, limit)
	}
	buffer := &c.readBuffer
	buffer.compressed = slices.Grow(buffer.compressed[:0], int(length))[:length]
	if _, err := io.ReadFull(c.reader, buffer.compressed); err != nil {
		return nil, err
	}
	if err := buffer.decompressMessage(); err != nil {
		return nil, err
	}
	message := new(raftpb.Message)
	if err := proto.Unmarshal(buffer.encoded, message); err != nil {
		return nil, err
	}
	if message.GetFrom() != greeting.Sender.MemberID || message.GetTo() != greeting.ReceiverID {
		return nil, fmt.Errorf("raft message from %d to %d on a connection from %d to %d",
			message.GetFrom(), message.GetTo(), greeting.Sender.MemberID, greeting.ReceiverID)
	}
	return message, nil
}

func (b *messageBuffer) decompressMessage() error {
	length, err := snappy.DecodedLen(b.compressed)
	if err != nil {
		return err
	}
	if length > maxMessageBytes {
		return fmt.Errorf("raft message has %d bytes, limit %d", length, maxMessageBytes)
	}
	b.encoded, err = snappy.Decode(b.encoded[:cap(b.encoded)], b.compressed)
	return err
}
