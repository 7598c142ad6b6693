// Package nfs4client keeps an NFSv4.2 session to a metadata server alive through
// reconnections, failovers and restarts. It knows nothing of files: a
// StateHolder reclaims them.
package nfs4client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// maxRenewalInterval also bounds how long an idle client takes to notice a silent server.
const maxRenewalInterval = 5 * time.Second

// ErrClosed is the result of requests that Close interrupted, and of later ones.
var ErrClosed = errors.New("session is closed")

// Config configures a Session. Only HasUniqueOwnerID, GetTLSConfig, InvalidateCache, HandlePushes, ExtendBatch, NotifyLock and HasUnsavedWrites are optional.
type Config struct {
	// Addresses are the members of one metadata server, as host:port.
	Addresses   []string
	OwnerID     string
	Credential  *rpc.Credential
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	State       StateHolder
	Logger      *slog.Logger
	// HasUniqueOwnerID means that no later client can have OwnerID.
	HasUniqueOwnerID bool
	// GetTLSConfig makes every connection use TLS.
	GetTLSConfig func() *tls.Config
	// InvalidateCache applies invalidations, and returns the position to acknowledge.
	InvalidateCache func(coherence.Invalidations) coherence.Position
	// HandlePushes applies new versions of open files. It may block.
	HandlePushes func([]coherence.FileVersion) coherence.PendingSet
	// ExtendBatch may append batchExtensionOperations operations after those of submitted tasks, and
	// those that the tasks have left of MaxTaskOperations. Its result, if not nil, receives the reply before the tasks.
	ExtendBatch func(*Compound, []Task) (apply func(*Compound))
	// NotifyLock reports that a lock of owner on file, which was denied, may now be granted.
	NotifyLock func(file nfs4.FileHandle, owner string)
	// HasUnsavedWrites reports whether a missed recall could discard writes. It must not block.
	HasUnsavedWrites func() bool
}

// StateHolder owns the opens, locks and layouts of a session.
type StateHolder interface {
	// RecallLayout answers CB_LAYOUTRECALL for one file.
	RecallLayout(handle nfs4.FileHandle, stateID nfs4.StateID) nfs4.Status
	// BeginRecovery and EndRecovery enclose the replacement of a lost session.
	BeginRecovery()
	EndRecovery()
	// Reclaim runs before RECLAIM_COMPLETE and Reopen after it. Both run again if
	// the server restarts meanwhile. No other request is in progress.
	Reclaim(context.Context, *Recovery) error
	Reopen(context.Context, *Recovery) error
}

// Session sends requests to a metadata server. It is safe for concurrent use.
type Session struct {
	config                       Config
	lifetime                     context.Context
	cancel                       context.CancelFunc
	connector                    connector
	batcher, unprivilegedBatcher batcher
	// deferralCount counts the callers between DeferTasks and SendDeferredTasks.
	deferralCount atomic.Int32
	// refusalLatencyByUser has a time.Duration for each user ID, because the server queues each user separately.
	refusalLatencyByUser sync.Map
	// identity belongs to the goroutine that runs maintain.
	identity identity
	// needsBinding requests BIND_CONN_TO_SESSION, for the backchannel.
	needsBinding chan struct{}
	// abortStart ends the wait in Start. It has no effect afterwards.
	abortStart context.CancelFunc

	startedAt time.Time
	// renewedAt is the time since startedAt at which the last answered request was sent.
	renewedAt atomic.Int64
	// renewedWallTime is the same moment in Unix nanoseconds. The monotonic clock stops while the host is suspended.
	renewedWallTime atomic.Int64
	leasePeriod     atomic.Int64

	// hasSuccessor means that the session has left config.OwnerID to another client.
	hasSuccessor atomic.Bool
	// cancelShutdown is nil before BeginShutdown.
	cancelShutdown atomic.Pointer[context.CancelCauseFunc]
	// endMutex guards hasEnded.
	endMutex sync.Mutex
	hasEnded bool

	// current is nil during recovery.
	current atomic.Pointer[slotTable]
	mutex   sync.Mutex
	// established is closed and replaced whenever current is set.
	established chan struct{}
	lastErr     error
}

// NewSession returns a session that connects once Start is called.
func NewSession(config Config) *Session {
	s := &Session{config: config, needsBinding: make(chan struct{}, 1), established: make(chan struct{}), startedAt: time.Now()}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	s.connector = connector{session: s, connected: make(chan struct{})}
	s.batcher.session = s
	s.unprivilegedBatcher = batcher{session: s, credential: &rpc.Credential{Flavor: rpc.AuthSys, UID: nobodyID, GID: nobodyID}}
	s.identity.initialize()
	return s
}

// Start establishes the session and returns the root filehandle. It retries all failures
// but a refusal. The caller must call Close, also after an error.
func (s *Session) Start(ctx context.Context) (nfs4.FileHandle, error) {
	ctx, s.abortStart = context.WithCancel(ctx)
	defer s.abortStart()
	go s.connector.maintain(s.lifetime)
	go s.connector.sendHeartbeats(s.lifetime)
	go s.maintain(s.lifetime)
	table, err := s.awaitTable(ctx)
	if err == nil {
		return table.root, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRefusal(s.lastErr) {
		return nil, s.lastErr
	} else if s.lastErr != nil {
		err = fmt.Errorf("%w; last failure: %w", err, s.lastErr)
	}
	return nil, err
}

// Close drops the connection without telling the server.
func (s *Session) Close() {
	s.cancel()
	if current := s.connector.current.Load(); current != nil {
		current.Close()
	}
}

// AwaitLease returns at once while the lease is certainly valid. Otherwise it
// renews the lease, which recovers from its expiry if necessary.
func (s *Session) AwaitLease(ctx context.Context) error {
	if s.GetTimeSinceRenewal() < time.Duration(s.leasePeriod.Load()) {
		return nil
	}
	return s.Call(ctx, Request{Build: func(*Compound) {}})
}

// GetTimeSinceRenewal returns the age of the latest request that the server has answered.
func (s *Session) GetTimeSinceRenewal() time.Duration {
	now := time.Now()
	return max(now.Sub(s.startedAt)-time.Duration(s.renewedAt.Load()), time.Duration(now.UnixNano()-s.renewedWallTime.Load()))
}

// isRefusal reports whether only the operator can end the failure err.
func isRefusal(err error) bool {
	return isAccessRefusal(err) || errors.Is(err, errOlderServer) || errors.Is(err, errNoRoot)
}

func isAccessRefusal(err error) bool {
	return errors.Is(err, rpc.ErrAuthTooWeak) || errors.Is(err, rpc.ErrTLSRefused)
}

func (s *Session) recordFailure(err error) {
	s.config.Logger.Debug("metadata server is not available", "error", err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRefusal(s.lastErr) {
		return
	}
	if s.lastErr = err; isRefusal(err) {
		s.abortStart()
		if s.current.Load() != nil && isAccessRefusal(err) {
			s.config.Logger.Warn("an export rule refuses this client, or its certificate is not valid; requests wait until a member admits it", "error", err)
		}
	}
}

func (s *Session) requestBinding() {
	select {
	case s.needsBinding <- struct{}{}:
	default:
	}
}

// findTable returns nil if awaitTable would wait.
func (s *Session) findTable() *slotTable {
	if table := s.current.Load(); table != nil && !table.isLost() {
		return table
	}
	return nil
}

// awaitTable returns the slot table of an established session.
func (s *Session) awaitTable(ctx context.Context) (*slotTable, error) {
	if table := s.findTable(); table != nil {
		return table, nil
	}
	for {
		s.mutex.Lock()
		table, established := s.current.Load(), s.established
		s.mutex.Unlock()
		if table != nil && !table.isLost() {
			return table, nil
		}
		if err := s.waitFor(ctx, established); err != nil {
			return nil, err
		}
	}
}

func (s *Session) waitFor(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.lifetime.Done():
		return ErrClosed
	}
}

// maintain establishes a session, and another whenever the server has lost it.
func (s *Session) maintain(ctx context.Context) {
	for lost := (*slotTable)(nil); ; {
		table := s.establish(ctx, lost)
		if table == nil {
			return
		}
		if lost != nil {
			s.config.State.EndRecovery()
		}
		s.mutex.Lock()
		s.current.Store(table)
		close(s.established)
		s.established = make(chan struct{})
		s.mutex.Unlock()

		s.keepAlive(ctx, table)
		s.current.Store(nil)
		if ctx.Err() != nil || s.isEnded() {
			return
		}
		s.config.Logger.Info("recovering the session")
		s.config.State.BeginRecovery()
		lost = table
	}
}

// keepAlive renews the lease and binds new connections until the session is lost.
func (s *Session) keepAlive(ctx context.Context, table *slotTable) {
	interval := min(time.Duration(s.leasePeriod.Load())/3, maxRenewalInterval)
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for {
		var err error
		select {
		case <-table.lost.Done():
			return
		case <-s.needsBinding:
			if s.connector.current.Load().lostTable == table {
				table.markLost()
				return
			}
			err = s.callAlone(ctx, &nfs4.BindConnToSessionArgs{SessionID: table.sessionID, Direction: nfs4.ChannelBoth}, &nfs4.BindConnToSessionResult{})
			if isSessionLost(nfs4.ToStatus(err)) {
				table.markLost()
			}
		case <-timer.C:
			if s.GetTimeSinceRenewal() >= interval/2 {
				_, err = s.sendOn(ctx, table, &Request{Build: func(*Compound) {}, isUrgent: true})
			}
			timer.Reset(interval)
		}
		if err != nil {
			s.recordFailure(err)
		}
	}
}

// WaitBeforeRetry sleeps after the given number of earlier attempts: about 1 ms
// at first, doubling to at most 200 ms.
func WaitBeforeRetry(ctx context.Context, attempt int) error {
	return sleepWithJitter(ctx, min(time.Millisecond<<min(attempt, 8), 200*time.Millisecond))
}

func sleepWithJitter(ctx context.Context, limit time.Duration) error {
	timer := time.NewTimer(limit/2 + rand.N(limit/2))
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
