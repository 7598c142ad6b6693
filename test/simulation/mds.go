package simulation

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	fileID      object.FileID = 2
	gracePeriod               = 7 * time.Second
	leasePeriod               = 7 * time.Second
)

// metadataServer is one term. It calls recovery.File as packages filestate (this
// file), serverregistry, repair and layout (the files of those names) do.
type metadataServer struct {
	*world
	state metadata
	grace *clientstate.Grace
	// file is nil while the file is not in memory.
	file          *recovery.File
	layouts       [clientCount]*layout
	waiters       []*waiter
	driver        *driver
	isCopyRunning bool
	// closedEpoch is the latest grant whose holder closed the file before its intent ended.
	closedEpoch object.Epoch

	servers         [maxStoreCount]serverView
	registryVersion uint64
	startTime       time.Duration
}

func (w *world) startMetadataServer() {
	if w.mds != nil {
		return
	}
	w.term++
	m := &metadataServer{world: w, state: w.log.durable, registryVersion: 1, startTime: w.now}
	w.mds = m
	w.trace("mds: starts term %d with %v", w.term, describeRecord(m.state.record))
	recorded := slices.DeleteFunc(slices.Clone(m.state.clientKeys[:]), func(key clientstate.Key) bool { return key == 0 })
	m.grace = clientstate.NewGrace(m.Now(), gracePeriod, recorded)
	m.schedule(gracePeriod, func() {
		for _, key := range m.grace.ListExpiredClients(m.Now()) {
			m.count("expired grace periods")
			m.releaseClient(key)
		}
	})
	if holder := m.state.record.Intent.Client; holder != 0 && !m.grace.HasClient(holder) {
		m.updateFile(func(file *recovery.File) { file.LoseClient(holder) })
	}
	for _, s := range w.stores {
		s.scheduleProbe()
	}
	m.scheduleScan()
}

func (w *world) crashMetadataServer() {
	if w.mds == nil {
		return
	}
	w.trace("mds: crashes")
	w.log.crash()
	w.mds = nil
	for _, c := range w.clients {
		c.abortCall()
	}
	w.schedule(w.drawDuration(time.Second), w.startMetadataServer)
}

// schedule runs work after delay, unless the term has ended by then.
func (m *metadataServer) schedule(delay time.Duration, work func()) {
	m.world.schedule(delay, func() {
		if m.mds == m {
			work()
		}
	})
}

func (m *metadataServer) waitDurable(onDurable func()) { m.log.submit(m.state, onDurable) }

func (m *metadataServer) loadFile() *recovery.File {
	if m.file == nil {
		m.file = recovery.NewFile(fileID, reloadRecord(m.state.record), m, &recovery.DefaultTiming)
	}
	return m.file
}

// updateFile runs update, then whatever it made due.
func (m *metadataServer) updateFile(update func(*recovery.File)) {
	update(m.loadFile())
	m.wakeWaiters()
	m.scheduleDriver()
	m.unlockFile()
}

// unlockFile stores the effects, and evicts a file that nothing holds in memory.
func (m *metadataServer) unlockFile() {
	m.flushEffects()
	if m.driver == nil && len(m.waiters) == 0 && m.layouts == [clientCount]*layout{} && !m.file.HasIntent() {
		m.file = nil
	}
}

func (m *metadataServer) flushEffects() {
	effects := m.file.TakeEffects()
	if effects.IsRecordChanged {
		previous := m.state.record
		m.state.record = cloneRecord(m.file.Record)
		m.trace("mds: record %v", describeRecord(m.state.record))
		m.checkRecordChange(previous, m.state.record, effects)
		m.recordTailRemovals()
		if effects.RevokedWriter != 0 {
			m.state.revokedEpoch = previous.GrantEpoch
		}
		m.wakeWaiters()
	}
	if effects.MinimumSize > 0 || effects.IsContentChanged {
		if effects.MinimumSize > m.state.size {
			m.count("recovered sizes")
			m.state.size = effects.MinimumSize
		}
		m.state.change++
	}
	m.log.submit(m.state, nil)
	for _, mirror := range effects.Dropped {
		m.waitDurable(func() { m.deleteObject(mirror) })
	}
	m.recallLayouts(effects)
}

// recordTailRemovals notes the truncate lengths that cut only beyond the size or beyond the source.
func (m *metadataServer) recordTailRemovals() {
	for length := range uint64(blockCount) {
		// A finished removal must not excuse a later cut at the same length.
		if !slices.ContainsFunc(m.file.Mirrors, func(mirror recovery.Mirror) bool { return mirror.TruncateLength == length }) {
			m.state.isAppendStart[length] = false
		}
	}
	for _, mirror := range m.file.Mirrors {
		length := mirror.TruncateLength
		endsBefore := func(other recovery.Mirror) bool {
			return other.Serial == m.file.Source && m.getDurableObject(&other).Length <= length
		}
		if length < blockCount && (m.state.size <= length || slices.ContainsFunc(m.file.Mirrors, endsBefore)) {
			m.state.isAppendStart[length] = true
		}
	}
}

// deleteObject makes one attempt. An object that survives it is an orphan that no file lists.
func (m *metadataServer) deleteObject(mirror recovery.Mirror) {
	m.sendFence(recovery.Fence{
		Fence: object.Fence{Object: object.ID{File: fileID, Serial: mirror.Serial}, Epoch: m.AllocateEpoch(), Purpose: object.FenceToDelete},
		Store: mirror.Store, Boot: m.GetServer(mirror.Store).Boot,
	}, func(recovery.FenceResult) {})
}
