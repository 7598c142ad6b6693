package mds

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/exporttable"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layout"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/nfsserver"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/proxy"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/repair"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/session"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/snapshot"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/trash"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// service is all the state of one leadership term. Nothing outlives it, so a
// failover is the same as a restart.
type service struct {
	ctx       context.Context
	config    Config
	store     *metastore.Store
	leader    *metastore.Leader
	exports   *exporttable.Table
	registry  *serverregistry.Registry
	sessions  *session.Manager
	namespace *namespace.Namespace
	files     *filestate.Table
	repairs   *repair.Scheduler
	layouts   *layout.Manager
	nfs       *nfsserver.Server
	trash     *trash.Collector
	snapshots *snapshot.Manager
	operator  *operatorServer
	advisor   *proxy.Advisor
	// awaitFiles precedes every use of files and layouts. Clients reconnect and create sessions meanwhile.
	awaitFiles func() error
	// confirmed is closed once the data servers have confirmed that the metadata is current.
	confirmed chan struct{}
}

// startService loads the client records, and begins to load the intents. fail ends the term with an error.
func startService(ctx context.Context, config Config, store *metastore.Store, leader *metastore.Leader, fail func(error)) (_ *service, err error) {
	// s is no named result, because goroutines use it after a failure too.
	s := &service{ctx: ctx, config: config, store: store, leader: leader, confirmed: make(chan struct{})}
	logger, startTime := config.Logger, time.Now()
	var exportsEpoch object.Epoch
	if s.exports, exportsEpoch, err = exporttable.Load(leader, config.Exports); err != nil {
		return nil, err
	}
	nfsCreated := make(chan struct{})
	s.registry, err = serverregistry.Start(ctx, serverregistry.Config{
		ObserveFlushes:   func(ctx context.Context, store object.StoreID) { s.pushLinuxFlushes(ctx, nfsCreated, store) },
		InitialWatermark: exportsEpoch, ListMemberAddresses: s.config.listStoredAdminAddresses,
		Leader: leader, TLS: config.Key.ClientTLSConfig(), DeadTimeout: config.DeadServerTimeout, Fail: fail, Logger: logger,
	})
	if err != nil {
		return nil, err
	}
	stalls := &commitStallMeter{}
	go stalls.measureStalls(ctx, s.registry.AwaitHeldReplies)
	s.sessions, err = session.New(leader, session.Config{
		LeasePeriod: config.LeasePeriod, GracePeriod: config.GracePeriod, MaxHostClientCount: config.MaxHostConnectionCount,
		GetStalledDuration: stalls.getStalledDuration, Logger: logger,
	})
	if err != nil {
		return nil, err
	}
	if s.namespace, err = namespace.New(leader, namespace.Config{DefaultMirrorCount: config.MirrorCount}); err != nil {
		return nil, err
	}
	timing := recovery.DefaultTiming
	timing.RecallTimeout = config.RecallTimeout
	timing.IsInGrace = s.sessions.IsInGrace
	timing.IsForwarded = s.sessions.IsForwarded
	timing.GetReplyDelayTime = s.sessions.GetReplyDelayTime
	timing.GetReceiveTime = s.sessions.GetReceiveTime
	timing.RecordLateHandover, timing.GetLateHandoverTime = s.sessions.RecordLateHandover, s.sessions.GetLateHandoverTime
	timing.GetPausedDuration = func() time.Duration { return s.sessions.GetPausedDuration(time.Now()) }
	files := filestate.New(filestate.Config{Leader: leader, Namespace: s.namespace, Registry: s.registry, Timing: timing, Fail: fail})
	s.files = files
	s.repairs = repair.New(ctx, repair.Config{Leader: leader, Namespace: s.namespace, Registry: s.registry, Files: files, Logger: logger})
	dataServers := mirrorio.NewPool(nil)
	dataServers.SetTLSPolicy(mirrorio.TLSPolicy{GetConfig: hostcert.NewAuthority(config.Key).GetClientConfig, IsRequired: s.exports.HasTLSRule})
	context.AfterFunc(ctx, dataServers.Close)
	s.layouts = layout.New(ctx, layout.Config{
		Leader: leader, Namespace: s.namespace, Sessions: s.sessions, Registry: s.registry, Files: files, Scheduler: s.repairs,
		Signer: filehandle.NewSigner(config.Key), DataServers: dataServers, MirrorCount: config.MirrorCount, Logger: logger,
		ExtraMirrorTimeout: config.ExtraMirrorTimeout, StartTime: startTime,
		ObserveRevocation: func(writer clientstate.Key, file object.FileID) { s.pushRevokedWrites(nfsCreated, writer, file) },
	})
	s.awaitFiles = sync.OnceValue(func() error {
		err := s.layouts.LoadFiles()
		if err != nil {
			fail(err)
		}
		return err
	})
	go func() { _ = s.awaitFiles() }() // fail has the error.
	s.nfs, err = nfsserver.New(nfsserver.Config{
		Leader: leader, Sessions: s.sessions, Namespace: s.namespace, Layouts: s.layouts, StartTime: startTime,
		ServerScope: fmt.Sprintf("mirrorfs-%016x", s.registry.GetClusterID()), Logger: logger, AwaitFiles: s.awaitFiles, LogWitnesses: s.registry,
	})
	if err != nil {
		return nil, err
	}
	close(nfsCreated)
	s.trash = trash.NewCollector(trash.Config{
		Leader: leader, Namespace: s.namespace, Registry: s.registry,
		ReleaseFile: s.nfs.ReleaseUnlinkedFile, ReleaseClosedFile: s.nfs.ReleaseClosedFile, ExpiredOpens: s.nfs,
		Confirmed: s.confirmed, GraceEnded: s.sessions.GraceEnded(), Logger: logger,
	})
	s.snapshots = snapshot.New(ctx, snapshot.Config{
		Namespace: s.namespace, Files: files, Layouts: s.layouts, Registry: s.registry, ListUnrepairableFiles: s.repairs.ListUnrepairableFiles,
		ReleaseFile: s.nfs.ReleaseUnlinkedFile, ReleaseClosedFile: s.nfs.ReleaseClosedFile,
		DiscardClientCaches: s.nfs.DiscardClientCaches, RecordTakeover: s.nfs.RecordTakeover, IsMetadataFull: &s.nfs.IsMetadataFull,
		AwaitInvalidations: s.nfs.AwaitInvalidations, Confirmed: s.confirmed, Logger: logger,
	})
	s.operator = newOperatorServer(s)
	s.advisor = s.newAdvisor()
	s.registry.AwaitFirstContact(ctx)
	return s, context.Cause(ctx)
}

// pushLinuxFlushes waits for nfsCreated, because the registry contacts the stores before that.
func (s *service) pushLinuxFlushes(ctx context.Context, nfsCreated <-chan struct{}, store object.StoreID) {
	select {
	case <-nfsCreated:
		if s.awaitFiles() == nil {
			s.nfs.PushLinuxFlushes(ctx, func(file object.FileID) bool { return s.layouts.MayBeFlushedTo(store, file) })
		}
	case <-ctx.Done():
	}
}

// pushRevokedWrites waits for nfsCreated, because the files are loaded before that.
func (s *service) pushRevokedWrites(nfsCreated <-chan struct{}, writer clientstate.Key, file object.FileID) {
	select {
	case <-nfsCreated:
		s.nfs.PushRevokedWrites(s.ctx, writer, file)
	case <-s.ctx.Done():
	}
}

// run performs the background work until the term ends.
func (s *service) run() {
	defer s.registry.Wait()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		// Three members begin a cluster only together. A single one may have lost its disk, which only a data server of another host reveals.
		if len(s.config.getMembership().Members) == 1 {
			s.registry.AwaitEstablishment(s.ctx)
		}
		// Until then no client is answered, and no lease or grace period runs out.
		if s.registry.AwaitConfirmation(s.ctx); s.ctx.Err() == nil {
			s.exports.RevokeFormerRights(s.operator.backend.NewRevoker(), s.awaitFiles)
			close(s.confirmed)
			if s.awaitFiles() == nil {
				tasks.Go(func() { s.exports.RevokeRefusedClients(s.operator.backend.NewRevoker()) })
				s.nfs.Run(s.ctx)
			}
		}
	})
	if len(s.config.Members) > 1 {
		tasks.Go(func() { s.registry.RunHandoverOffers(s.store.OfferLeadership) })
		for _, member := range s.config.Members {
			tasks.Go(func() { s.announceToUnreachableMember(member.ID) })
		}
	}
	if s.awaitFiles() != nil {
		return
	}
	tasks.Go(s.repairs.Run)
	tasks.Go(s.releaseUnrepairableFiles)
	tasks.Go(s.layouts.RunExtraMirrors)
	tasks.Go(s.layouts.RunQuotaChecks)
	tasks.Go(func() { s.layouts.RunFlushChecks(s.nfs) })
	tasks.Go(s.operator.run)
	tasks.Go(s.operator.backend.Policies.Run)
	for name, run := range map[string]func(context.Context) error{
		"quota accounting": s.namespace.RunQuotaAccounting, "trash collection": s.trash.Run,
		"snapshot collection": s.snapshots.RunCollection, "snapshot scheduling": s.snapshots.RunSchedules,
	} {
		tasks.Go(func() { runBackgroundTask(s.ctx, s.config.Logger, name, run) })
	}
}

// awaitConfirmation reports whether NFS may be served, after waiting up to proxy.LeaderTimeout for that.
func (s *service) awaitConfirmation() bool {
	select {
	case <-s.confirmed:
		return true
	case <-s.ctx.Done():
	case <-time.After(proxy.LeaderTimeout):
		s.config.Logger.Warn("no client is served until enough data servers are reachable to confirm the metadata; start them, or declare a lost one dead; a new cluster needs two failure domains")
	}
	return false
}
