package serverregistry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

const (
	probeInterval = 200 * time.Millisecond
	// A server that answers no probe for probeTickCount ticks is down. Ticks are
	// counted, not timed, so a pause of this process condemns no server.
	probeTick      = 100 * time.Millisecond
	probeTickCount = 11
	// admissionTickCount is larger because an admission syncs the server's disk.
	admissionTickCount = 100

	// A disk is an outlier if its sync latency is outlierFactor times the result of computeReferenceLatency.
	outlierFactor = 10
	// An outlier is slow above control.SlowSyncLatency for slowProbeCount probes, and stays so for
	// slowPeriod. Those probes span more than a second, so they see two syncs even of an idle server.
	slowProbeCount = 7
	slowPeriod     = 30 * time.Second
	// An outlier above hungLatency counts as down.
	hungLatency = 5 * time.Second
)

// monitor admits and probes the server until the term ends.
func (s *server) monitor() {
	for ctx := s.registry.ctx; ; {
		err := s.probeWhileReachable(ctx)
		if ctx.Err() != nil {
			return
		}
		s.update(func() {
			s.recordOutage(err)
			s.connection = nil
		})
		retry := time.After(probeInterval)
		if s.view.Load().IsReplaced {
			retry = nil
		}
		select {
		case <-ctx.Done():
			return
		case <-s.announcements:
		case <-retry:
		}
	}
}

// probeWhileReachable serves one period of reachability and returns what ended it.
//
// A running server closes its connections when it retires a key. An outage is evidence against
// all its open files, so each closed connection is first dialed again, once.
func (s *server) probeWhileReachable(ctx context.Context) error {
	for previous := (*connection)(nil); ; {
		err := s.admitAndProbe(ctx)
		current := s.view.Load().connection
		if !errors.Is(err, rpc.ErrClosed) || current == previous {
			return err
		}
		previous = current
	}
}

// admitAndProbe serves one connection and returns what ended it.
func (s *server) admitAndProbe(ctx context.Context) error {
	var client *control.Client
	var identity control.Identity
	address := s.view.Load().ControlAddress
	expected, err := s.loadRecord()
	if err != nil {
		return err
	}
	err = s.callWithTicks(ctx, probeTickCount, func(ctx context.Context) (err error) {
		if client, err = control.Dial(ctx, address, s.registry.config.TLS); err == nil {
			identity, err = client.Identify(ctx)
		}
		if err == nil {
			// The invariant in flushrecord.go must hold before the record names this run.
			err = client.ConfirmSequence(ctx, control.RunSequence{Boot: identity.Boot})
		}
		return err
	})
	if client != nil {
		defer client.Close()
	}
	if errors.Is(err, rpc.ErrProcedureUnavailable) {
		return fmt.Errorf("it runs an earlier release; upgrade and restart it: %w", err)
	}
	if err != nil {
		return err
	}
	if previous := s.view.Load().connection; previous != nil && previous.header.Boot != identity.Boot {
		return errors.New("the server has restarted") // It counts as down until its admission.
	}
	if err := s.admit(ctx, client, identity, expected); err != nil {
		return err
	}
	s.registry.tasks.Go(func() {
		version, _ := client.GetVersion(ctx) // After a failure, the version is unknown.
		s.update(func() { s.version = version })
	})
	header := control.Header{Term: s.registry.config.Leader.Term(), Boot: identity.Boot}
	if expected.HasUnrecordedFlushes {
		// The sequence number of the first probe then covers all that the witnesses have recorded.
		err := s.callWithTicks(ctx, probeTickCount, func(ctx context.Context) error {
			return client.WithdrawSequenceWitnesses(ctx, header, s.registry.AllocateEpoch())
		})
		if err != nil {
			return err
		}
	}
	admitted := &connection{Client: client, header: header}
	s.registry.tasks.Go(func() { s.pollDisk(ctx, admitted) })
	s.registry.tasks.Go(func() { s.recordFlushes(ctx, admitted) })
	return s.probeUntilFailure(ctx, address, admitted)
}

// admit checks the server's identity and history, records its run, and lets it serve.
// expected is the record from before the request for identity.
func (s *server) admit(ctx context.Context, client *control.Client, identity control.Identity, expected serverRecord) error {
	r := s.registry
	if identity.Store != expected.Store {
		return fmt.Errorf("store %016x answers at %s, expected %016x", identity.Store, identity.ControlAddress, expected.Store)
	}
	if err := r.checkCluster(identity); err != nil {
		return err
	}
	if err := r.history.checkPosition(ctx, identity); err != nil {
		if errors.Is(err, metastore.ErrOutdated) {
			r.config.Fail(err)
		}
		return err
	}
	hasOldDisk, isNewRun := expected.isAheadOf(identity), identity.Boot != expected.Boot
	if err := s.confirmMetadata(ctx, client, identity, hasOldDisk); err != nil {
		return err
	}
	if hasOldDisk && !isNewRun {
		return s.endRevertedRun(ctx, client, identity)
	}
	err := s.updateRecordWithReceipts(func(record *serverRecord) {
		record.setFailureDomain(r.domains.getSpelling(identity.FailureDomain))
		if isNewRun {
			s.recordNewRun(identity)
		}
		record.Name, record.NFSAddress = identity.Name, identity.NFSAddress
		record.IsReplaced = false
	})
	if err != nil {
		return err
	}
	for _, other := range r.servers.Load().list {
		if view := other.view.Load(); other != s && view.Name == identity.Name && view.connection == nil {
			other.update(func() {
				// A concurrent admission may have renamed or connected the store since view.
				if other.record.Name == identity.Name && other.connection == nil {
					other.record.IsReplaced = true
				}
			})
		}
	}
	// The admission makes the server forget its boot sequence number, a sign of a rollback.
	// The commit of a new run also raises the log position above all that another disk of this store has.
	if isNewRun || s.view.Load().NeedsRollbackScan {
		if err := r.config.Leader.WaitDurable(ctx); err != nil {
			return err
		}
	}
	return s.callWithTicks(ctx, admissionTickCount, func(ctx context.Context) error {
		return client.Admit(ctx, control.AdmitRequest{Boot: identity.Boot, ClusterID: r.history.clusterID, History: r.history.getPosition()})
	})
}

// probeUntilFailure publishes admitted as the server's connection for as long as it is healthy.
//
// The first probe uses admitted, so that a new term waits for one TLS handshake. The
// others use their own connection to address, on which no other call delays them.
func (s *server) probeUntilFailure(ctx context.Context, address string, admitted *connection) error {
	probeClient := admitted.Client
	defer func() { probeClient.Close() }()
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	var slowUntil, leaseEnd time.Time
	leaseEpoch := s.registry.AllocateEpoch()
	for outlierCount, isPublished := 0, false; ; isPublished = true {
		var health control.ProbeReply
		expected, _ := s.getRecord()
		err := s.callWithTicks(ctx, probeTickCount, func(ctx context.Context) (err error) {
			if isPublished && probeClient == admitted.Client {
				dialed, err := control.Dial(ctx, address, s.registry.config.TLS)
				if err != nil {
					return err
				}
				probeClient = dialed
			}
			s.probeClient.Store(probeClient)
			if err := s.refreshClockSample(ctx, probeClient, admitted.header.Boot, isPublished); err != nil {
				return err
			}
			probe := s.registry.makeProbe(admitted.header)
			probe.Lease, leaseEnd = s.makeLease(leaseEpoch)
			// The lease of a server that stays down covers no handle.
			if s.view.Load().connection != nil {
				s.leaseEnd.Store(new(leaseEnd))
			}
			health, err = probeClient.Probe(ctx, probe)
			return err
		})
		if err != nil {
			return err
		}
		if health.Sequence < expected.Sequence {
			s.recordRevertedRun()
			return errRevertedRun
		}
		isOutlier := health.SyncLatency > max(control.SlowSyncLatency, outlierFactor*time.Duration(s.registry.referenceSyncLatency.Load()))
		if isOutlier && health.SyncLatency > hungLatency {
			return fmt.Errorf("a disk sync has taken %v", health.SyncLatency)
		}
		if outlierCount++; !isOutlier {
			outlierCount = 0
		} else if outlierCount >= slowProbeCount {
			slowUntil = time.Now().Add(slowPeriod)
		}
		s.leaseEnd.Store(new(leaseEnd))
		s.update(func() {
			isSlow := time.Now().Before(slowUntil)
			if isSlow && !s.isSlow {
				s.registry.config.Logger.Warn("data server has a slow disk", "server", s.record.Name, "sync_latency", health.SyncLatency)
			}
			if !s.downTime.IsZero() {
				s.registry.config.Logger.Info("data server is reachable", "server", s.record.Name)
			}
			if s.connection == nil {
				s.released.reachableTime.Store(new(time.Now()))
			}
			s.connection, s.health, s.isSlow, s.downTime = admitted, health, isSlow, time.Time{}
			s.record.Sequence = max(s.record.Sequence, health.Sequence)
			s.record.HasUnrecordedFlushes = false
			s.record.OfflineDuration = 0
			s.record.IsReplaced = false // A store with the same name, or RemoveServer, may have set it during the admission.
			if s.record.History.Precedes(health.History) {
				s.record.History = health.History
			}
		})
		signal(s.deletions.wake)
		select {
		case <-ticker.C:
		case <-admitted.Done():
			return rpc.ErrClosed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
