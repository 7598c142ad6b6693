// Package mds wires the parts of a metadata server (MDS) member together. The
// member that leads builds a service for its term; the others forward to it.
package mds

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/admin/monitoring"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/diskspace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/operator"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/proxy"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
)

// Defaults of the Config fields that are zero.
const (
	DefaultMirrorCount        = 2
	DefaultDeadServerTimeout  = 10 * time.Minute
	DefaultExtraMirrorTimeout = 10 * time.Minute
)

// MaxMirrorCount is the largest mirror count of a file.
const MaxMirrorCount = 3

// HistoryRecorder records the dashboard's history.
type HistoryRecorder interface {
	// Run is called only while the member holds the lock of its directory.
	Run(context.Context)
	EncodeHistory() (json.RawMessage, error)
}

// Config describes one member. Run closes the listeners.
type Config struct {
	Directory string
	Key       clusterkey.Key
	MemberID  uint64
	// Members lists every member, this one included. The stored members replace it.
	Members       []Member
	NFSListener   net.Listener
	AdminListener net.Listener
	// RaftListener is nil if there is only one member.
	RaftListener net.Listener
	// CheckRaftAddress is that of operator.MemberChanges.
	CheckRaftAddress func(address string) error
	// Exports admits NFS clients, together with the rules that the cluster stores. Nil selects export.GetDefaultRules.
	Exports export.Rules
	// MaxHostConnectionCount limits the NFS connections and the client IDs of one address.
	MaxHostConnectionCount int
	// MirrorCount applies where no directory sets one.
	MirrorCount uint32
	LeasePeriod time.Duration
	GracePeriod time.Duration
	// RecallTimeout is how long a writer has to return a recalled layout before it is fenced.
	RecallTimeout time.Duration
	// DeadServerTimeout is how long a data server is down before its idle files are re-mirrored.
	DeadServerTimeout time.Duration
	// ExtraMirrorTimeout is how long a file keeps the extra mirrors that its readers no longer need.
	ExtraMirrorTimeout time.Duration
	// History may be nil.
	History HistoryRecorder
	// Monitoring receives the member's metrics and readiness. It may be nil.
	Monitoring *monitoring.Endpoint
	Logger     *slog.Logger

	watchMembership func() (metastore.Membership, <-chan struct{})
}

func (c *Config) applyDefaults() {
	c.MirrorCount = cmp.Or(c.MirrorCount, DefaultMirrorCount)
	c.GracePeriod = cmp.Or(c.GracePeriod, clientstate.DefaultGracePeriod)
	// Grace lasts at least one lease, so a short grace period implies a short lease.
	c.LeasePeriod = cmp.Or(c.LeasePeriod, min(clientstate.DefaultLeasePeriod, c.GracePeriod))
	c.RecallTimeout = cmp.Or(c.RecallTimeout, recovery.DefaultTiming.RecallTimeout)
	c.DeadServerTimeout = cmp.Or(c.DeadServerTimeout, DefaultDeadServerTimeout)
	c.ExtraMirrorTimeout = cmp.Or(c.ExtraMirrorTimeout, DefaultExtraMirrorTimeout)
	c.MaxHostConnectionCount = cmp.Or(c.MaxHostConnectionCount, connlimit.DefaultMaxHostConnectionCount)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
}

func checkMirrorCount(count uint32) error {
	if count < recovery.MinimumMirrorCount || count > MaxMirrorCount {
		return fmt.Errorf("mirror count %d, expected %d to %d", count, recovery.MinimumMirrorCount, MaxMirrorCount)
	}
	return nil
}

// node is one running member.
type node struct {
	config    Config
	store     *metastore.Store
	authority *hostcert.Authority
	// nfsPort also admits the connections that other servers forward.
	nfsPort *nfsPort
	// leaderless and leaderlessServer answer the operator while the election is blocked.
	leaderless       *serverregistry.Leaderless
	leaderlessServer *httpServer
	// service is nil unless this member leads.
	service atomic.Pointer[service]
	// serviceStarted holds a channel that is closed when service is next set.
	serviceStarted atomic.Pointer[chan struct{}]
}

// Run serves until ctx ends, which returns nil, or until the member fails. After metastore.ErrMembersChanged, the caller must run it again.
func Run(ctx context.Context, config Config) error {
	defer config.NFSListener.Close()
	defer config.AdminListener.Close()
	config.applyDefaults()
	if err := checkMirrorCount(config.MirrorCount); err != nil {
		return err
	}
	if shortest := min(config.LeasePeriod, config.GracePeriod, config.RecallTimeout, config.DeadServerTimeout, config.ExtraMirrorTimeout); shortest < 0 {
		return fmt.Errorf("a period or timeout is %v, expected a positive duration", shortest)
	}
	if !slices.ContainsFunc(config.Members, func(member Member) bool { return member.ID == config.MemberID }) {
		return fmt.Errorf("member ID %d is not among the %d members", config.MemberID, len(config.Members))
	}
	peers := map[uint64]string{}
	for _, member := range config.Members {
		peers[member.ID] = member.RaftAddress
	}
	disk := &diskspace.Monitor{Directory: config.Directory}
	if err := disk.ShrinkReserve(); err != nil {
		config.Logger.Warn("cannot shrink the reserve file", "error", err)
	}
	store, err := metastore.Open(metastore.Config{
		Directory: config.Directory, MemberID: config.MemberID, Peers: peers, Listener: config.Key.GuardListener(config.RaftListener),
		ServerTLS: config.Key.ServerTLSConfig(), ClientTLS: config.Key.ClientTLSConfig(), Logger: config.Logger,
		CallWitness: serverregistry.NewWitnessCall(ctx, config.Key.ClientTLSConfig()),
		LoadTerms:   serverregistry.LoadTerms, LogSpace: disk.GetLogSpace(),
		CountReachableServers: func(ctx context.Context, addresses []string) int {
			return serverregistry.CountReachableServers(ctx, config.Key.ClientTLSConfig(), addresses)
		},
	})
	if err != nil {
		return err
	}
	// Connections wait for their commits, which may need witnesses or members that no longer answer.
	defer context.AfterFunc(ctx, store.Stop)()
	config.watchMembership = store.WatchMembership
	n := &node{config: config, store: store}
	n.authority = hostcert.NewAuthority(config.Key)
	n.nfsPort = newNFSPort(config.MaxHostConnectionCount, config.Logger)
	n.nfsPort.dialLeader = proxy.NewStreamDialer(config.Key, proxy.MemberProtocol)
	n.nfsPort.route = n.routeNFSConnection
	n.serviceStarted.Store(new(make(chan struct{})))
	defer config.Monitoring.Register(n)()

	runCtx, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	n.leaderless, n.leaderlessServer = &serverregistry.Leaderless{Store: store, TLS: config.Key.ClientTLSConfig(), Logger: config.Logger}, newHTTPServer(runCtx, &n.config)
	tasks.Go(func() {
		n.leaderlessServer.serveCalls(admin.NewLeaderlessHandler(operator.LeaderlessBackend{GetMembership: n.config.getMembership, Servers: n.leaderless}))
	})
	tasks.Go(func() { n.forwardDeclarations(runCtx) })
	tasks.Go(func() { n.monitorDisk(runCtx, disk) })
	if config.History != nil {
		tasks.Go(func() { config.History.Run(runCtx) })
	}
	tasks.Go(func() { n.nfsPort.acceptConnections(runCtx, config.NFSListener) })
	tasks.Go(func() { n.newOperatorPort().acceptConnections(runCtx, config.Key.GuardListener(config.AdminListener)) })
	for err == nil && ctx.Err() == nil {
		err = n.serveNextTerm(runCtx)
	}
	stop()
	tasks.Wait()
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, store.Close())
}

// serveNextTerm waits for leadership and serves until the term ends.
func (n *node) serveNextTerm(ctx context.Context) error {
	leader, err := n.store.AwaitLeadership(ctx)
	if err != nil {
		return err
	}
	termCtx, endTerm := context.WithCancelCause(ctx)
	defer endTerm(nil)
	go func() {
		select {
		case <-leader.Done():
			endTerm(metastore.ErrNotLeader)
		case <-termCtx.Done():
		}
	}()

	startTime := time.Now()
	current, err := startService(termCtx, n.config, n.store, leader, endTerm)
	if err == nil {
		n.config.Logger.Info("serving", "term", leader.Term(), "start_duration", time.Since(startTime))
		n.service.Store(current)
		close(*n.serviceStarted.Swap(new(make(chan struct{}))))
		current.run()
		n.service.Store(nil)
	}
	if err = cmp.Or(context.Cause(termCtx), err); errors.Is(err, metastore.ErrNotLeader) {
		n.config.Logger.Info("leadership has ended", "term", leader.Term())
		return nil
	}
	return err
}
