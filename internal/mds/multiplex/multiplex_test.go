package multiplex

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testTimeout = 20 * time.Second

// peer is a Dialer whose connections are pipes to Serve.
type peer struct {
	Dialer
	t      *testing.T
	handle func(net.Conn)

	serverMutex sync.Mutex
	servers     []server
}

type server struct {
	stop     context.CancelFunc
	finished chan struct{}
}

func (p *peer) dial(context.Context) (net.Conn, error) {
	ctx, cancel := context.WithCancel(p.t.Context())
	started := server{stop: cancel, finished: make(chan struct{})}
	p.serverMutex.Lock()
	defer p.serverMutex.Unlock()
	p.servers = append(p.servers, started)
	local, remote := net.Pipe()
	go func() {
		defer close(started.finished)
		Serve(ctx, remote, p.handle)
	}()
	return local, nil
}

func (p *peer) requireStream() net.Conn {
	opened, err := p.OpenStream(p.t.Context(), "peer", p.dial)
	require.NoError(p.t, err)
	p.t.Cleanup(func() { opened.Close() })
	return opened
}

func echoBytes(served net.Conn) { _, _ = io.Copy(served, served) }

func assertEcho(t *testing.T, opened net.Conn, seed byte, size int) {
	expected, actual := make([]byte, size), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(expected)
	go func() { _, _ = opened.Write(expected) }()
	_, err := io.ReadFull(opened, actual)
	assert.NoError(t, err)
	assert.True(t, bytes.Equal(expected, actual), "the echo of %d bytes with seed %d differs", size, seed)
}

func requireClosed(t *testing.T, channel <-chan struct{}) {
	select {
	case <-channel:
	case <-time.After(testTimeout):
		require.FailNow(t, "the channel is still open", "timeout %v", testTimeout)
	}
}

func TestStreamsShareOneConnectionThatEndsWithTheLast(t *testing.T) {
	p := &peer{t: t, handle: echoBytes}
	last := p.requireStream()
	var echoes sync.WaitGroup
	for index := range 40 {
		opened := p.requireStream()
		echoes.Go(func() {
			defer opened.Close()
			assertEcho(t, opened, byte(index), 1+index*windowSize/16)
		})
	}
	echoes.Wait()
	assertEcho(t, last, 0, 100)
	require.Len(t, p.servers, 1)
	last.Close()
	requireClosed(t, p.servers[0].finished)
}

func TestUnreadStreamsAreBoundedAndDelayNoOther(t *testing.T) {
	p := &peer{t: t, handle: echoBytes}
	var writers sync.WaitGroup
	var stalledStreams []net.Conn
	for range 24 {
		stalled := p.requireStream()
		stalledStreams = append(stalledStreams, stalled)
		writers.Go(func() {
			count, err := stalled.Write(make([]byte, 8*windowSize))
			assert.Error(t, err)
			assert.Less(t, count, 3*windowSize)
		})
	}
	assertEcho(t, p.requireStream(), 1, 16*windowSize)
	for _, stalled := range stalledStreams {
		stalled.Close()
	}
	writers.Wait()
}

func TestBytesWrittenBeforeACloseArrive(t *testing.T) {
	expected := bytes.Repeat([]byte("reply"), windowSize)
	p := &peer{t: t, handle: func(served net.Conn) { _, _ = served.Write(expected) }}
	actual, err := io.ReadAll(p.requireStream())
	require.NoError(t, err)
	assert.True(t, bytes.Equal(expected, actual), "read %d bytes, expected %d", len(actual), len(expected))
}

func TestFailedConnectionIsReplacedWhileItsStreamsAreOpen(t *testing.T) {
	p := &peer{t: t, handle: echoBytes}
	old := p.requireStream()
	assertEcho(t, old, 1, 100)
	p.servers[0].stop()
	requireClosed(t, p.servers[0].finished)
	_, err := old.Read(make([]byte, 1))
	require.Error(t, err)
	assertEcho(t, p.requireStream(), 2, 100)
	assert.Len(t, p.servers, 2)
}

func TestDialErrorIsReturnedAndNotRetained(t *testing.T) {
	p, expected := &peer{t: t, handle: echoBytes}, errors.New("connection refused")
	_, err := p.OpenStream(t.Context(), "peer", func(context.Context) (net.Conn, error) { return nil, expected })
	require.ErrorIs(t, err, expected)
	assertEcho(t, p.requireStream(), 1, 100)
}

func TestPausedPeerBlocksNeitherOpenNorClose(t *testing.T) {
	local, remote := net.Pipe()
	defer remote.Close()
	var dialer Dialer
	var writers sync.WaitGroup
	var streams []net.Conn
	for range 4 * maxPendingSize / windowSize {
		opened, err := dialer.OpenStream(t.Context(), "peer", func(context.Context) (net.Conn, error) { return local, nil })
		require.NoError(t, err)
		streams = append(streams, opened)
		writers.Go(func() {
			_, err := opened.Write(make([]byte, 2*windowSize))
			assert.Error(t, err)
		})
	}
	for _, opened := range streams {
		require.NoError(t, opened.Close())
	}
	writers.Wait()
	assert.Empty(t, dialer.linksByAddress)
}

func TestInvalidFrameEndsTheConnection(t *testing.T) {
	open := appendFrameHeader(nil, frameOpen, 1, 0)
	data := append(appendFrameHeader(nil, frameData, 1, maxFrameLength), make([]byte, maxFrameLength)...)
	for name, frames := range map[string][]byte{
		"unknown kind":        appendFrameHeader(nil, frameClose+1, 1, 0),
		"reused stream ID":    open,
		"oversized frame":     appendFrameHeader(nil, frameData, 1, maxFrameLength+1),
		"oversized credit":    appendFrameHeader(nil, frameCredit, 1, windowSize+1),
		"data without credit": bytes.Repeat(data, windowSize/maxFrameLength+1),
	} {
		t.Run(name, func(t *testing.T) {
			local, remote := net.Pipe()
			receiver := startLink(local, replyFlushDelay)
			defer receiver.fail(net.ErrClosed)
			go func() { _, _ = remote.Write(slices.Concat(open, frames)) }()
			assert.ErrorIs(t, receiver.receiveFrames(func(*stream) {}), errProtocol)
		})
	}
}

func TestQueuedFramesShareOneWrite(t *testing.T) {
	const frameCount = 100
	queue := newSendQueue(replyFlushDelay)
	for id := range uint64(frameCount) {
		require.NoError(t, queue.sendData(&stream{id: id}, []byte{1}))
	}
	batch, err := queue.takeBatch(nil)
	require.NoError(t, err)
	assert.Len(t, batch, frameCount*(frameHeaderSize+1))
}

func TestOnlyManyActiveStreamsDelayAFlush(t *testing.T) {
	now := time.Unix(1, 0)
	measured := activity{flushDelay: requestFlushDelay}
	measured.getFlushDelay(now)
	getDelayAfter := func(streamCount, sendCount int, elapsed time.Duration) time.Duration {
		for range streamCount {
			sender := &stream{}
			for range sendCount {
				measured.recordSend(sender)
			}
		}
		now = now.Add(elapsed)
		return measured.getFlushDelay(now)
	}
	assert.Zero(t, getDelayAfter(minBusyStreamCount-1, 1000, activityPeriod))
	assert.Equal(t, requestFlushDelay, getDelayAfter(minBusyStreamCount, 1, activityPeriod))
	assert.Zero(t, getDelayAfter(6000, 1, 2*activityPeriod), "the streams have been idle for a period")
}
