package load

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"net"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
)

const (
	// slowReplyTime is the time after which a client may treat a call as failed.
	slowReplyTime = 250 * time.Millisecond
	// reportMargin is how long before its step or layout a reported failure may lie.
	reportMargin = 2 * time.Second
	// replyHeaderSize covers an accepted RPC reply with an empty verifier (RFC 5531) and the NFS status.
	replyHeaderSize = 28
	// successHeader follows the XID in the reply to a call that succeeded.
	successHeader = "\x00\x00\x00\x01" + "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
)

// checkErrorReport verifies that the connections to the reported mirror show a failure.
func (a *actor) checkErrorReport(report client.ErrorReport) {
	since := model.Time(a.stepStart.Load())
	// The writes of an abandoned close outlive their step, and a failure is reported only when every mirror has answered.
	if grantedAt, hasLayout := a.trace.grantTimesByFile.Load(report.FileID); hasLayout && report.IsWrite {
		since = grantedAt.(model.Time)
	}
	since -= model.Time(reportMargin)
	if !a.getCallMonitor(report.MirrorAddress).mayHaveFailedSince(since) {
		a.load.config.Recorder.AddViolations(a.name, model.NewViolation(model.CheckEvidence,
			"the client reports the error %q of file %d on %s at %v, but every call to that server since %v succeeded",
			report.Err, report.FileID, report.MirrorAddress, model.Now(), since))
	}
}

func (a *actor) getCallMonitor(address string) *callMonitor {
	monitor, _ := a.callMonitorsByAddress.LoadOrStore(address, &callMonitor{startsByCall: map[callID]model.Time{}})
	return monitor.(*callMonitor)
}

// dialDataServer returns a connection whose calls are monitored. The dial itself counts as a call.
func (a *actor) dialDataServer(ctx context.Context, protocol, address string) (net.Conn, error) {
	c := &monitoredConnection{monitor: a.getCallMonitor(address), recorder: a.load.config.Recorder}
	c.monitor.startCall(callID{connection: c})
	var err error
	c.Conn, err = a.network.dialContext(ctx, protocol, address)
	c.monitor.endCall(callID{connection: c}, err == nil)
	if err != nil {
		return nil, err
	}
	return c, nil
}

type callID struct {
	connection *monitoredConnection
	xid        uint32
}

// callMonitor follows the calls of one client to one data server. It reads the bytes on the
// connections, so it does not depend on the client's own account. It is safe for concurrent use.
type callMonitor struct {
	mutex sync.Mutex
	// startsByCall has the calls without a reply.
	startsByCall map[callID]model.Time
	failedAt     model.Time
}

// mayHaveFailedSince also accepts a call without a reply, which the client may have abandoned.
func (m *callMonitor) mayHaveFailedSince(start model.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.failedAt > start || len(m.startsByCall) > 0
}

func (m *callMonitor) startCall(id callID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startsByCall[id] = model.Now()
}

func (m *callMonitor) endCall(id callID, isSuccess bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := model.Now(); !isSuccess || time.Duration(now-m.startsByCall[id]) > slowReplyTime {
		m.failedAt = now
	}
	delete(m.startsByCall, id)
}

// endConnection records the error of a read or write. Closing an idle connection is no failure.
func (m *callMonitor) endConnection(connection *monitoredConnection, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	callCount := len(m.startsByCall)
	maps.DeleteFunc(m.startsByCall, func(id callID, _ model.Time) bool { return id.connection == connection })
	if len(m.startsByCall) < callCount || !errors.Is(err, net.ErrClosed) {
		m.failedAt = model.Now()
	}
}

// monitoredConnection supports one reader and one writer at a time.
type monitoredConnection struct {
	net.Conn
	monitor        *callMonitor
	recorder       *Recorder
	calls, replies recordScanner
	hasWritten     bool
}

// isForwarded reports whether the connection carries calls to the MDS, which are no evidence against a mirror.
func (c *monitoredConnection) isForwarded() bool { return c.Conn.(*connection).isForwarded.Load() }

// detectForwarding examines the first call, whose RPC program decides whether the data server forwards the connection.
func (c *monitoredConnection) detectForwarding(record []byte) {
	if route.StartsWithQuery(record) {
		c.Conn.(*connection).isForwarded.Store(true)
		c.recorder.updateTotals(func(totals *Totals) { totals.ForwardedConnectionCount++ })
	}
}

func (c *monitoredConnection) Write(buffer []byte) (int, error) {
	if !c.hasWritten {
		c.hasWritten = true
		c.detectForwarding(buffer)
	}
	if c.isForwarded() {
		return c.Conn.Write(buffer)
	}
	c.calls.scanBytes(buffer, func(header []byte) { c.monitor.startCall(callID{c, binary.BigEndian.Uint32(header)}) })
	count, err := c.Conn.Write(buffer)
	if err != nil {
		c.monitor.endConnection(c, err)
	}
	return count, err
}

func (c *monitoredConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.isForwarded() {
		return count, err
	}
	c.replies.scanBytes(buffer[:count], func(header []byte) {
		c.monitor.endCall(callID{c, binary.BigEndian.Uint32(header)}, string(header[4:]) == successHeader)
	})
	if err != nil {
		c.monitor.endConnection(c, err)
	}
	return count, err
}

// recordScanner finds the RPC records in one direction of a connection. Each must have one fragment.
type recordScanner struct {
	// prefix has the record marker and up to replyHeaderSize bytes of the current record.
	prefix []byte
	// skipCount is the number of bytes until the next record marker, once prefix was complete.
	skipCount int
}

// scanBytes consumes data, and calls visit with the first replyHeaderSize bytes of each record, or all of a shorter one.
func (s *recordScanner) scanBytes(data []byte, visit func(header []byte)) {
	const markerSize, lastFragmentFlag = 4, 1 << 31
	for len(data) > s.skipCount {
		s.prefix = append(s.prefix, data[s.skipCount])
		data = data[s.skipCount+1:]
		s.skipCount = 0
		if len(s.prefix) <= markerSize {
			continue
		}
		length := int(binary.BigEndian.Uint32(s.prefix) &^ lastFragmentFlag)
		if header := s.prefix[markerSize:]; len(header) == min(length, replyHeaderSize) {
			visit(header)
			s.skipCount = length - len(header)
			s.prefix = s.prefix[:0]
		}
	}
	s.skipCount -= len(data)
}
