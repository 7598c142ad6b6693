package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	mebibyte     = 1 << 20
	waitTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
)

func makeData(seed uint64, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return data
}

func openFile(t testing.TB, files *client.Client, name string, flag int) *client.File {
	t.Helper()
	file, err := files.OpenFile(t.Context(), name, flag, 0o644)
	require.NoError(t, err)
	return file
}

func createFile(t testing.TB, files *client.Client, name string) *client.File {
	t.Helper()
	return openFile(t, files, name, os.O_RDWR|os.O_CREATE)
}

func writeAt(t testing.TB, file *client.File, data []byte, offset int) {
	t.Helper()
	count, err := file.WriteAt(data, int64(offset))
	require.NoError(t, err)
	require.Equal(t, len(data), count)
}

func requireSameBytes(t testing.TB, expected, actual []byte) {
	t.Helper()
	require.Equal(t, len(expected), len(actual), "length")
	if !bytes.Equal(expected, actual) {
		index := 0
		for expected[index] == actual[index] {
			index++
		}
		require.Failf(t, "bytes differ", "index %d: %#x, expected %#x", index, actual[index], expected[index])
	}
}

func requireContents(t testing.TB, files *client.Client, name string, expected []byte) {
	t.Helper()
	actual, err := files.ReadFile(t.Context(), name)
	require.NoError(t, err)
	requireSameBytes(t, expected, actual)
}

func requireIdenticalMirrors(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	cluster.WaitUntilVerified()
	output, err := cluster.RunCommand("verify", "/")
	require.NoError(t, err, output)
}

func findDataServer(t *testing.T, cluster *clustertest.Cluster, address string) string {
	t.Helper()
	nodes := cluster.Nodes()
	index := slices.IndexFunc(nodes, func(node localcluster.Node) bool { return node.NFSAddress == address })
	require.GreaterOrEqual(t, index, 0, "no node has address %s", address)
	return nodes[index].Name
}

// traceRecorder collects the events of one client.
type traceRecorder struct {
	mutex  sync.Mutex
	events traceEvents
}

type traceEvents struct {
	lastMirrors                  []string
	grantCount, releaseCount     int
	reclaimCount, recoveryCount  int
	createdReports, ackedReports []client.ErrorReport
}

func (r *traceRecorder) record(change func(*traceEvents)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.events)
}

func (r *traceRecorder) getEvents() (events traceEvents) {
	r.record(func(e *traceEvents) { events = *e })
	return events
}

func (r *traceRecorder) waitUntil(t *testing.T, condition func(traceEvents) bool) {
	t.Helper()
	require.Eventually(t, func() bool { return condition(r.getEvents()) }, waitTimeout, pollInterval)
}

func (r *traceRecorder) newTrace() client.Trace {
	return client.Trace{
		LayoutGranted: func(event client.LayoutEvent) {
			r.record(func(e *traceEvents) { e.grantCount, e.lastMirrors = e.grantCount+1, event.MirrorAddresses })
		},
		LayoutReleased:   func(client.LayoutEvent) { r.record(func(e *traceEvents) { e.releaseCount++ }) },
		OpenReclaimed:    func(uint64, bool) { r.record(func(e *traceEvents) { e.reclaimCount++ }) },
		RecoveryFinished: func() { r.record(func(e *traceEvents) { e.recoveryCount++ }) },
		ErrorReportCreated: func(report client.ErrorReport) {
			r.record(func(e *traceEvents) { e.createdReports = append(e.createdReports, report) })
		},
		ErrorReportAcknowledged: func(report client.ErrorReport) {
			r.record(func(e *traceEvents) { e.ackedReports = append(e.ackedReports, report) })
		},
	}
}

// faultyNetwork is a DialContext hook that can cut a client off from addresses.
type faultyNetwork struct {
	mutex                sync.Mutex
	isBlockedByAddress   map[string]bool
	connectionsByAddress map[string][]*faultyConnection
}

func newFaultyNetwork() *faultyNetwork {
	return &faultyNetwork{isBlockedByAddress: map[string]bool{}, connectionsByAddress: map[string][]*faultyConnection{}}
}

func (n *faultyNetwork) dial(ctx context.Context, network, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isBlockedByAddress[address] {
		return nil, errors.New("the test blocks this address")
	}
	transport, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	connection := &faultyConnection{Conn: transport}
	n.connectionsByAddress[address] = append(n.connectionsByAddress[address], connection)
	return connection, nil
}

// setBlocked also closes the connections to addresses that it blocks.
func (n *faultyNetwork) setBlocked(isBlocked bool, addresses ...string) {
	for _, address := range addresses {
		n.mutex.Lock()
		n.isBlockedByAddress[address] = isBlocked
		n.mutex.Unlock()
		if isBlocked {
			n.breakConnections(address)
		}
	}
}

func (n *faultyNetwork) breakConnections(address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, connection := range n.connectionsByAddress[address] {
		connection.Close()
	}
	delete(n.connectionsByAddress, address)
}

func (n *faultyNetwork) getConnection(address string) *faultyConnection {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	connections := n.connectionsByAddress[address]
	return connections[len(connections)-1]
}

// countRequests returns the number of requests to addresses, if they were small and sequential.
func (n *faultyNetwork) countRequests(addresses ...string) (count int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, address := range addresses {
		for _, connection := range n.connectionsByAddress[address] {
			connection.mutex.Lock()
			count += connection.requestCount
			connection.mutex.Unlock()
		}
	}
	return count
}

type faultyConnection struct {
	net.Conn
	mutex        sync.Mutex
	requestCount int
	trigger      []byte
	onLostReply  func()
	// lostReplyHeader is set by the request that contains trigger, which then becomes matchedTrigger.
	lostReplyHeader, matchedTrigger []byte
}

// loseReplyTo ends the connection at the reply to the next request
// that contains trigger. It calls onLostReply first.
func (c *faultyConnection) loseReplyTo(trigger string, onLostReply func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.trigger, c.onLostReply = []byte(trigger), onLostReply
}

func (c *faultyConnection) Write(data []byte) (int, error) {
	// A NULL call, a route query or a lease renewal depends on timing, and is shorter than this.
	const minRequestSize = 140
	c.mutex.Lock()
	if len(data) >= minRequestSize {
		c.requestCount++
	}
	for rest := data; c.trigger != nil && len(rest) >= minRequestSize; {
		record := rest[:min(len(rest), 4+int(binary.BigEndian.Uint32(rest)&math.MaxInt32))]
		rest = rest[len(record):]
		if len(record) >= minRequestSize && bytes.Contains(record, c.trigger) {
			c.matchedTrigger, c.trigger = c.trigger, nil
			// The XID, the type REPLY, and the four zero words of a success.
			c.lostReplyHeader = slices.Concat(record[4:8], []byte{0, 0, 0, 1}, make([]byte, 16))
		}
	}
	c.mutex.Unlock()
	return c.Conn.Write(data)
}

func (c *faultyConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.mutex.Lock()
	onLostReply := c.onLostReply
	_, results, isTriggered := bytes.Cut(buffer[:count], c.lostReplyHeader)
	isTriggered = isTriggered && c.lostReplyHeader != nil
	if isTriggered && len(c.matchedTrigger) > 0 && bytes.HasPrefix(results, binary.BigEndian.AppendUint32(nil, uint32(nfs4.ErrDelay))) {
		// The server does not execute a change of a name that has arrived late, so the trigger applies to its repetition.
		c.trigger, c.lostReplyHeader, isTriggered = c.matchedTrigger, nil, false
	}
	c.mutex.Unlock()
	if isTriggered {
		onLostReply()
		return 0, io.ErrUnexpectedEOF
	}
	return count, err
}
