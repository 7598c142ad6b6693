package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
)

// AnnouncementProtocol is the ALPN name with which a Forwarder learns the leader. Any
// member forwards the connection to the leader, which sends one Announcement as JSON
// and closes the connection when its term ends or the members change. A follower closes it when the leader
// changes, so a Forwarder learns of a failover without a timeout of its own.
const AnnouncementProtocol = "mirrorfs-leader/1"

const (
	maxAnnouncementSize = 4 << 10
	termProbeTimeout    = 2 * time.Second
)

// Announcement names a leader.
type Announcement struct {
	Term uint64 `json:"term"`
	// AdminAddress is empty if there is only one member, which may not know its public address.
	AdminAddress string `json:"admin_address"`
	// MemberAddresses has the operator addresses of the members, once the operator has changed them. MemberVersion orders those changes.
	MemberAddresses []string `json:"member_addresses,omitempty"`
	MemberVersion   uint64   `json:"member_version,omitempty"`
}

// AnnounceLeader serves a connection that has negotiated AnnouncementProtocol. ctx must end with the term.
func AnnounceLeader(ctx context.Context, connection *tls.Conn, message Announcement) {
	defer connection.NetConn().Close()
	defer context.AfterFunc(ctx, func() { connection.NetConn().Close() })()
	if json.NewEncoder(connection).Encode(message) == nil {
		awaitClose(connection)
	}
}

// awaitClose waits on a connection whose peer sends nothing more.
func awaitClose(connection net.Conn) {
	_, _ = io.Copy(io.Discard, connection) // Every error means that the connection has ended.
}

// leaderTracker holds the address of the latest leader. It ignores an announcement
// while a connection with a higher term is open, because a deposed leader may not know that yet.
type leaderTracker struct {
	logger *slog.Logger

	mutex sync.Mutex
	// termByMember has the announced term of each open connection, by the address that was dialed.
	termByMember              map[string]uint64
	address                   string
	memberVersion, memberTerm uint64
	// changed is closed and replaced when address changes.
	changed chan struct{}
}

func newLeaderTracker(logger *slog.Logger) *leaderTracker {
	return &leaderTracker{logger: logger, termByMember: map[string]uint64{}, changed: make(chan struct{})}
}

// watchAddress returns the leader's operator address, or "" before the first announcement.
func (t *leaderTracker) watchAddress() (address string, changed <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.address, t.changed
}

// probeTerm asks the latest leader for its term, and returns 0 without an answer.
// An open connection is no evidence of a leader, because its member may hang.
func (t *leaderTracker) probeTerm(ctx context.Context, key clusterkey.Key) (term uint64) {
	ctx, cancel := context.WithTimeout(ctx, termProbeTimeout)
	defer cancel()
	if address, _ := t.watchAddress(); address != "" {
		_ = receiveAnnouncement(ctx, key, address, func(received Announcement, _ net.Conn) { term = received.Term })
	}
	return term
}

func (t *leaderTracker) getTermLocked() (highest uint64) {
	for _, term := range t.termByMember {
		highest = max(highest, term)
	}
	return highest
}

// recordAnnouncement replaces that of memberAddress. The zero announcement withdraws it.
func (t *leaderTracker) recordAnnouncement(memberAddress string, received Announcement) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.termByMember[memberAddress] = received.Term
	address := cmp.Or(received.AdminAddress, memberAddress)
	if received.Term != 0 && received.Term == t.getTermLocked() && address != t.address {
		t.logger.Info("forwarding to a new leader", "address", address, "term", received.Term)
		close(t.changed)
		t.address, t.changed = address, make(chan struct{})
	}
}

// raiseMemberVersion compares the terms first, because a restore of the metadata lowers the version.
func (t *leaderTracker) raiseMemberVersion(received Announcement) (isLater bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isLater = received.MemberVersion != 0 && cmp.Or(cmp.Compare(received.Term, t.memberTerm), cmp.Compare(received.MemberVersion, t.memberVersion)) > 0; isLater {
		t.memberTerm, t.memberVersion = received.Term, received.MemberVersion
	}
	return isLater
}

// followMember keeps one announcement connection through a member until ctx ends.
func (t *leaderTracker) followMember(ctx context.Context, config Config, memberAddress string) {
	warnings := rate.Sometimes{Interval: 30 * time.Second}
	for ctx.Err() == nil {
		err := receiveAnnouncement(ctx, config.Key, memberAddress, func(received Announcement, connection net.Conn) {
			if t.recordAnnouncement(memberAddress, received); t.raiseMemberVersion(received) {
				config.AdminAddresses.SetLearned(received.MemberAddresses)
			}
			defer t.recordAnnouncement(memberAddress, Announcement{})
			awaitClose(connection)
		})
		if err == nil || ctx.Err() != nil {
			// The member holds the next connection until the election has ended.
			continue
		}
		warnings.Do(func() {
			t.logger.Warn("no leader is reachable through a member", "address", memberAddress, "error", err)
		})
		select {
		case <-time.After(RetryDelay):
		case <-ctx.Done():
		}
	}
}

// receiveAnnouncement passes an announcement and its open connection to accept.
func receiveAnnouncement(ctx context.Context, key clusterkey.Key, memberAddress string, accept func(Announcement, net.Conn)) error {
	connection, err := dialOperatorPort(ctx, key, memberAddress, AnnouncementProtocol)
	if err != nil {
		return err
	}
	defer connection.NetConn().Close()
	defer context.AfterFunc(ctx, func() { connection.NetConn().Close() })()
	var received Announcement
	if err := json.NewDecoder(io.LimitReader(connection, maxAnnouncementSize)).Decode(&received); err != nil {
		return err
	}
	accept(received, connection)
	return nil
}
