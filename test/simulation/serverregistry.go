package simulation

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	fenceTimeout = 1100 * time.Millisecond
	copyTimeout  = 2 * time.Second
)

// serverView is what one term knows about a store beyond its record.
type serverView struct {
	state          recovery.ServerState
	isFull, isSlow bool
	clockSample    *recovery.ClockSample
	leaseEpoch     object.Epoch
	renewalTime    time.Duration
}

// Now implements recovery.Environment.
func (m *metadataServer) Now() time.Time { return m.getTime() }

// AllocateEpoch implements recovery.Environment.
func (m *metadataServer) AllocateEpoch() object.Epoch { return object.Epoch(m.allocateID()) }

// GetRegistryVersion implements recovery.Environment.
func (m *metadataServer) GetRegistryVersion() uint64 { return m.registryVersion }

// GetServer implements recovery.Environment.
func (m *metadataServer) GetServer(id object.StoreID) recovery.Server {
	view, record := m.servers[id-1], &m.state.servers[id-1]
	return recovery.Server{
		State: view.state, Boot: record.boot, PreviousBoot: record.previousBoot, RollbackEpoch: record.rollbackEpoch,
		IsFull: view.isFull, IsSlow: view.isSlow, IsDraining: record.isDraining, FailureDomain: m.getStore(id).failureDomain,
	}
}

// GetClockSample implements recovery.Environment.
func (m *metadataServer) GetClockSample(id object.StoreID) *recovery.ClockSample {
	return m.servers[id-1].clockSample
}

// ChooseServer implements recovery.Environment.
func (m *metadataServer) ChooseServer(placement recovery.Placement) (object.StoreID, bool) {
	first := m.random.IntN(len(m.stores))
	for _, acceptsSlow := range []bool{false, true} {
		for offset := range m.stores {
			id := m.stores[(first+offset)%len(m.stores)].id
			server := m.GetServer(id)
			isPeerDomain := slices.ContainsFunc(placement.Peers, func(peer object.StoreID) bool { return server.SharesDomain(m.GetServer(peer)) })
			if server.State == recovery.ServerUp && !server.IsFull && !server.IsDraining && !isPeerDomain &&
				(acceptsSlow || !server.IsSlow) && !slices.Contains(placement.Excluded, id) {
				return id, true
			}
		}
	}
	return 0, false
}

// ListStores implements recovery.Environment.
func (m *metadataServer) ListStores() (ids []object.StoreID) {
	for _, s := range m.stores {
		ids = append(ids, s.id)
	}
	return ids
}

// RequestSpace implements recovery.Environment. No deletion frees space.
func (m *metadataServer) RequestSpace(recovery.Shortage) bool {
	m.checkShortage()
	return false
}

// updateServer applies change, and notifies the file if the server's state differs afterwards.
func (m *metadataServer) updateServer(id object.StoreID, change func(*serverView, *serverRecord)) {
	before := m.GetServer(id)
	view := &m.servers[id-1]
	change(view, &m.state.servers[id-1])
	if view.state >= recovery.ServerDown && before.State < recovery.ServerDown {
		m.state.servers[id-1].outageEpoch = m.AllocateEpoch()
	}
	if view.state == recovery.ServerUp {
		view.clockSample = &recovery.ClockSample{ServerTime: m.getStore(id).readClock(), SendTime: m.Now(), ReceiveTime: m.Now()}
	}
	m.log.submit(m.state, nil)
	if after := m.GetServer(id); after != before {
		m.trace("mds: store %d is %+v", id, after)
		m.registryVersion++
		m.wakeWaiters()
		m.scheduleScan()
	}
}

// probeStore moves the view of s one step towards its real state.
func (m *metadataServer) probeStore(s *store) {
	isReachable := s.isRunning && !s.isPartitionedFromMDS && m.now >= s.pausedUntil
	m.updateServer(s.id, func(view *serverView, record *serverRecord) {
		switch {
		case s.isDestroyed && view.state == recovery.ServerDown:
			view.state = recovery.ServerDead
		case !isReachable && view.state >= recovery.ServerDown:
		case !isReachable, record.boot != s.boot && view.state == recovery.ServerUp:
			view.state = recovery.ServerDown
			s.scheduleProbe()
		case record.boot != s.boot:
			if s.bootSequence < record.sequence {
				m.count("detected rollbacks")
				record.rollbackEpoch = m.AllocateEpoch()
			}
			record.sequence = s.bootSequence
			copy(record.earlierRuns[1:], record.earlierRuns[:])
			record.earlierRuns[0] = earlierRun{record.previousBoot, record.bootSequence}
			for index := range record.earlierRuns {
				record.earlierRuns[index].sequence = min(record.earlierRuns[index].sequence, s.bootSequence)
			}
			record.previousBoot = record.boot
			if m.isRunUnrecorded(record.boot) {
				record.unconfirmedBoot = record.boot
			}
			record.bootSequence = s.bootSequence
			record.boot = s.boot
			s.scheduleProbe()
		default:
			s.admittedTerm = m.term
			if view.state != recovery.ServerUp {
				view.leaseEpoch = m.getReadEpoch()
			}
			view.state, view.isFull, view.isSlow = recovery.ServerUp, s.isFull, s.isSlow
			s.renewLease()
			record.sequence = max(record.sequence, s.getDurableDisk().sequence)
			m.reportDamagedObjects(s)
		}
	})
}

// receipt is the durable sequence number with which a mirror acknowledged a write.
type receipt struct {
	recovery.Location
	sequence uint64
}

func (m *metadataServer) recordReceipt(received receipt) (isConfirmed bool) {
	record := &m.state.servers[received.Store-1]
	if received.Boot != record.boot {
		return received.Boot == record.previousBoot && received.sequence <= record.bootSequence ||
			slices.ContainsFunc(record.earlierRuns[:], func(run earlierRun) bool { return run.boot == received.Boot && received.sequence <= run.sequence })
	}
	record.sequence = max(record.sequence, received.sequence)
	return true
}

// reportDamagedObjects repeats for as long as a listed object has known damage, as probes do.
func (m *metadataServer) reportDamagedObjects(s *store) {
	for _, mirror := range m.state.record.Mirrors {
		if mirror.Store == s.id && s.current.getObject(mirror.Serial).damaged != 0 {
			m.schedule(0, func() { m.updateFile(func(file *recovery.File) { file.ReportDamage(s.id) }) })
			if !s.isDamageProbeDue {
				s.isDamageProbeDue = true
				m.world.schedule(time.Second, func() {
					s.isDamageProbeDue = false
					s.scheduleProbe()
				})
			}
		}
	}
}

// callStore sends a control call to one run of a store. serve runs on the store
// and may outlive both the timeout and the term. onResult runs once, in this term.
func callStore[Reply any](m *metadataServer, id object.StoreID, boot object.BootID, timeout time.Duration, send func(func()),
	serve func(respond func(reply Reply, sequence uint64, err error)), onResult func(Reply, error),
) {
	s, header, isAnswered := m.getStore(id), control.Header{Term: m.term, Boot: boot}, false
	var noReply Reply
	receive := func(reply Reply, sequence uint64, err error) {
		if isAnswered {
			return
		}
		isAnswered = true
		if record := &m.state.servers[id-1]; err == nil && record.boot != boot {
			err = errWrongBoot
		} else if err == nil {
			record.sequence = max(record.sequence, sequence)
		}
		onResult(reply, err)
	}
	respond := func(reply Reply, sequence uint64, err error) {
		if !s.isPartitionedFromMDS {
			m.schedule(m.drawLatency(), func() { receive(reply, sequence, err) })
		}
	}
	if server := m.GetServer(id); server.State != recovery.ServerUp || server.Boot != boot {
		m.schedule(0, func() { receive(noReply, 0, errWrongBoot) })
		return
	}
	m.schedule(timeout, func() { receive(noReply, 0, errTimeout) })
	if s.isPartitionedFromMDS {
		return
	}
	send(func() {
		s.runWhenAwake(func() {
			if err := s.checkHeader(header); err != nil {
				respond(noReply, 0, err)
			} else {
				serve(respond)
			}
		})
	})
}

func (m *metadataServer) sendFence(fence recovery.Fence, onResult func(recovery.FenceResult)) {
	s := m.getStore(fence.Store)
	callStore(m, fence.Store, fence.Boot, fenceTimeout, m.sendRepeatable,
		func(respond func(recovery.FenceResult, uint64, error)) {
			var result recovery.FenceResult
			if fence.ListsWrites {
				result.Writes = s.current.getObject(fence.Object.Serial).listWrites()
			}
			result.Status = s.applyFence(fence.Fence)
			respond(result, s.current.sequence, nil)
		},
		func(result recovery.FenceResult, err error) {
			result.Err = err
			onResult(result)
		})
}

func (m *metadataServer) sendCopy(planned recovery.Copy, onResult func(object.CopyResult, error)) {
	term := m.term
	callStore(m, planned.Target.Store, planned.Target.Boot, copyTimeout,
		func(deliver func()) { m.world.schedule(m.drawLatency(), deliver) },
		func(respond func(object.CopyResult, uint64, error)) {
			m.startTransfer(planned, term, func(reply object.CopyResult, err error) { respond(reply, reply.Sequence, err) })
		}, onResult)
}

// GetSavedSequence implements recovery.Environment.
func (m *metadataServer) GetSavedSequence(id object.StoreID) uint64 {
	if record := &m.state.servers[id-1]; !m.isRunUnrecorded(record.boot) {
		return record.sequence
	}
	return 0
}

// IsRunConfirmed implements recovery.Environment.
func (m *metadataServer) IsRunConfirmed(id object.StoreID, boot object.BootID) bool {
	record := &m.state.servers[id-1]
	return record.unconfirmedBoot < boot && boot < record.boot
}
