package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
)

var testAuthority = hostcert.NewAuthority(clusterkey.Generate())

func runHandshake(t testing.TB, newPair transportFactory, clientConfig *tls.Config) (client, server *TLSConn, clientErr, serverErr error) {
	dialed, accepted := newPair(t)
	ctx := newContext(t)
	var acceptor sync.WaitGroup
	acceptor.Go(func() { server, serverErr = AcceptTLS(ctx, accepted, testAuthority.NewServerConfig()) })
	client, clientErr = StartTLS(ctx, dialed, clientConfig, testProgram, testVersion)
	acceptor.Wait()
	return client, server, clientErr, serverErr
}

func addTLS(newPair transportFactory) transportFactory {
	return func(t testing.TB) (net.Conn, net.Conn) {
		client, server, clientErr, serverErr := runHandshake(t, newPair, testAuthority.GetClientConfig())
		require.NoError(t, clientErr)
		require.NoError(t, serverErr)
		return client, server
	}
}

func TestTLSCarriesConcurrentCallsOfEverySize(t *testing.T) {
	for _, newPair := range []transportFactory{newSocketPair, newLoopPair, newPipePair} {
		client, _ := startPair(t, addTLS(newPair), Config{}, newConfig(handleEcho))
		ctx := newContext(t)
		var callers sync.WaitGroup
		for index, size := range []int{1, 900, maxRecordSize - 60, maxRecordSize, tlsReadSize + 1, tlsWriteSize - 3, tlsWriteSize + 1, 1 << 20} {
			callers.Go(func() {
				for extraSize := range 20 {
					args, result := payload{generateBytes(uint64(index), size+extraSize)}, payload{}
					call := newCall(&args, &result)
					call.PayloadBuffer = make([]byte, len(args.data))
					assert.NoError(t, client.Call(ctx, call))
					assert.True(t, bytes.Equal(args.data, result.data), "payload of %d bytes", len(args.data))
				}
			})
		}
		callers.Wait()
	}
}

func TestOnlyAProbeStartsTLS(t *testing.T) {
	probe := frameRecord(encodeTestWords(7, 0, 2, testProgram, testVersion, 0, 7, 0, 0, 0))
	for _, test := range []struct {
		input   []byte
		isProbe bool
	}{
		{probe, true},
		{frameRecord(encodeTestWords(7, 0, 2, testProgram, testVersion, 0, 0, 0, 0, 0)), false},
		{frameRecord(encodeTestWords(7, 0, 2, testProgram, testVersion, 1, 7, 0, 0, 0)), false},
		{[]byte("GET"), false},
	} {
		client, server := newSocketPair(t)
		ctx, result := newContext(t), make(chan bool)
		go func() { result <- StartsWithTLSProbe(ctx, server) }()
		for _, value := range test.input {
			writeBytes(t, client, []byte{value})
		}
		require.Equal(t, test.isProbe, <-result)
		require.Equal(t, test.input, readBytes(t, server, len(test.input)), "the input must stay unread")
	}
}

func TestClientNeverFallsBackToClearText(t *testing.T) {
	client, server := newSocketPair(t)
	Start(server, newConfig(handleEcho))
	_, err := StartTLS(newContext(t), client, testAuthority.GetClientConfig(), testProgram, testVersion)
	require.ErrorIs(t, err, ErrTLSRefused)
}

func TestHandshakeRequiresTheClusterOnBothSides(t *testing.T) {
	foreign := hostcert.NewAuthority(clusterkey.Generate()).GetClientConfig()
	_, _, clientErr, _ := runHandshake(t, newSocketPair, foreign)
	require.ErrorIs(t, clientErr, ErrTLSRefused)

	for _, certificate := range []tls.Certificate{{}, foreign.Certificates[0]} {
		config := testAuthority.GetClientConfig().Clone()
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		_, _, _, serverErr := runHandshake(t, newSocketPair, config)
		require.ErrorContains(t, serverErr, "certificate")
	}
}

func TestCancellationEndsAHandshake(t *testing.T) {
	client, _ := newLoopPair(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := StartTLS(ctx, client, testAuthority.GetClientConfig(), testProgram, testVersion)
	require.ErrorIs(t, err, context.Canceled)
}

func TestClearTextAfterTheHandshakeEndsTheConnection(t *testing.T) {
	client, server := addTLS(newLoopPair)(t)
	conn := Start(server, newConfig(func(context.Context, *Request) { t.Error("a call in clear text was served") }))
	writeBytes(t, UnwrapTLS(client), frameRecord(encodeEchoCall(1, nil)))
	require.ErrorContains(t, waitUntilClosed(t, conn), "tls:")
}

// BenchmarkTLSHandshake gives the CPU time of both ends with -cpu 1.
func BenchmarkTLSHandshake(b *testing.B) {
	for b.Loop() {
		addTLS(newPipePair)(b)
	}
}
