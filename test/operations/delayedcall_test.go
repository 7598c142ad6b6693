package operations

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"reflect"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

type callFault int

const (
	noCallFault callFault = iota
	// delayedRequest ends the connection, and delivers the request only later.
	delayedRequest
	// lostReply ends the connection after the call has been executed.
	lostReply
)

// capturedRequest can be delivered any number of times.
type capturedRequest struct {
	path   string
	header http.Header
	body   []byte
}

// faultyOperatorProxy relays the operator API, and captures each request other than that for a ticket.
type faultyOperatorProxy struct {
	t        *testing.T
	address  string
	upstream *http.Client

	mutex     sync.Mutex
	nextFault callFault
	captured  []capturedRequest
}

func (p *faultyOperatorProxy) deliverRequest(request capturedRequest) (status int, body []byte) {
	httpRequest, err := http.NewRequestWithContext(p.t.Context(), http.MethodPost, "https://"+p.address+request.path, bytes.NewReader(request.body))
	if !assert.NoError(p.t, err) {
		return http.StatusBadGateway, nil
	}
	httpRequest.Header = request.header
	response, err := p.upstream.Do(httpRequest)
	if !assert.NoError(p.t, err) {
		return http.StatusBadGateway, nil
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	assert.NoError(p.t, err)
	return response.StatusCode, body
}

func (p *faultyOperatorProxy) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	body, err := io.ReadAll(httpRequest.Body)
	assert.NoError(p.t, err)
	request, fault := capturedRequest{httpRequest.URL.Path, httpRequest.Header.Clone(), body}, noCallFault
	if request.path != "/v1/issue-ticket" {
		p.mutex.Lock()
		p.captured = append(p.captured, request)
		fault, p.nextFault = p.nextFault, noCallFault
		p.mutex.Unlock()
	}
	if fault == delayedRequest {
		panic(http.ErrAbortHandler)
	}
	status, reply := p.deliverRequest(request)
	if fault == lostReply {
		panic(http.ErrAbortHandler)
	}
	writer.WriteHeader(status)
	_, _ = writer.Write(reply)
}

func (p *faultyOperatorProxy) setNextFault(fault callFault) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nextFault = fault
}

func (p *faultyOperatorProxy) listRequests() []capturedRequest {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.captured
}

// makeCallArguments completes arguments with zero values, lists of one zero value, and callbacks that do nothing.
func makeCallArguments(ctx context.Context, methodType reflect.Type, arguments []any) []reflect.Value {
	values := []reflect.Value{reflect.ValueOf(ctx)}
	for _, argument := range arguments {
		values = append(values, reflect.ValueOf(argument).Convert(methodType.In(len(values))))
	}
	for len(values) < methodType.NumIn() {
		switch parameterType := methodType.In(len(values)); parameterType.Kind() {
		case reflect.Slice:
			values = append(values, reflect.MakeSlice(parameterType, 1, 1))
		case reflect.Func:
			values = append(values, reflect.MakeFunc(parameterType, func([]reflect.Value) []reflect.Value { return []reflect.Value{reflect.Zero(parameterType.Out(0))} }))
		default:
			values = append(values, reflect.Zero(parameterType))
		}
	}
	return values
}

// The audit log has the entries of each execution of a call, whether it succeeds or fails.
func TestDelayedOrRepeatedOperatorRequestHasNoSecondEffect(t *testing.T) {
	t.Parallel()
	const seed = 41
	c, ctx, random := startCluster(t, clustertest.Options{}), t.Context(), rand.New(rand.NewPCG(seed, 0))
	c.runCommand("mkdir", "/results")
	c.runCommand("audit", "enable", "/")
	c.runCommand("trash", "enable", "/results")
	require.NoError(t, c.getClient().WriteFile(ctx, "results/file", []byte("data"), 0o644))
	var snapshotIDs []uint64
	for _, name := range []string{"first", "second"} {
		created, err := admin.CreateSnapshot(ctx, c.Admin(), "/results", name)
		require.NoError(t, err)
		snapshotIDs = append(snapshotIDs, created.ID)
	}
	tree := []byte("/results")
	argumentsByMethod := map[string][]any{
		"SetServerState": {"ds0", admin.ServerActive}, "SetMirrorCount": {tree, 2}, "SetQuota": {tree}, "PurgeTrash": {tree},
		"SetRetention": {admin.Retention{Path: tree, Duration: time.Hour}}, "SetAuditRetention": {24 * time.Hour},
		"SetAuditedTree": {admin.AuditedTree{Path: []byte("/missing")}}, "AddExport": {"192.0.2.0/24"}, "SetSnapshotSchedule": {admin.SnapshotSchedule{Path: tree}},
		"RestoreSnapshot": {admin.SnapshotPair{Old: snapshotIDs[0], New: snapshotIDs[1]}}, "RenameSnapshot": {admin.Snapshot{ID: snapshotIDs[0], Name: []byte("first")}},
	}

	proxy := &faultyOperatorProxy{t: t, address: c.AdminAddresses()[0], upstream: &http.Client{Transport: &http.Transport{TLSClientConfig: c.Key().ClientTLSConfig()}}}
	defer proxy.upstream.CloseIdleConnections()
	server := httptest.NewTLSServer(proxy)
	defer server.Close()
	operator := admin.NewClient(admin.ClientConfig{
		Addresses: []string{server.Listener.Addr().String()}, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig, RetryTimeout: harness.Timeout,
	})
	defer operator.Close()

	var position auditlog.Position
	countNewEntries := func() (entryCount int) {
		page, err := c.Admin().ReadAuditLog(ctx, auditlog.Query{After: position})
		require.NoError(t, err)
		position = page.Last
		return len(page.Entries)
	}
	// A purge of an empty trash has no entry.
	addTrashEntry := func() {
		require.NoError(t, c.getClient().WriteFile(ctx, "results/deleted", nil, 0o644))
		require.NoError(t, c.getClient().Remove(ctx, "results/deleted"))
		countNewEntries()
	}
	deliverLate := func(request capturedRequest) {
		proxy.deliverRequest(request)
		require.Zero(t, countNewEntries(), "entries of a late request for %s", request.path)
	}

	unchangingPattern := regexp.MustCompile(`^((Get|List|Find|Has|Read|Explain|Diff)[A-Z].*|WriteBackup|Announce|ConfirmWrites|ExecuteIndirectCall|ReportMemberDisk)$`)
	backendType := reflect.TypeFor[admin.Backend]()
	for _, methodIndex := range random.Perm(backendType.NumMethod()) {
		name := backendType.Method(methodIndex).Name
		if unchangingPattern.MatchString(name) {
			continue
		}
		method, expectedCount := reflect.ValueOf(operator).MethodByName(name), 0
		for _, fault := range []callFault{noCallFault, delayedRequest, lostReply} {
			addTrashEntry()
			proxy.setNextFault(fault)
			results := method.Call(makeCallArguments(ctx, method.Type(), argumentsByMethod[name]))
			err, _ := results[len(results)-1].Interface().(error)
			require.NotErrorIs(t, err, admin.ErrUnavailable, name)
			if entryCount := countNewEntries(); fault == noCallFault {
				require.Positive(t, entryCount, name)
				expectedCount = entryCount
			} else {
				require.LessOrEqual(t, entryCount, expectedCount, "entries of %s with fault %d", name, fault)
			}
			addTrashEntry()
			requests := proxy.listRequests()
			deliverLate(requests[len(requests)-1-random.IntN(min(len(requests), 4))])
		}
	}
	for _, isRestarted := range []bool{false, true} {
		if isRestarted {
			c.RestartNode("mds0")
			proxy.upstream.CloseIdleConnections()
			countNewEntries()
		}
		requests := proxy.listRequests()
		for _, index := range random.Perm(len(requests)) {
			deliverLate(requests[index])
		}
	}
}
