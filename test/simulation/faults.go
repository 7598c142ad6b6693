package simulation

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

// dataLoss is the loss that has not been repaired yet. The design survives the
// loss of one store's data at a time, together with any number of outages.
type dataLoss struct {
	// store is nil while there is no such loss.
	store *store
	// isRollback excludes a dead verdict on another store, which declares that store's data lost too.
	isRollback bool
}

// faults lists the kinds of fault. Each schedule draws from its own random subset.
var faults = []func(*world){
	(*world).crashMetadataServer, (*world).crashMetadataServer,
	(*world).restartStore, (*world).restartStore, (*world).restartAllNodes,
	(*world).pauseStore, (*world).partitionStoreFromMDS, (*world).partitionStoreFromMDS, (*world).partitionStoreFromClient,
	(*world).fillStore, (*world).slowStore, (*world).drainStore, (*world).declareStoreDead,
	(*world).wipeStore, (*world).rollBackStore, (*world).corruptBlock,
	(*world).killClient, (*world).pauseClient, (*world).relocateMirror, (*world).changeMirrorCount,
	(*world).addExtraMirror, (*world).expireExtraMirrors,
}

func (w *world) runFaultPhase() {
	enabled := slices.DeleteFunc(w.listFaults(), func(func(*world)) bool { return w.drawChance(50) })
	enabled = append(enabled, func(w *world) { w.pickStore().scheduleProbe() })
	if w.IsolatesRevokedWriter {
		enabled = []func(*world){pickValue(w, (*world).isolateRevokedWriter, (*world).leaveOnlyUnfencedMirror)}
	}
	if w.LosesSourceOfTail {
		enabled = []func(*world){(*world).loseSourceOfTail}
	}
	maxGap := pickValue(w, 300*time.Millisecond, time.Second, 3*time.Second)
	faultTime := 2 * time.Second
	for range 3 + w.random.IntN(18) {
		faultTime += w.drawDuration(maxGap)
		w.schedule(faultTime, func() { pickValue(w, enabled...)(w) })
	}
	w.schedule(faultTime+w.drawDuration(3*time.Second), func() { w.isFaulty = false })
	for w.isFaulty {
		w.runNextEvent()
	}
}

// pickStore prefers the stores that hold a mirror.
func (w *world) pickStore() *store {
	if mirrors := w.log.durable.record.Mirrors; len(mirrors) > 0 && w.drawChance(80) {
		return w.getStore(pickValue(w, mirrors...).Store)
	}
	return pickValue(w, w.stores...)
}

func (w *world) drawOutage() time.Duration {
	return w.drawDuration(pickValue(w, 300*time.Millisecond, 3*time.Second, 10*time.Second))
}

// setFlagTemporarily sets a flag of s for the duration of an outage.
func (w *world) setFlagTemporarily(s *store, name string, flag *bool) {
	w.setFlagFor(w.drawOutage(), s, name, flag)
}

func (w *world) setFlagFor(duration time.Duration, s *store, name string, flag *bool) {
	setFlag := func(value bool) {
		w.trace("store %d: %s: %t", s.id, name, value)
		*flag = value
		s.scheduleProbe()
	}
	setFlag(true)
	w.schedule(duration, func() { setFlag(false) })
}

func (w *world) restartStore() {
	s := w.pickStore()
	s.crash()
	w.schedule(w.drawOutage(), s.start)
}

func (w *world) restartAllNodes() {
	w.crashMetadataServer()
	for _, s := range w.stores {
		s.crash()
		w.schedule(w.drawDuration(2*time.Second), s.start)
	}
}

func (w *world) pauseStore() {
	s := w.pickStore()
	s.pausedUntil = max(s.pausedUntil, w.now+w.drawOutage())
	w.trace("store %d: pauses until %.3f", s.id, s.pausedUntil.Seconds())
	s.scheduleProbe()
	w.schedule(s.pausedUntil-w.now, s.scheduleProbe)
}

func (w *world) partitionStoreFromMDS() {
	s := w.pickStore()
	w.setFlagTemporarily(s, "cut from the mds", &s.isPartitionedFromMDS)
}

func (w *world) partitionStoreFromClient() {
	s := w.pickStore()
	c := pickValue(w, w.clients[:]...)
	c.wasDisconnected = true
	w.setFlagTemporarily(s, "cut from a client", &s.isPartitionedFromClient[c.index])
}

func (w *world) fillStore() {
	s := w.pickStore()
	w.setFlagTemporarily(s, "full", &s.isFull)
}

func (w *world) slowStore() {
	s := w.pickStore()
	w.setFlagTemporarily(s, "slow", &s.isSlow)
}

func (w *world) drainStore() {
	id := w.pickStore().id
	var setDraining func(bool)
	setDraining = func(isDraining bool) {
		m := w.mds
		if m != nil {
			m.updateServer(id, func(_ *serverView, record *serverRecord) { record.isDraining = isDraining })
		}
		// The operator repeats the command until the drain is durably over.
		w.schedule(w.drawOutage(), func() {
			if w.log.durable.servers[id-1].isDraining || w.mds != nil && w.mds.state.servers[id-1].isDraining {
				setDraining(false)
			}
		})
	}
	setDraining(true)
}

// declareStoreDead gives up on a store that is only unreachable.
func (w *world) declareStoreDead() {
	if w.mds != nil && !w.loss.isRollback {
		w.mds.updateServer(w.pickStore().id, func(view *serverView, _ *serverRecord) {
			if view.state == recovery.ServerDown {
				w.count("dead verdicts on intact stores")
				view.state = recovery.ServerDead
			}
		})
	}
}

// beginLoss returns a store that may lose data now, or nil.
func (w *world) beginLoss() *store {
	s := w.pickStore()
	if w.loss.store != nil || s.isDestroyed {
		return nil
	}
	w.loss.store = s
	return s
}

func (w *world) wipeStore() {
	if len(w.stores) == maxStoreCount {
		return
	}
	if s := w.beginLoss(); s != nil {
		w.count("wipes")
		s.crash()
		w.trace("store %d: is wiped", s.id)
		s.isDestroyed, s.current, s.history = true, disk{}, []disk{{}}
		s.scheduleProbe()
		w.addStore(s.failureDomain)
	}
}

func (w *world) rollBackStore() {
	if w.mds == nil || slices.ContainsFunc(w.stores, func(s *store) bool {
		return !s.isDestroyed && w.mds.GetServer(s.id).State == recovery.ServerDead
	}) {
		return
	}
	s := w.beginLoss()
	if s == nil {
		return
	}
	w.loss.isRollback = true
	w.changes.recordRollback()
	s.crash()
	s.history = s.history[:max(1, len(s.history)-1-w.random.IntN(pickValue(w, 2, 10)))]
	s.current = s.getDurableDisk().clone()
	if s.current.sequence >= w.mds.state.servers[s.id-1].sequence {
		w.count("hidden rollbacks")
	}
	w.trace("store %d: is rolled back to sequence %d", s.id, s.current.sequence)
	w.schedule(w.drawOutage(), s.start)
	if slices.ContainsFunc(s.current.objects, func(stored storedObject) bool { return stored.corrupt != 0 }) {
		s.scheduleScrub()
	}
}

func (w *world) corruptBlock() {
	s := w.beginLoss()
	if s == nil {
		return
	}
	block := w.random.Uint64N(randomBlockCount)
	w.count("corruptions")
	w.trace("store %d: block %d of each object is corrupted", s.id, block)
	for _, content := range []*disk{&s.current, s.getDurableDisk()} {
		for index := range content.objects {
			if stored := &content.objects[index]; stored.blocks[block] != 0 {
				stored.corrupt |= 1 << block
			}
		}
	}
	s.scheduleScrub()
}

// scheduleScrub finds the corrupt blocks of s once it runs.
func (s *store) scheduleScrub() {
	var scrub func()
	scrub = func() {
		if s.isRunning {
			s.scrubObjects()
			s.sync()
		} else if !s.isDestroyed {
			s.schedule(time.Second, scrub)
		}
	}
	s.schedule(s.drawOutage(), scrub)
}

// isolateRevokedWriter pauses the writer while the metadata server loses a store, and
// later wipes or restarts a store. Independent faults rarely meet in that order.
func (w *world) isolateRevokedWriter() {
	for _, c := range w.clients {
		if w.log.durable.record.IsHeldBy(c.key) {
			c.pause(w.drawDuration(2 * leasePeriod))
		}
	}
	w.partitionStoreFromMDS()
	w.schedule(w.drawDuration(2*leasePeriod), func() {
		if w.isFaulty {
			pickValue(w, w.wipeStore, w.restartStore)()
		}
	})
}

// leaveOnlyUnfencedMirror is isolateRevokedWriter with the times in order: the writer
// resumes after its revocation, the fenced mirror is lost, and the other one returns.
func (w *world) leaveOnlyUnfencedMirror() {
	record := w.log.durable.record
	index := slices.IndexFunc(w.clients[:], func(c *client) bool { return record.IsHeldBy(c.key) })
	if index < 0 || slices.ContainsFunc(w.stores, func(s *store) bool { return s.isPartitionedFromMDS }) {
		return
	}
	pause := leasePeriod + w.drawDuration(3*time.Second)
	w.clients[index].pause(pause)
	unfenced := w.getStore(pickValue(w, record.Mirrors...).Store)
	w.setFlagFor(pause+2*time.Second, unfenced, "cut from the mds", &unfenced.isPartitionedFromMDS)
	w.schedule(pause+time.Second, w.wipeStore)
	// No other store can become a complete mirror meanwhile.
	for _, s := range w.stores {
		if !slices.ContainsFunc(record.Mirrors, func(mirror recovery.Mirror) bool { return mirror.Store == s.id }) {
			w.schedule(w.drawDuration(pause), func() { w.setFlagFor(pause, s, "full", &s.isFull) })
		}
	}
}

func (w *world) killClient() { pickValue(w, w.clients[:]...).die() }

func (w *world) pauseClient() {
	pickValue(w, w.clients[:]...).pause(w.drawDuration(2 * leasePeriod))
}

func (w *world) relocateMirror() {
	if w.mds != nil {
		w.mds.updateFile(func(file *recovery.File) { file.Relocate(w.pickStore().id) })
	}
}

func (w *world) changeMirrorCount() {
	if w.mds != nil {
		w.mds.updateFile(func(file *recovery.File) { file.SetMirrorCount(pickValue[uint32](w, 2, 3)) })
	}
}
