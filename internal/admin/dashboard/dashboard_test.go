package dashboard

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/latency"
)

const secretPath = "/patient-17/\xff.bam"

// fakeCluster has one file, and fails with err if that is set.
type fakeCluster struct{ err error }

func (c *fakeCluster) GetDiagnosticStatus(context.Context) (admin.Status, error) {
	return admin.Status{Term: 4}, c.err
}

func (c *fakeCluster) GetActivity(context.Context) (admin.Activity, error) {
	return admin.Activity{RepairQueue: []admin.QueuedRepair{{Path: []byte(secretPath)}}}, c.err
}

func (c *fakeCluster) GetUsage(context.Context) (admin.Usage, error) { return admin.Usage{}, c.err }

func (c *fakeCluster) GetHistory(context.Context) (json.RawMessage, error) {
	return nil, admin.ErrNotFound
}

func (c *fakeCluster) ExplainFile(_ context.Context, path string) (admin.Explanation, error) {
	if path != secretPath {
		return admin.Explanation{}, admin.ErrNotFound
	}
	return admin.Explanation{State: "clean"}, nil
}

func newHandler(t *testing.T, cluster Cluster) *Handler {
	handler, err := New(cluster, filepath.Join(t.TempDir(), "history"))
	require.NoError(t, err)
	return handler
}

func TestDataRequiresToken(t *testing.T) {
	handler := newHandler(t, &fakeCluster{})
	sendRequest := func(target, token string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(http.MethodGet, target, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(response, request)
		require.Empty(t, response.Header().Get("Access-Control-Allow-Origin"))
		require.Equal(t, contentSecurityPolicy, response.Header().Get("Content-Security-Policy"))
		return response
	}
	otherToken := newHandler(t, &fakeCluster{}).token
	for _, target := range []string{"/api/state", "/api/history?span=24h", "/api/explanation?path=" + url.QueryEscape(base64.StdEncoding.EncodeToString([]byte(secretPath)))} {
		require.Equal(t, http.StatusUnauthorized, sendRequest(target, "").Code)
		require.Equal(t, http.StatusUnauthorized, sendRequest(target, otherToken).Code)
		require.Equal(t, http.StatusOK, sendRequest(target, handler.token).Code)
	}
	require.Equal(t, http.StatusBadRequest, sendRequest("/api/explanation?path=!", handler.token).Code)
	require.Equal(t, http.StatusBadRequest, sendRequest("/api/history?span=-1h", handler.token).Code)
	page := sendRequest("/", "")
	require.Equal(t, http.StatusOK, page.Code)
	require.NotContains(t, page.Body.String(), handler.token)
}

func TestOutageKeepsLastStatus(t *testing.T) {
	cluster := &fakeCluster{}
	s := newHandler(t, cluster).sampler
	previous := s.pollCluster(t.Context(), nil)
	cluster.err = admin.ErrUnavailable
	require.Same(t, previous, s.pollCluster(t.Context(), previous))
	state := s.getState()
	require.Equal(t, admin.ErrUnavailable.Error(), state.Error)
	require.EqualValues(t, 4, state.Status.Term)
	samples := s.getPeriod(time.Now().UnixMilli(), recentSpan).Samples
	require.Len(t, samples, 2)
	require.True(t, samples[1].IsUnreachable)
}

func TestRatesIgnoreCountersThatRestarted(t *testing.T) {
	previous := reading{time: time.Unix(10, 0), activity: admin.Activity{Term: 1, Latency: latency.Counts{5}, DataServers: []admin.ServerActivity{
		{Boot: 1, Uptime: time.Second, BytesWritten: 100}, {Boot: 2, Uptime: time.Second},
	}}}
	current := reading{time: time.Unix(11, 0), activity: admin.Activity{Term: 2, Latency: latency.Counts{9}, DataServers: []admin.ServerActivity{
		{Boot: 1, Uptime: 3 * time.Second, BytesWritten: 500, Latency: latency.Counts{10}}, {Boot: 3, Uptime: 2 * time.Second, BytesWritten: 900},
	}}}
	var actual sample
	actual.setRates(&previous, &current)
	require.Nil(t, actual.MDSRequestsPerSecond)
	require.Equal(t, 200.0, *actual.WrittenBytesPerSecond)
	require.Equal(t, 5.0, *actual.DSRequestsPerSecond)
}
