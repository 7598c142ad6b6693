package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fakeBackend implements the calls that a test assigns.
type fakeBackend struct {
	Backend
	getStatus   func() (Status, error)
	explainFile func(path string) (Explanation, error)
}

func (b fakeBackend) GetStatus(context.Context) (Status, error) { return b.getStatus() }

func (b fakeBackend) ExplainFile(_ context.Context, path string) (Explanation, error) {
	return b.explainFile(path)
}

func startMembers(t *testing.T, backends ...Backend) (*Client, []*httptest.Server) {
	var config ClientConfig
	var servers []*httptest.Server
	for _, backend := range backends {
		server := httptest.NewTLSServer(NewHandler(backend))
		t.Cleanup(server.Close)
		servers = append(servers, server)
		config.Addresses = append(config.Addresses, server.Listener.Addr().String())
		config.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
	}
	client := NewClient(config)
	t.Cleanup(client.Close)
	return client, servers
}

func TestErrorKeepsCauseAndMessage(t *testing.T) {
	for _, cause := range []error{ErrNotFound, ErrBadRequest, ErrUnavailable} {
		expected := fmt.Errorf("file 7: %w", cause)
		client, _ := startMembers(t, fakeBackend{getStatus: func() (Status, error) { return Status{}, expected }})
		_, err := client.GetStatus(t.Context())
		require.ErrorIs(t, err, cause)
		require.EqualError(t, err, expected.Error())
	}
}

func TestPathWithInvalidUTF8ArrivesUnchanged(t *testing.T) {
	const expectedPath = "/run/\xff\xfe\n.bam"
	paths := make(chan string, 1)
	client, _ := startMembers(t, fakeBackend{explainFile: func(path string) (Explanation, error) {
		paths <- path
		return Explanation{File: 9}, nil
	}})
	explanation, err := client.ExplainFile(t.Context(), expectedPath)
	require.NoError(t, err)
	require.EqualValues(t, 9, explanation.File)
	require.Equal(t, expectedPath, <-paths)
}

func TestClientSkipsStoppedAndUnavailableMembers(t *testing.T) {
	follower := fakeBackend{getStatus: func() (Status, error) { return Status{}, ErrUnavailable }}
	leader := fakeBackend{getStatus: func() (Status, error) { return Status{Term: 4}, nil }}
	client, servers := startMembers(t, follower, follower, leader)
	servers[0].Close()
	status, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 4, status.Term)
}

func TestInvalidRequestsNeverReachBackend(t *testing.T) {
	client, _ := startMembers(t, fakeBackend{})
	require.ErrorIs(t, client.SetServerState(t.Context(), "ds0", "asleep"), ErrBadRequest)
	_, err := client.ExplainFile(t.Context(), strings.Repeat("a", maxRequestBytes))
	require.ErrorIs(t, err, ErrBadRequest)
}

func TestWaitUntilVerifiedOutlastsRestartGraceAndRepair(t *testing.T) {
	var callCount atomic.Int32
	client, _ := startMembers(t, fakeBackend{getStatus: func() (Status, error) {
		switch callCount.Add(1) {
		case 1:
			return Status{}, ErrUnavailable
		case 2:
			return Status{Grace: GraceStatus{IsActive: true}}, nil
		case 3:
			return Status{PendingRepairCount: 1}, nil
		case 4:
			return Status{PendingVerificationCount: 1}, nil
		}
		return Status{Term: 2}, nil
	}})
	status, err := client.WaitUntilVerified(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 2, status.Term)
}

func TestInterruptedWaitNamesLastReason(t *testing.T) {
	client, _ := startMembers(t, fakeBackend{getStatus: func() (Status, error) { return Status{}, nil }})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	reason := errors.New("3 repairs pending")
	_, err := client.WaitForStatus(ctx, func(Status) error {
		cancel()
		return reason
	})
	require.ErrorIs(t, err, reason)
	require.ErrorIs(t, err, context.Canceled)
}

func TestOnlyDiagnosticStatusAcceptsAnswerWithoutLeader(t *testing.T) {
	client, _ := startMembers(t, fakeBackend{getStatus: func() (Status, error) { return Status{WaitReason: "too few witnesses"}, nil }})
	_, err := client.GetStatus(t.Context())
	require.ErrorIs(t, err, ErrUnavailable)
	status, err := client.GetDiagnosticStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "too few witnesses", status.WaitReason)
}
