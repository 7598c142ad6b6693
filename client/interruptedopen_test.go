package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// interception runs callbacks before one request is sent, and before its reply is delivered.
type interception struct {
	requestTrigger, replyTrigger []byte
	beforeRequest, beforeReply   func()
}

// interceptor is a DialContext hook that applies the interception in nextRequest.
type interceptor struct {
	nextRequest, nextReply atomic.Pointer[interception]
	// dialMutex keeps the client from replacing the silent connection during a callback.
	dialMutex     sync.Mutex
	dialTransport func(ctx context.Context, network, address string) (net.Conn, error)
}

func (i *interceptor) dial(ctx context.Context, network, address string) (net.Conn, error) {
	i.dialMutex.Lock()
	defer i.dialMutex.Unlock()
	transport, err := i.dialTransport(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return interceptedConnection{transport, i}, nil
}

func (i *interceptor) runCallback(callback func()) {
	i.dialMutex.Lock()
	defer i.dialMutex.Unlock()
	callback()
}

type interceptedConnection struct {
	net.Conn
	*interceptor
}

// Write lets later requests overtake the intercepted one.
func (c interceptedConnection) Write(data []byte) (int, error) {
	next := c.nextRequest.Load()
	if next == nil || !bytes.Contains(data, next.requestTrigger) {
		return c.Conn.Write(data)
	}
	c.nextRequest.Store(nil)
	request := slices.Clone(data)
	go c.runCallback(func() {
		next.beforeRequest()
		c.nextReply.Store(next)
		_, _ = c.Conn.Write(request) // The client retransmits after a failure.
	})
	return len(data), nil
}

func (c interceptedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if next := c.nextReply.Load(); next != nil && bytes.Contains(buffer[:count], next.replyTrigger) {
		c.nextReply.Store(nil)
		c.runCallback(next.beforeReply)
	}
	return count, err
}

func TestOpenOfReplacedNameSurvivesLeaseLoss(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		flag            int
		expectedContent string
	}{
		"read":     {os.O_RDONLY, "new"},
		"truncate": {os.O_RDWR | os.O_CREATE | os.O_TRUNC, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			cluster := clustertest.Start(t, clustertest.Options{})
			network := &interceptor{dialTransport: new(net.Dialer).DialContext}
			files := cluster.NewClient(client.Options{Name: "opener", DialContext: network.dial})
			peer := cluster.NewClient(client.Options{})
			require.NoError(t, peer.WriteFile(ctx, "published", []byte("old"), 0o644))
			require.NoError(t, peer.WriteFile(ctx, "temporary", []byte("new"), 0o644))
			earlier := openFile(t, files, "published", os.O_RDONLY)
			network.nextRequest.Store(&interception{
				requestTrigger: []byte("published"),
				replyTrigger:   []byte(earlier.AttributesAtOpen().Handle),
				// A concurrent close makes the open fetch its attributes in a second request.
				beforeRequest: func() { assert.NoError(t, earlier.Close()) },
				beforeReply: func() {
					assert.NoError(t, cluster.Admin().EvictClient(ctx, "opener"))
					assert.NoError(t, peer.Rename(ctx, "temporary", "published"))
				},
			})

			content, err := io.ReadAll(openFile(t, files, "published", testCase.flag))
			require.NoError(t, err)
			require.Equal(t, testCase.expectedContent, string(content))
			requireContents(t, peer, "published", content)
		})
	}
}

func TestCreatingOpenSucceedsAfterLeaseLossAndDeletion(t *testing.T) {
	f := newLostReplyFixture(t)
	network := &interceptor{dialTransport: f.network.dial}
	var files *client.Client
	var created atomic.Pointer[client.Attributes]
	// After a lost reply, the OPEN is sent again. A concurrent close makes it fetch its attributes in a second request.
	interceptRepeatedOpen := sync.OnceFunc(func() {
		handle := created.Load().Handle
		network.nextRequest.Store(&interception{
			requestTrigger: []byte("marker"),
			replyTrigger:   []byte(handle),
			beforeRequest: func() {
				other, err := files.OpenHandle(t.Context(), handle, os.O_RDONLY)
				if assert.NoError(t, err) {
					assert.NoError(t, other.Close())
				}
			},
			beforeReply: f.evictCreatorAndRemoveMarker,
		})
	})
	files = f.cluster.NewClient(client.Options{Name: "creator", DialContext: network.dial, Trace: client.Trace{RecoveryFinished: interceptRepeatedOpen}})
	f.loseReply("marker", func() error {
		attributes, err := f.peer.Lookup(t.Context(), f.peer.Root(), "marker")
		created.Store(&attributes)
		return err
	})

	file := openFile(t, files, "marker", os.O_CREATE|os.O_EXCL|os.O_TRUNC|os.O_RDWR)
	_, err := io.ReadAll(file)
	require.ErrorIs(t, err, syscall.ESTALE)
	_, err = f.peer.Stat(t.Context(), "marker")
	require.ErrorIs(t, err, os.ErrNotExist)
}

func (f *lostReplyFixture) evictCreatorAndRemoveMarker() {
	assert.NoError(f.t, f.cluster.Admin().EvictClient(f.t.Context(), "creator"))
	assert.NoError(f.t, f.peer.Remove(f.t.Context(), "marker"))
}
