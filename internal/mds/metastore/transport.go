package metastore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
)

const (
	outboxLength         = 2 * maxInflightCount
	redialInterval       = 25 * time.Millisecond
	warningInterval      = 30 * time.Second
	maxInboundCount      = 64
	snapshotAcknowledged = byte(1)
)

// transportHandler receives a transport's events. For one peer, onReport and onDisconnect are
// called in the order of its connections.
type transportHandler interface {
	getReport() memberReport
	getPeerAddress(peerID uint64) string
	// onReport also passes the address and the queue of the connection on which report arrived.
	onReport(peerID uint64, address string, report memberReport, outbox chan<- *raftpb.Message)
	onDisconnect(peerID uint64)
	onVersionMismatch(peerID uint64, err error)
	onMessage(incarnation uint64, message *raftpb.Message)
	onSnapshot(ctx context.Context, incarnation uint64, message *raftpb.Message, input io.Reader) error
}

// transport keeps one outbound connection, a link, to each peer and accepts theirs.
type transport struct {
	config    *Config
	handler   transportHandler
	linksByID map[uint64]*observable[link]
	// snapshotMutex admits one inbound snapshot at a time.
	snapshotMutex sync.Mutex
}

// link describes the latest outbound connection that delivered a report.
type link struct {
	incarnation uint64
	disconnect  context.CancelFunc
}

func newTransport(config *Config, handler transportHandler) *transport {
	t := &transport{config: config, handler: handler, linksByID: map[uint64]*observable[link]{}}
	for id := range config.Peers {
		if id != config.MemberID {
			t.linksByID[id] = new(observable[link])
		}
	}
	return t
}

func (t *transport) run(ctx context.Context) error {
	if !t.config.isReplicated() {
		return nil
	}
	tasks, ctx := errgroup.WithContext(ctx)
	for id := range t.linksByID {
		tasks.Go(func() error {
			t.maintainLink(ctx, id)
			return nil
		})
	}
	tasks.Go(func() error { return t.acceptConnections(ctx) })
	return tasks.Wait()
}

func (t *transport) maintainLink(ctx context.Context, peerID uint64) {
	var lastWarning time.Time
	for ctx.Err() == nil {
		address := t.handler.getPeerAddress(peerID)
		if address == "" {
			waitForDuration(ctx, redialInterval)
			continue
		}
		err := t.runLink(ctx, peerID, address)
		t.handler.onDisconnect(peerID)
		if ctx.Err() == nil && time.Since(lastWarning) > warningInterval {
			lastWarning = time.Now()
			t.config.Logger.Warn("metadata member is unreachable", "peer", peerID, "address", address, "error", err)
		}
		waitForDuration(ctx, redialInterval)
	}
}

func (t *transport) runLink(ctx context.Context, peerID uint64, address string) error {
	ctx, disconnect := context.WithCancel(ctx)
	defer disconnect()
	tasks, ctx := errgroup.WithContext(ctx)
	connection, err := t.dialPeer(ctx, peerID, address, false)
	if err != nil {
		return err
	}
	outbox := make(chan *raftpb.Message, outboxLength)
	tasks.Go(func() error {
		for {
			var report memberReport
			if err := connection.receiveValue(&report); err != nil {
				return err
			}
			t.linksByID[peerID].setValue(link{report.Incarnation, disconnect})
			t.handler.onReport(peerID, address, report, outbox)
		}
	})
	tasks.Go(func() error { return sendMessages(ctx, connection, outbox) })
	return tasks.Wait()
}

// closeLink ends the current link to peerID, if there is one. maintainLink then dials again.
func (t *transport) closeLink(peerID uint64) {
	if current := t.linksByID[peerID].getValue(); current.disconnect != nil {
		current.disconnect()
	}
}

func sendMessages(ctx context.Context, connection *wireConnection, outbox <-chan *raftpb.Message) (err error) {
	padding := time.NewTicker(paddingInterval)
	defer padding.Stop()
	for err == nil {
		select {
		case <-padding.C:
			err = connection.sendPadding()
		case message := <-outbox:
			if err = connection.writeMessage(message); err == nil && len(outbox) == 0 {
				err = connection.writer.Flush()
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// dialPeer returns a connection that is closed when ctx ends.
func (t *transport) dialPeer(ctx context.Context, peerID uint64, address string, isSnapshot bool) (*wireConnection, error) {
	setupCtx, cancel := context.WithTimeout(ctx, linkTimeout)
	defer cancel()
	raw, err := t.config.tuning.dial(setupCtx, new(net.Dialer), address)
	if err != nil {
		return nil, err
	}
	closeWithContext(ctx, raw)
	secured := tls.Client(raw, t.config.ClientTLS)
	if err := secured.HandshakeContext(setupCtx); err != nil {
		return nil, err
	}
	connection := newWireConnection(secured)
	return connection, connection.sendValue(hello{wireVersion, formatversion.Store, t.config.getIdentity(), peerID, t.handler.getReport().Incarnation, isSnapshot})
}

// sendSnapshot sends message and the output of writeBody on a connection of their own, and waits
// until the receiver has stored them.
func (t *transport) sendSnapshot(ctx context.Context, message *raftpb.Message, writeBody func(io.Writer) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection, err := t.dialPeer(ctx, message.GetTo(), t.handler.getPeerAddress(message.GetTo()), true)
	if err != nil {
		return err
	}
	connection.stream.readTimeout = transferTimeout
	if err := connection.writeMessage(message); err != nil {
		return err
	}
	if err := writeBody(connection.writer); err != nil {
		return err
	}
	if err := connection.writer.Flush(); err != nil {
		return err
	}
	return connection.receiveValue(new(byte))
}

func (t *transport) acceptConnections(ctx context.Context) error {
	closeWithContext(ctx, t.config.Listener)
	var handlers errgroup.Group
	handlers.SetLimit(maxInboundCount)
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		_ = handlers.Wait()
	}()
	for ctx.Err() == nil {
		raw, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return fmt.Errorf("accept raft connection: %w", err)
		} else if err != nil {
			waitForDuration(ctx, redialInterval)
			continue
		}
		isAdmitted := handlers.TryGo(func() error {
			if err := t.serveConnection(ctx, raw); err != nil {
				t.config.Logger.Debug("raft connection ended", "address", raw.RemoteAddr(), "error", err)
			}
			return nil
		})
		if !isAdmitted {
			_ = raw.Close()
		}
	}
	return nil
}

func (t *transport) serveConnection(ctx context.Context, raw net.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	closeWithContext(ctx, raw)
	connection := newWireConnection(tls.Server(raw, t.config.ServerTLS))
	var greeting hello
	if err := connection.receiveValue(&greeting); err != nil {
		return err
	}
	if err := t.checkHello(greeting); err != nil {
		t.config.Logger.Warn("refused raft connection", "address", raw.RemoteAddr(), "error", err)
		if errors.Is(err, ErrUnsupportedVersion) {
			t.handler.onVersionMismatch(greeting.Sender.MemberID, err)
		}
		waitForDuration(ctx, linkTimeout) // Limits the rate of this warning.
		return nil
	}
	if greeting.IsSnapshot {
		return t.receiveSnapshot(ctx, connection, greeting)
	}
	// After a power loss of the peer, the link to its previous incarnation is half-open.
	if current := t.linksByID[greeting.Sender.MemberID].getValue(); current.disconnect != nil && current.incarnation != greeting.Incarnation {
		current.disconnect()
	}
	connection.stream.readTimeout = 0
	tasks.Go(func() error {
		for {
			if err := connection.sendValue(t.handler.getReport()); err != nil {
				return err
			}
			waitForDuration(ctx, reportInterval)
		}
	})
	tasks.Go(func() error {
		for {
			message, err := connection.receiveMessage(greeting)
			if err != nil {
				return err
			}
			t.handler.onMessage(greeting.Incarnation, message)
		}
	})
	return tasks.Wait()
}

func (t *transport) checkHello(greeting hello) error {
	own := t.config.getIdentity()
	switch {
	case greeting.Version != wireVersion:
		return fmt.Errorf("%w: protocol version %d, expected %d", ErrUnsupportedVersion, greeting.Version, wireVersion)
	case greeting.StoreVersion != formatversion.Store:
		return fmt.Errorf("%w: %v has store version %d, expected %d", ErrUnsupportedVersion, greeting.Sender, greeting.StoreVersion, formatversion.Store)
	case greeting.ReceiverID != own.MemberID || greeting.Sender.MemberIDs != own.MemberIDs || t.linksByID[greeting.Sender.MemberID] == nil:
		return fmt.Errorf("%v dialed member %d, but this is %v", greeting.Sender, greeting.ReceiverID, own)
	}
	return nil
}

func (t *transport) receiveSnapshot(ctx context.Context, connection *wireConnection, greeting hello) error {
	if !t.snapshotMutex.TryLock() {
		return fmt.Errorf("snapshot from member %d arrived during another snapshot", greeting.Sender.MemberID)
	}
	defer t.snapshotMutex.Unlock()
	connection.stream.readTimeout = transferTimeout
	message, err := connection.receiveMessage(greeting)
	if err != nil {
		return err
	}
	if err := t.handler.onSnapshot(ctx, greeting.Incarnation, message, connection.reader); err != nil {
		t.config.Logger.Warn("cannot receive metadata snapshot", "from", greeting.Sender.MemberID, "error", err)
		return err
	}
	return connection.sendValue(snapshotAcknowledged)
}
