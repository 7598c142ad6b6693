package client_test

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const sharedClientName = "shared-name"

func TestRecoveryKeepsTheLockOfASuccessor(t *testing.T) {
	t.Parallel()
	ctx, lock := t.Context(), client.Lock{Type: client.WriteLock}
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 2})
	network := &interceptor{dialTransport: new(net.Dialer).DialContext}
	isExchanging, hasLocked := make(chan struct{}), make(chan struct{})
	predecessor := cluster.NewClient(client.Options{Name: sharedClientName, DialContext: network.dial})
	contender := createFile(t, cluster.NewClient(client.Options{}), "file")

	// The successor starts when the first request of the recovery is already in transit.
	network.nextRequest.Store(&interception{requestTrigger: []byte(sharedClientName), beforeReply: func() {}, beforeRequest: func() {
		close(isExchanging)
		<-hasLocked
	}})
	require.NoError(t, cluster.Admin().EvictClient(ctx, sharedClientName))
	result := make(chan error, 1)
	go func() { result <- predecessor.Mkdir(ctx, "directory", 0o755) }()
	<-isExchanging
	successor := cluster.NewClient(client.Options{Name: sharedClientName})
	require.NoError(t, createFile(t, successor, "file").TryLock(ctx, lock))
	close(hasLocked)
	require.NoError(t, <-result)
	require.ErrorIs(t, contender.TryLock(ctx, lock), syscall.EAGAIN)

	// Each of them recovers beside the other.
	require.NoError(t, cluster.Admin().EvictClient(ctx, sharedClientName))
	require.NoError(t, predecessor.Mkdir(ctx, "second", 0o755))
	require.NoError(t, successor.Mkdir(ctx, "third", 0o755))
}

func TestCloseAfterAnAbandonedCallKeepsTheLockOfASuccessor(t *testing.T) {
	t.Parallel()
	lock := client.Lock{Type: client.WriteLock}
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 2})
	network := &interceptor{dialTransport: new(net.Dialer).DialContext}
	predecessor := cluster.NewClient(client.Options{Name: sharedClientName, DialContext: network.dial})
	contender := createFile(t, cluster.NewClient(client.Options{}), "empty")
	require.NoError(t, predecessor.WriteFile(t.Context(), "file", []byte("data"), 0o644))
	require.NoError(t, cluster.KillNode("ds0"))
	require.NoError(t, cluster.KillNode("ds1"))
	// The server holds the LAYOUTGET that follows the OPEN, so Close must discard that open under a new verifier.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := predecessor.ReadFile(ctx, "file")
	require.ErrorIs(t, err, context.DeadlineExceeded)

	isExchanging, hasLocked, hasClosed := make(chan struct{}), make(chan struct{}), make(chan struct{})
	network.nextRequest.Store(&interception{requestTrigger: []byte(sharedClientName), beforeReply: func() {}, beforeRequest: func() {
		close(isExchanging)
		<-hasLocked
	}})
	go func() {
		defer close(hasClosed)
		_ = predecessor.Close() // Only its effect on the successor matters.
	}()
	select {
	case <-isExchanging:
	case <-hasClosed: // The call was canceled before its OPEN.
	}
	require.NoError(t, createFile(t, cluster.NewClient(client.Options{Name: sharedClientName}), "empty").TryLock(t.Context(), lock))
	close(hasLocked)
	<-hasClosed
	require.ErrorIs(t, contender.TryLock(t.Context(), lock), syscall.EAGAIN)
}
