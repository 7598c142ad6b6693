// Package nfsserver serves NFSv4.1 and NFSv4.2 compounds for the metadata
// server. It translates between the protocol and the packages that hold the
// state: session, openstate, namespace and the Layouts implementation.
//
// Operations submit their changes without waiting for the disk. The reply of a
// compound is sent once all that it wrote or read is durable.
package nfsserver

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/usergroups"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/accounting"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/audit"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/cachelease"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/attributebarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/namecache"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/sillyrename"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/sizerefresh"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/session"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// maxIOSize limits one READ or WRITE through the metadata server, in bytes.
const maxIOSize = 1 << 20

// Config holds the parts of a Server. Only LogWitnesses and Logger are optional.
type Config struct {
	Leader       *metastore.Leader
	Sessions     *session.Manager
	Namespace    *namespace.Namespace
	Layouts      Layouts
	LogWitnesses LogWitnesses
	// AwaitFiles returns once Layouts may be used, or the term has failed. It waits only for the metastore.
	AwaitFiles func() error
	// ServerScope identifies the cluster. It must be the same on all members
	// and across restarts, because clients reclaim only within one scope.
	ServerScope string
	// StartTime is a time after which no request can have been sent that an earlier leader answers.
	StartTime time.Time
	Logger    *slog.Logger
}

// Server serves NFS for one leadership term. It is safe for concurrent use.
type Server struct {
	// IsMetadataFull makes new names fail with NFS4ERR_NOSPC.
	IsMetadataFull atomic.Bool

	leader             *metastore.Leader
	sessions           *session.Manager
	namespace          *namespace.Namespace
	layouts            Layouts
	logWitnesses       LogWitnesses
	awaitFiles         func() error
	opens              *openstate.Table
	cacheLeases        *cachelease.Manager
	pusher             *cachelease.Pusher
	announcedTruncates announcedTruncates
	// filesChangedInGrace is the set of recordChangeInGrace. It grows only during the grace period.
	filesChangedInGrace sync.Map
	// filesByReleasedReceiver holds a result of CollectPushedFiles for each client of retainPushReceiver.
	filesByReleasedReceiver sync.Map
	// releasedLeaseEnd is nil, or the end of the push leases of those clients of earlier terms.
	releasedLeaseEnd atomic.Pointer[time.Time]
	// reclaimPushCount counts the pushes that reclaims have planned, and that the pusher does not have yet.
	reclaimPushCount atomic.Int64
	// followedFiles is explained in recordFollowedFile.
	followedFiles      sync.Map
	termStartTime      time.Time
	interruptedCreates *interruptedCreates
	undeliveredGrants  undeliveredGrants
	scope              string
	logger             *slog.Logger
	latencies          requestLatencies
	ledger             *accounting.Ledger
	auditLog           *audit.Log
	groups             usergroups.Resolver
	sillyRenames       sillyrename.Table
	nameHistory        *namecache.History
	sizeRefreshes      *sizerefresh.Hosts
	attributeBarriers  attributebarrier.Table
	// relayMemory limits the connections of the hosts without clientstate.PathDirect.
	relayMemory *rpc.MemoryPool
}

// New loads the durable open state and becomes the StateKeeper of config.Sessions.
func New(config Config) (*Server, error) {
	interrupted, err := loadInterruptedCreates(config.Leader, 2*config.Sessions.GetLeasePeriod())
	if err != nil {
		return nil, err
	}
	s := &Server{
		interruptedCreates: interrupted,
		relayMemory:        rpc.NewMemoryPool(maxRelayBytes),
		nameHistory:        namecache.NewHistory(),
		sizeRefreshes:      sizerefresh.NewHosts(),
		leader:             config.Leader,
		sessions:           config.Sessions,
		namespace:          config.Namespace,
		layouts:            config.Layouts,
		logWitnesses:       config.LogWitnesses,
		awaitFiles:         config.AwaitFiles,
		cacheLeases:        cachelease.NewManager(config.StartTime, config.Sessions),
		termStartTime:      config.StartTime,
		groups:             usergroups.Resolver{Lookup: usergroups.LookUpGroups},
		ledger:             accounting.NewLedger(config.Sessions),
		scope:              config.ServerScope,
		logger:             cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
	}
	if err := s.undeliveredGrants.loadRecords(config.Leader, config.Sessions.IsInGrace); err != nil {
		return nil, err
	}
	if err := s.loadReleasedLeases(); err != nil {
		return nil, err
	}
	if s.auditLog, err = audit.Open(config.Leader); err != nil {
		return nil, err
	}
	s.auditLog.ReadClock = config.Namespace.ReadClock
	s.opens, err = openstate.New(config.Leader, config.Sessions, config.Namespace, openObserver{config.Layouts, s})
	if err != nil {
		return nil, err
	}
	s.pusher = cachelease.NewPusher(s.sendPushes, s.getPushLeaseStart)
	config.Namespace.SetInvalidateFunc(s.cacheLeases.Invalidate)
	config.Namespace.SetNameRemovalFunc(s.recordNameRemoval)
	config.Sessions.SetStateKeeper(stateKeeper{s})
	s.logFailure("uncharge files of expired opens", s.opens.UnchargeLoadedFiles())
	return s, nil
}

// Run expires leases and grace, deletes the orphans that remain after grace,
// and deletes old replay records. It returns when ctx ends.
func (s *Server) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		select {
		case <-s.sessions.GraceEnded():
			s.logFailure("sweep orphans", s.opens.SweepOrphans())
		case <-ctx.Done():
		}
	})
	tasks.Go(func() {
		var sweeper replaySweeper
		runPeriodically(ctx, replayRetention, func() { s.logFailure("sweep replay records", sweeper.sweepRecords(s)) })
	})
	tasks.Go(func() { runPeriodically(ctx, s.interruptedCreates.lifetime, s.removeExpiredCreates) })
	tasks.Go(func() { runPeriodically(ctx, expiredOpenSweepInterval, s.sweepExpiredOpens) })
	tasks.Go(func() { runPeriodically(ctx, cachelease.SweepInterval, s.cacheLeases.RemoveExpired) })
	tasks.Go(func() {
		runPeriodically(ctx, cachelease.PushRetryInterval, func() { s.pusher.RetryFailedPushes(s.sessions.HasClient) })
	})
	tasks.Go(func() { runPeriodically(ctx, accounting.SweepInterval, s.ledger.RemoveFormerClients) })
	tasks.Go(func() {
		runPeriodically(ctx, audit.MaintenanceInterval, func() {
			s.logFailure("delete expired audit entries", s.auditLog.MaintainEntries(ctx, s.namespace.GetAge, !s.IsMetadataFull.Load()))
		})
	})
	runPeriodically(ctx, session.TickInterval, func() { s.sessions.Tick(time.Now()) })
}

// runPeriodically calls task until ctx ends, with at least interval between calls.
func runPeriodically(ctx context.Context, interval time.Duration, task func()) {
	for contexttime.Sleep(ctx, interval) {
		task()
	}
}

// logFailure logs a non-nil err, unless the end of the term explains it.
func (s *Server) logFailure(action string, err error) {
	if err == nil {
		return
	}
	select {
	case <-s.leader.Done():
	default:
		s.logger.Error("NFS server action failed", "action", action, "error", err)
	}
}

type stateKeeper struct{ server *Server }

func (k stateKeeper) HasState(client clientstate.Key) bool { return k.server.opens.HasState(client) }

func (k stateKeeper) RetainPushReceiver(client clientstate.Key) {
	if k.server.awaitFiles() == nil {
		k.server.retainPushReceiver(client)
	}
}

// ReleaseClient revokes the layouts first, so that Layouts.CheckExclusion delays
// the next holder of a lock until the previous holder is fenced.
func (k stateKeeper) ReleaseClient(client clientstate.Key) {
	if k.server.awaitFiles() != nil {
		return
	}
	k.server.retainPushReceiver(client)
	k.server.undeliveredGrants.takeFiles(client, func(object.FileID) {})
	k.server.layouts.ReleaseClient(client)
	k.server.logFailure("release open state", k.server.opens.ReleaseClient(client))
}
