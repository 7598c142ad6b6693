package serverregistry

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Policy is the operator's decision about a server.
type Policy uint32

const (
	// PolicyActive servers receive new mirrors.
	PolicyActive Policy = iota
	// PolicyDraining servers have their mirrors moved off.
	PolicyDraining
	// PolicyDead servers are drained too, and are not waited for when unreachable.
	PolicyDead
	// PolicyMaintenance servers keep their mirrors however long they are unreachable,
	// and receive new ones only if no other server can.
	PolicyMaintenance
)

// serverRecord is the durable state of one store.
type serverRecord struct {
	Store                                           object.StoreID
	Name, FailureDomain, NFSAddress, ControlAddress string
	Boot                                            object.BootID
	// Sequence is the highest durable sequence number seen from the store. It is
	// submitted before any file record that depends on the writes that it covers.
	Sequence                            uint64
	RollbackEpoch, ScannedRollbackEpoch object.Epoch
	Policy                              Policy
	// IsReplaced means that another store was admitted under the same name
	// since, or that the operator removed this one. Its next admission clears it.
	IsReplaced bool
	// PreviousBoot is the run that was admitted before Boot. Its writes up to BootSequence have survived.
	PreviousBoot object.BootID
	BootSequence uint64
	// UnconfirmedBoot is the latest finished run of whose writes for Linux hosts the store may have lost some, or zero.
	UnconfirmedBoot object.BootID
	// HasUnrecordedFlushes means that Boot would become that run. The next probe clears it. See flushrecord.go.
	HasUnrecordedFlushes bool
	// OutageEpoch is when the server last became unreachable. Only a writer from before it can have missed a fence there.
	OutageEpoch object.Epoch
	// NeedsDomainScan means that a file without evidence may have another mirror in FailureDomain.
	NeedsDomainScan bool
	// OfflineDuration is about how long all leaders together have found the server unreachable, up to just above Config.DeadTimeout.
	OfflineDuration time.Duration
	// History is the latest log position that the store is known to have persisted. See rollback.go.
	History     control.HistoryPosition
	Role        confirmationRole
	EarlierRuns earlierRuns
	// PolicyChangeCount counts the calls of SetPolicy.
	PolicyChangeCount uint64
}

// previousBootVersion is the first format version whose server records have a PreviousBoot.
const previousBootVersion = 4

// witnessesVersion is the first format version whose server records have sequenceWitnesses.
const witnessesVersion = 5

// domainScanVersion is the first one with NeedsDomainScan and the fields after it. Earlier programs could misplace mirrors.
const domainScanVersion = 6

// unconfirmedBootVersion is the first one with UnconfirmedBoot.
const unconfirmedBootVersion = 8

// flushRecordVersion is the first one with HasUnrecordedFlushes.
const flushRecordVersion = 9

// CodeXDR implements xdr.Value.
func (r *serverRecord) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &r.Store)
	for _, text := range []*string{&r.Name, &r.FailureDomain, &r.NFSAddress, &r.ControlAddress} {
		xdr.String(c, text, control.MaxTextLength)
	}
	xdr.Uint64(c, &r.Boot)
	xdr.Uint64(c, &r.Sequence)
	xdr.Uint64(c, &r.RollbackEpoch)
	xdr.Uint64(c, &r.ScannedRollbackEpoch)
	xdr.Uint32(c, &r.Policy)
	xdr.Bool(c, &r.IsReplaced)
	if c.FormatVersion == 0 || c.FormatVersion >= previousBootVersion {
		xdr.Uint64(c, &r.PreviousBoot)
		xdr.Uint64(c, &r.BootSequence)
	}
	earlierWitnesses := r.codeFlushRecord(c)
	if c.FormatVersion == 0 || c.FormatVersion >= domainScanVersion {
		xdr.Bool(c, &r.NeedsDomainScan)
		xdr.Int64(c, &r.OfflineDuration)
		r.History.CodeXDR(c)
		xdr.Uint32(c, &r.Role)
		r.EarlierRuns.CodeXDR(c)
	} else {
		r.NeedsDomainScan, r.Role = true, roleUnknown
	}
	if c.FormatVersion != 0 && c.FormatVersion < flushRecordVersion {
		r.upgradeFlushRecord(earlierWitnesses, c.FormatVersion)
	}
	if c.HasMoreFields() {
		xdr.Uint64(c, &r.PolicyChangeCount)
	}
}

func loadServerRecords(leader *metastore.Leader) ([]serverRecord, error) {
	var loaded []serverRecord
	err := records.ScanValues(leader, records.MakeKey(records.PrefixServer), func(_ []byte, record *serverRecord) {
		loaded = append(loaded, *record)
	})
	for index := 0; index < len(loaded) && err == nil; index++ {
		err = loaded[index].resolveRole(leader)
	}
	return loaded, err
}

// View is an immutable snapshot of one server.
type View struct {
	recovery.Server
	Store                            object.StoreID
	Name, NFSAddress, ControlAddress string
	Policy                           Policy
	PolicyChangeCount                uint64
	IsReplaced, NeedsDomainScan      bool
	// NeedsRollbackScan means that some files may not know of Server.RollbackEpoch,
	// or that the objects which the old disk brought back are not yet collected.
	NeedsRollbackScan bool
	// EvacuationCount grows each time that the server starts to drain or becomes dead.
	// A scan of its files is complete only for the value at which it began.
	EvacuationCount uint64
	// Version is that of the program at its latest admission in this term, or empty.
	Version string
	// AreFlushesRecorded means that the record covers every Linux flush of the latest run.
	AreFlushesRecorded bool
	// DownTime is when the server became unreachable, or zero. After a change of leader it can be later.
	DownTime time.Time
	// RefusesConnections means that the latest failed contact found no process at the server's address.
	RefusesConnections bool
	// Health is the latest probe reply.
	Health control.ProbeReply
	// Disk is zero until the server has described it in this term.
	Disk control.Disk
	// HasSlowDisk and LinkFault are the causes of Server.IsSlow.
	HasSlowDisk bool
	LinkFault   admin.LinkFault

	failureTime                     time.Time
	isDedicatedWitness, mustConfirm bool
	confirmedRuns                   []object.BootID
	// areAllRunsConfirmed includes those that are too old for confirmedRuns.
	areAllRunsConfirmed bool
	// connection is nil unless the server is up.
	connection *connection
}

// IsEvacuated reports whether the server's mirrors are being replaced.
func (v *View) IsEvacuated() bool { return v.State == recovery.ServerDead || v.IsDraining }

// connection carries the calls to one admitted run of a server.
type connection struct {
	*control.Client
	header control.Header
}

// server is one store. Its monitor goroutine owns the admission.
type server struct {
	registry    *Registry
	view        atomic.Pointer[View]
	contact     atomic.Pointer[contact]
	clockSample atomic.Pointer[recovery.ClockSample]
	// leaseEnd is nil until the server has been up; see lease.go.
	leaseEnd atomic.Pointer[time.Time]
	// recentPlacementCount decays; it stands for the load of new files.
	recentPlacementCount atomic.Int64
	// overdueTime is the latest time at which a call of the monitor was late, or nil.
	overdueTime atomic.Pointer[time.Time]
	// probeClient is the connection of the latest probe, or nil.
	probeClient atomic.Pointer[control.Client]
	// isReportPending is set while a call of startPositionReport awaits its reply.
	isReportPending atomic.Bool
	announcements   chan struct{}
	fences          chan *pendingFence
	deletions       deletionQueue
	released        releasedSpace

	mutex      sync.Mutex
	record     serverRecord
	connection *connection
	health     control.ProbeReply
	disk       control.Disk
	isSlow     bool
	linkFault  admin.LinkFault
	version    string
	// receiptSequence stores the increases of record.Sequence by RecordReceipt. It is nil until it is loaded.
	receiptSequence *metastore.Counter
	// downTime is when the server became unreachable; zero while it is up or not yet tried.
	downTime time.Time
	// refusesConnections is View.RefusesConnections.
	refusesConnections bool
	// failureTime is that of the latest failed contact in this term, or zero.
	failureTime time.Time
}

func newServer(registry *Registry, record serverRecord) *server {
	s := &server{
		registry: registry, record: record,
		announcements: make(chan struct{}, 1),
		fences:        make(chan *pendingFence, control.MaxFenceCount),
		deletions:     deletionQueue{wake: make(chan struct{}, 1), isIncomplete: true},
	}
	s.view.Store(&View{})
	s.publish()
	return s
}

// update runs change under the server's lock and publishes the result.
func (s *server) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	before := s.record
	change()
	if s.record != before && s.record.Boot != 0 {
		s.submitRecord()
	}
	s.publish()
}

// submitRecord needs s.mutex.
func (s *server) submitRecord() {
	var batch metastore.Batch
	records.SetValue(&batch, records.MakeKey(records.PrefixServer, uint64(s.record.Store)), &s.record)
	s.registry.config.Leader.Submit(&batch)
}

func (s *server) updateRecord(change func(*serverRecord)) { s.update(func() { change(&s.record) }) }

func (s *server) getRecord() (serverRecord, *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.record, s.connection
}

func (s *server) publish() {
	record := &s.record
	view := &View{
		Server: recovery.Server{
			State: s.getState(), FailureDomain: record.FailureDomain,
			Boot: record.Boot, PreviousBoot: record.PreviousBoot, RollbackEpoch: record.RollbackEpoch,
			IsFull: s.health.IsFull, IsSlow: s.isSlow || s.linkFault != "", IsDraining: record.Policy != PolicyActive && record.Policy != PolicyMaintenance,
		},
		Store: record.Store, Name: record.Name,
		NFSAddress: record.NFSAddress, ControlAddress: record.ControlAddress,
		Policy: record.Policy, PolicyChangeCount: record.PolicyChangeCount, IsReplaced: record.IsReplaced, NeedsDomainScan: record.NeedsDomainScan,
		NeedsRollbackScan: record.ScannedRollbackEpoch < record.RollbackEpoch,
		Health:            s.health, connection: s.connection, Version: s.version, Disk: s.disk, mustConfirm: record.mustConfirm(),
	}
	view.IsAbandoned = view.State == recovery.ServerDead && (record.IsReplaced || record.Policy == PolicyDead)
	view.DownTime, view.failureTime, view.RefusesConnections = s.downTime, s.failureTime, s.refusesConnections
	view.HasSlowDisk, view.LinkFault = s.isSlow, s.linkFault
	view.confirmedRuns = record.listConfirmedRuns()
	view.areAllRunsConfirmed = record.UnconfirmedBoot == 0
	view.AreFlushesRecorded = record.Boot != 0 && !record.HasUnrecordedFlushes
	previous := s.view.Load()
	view.EvacuationCount = previous.EvacuationCount
	if view.IsDraining && !previous.IsDraining || view.State == recovery.ServerDead && previous.State != recovery.ServerDead {
		view.EvacuationCount++
	}
	if s.view.Swap(view).Server != view.Server {
		s.registry.notifyChange()
	}
}

func (s *server) getState() recovery.ServerState {
	switch {
	case s.connection != nil:
		return recovery.ServerUp
	case s.downTime.IsZero():
		return recovery.ServerConnecting
	case s.record.Policy == PolicyMaintenance && !s.record.IsReplaced:
		return recovery.ServerDown
	case s.record.IsReplaced || s.record.Policy == PolicyDead || time.Since(s.downTime) > s.registry.config.DeadTimeout:
		return recovery.ServerDead
	}
	return recovery.ServerDown
}

// recordSequence notes a sequence number of the run boot. It returns false if
// another run has been admitted since, whose rollback check did not see it.
func (s *server) recordSequence(boot object.BootID, sequence uint64) (isCurrent bool) {
	s.updateRecord(func(record *serverRecord) {
		if isCurrent = record.Boot == boot; isCurrent {
			record.Sequence = max(record.Sequence, sequence)
		}
	})
	return isCurrent
}

func (s *server) noteAnnouncement(controlAddress string) {
	s.update(func() {
		if s.connection == nil {
			s.record.ControlAddress = controlAddress
		}
	})
	signal(s.announcements)
}

// signal wakes the reader of a channel with a buffer of one.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
