package multiplex

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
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
	require.NoError(p.t, opened.SetDeadline(time.Now().Add(testTimeout)))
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
			assertEcho(t, opened, byte(index), 1+index*streamWindowSize/16)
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
	for range 24 {
		stalled := p.requireStream()
		require.NoError(t, stalled.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
		writers.Go(func() {
			count, err := stalled.Write(make([]byte, 8*streamWindowSize))
			assert.Error(t, err)
			assert.Less(t, count, 3*streamWindowSize)
		})
	}
	writers.Wait()
	assertEcho(t, p.requireStream(), 1, 4*streamWindowSize)
}

func TestBytesWrittenBeforeACloseArrive(t *testing.T) {
	expected := bytes.Repeat([]byte("reply"), streamWindowSize)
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
	require.Eventually(t, func() bool {
		_, err := p.OpenStream(t.Context(), "peer", p.dial)
		return err == nil && len(p.servers) == 2
	}, testTimeout, time.Millisecond)
	assertEcho(t, p.requireStream(), 2, 100)
}

func TestDialErrorIsReturnedAndNotRetained(t *testing.T) {
	p, expected := &peer{t: t, handle: echoBytes}, errors.New("connection refused")
	_, err := p.OpenStream(t.Context(), "peer", func(context.Context) (net.Conn, error) { return nil, expected })
	require.ErrorIs(t, err, expected)
	assertEcho(t, p.requireStream(), 1, 100)
}

func TestPausedPeerBlocksNeitherCloseNorACanceledOpen(t *testing.T) {
	local, remote := net.Pipe()
	defer remote.Close()
	dial := func(context.Context) (net.Conn, error) { return local, nil }
	var dialer Dialer
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for {
			opened, err := dialer.OpenStream(ctx, "peer", dial)
			if err != nil {
				return
			}
			defer opened.Close()
			go func() { _, _ = opened.Write(make([]byte, streamWindowSize)) }()
			time.Sleep(time.Millisecond)
		}
	}()
	requireClosed(t, finished)
	assert.Empty(t, dialer.linksByAddress)
}

func TestWritesDuringAFlushShareTheNext(t *testing.T) {
	local, remote := net.Pipe()
	transport := newCoalescer(local)
	defer transport.Close()
	const writeCount = 100
	for range writeCount {
		_, err := transport.Write([]byte{1})
		require.NoError(t, err)
	}
	flushCount := 0
	for byteCount := 0; byteCount < writeCount; flushCount++ {
		count, err := remote.Read(make([]byte, writeCount))
		require.NoError(t, err)
		byteCount += count
	}
	assert.LessOrEqual(t, flushCount, 2)
}
