package simulation

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// blockCount is the largest length of the file. All lengths and offsets are in blocks.
const blockCount = 32

// randomBlockCount limits the offsets that clients draw, so that their writes often overlap.
const randomBlockCount = 6

var (
	errTimeout   = errors.New("timeout")
	errCanceled  = errors.New("canceled")
	errWrongBoot = errors.New("wrong boot or not admitted")
	errNoSpace   = errors.New("no space")
	errDamaged   = control.ErrDamaged
)

// unrecordedFlushError is the success of a flush under the grant with epoch. Its reply must wait for recordLinuxFlush.
type unrecordedFlushError struct{ epoch object.Epoch }

func (unrecordedFlushError) Error() string { return "flush is not recorded" }

// blockSet has one bit for each block.
type blockSet uint32

func (s blockSet) has(block uint64) bool { return s&(1<<block) != 0 }

// storedObject is one object. Each block holds the ID of a write, or zero.
type storedObject struct {
	fencing.State
	serial object.Epoch
	blocks [blockCount]writeID
	// written holds the blocks that clients wrote through a partial handle.
	written blockSet
	// corrupt blocks fail their checksum; damaged is the subset that a read has found.
	corrupt, damaged blockSet
	writeEpoch       object.Epoch
	writeCount       uint64
	writeTime        int64
	undoLog          *undoEntry
}

func (o *storedObject) getStatus() object.Status {
	status := object.Status{
		Length: o.Length, DamagedBlockCount: uint64(bits.OnesCount32(uint32(o.damaged))),
		WriteEpoch: o.writeEpoch, WriteCount: o.writeCount, WriteTime: o.writeTime,
	}
	var encoded [2 * blockCount]byte
	for block, id := range o.blocks {
		if o.damaged.has(uint64(block)) {
			id = ^writeID(0)
		}
		binary.LittleEndian.PutUint16(encoded[2*block:], uint16(id))
	}
	// The digest of an object without data is zero.
	if encoded != [len(encoded)]byte{} {
		status.Digest[0] = xxh3.Hash(encoded[:])
	}
	return status
}

func (o *storedObject) setBlock(block uint64, id writeID) {
	o.blocks[block] = id
	o.corrupt &^= 1 << block
	o.damaged &^= 1 << block
}

// setState applies state and discards the blocks beyond its length.
func (o *storedObject) setState(state fencing.State) {
	o.State = state
	for block := o.Length; block < blockCount; block++ {
		o.setBlock(block, 0)
		o.written &^= 1 << block
	}
}

// disk is the content of a store at one moment.
type disk struct {
	objects  []storedObject
	sequence uint64
}

func (d *disk) clone() disk { return disk{slices.Clone(d.objects), d.sequence} }

// getObject returns a pointer that is valid until the next call.
func (d *disk) getObject(serial object.Epoch) *storedObject {
	for index := range d.objects {
		if d.objects[index].serial == serial {
			return &d.objects[index]
		}
	}
	d.objects = append(d.objects, storedObject{serial: serial})
	return &d.objects[len(d.objects)-1]
}

// store models one data server. It is weaker than the real one in one respect:
// an admission does not stop running copies, so only their epoch does.
type store struct {
	*world
	id            object.StoreID
	failureDomain string
	boot          object.BootID
	bootSequence  uint64
	admittedTerm  uint64
	// current includes unsynced changes. history holds each synced state; the last is the durable one.
	current disk
	history []disk
	// appliedWrites stands for the server's filter of retransmitted writes.
	appliedWrites map[writeID]bool
	truncates     fencing.TruncateTable
	leases        fencing.Leases

	isRunning, isDestroyed  bool
	isFull, isSlow          bool
	isPartitionedFromMDS    bool
	isDamageProbeDue        bool
	isPartitionedFromClient [clientCount]bool
	pausedUntil             time.Duration
}

func (w *world) addStore(failureDomain string) {
	s := &store{world: w, id: object.StoreID(len(w.stores) + 1), failureDomain: failureDomain, history: []disk{{}}, appliedWrites: map[writeID]bool{}}
	w.stores = append(w.stores, s)
	s.start()
}

// readClock returns a time in Unix nanoseconds that is right, or 5 minutes ahead or behind.
func (s *store) readClock() int64 {
	return s.getTime().Add((time.Duration(s.id%3) - 1) * 5 * time.Minute).UnixNano()
}

func (s *store) getDurableDisk() *disk { return &s.history[len(s.history)-1] }

func (s *store) start() {
	if s.isRunning || s.isDestroyed {
		return
	}
	s.isRunning, s.boot, s.admittedTerm = true, object.BootID(s.allocateID()), 0
	s.current = s.getDurableDisk().clone()
	s.truncates, s.leases = fencing.NewTruncateTable(1), nil
	s.bootSequence = s.current.sequence
	s.trace("store %d: starts with boot %d, sequence %d", s.id, s.boot, s.bootSequence)
	s.scheduleProbe()
}

// crash stops the server. Its unsynced changes may or may not have reached the disk.
func (s *store) crash() {
	if !s.isRunning {
		return
	}
	if s.drawChance(30) {
		s.sync()
	} else if s.current.sequence != s.getDurableDisk().sequence {
		s.count("store crashes that lose unsynced changes")
	}
	s.trace("store %d: crashes", s.id)
	s.isRunning = false
	s.scheduleProbe()
}

func (s *store) sync() {
	if s.current.sequence != s.getDurableDisk().sequence {
		s.history = append(s.history, s.current.clone())
		s.checkMirrors()
	}
}

// scheduleProbe makes the metadata server notice a change of the store, after a delay.
func (s *store) scheduleProbe() {
	s.schedule(s.drawDuration(pickValue(s.world, 50*time.Millisecond, time.Second)), func() {
		if s.mds != nil {
			s.mds.probeStore(s)
		}
	})
}

// runWhenAwake runs work once the server is not paused.
func (s *store) runWhenAwake(work func()) {
	if s.now < s.pausedUntil {
		s.schedule(s.pausedUntil-s.now+s.drawLatency(), func() { s.runWhenAwake(work) })
		return
	}
	work()
}

func (s *store) runAfterDiskLatency(work func()) {
	if s.maxDiskLatency == 0 || !s.isFaulty {
		s.runWhenAwake(work)
	} else {
		s.schedule(s.drawDuration(s.maxDiskLatency), func() { s.runWhenAwake(work) })
	}
}

// admitAccess returns the object at location if the server admits access to it.
func (s *store) admitAccess(location recovery.Location, access fencing.Access) (*storedObject, error) {
	if !s.isRunning || location.Boot != s.boot || s.admittedTerm == 0 {
		return nil, errWrongBoot
	}
	stored := s.current.getObject(location.Object.Serial)
	return stored, stored.CheckAccess(access, 0)
}

func (s *store) admitHandle(location recovery.Location, mode fencing.Mode, epoch object.Epoch) (*storedObject, error) {
	return s.admitAccess(location, fencing.Access{Mode: mode, Epoch: epoch, MinimumLength: location.MinimumLength})
}

func (s *store) writeBlock(location recovery.Location, id writeID) error {
	written := s.oracle.getWrite(id)
	stored, err := s.admitHandle(location, fencing.Write, written.epoch)
	switch {
	case errors.Is(err, fencing.ErrFenced):
		s.count("fenced writes")
		return err
	case err != nil || s.appliedWrites[id]:
		return err
	case s.isFull:
		return errNoSpace
	}
	s.appliedWrites[id] = true
	s.renewLease()
	stored.undoLog = &undoEntry{sequence: s.current.sequence + 1, epoch: written.epoch, block: written.block, id: id, previous: *stored}
	stored.State = stored.ApplyWrite(written.epoch, written.block+1)
	stored.setBlock(written.block, id)
	if location.IsPartial {
		stored.written |= 1 << written.block
	}
	if stored.writeEpoch != written.epoch {
		stored.writeEpoch, stored.writeCount = written.epoch, 0
	}
	stored.writeCount++
	stored.writeTime = s.readClock()
	s.recordArrival(id)
	s.current.sequence++
	s.trace("store %d: applies write %d to object %d: %v", s.id, id, stored.serial, stored.blocks)
	return nil
}

func (s *store) commitWrites(location recovery.Location, epoch object.Epoch) error {
	_, err := s.admitHandle(location, fencing.Write, epoch)
	if err == nil {
		s.sync()
	}
	return err
}

// isRunUnrecorded reports whether the run boot acknowledges Linux flushes without the metadata server, as the previous release did.
func (w *world) isRunUnrecorded(boot object.BootID) bool { return w.HasUnrecordedRuns && boot%2 == 0 }

// recordLinuxFlush calls onRecorded once the metadata server has durably recorded flushed, unless that run ends first.
// A flush whose writer has been revoked without a fence on this store gets no reply.
func (s *store) recordLinuxFlush(flushed earlierRun, serial, epoch object.Epoch, onRecorded func()) {
	if !s.isRunning || s.boot != flushed.boot {
		return
	}
	if durable := s.log.durable.servers[s.id-1]; durable.boot == flushed.boot && durable.sequence >= flushed.sequence {
		isUnfenced := slices.ContainsFunc(s.log.durable.record.Mirrors, func(mirror recovery.Mirror) bool {
			return mirror.Serial == serial && mirror.UnfencedState.RevokeTime != 0
		})
		if epoch < durable.outageEpoch && (isUnfenced || s.current.getObject(serial).MinimumEpoch > epoch) {
			s.count("flushes of revoked writers")
			return
		}
		s.count("recorded flushes")
		onRecorded()
		return
	}
	delay := 200 * time.Millisecond
	if m := s.mds; m != nil && !s.isPartitionedFromMDS && s.admittedTerm == m.term {
		m.recordReceipt(receipt{recovery.Location{Store: s.id, Boot: flushed.boot}, flushed.sequence})
		m.log.submit(m.state, nil)
		delay = s.drawLatency()
	}
	s.schedule(delay, func() { s.recordLinuxFlush(flushed, serial, epoch, onRecorded) })
}

// readBlock returns a block of stored, and records the damage that it finds.
func (s *store) readBlock(stored *storedObject, block uint64) (writeID, error) {
	if !stored.corrupt.has(block) {
		return stored.blocks[block], nil
	}
	if !stored.damaged.has(block) {
		stored.damaged |= 1 << block
		s.current.sequence++
		s.scheduleProbe()
	}
	return 0, errDamaged
}

// scrubObjects finds all corrupt blocks.
func (s *store) scrubObjects() {
	for index := range s.current.objects {
		for block := range uint64(blockCount) {
			_, _ = s.readBlock(&s.current.objects[index], block) // the damage is recorded on the object
		}
	}
	s.scheduleProbe()
}

func (s *store) checkHeader(header control.Header) error {
	if !s.isRunning || header.Boot != s.boot || header.Term != s.admittedTerm {
		return errWrongBoot
	}
	return nil
}

func (s *store) applyFence(fence object.Fence) object.Status {
	stored := s.current.getObject(fence.Object.Serial)
	if fence.Epoch > stored.MinimumEpoch {
		if fence.Undo != nil {
			s.undoWrites(stored, *fence.Undo)
		}
		stored.undoLog = nil
	}
	if fence.Purpose == object.FenceToDelete {
		stored.setState(stored.ApplyDelete(fence.Epoch))
	} else {
		s.truncates.RecordFence(fence)
		stored.setState(stored.ApplyFence(fence.Epoch, fence.TruncateLength))
	}
	s.trace("store %d: object %d after fence %d: %v, length %d, damaged %06b",
		s.id, stored.serial, fence.Epoch, stored.blocks, stored.Length, stored.damaged)
	status := stored.getStatus()
	s.current.sequence++
	s.sync()
	return status
}
