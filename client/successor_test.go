package client_test

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const sharedClientName = "shared-name"

// logTrigger is a log destination that calls notify for each record that contains text.
type logTrigger struct {
	text   string
	notify func()
}

func (l logTrigger) Write(record []byte) (int, error) {
	if strings.Contains(string(record), l.text) {
		l.notify()
	}
	return len(record), nil
}

func TestRecoveryKeepsTheLockOfASuccessor(t *testing.T) {
	t.Parallel()
	ctx, lock := t.Context(), client.Lock{Type: client.WriteLock}
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 2})
	network := &interceptor{dialTransport: new(net.Dialer).DialContext}
	isExchanging, hasLocked, hasYielded := make(chan struct{}), make(chan struct{}), make(chan struct{})
	log := logTrigger{"has replaced this one", sync.OnceFunc(func() { close(hasYielded) })}
	predecessor := cluster.NewClient(client.Options{Name: sharedClientName, DialContext: network.dial, Logger: slog.New(slog.NewTextHandler(log, nil))})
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
	select {
	case <-hasYielded:
	case err := <-result:
		require.Fail(t, "the replaced client has completed a call", "error: %v", err)
	}
	require.ErrorIs(t, contender.TryLock(ctx, lock), syscall.EAGAIN)

	require.NoError(t, successor.Close())
	require.NoError(t, <-result)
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
