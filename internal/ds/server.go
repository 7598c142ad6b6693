package ds

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/mirrorcopy"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/objectstore"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/throttle"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/witnessstore"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/usage"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

const (
	acceptRetryDelay = 50 * time.Millisecond
	// maxCopySourceBytes limits the data that this server has read for the targets of copies and not yet sent.
	maxCopySourceBytes = 64 << 20
	// listedWritesCapacity limits Server.listedWrites to 12 MiB.
	listedWritesCapacity = 512
	// truncateSlotCount makes the table of truncates 1.5 MiB. It is prime, so serials with a common stride use all slots.
	truncateSlotCount = 65521
)

// server is one run of a DS.
type server struct {
	config    Config
	boot      object.BootID
	store     *objectstore.Store
	state     *stateKeeper
	admission *admissionGate
	witness   witnessService
	position  positionFile
	policy    policyKeeper
	signer    *filehandle.Signer
	authority *hostcert.Authority
	writes    *writeFilter
	flushes   flushTable
	truncates fencing.TruncateTable
	// listedWrites keeps the latest answers to object.Fence.ListsWrites, for a fence that is repeated because its reply or the MDS was lost.
	listedWrites *recentMap[object.ID, []object.WriteRecord]
	leases       leaseTable
	confirmer    *writeConfirmer
	throttle     *throttle.Throttle
	copies       *mirrorcopy.Service
	events       *eventRecorder
	// requestMemory is for NFS connections only, so that control calls never wait behind client data.
	requestMemory    *rpc.MemoryPool
	copySourceMemory *rpc.MemoryPool

	// endRun stops the run with a cause.
	endRun context.CancelCauseFunc

	flushRecorder *flushRecorder

	// lastProbeTime is the time of the last accepted probe, or nil.
	lastProbeTime atomic.Pointer[time.Time]
	// readWatermark expires older read handles. It need not be durable, because a handle names one run.
	readWatermark object.Watermark
	// bytesRead and bytesWritten count client I/O.
	bytesRead, bytesWritten atomic.Uint64
	latencies               clientLatencies
	usage                   usage.Table
	startTime               time.Time
}

// Run serves until ctx ends, and then returns nil. If a disk error makes the
// store unreliable, it stops serving and returns that error.
func Run(ctx context.Context, config Config) error {
	if config.NFSListener == nil || config.ControlListener == nil {
		return errors.New("data server needs an NFS listener and a control listener")
	}
	defer config.NFSListener.Close()
	defer config.ControlListener.Close()
	config = config.applyDefaults()
	if err := runWithRestart(ctx, config); err != nil {
		return fmt.Errorf("data server %q: %w", config.Name, err)
	}
	return nil
}

// runWithStore sets storeID once the store is open. If it is already set, no other store is opened or created.
func runWithStore(ctx context.Context, config Config, storeID *object.StoreID) (err error) {
	if err := config.checkValues(); err != nil {
		return err
	}
	if *storeID == 0 {
		if err := os.MkdirAll(config.Directory, 0o700); err != nil {
			return err
		}
	}
	confirmer := &writeConfirmer{queryMDS: config.ConfirmWrites, recorder: newFlushRecorder()}
	storeConfig := objectstore.Config{
		Directory: config.Directory, CapacityBytes: config.CapacityBytes, Logger: config.Logger, FileSystem: config.FileSystem,
		ClockSkew: config.ClockSkew, SyncInterval: config.SyncInterval, ExpectedID: *storeID, FastDirectory: config.FastDirectory,
	}
	if config.ConfirmWrites != nil {
		storeConfig.ConfirmWrites, storeConfig.RecordWrites = confirmer.confirmWrites, confirmer.recordWrites
	}
	store, err := objectstore.Open(storeConfig)
	if err != nil {
		return err
	}
	confirmer.store.Store(store)
	*storeID = store.GetID()
	defer func() {
		if closeError := store.Close(); err == nil {
			err = closeError
		}
	}()
	boot := object.BootID(1 + rand.Uint64N(math.MaxUint64))
	state, err := loadState(store, boot)
	if err != nil {
		return err
	}
	eventWriter := eventlog.NewWriter(config.Directory)
	defer eventWriter.Close()

	s := &server{
		config: config, boot: boot, store: store, state: state, confirmer: confirmer, startTime: time.Now(),
		admission:    &admissionGate{boot: boot, state: state},
		witness:      witnessService{store.GetID(), witnessstore.New(config.getFileSystem(), config.Directory, config.Logger)},
		signer:       filehandle.NewSigner(config.Key),
		authority:    hostcert.NewAuthority(config.Key),
		writes:       newWriteFilter(),
		truncates:    fencing.NewTruncateTable(truncateSlotCount),
		listedWrites: newRecentMap[object.ID, []object.WriteRecord](listedWritesCapacity),
		throttle:     throttle.New(config.MinimumCopyBytesPerSecond),
		events:       newEventRecorder(eventWriter, boot, config.Logger),
	}
	s.witness.records.UseFastDirectory(store.GetFastDirectory())
	defer s.witness.records.Close()
	if err := s.witness.records.VisitRecords(func(stored witness.Record) { s.advanceHistory(stored.Committed) }); err != nil && !diskerror.IsFull(err) {
		return err
	}
	if err := s.loadPosition(); err != nil {
		return err
	}
	defer s.position.opened.Close()
	s.requestMemory = rpc.NewMemoryPool(maxRequestBytes)
	s.copySourceMemory = rpc.NewPayloadPool(maxCopySourceBytes)
	s.copies = mirrorcopy.New(mirrorcopy.Config{
		Store: store, Throttle: s.throttle, ControlAddress: config.AdvertisedControlAddress,
		ClientTLS: config.Key.ClientTLSConfig(), RecordEvent: s.events.recordEvent,
	})
	defer s.copies.Close()
	s.flushRecorder = confirmer.recorder
	defer config.Monitoring.Register(s)()
	config.Logger.Info("data server started", "name", config.Name, "store", store.GetID(), "boot", boot,
		"nfs_address", config.AdvertisedNFSAddress, "control_address", config.AdvertisedControlAddress)
	return s.serveUntilDone(ctx)
}

// serveUntilDone returns once no goroutine uses the store.
func (s *server) serveUntilDone(ctx context.Context) error {
	ctx, s.endRun = context.WithCancelCause(ctx)
	defer s.endRun(nil)
	group, ctx := errgroup.WithContext(ctx)
	tlsConfig := s.config.Key.ServerTLSConfig()
	serveNFS := func(ctx context.Context, transport net.Conn, permit *connlimit.Permit, serial uint64) {
		s.flushRecorder.addConnection(serial)
		s.serveNFSConnection(ctx, transport, permit, serial)
	}
	group.Go(func() error {
		return s.config.acceptConnections(ctx, s.config.NFSListener, connlimit.NewNFSConfig(s.config.MaxHostConnectionCount), serveNFS)
	})
	group.Go(func() error {
		return s.config.acceptControlConnections(ctx, func(ctx context.Context, transport net.Conn, permit *connlimit.Permit) error {
			return control.ServeConnection(ctx, transport, tlsConfig, controlService{s, s.lastProbeTime.Load()}, s.copySourceMemory, permit.MarkAuthenticated)
		})
	})
	announce := func(ctx context.Context) { s.config.runAnnouncements(ctx, s.getIdentity) }
	for _, loop := range []func(context.Context){s.throttle.Run, s.requestMemory.Run, s.copySourceMemory.Run, announce, s.runStateSaves, s.runScrub} {
		group.Go(func() error {
			loop(ctx)
			return nil
		})
	}
	group.Go(func() error {
		select {
		case <-s.store.Done():
			return fmt.Errorf("store stopped: %w", s.store.Err())
		case <-ctx.Done():
			if cause := context.Cause(ctx); errors.Is(cause, errRunEnded) || errors.Is(cause, witnessstore.ErrWriteFailed) {
				return cause
			}
			return nil
		}
	})
	return group.Wait()
}

// acceptControlConnections is acceptConnections for the control port. serve fails only for a failed handshake.
func (c Config) acceptControlConnections(ctx context.Context, serve func(context.Context, net.Conn, *connlimit.Permit) error) error {
	warningLimit := rate.Sometimes{Interval: repeatedWarningInterval}
	return c.acceptConnections(ctx, c.Key.GuardListener(c.ControlListener), connlimit.NewTLSConfig(), func(ctx context.Context, transport net.Conn, permit *connlimit.Permit, _ uint64) {
		if err := serve(ctx, transport, permit); err != nil && ctx.Err() == nil {
			warningLimit.Do(func() { c.Logger.Warn("control connection refused", "error", err) })
		}
	})
}

// acceptConnections calls serve for each connection, with a serial number in
// order of acceptance. It returns after every serve call has returned.
func (c Config) acceptConnections(
	ctx context.Context, listener net.Listener, limits connlimit.Config, serve func(context.Context, net.Conn, *connlimit.Permit, uint64),
) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	connectionContext, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(connectionContext, func() { listener.Close() })
	limiter, warningLimit := connlimit.New(limits), rate.Sometimes{Interval: repeatedWarningInterval}
	for serial := uint64(1); ; serial++ {
		transport, err := listener.Accept()
		switch {
		case err == nil:
			permit, err := limiter.Admit(transport)
			if err != nil {
				warningLimit.Do(func() { c.Logger.Warn("connection refused", "address", listener.Addr(), "reason", err) })
				continue
			}
			connections.Go(func() {
				defer permit.Release()
				serve(connectionContext, transport, permit, serial)
			})
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			c.Logger.Warn("accept failed", "address", listener.Addr(), "error", err)
			contexttime.Sleep(ctx, acceptRetryDelay)
		}
	}
}

func (s *server) getIdentity() control.Identity {
	// The position of the latest probe exposes an old MDS image even before it is durable.
	state := s.state.getCurrentState()
	return control.Identity{
		Name: s.config.Name, FailureDomain: s.config.FailureDomain,
		NFSAddress: s.config.AdvertisedNFSAddress, ControlAddress: s.config.AdvertisedControlAddress,
		ClusterID: state.clusterID, History: state.history, IsProbed: s.isProbed(), Runs: state.runs,
		Store: s.store.GetID(), Boot: s.boot, BootSequence: s.state.getDurableState().bootSequence, Sequence: s.store.GetSequence(),
	}
}
