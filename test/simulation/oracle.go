package simulation

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// writeID identifies a client write and is its content. Zero is a block of zeros.
type writeID uint16

// version orders the writes and truncates of one block. A truncate has no write ID.
type version struct {
	epoch object.Epoch
	id    writeID
}

func (v version) isBefore(other version) bool {
	return cmp.Or(cmp.Compare(v.epoch, other.epoch), cmp.Compare(v.id, other.id)) < 0
}

type write struct {
	version
	block uint64
	// isLate means that the write reached its first store after its client was
	// revoked and another layout was received.
	hasArrived, isLate bool
	// missingCount is the number of mirrors of its layout that have not applied the write.
	missingCount int
}

// observedRead is a read with what was known when its client got the attributes.
type observedRead struct {
	block, change uint64
	floor         version
	// hasEnded means that the client has a reply or a timeout, and discards any further reply.
	hasEnded bool
}

// cachedBlock is the newest write that a reader has seen under one change attribute.
type cachedBlock struct {
	version
	change uint64
}

// oracle records what clients have done. A block may hold its latest saved
// write or any later write, saved or not.
type oracle struct {
	writes []write
	// usedBlockCount exceeds every block that was ever written.
	usedBlockCount uint64
	saved          [blockCount]version
	cached         [blockCount]cachedBlock
	// revokedEpochs holds the revoked layouts that precede a read-write layout which a client has received.
	revokedEpochs []object.Epoch
	// closedEpochs holds the grants whose holder has closed the file, across restarts of the metadata server.
	closedEpochs []object.Epoch
	// hasAcceptedLateWrites is set by the operator's command.
	hasAcceptedLateWrites bool
}

func (o *oracle) addWrite(grant *recovery.Grant, block uint64) writeID {
	id := writeID(len(o.writes) + 1)
	o.writes = append(o.writes, write{version: version{grant.Epoch, id}, block: block, missingCount: len(grant.Mirrors)})
	o.usedBlockCount = max(o.usedBlockCount, block+1)
	return id
}

func (o *oracle) getWrite(id writeID) write { return o.writes[id-1] }

func (w *world) recordSavedWrite(id writeID) {
	saved := w.oracle.getWrite(id)
	w.count("saved writes")
	w.trace("client: write %d to block %d with epoch %d is saved", id, saved.block, saved.epoch)
	if w.oracle.saved[saved.block].isBefore(saved.version) {
		w.oracle.saved[saved.block] = saved.version
	}
	w.checkMirrors()
}

// recordGrant notes that a client has received the read-write layout with epoch.
func (w *world) recordGrant(epoch object.Epoch) {
	if revoked := w.log.durable.revokedEpoch; revoked < epoch && !slices.Contains(w.oracle.revokedEpochs, revoked) {
		w.oracle.revokedEpochs = append(w.oracle.revokedEpochs, revoked)
	}
}

// recordArrival notes that a store has applied a write.
func (w *world) recordArrival(id writeID) {
	arrived := &w.oracle.writes[id-1]
	if !arrived.hasArrived && slices.Contains(w.oracle.revokedEpochs, arrived.epoch) {
		w.count("late writes of revoked writers")
		arrived.isLate = true
	}
	arrived.missingCount--
	arrived.hasArrived = true
}

// checkNotLate verifies that a write which is part of the file is not a late one.
func (w *world) checkNotLate(id writeID) {
	if id != 0 && w.oracle.getWrite(id).isLate && !w.oracle.hasAcceptedLateWrites {
		w.fail("no revoked write", "the file holds write %d; record %v", id, describeRecord(w.log.durable.record))
	}
}

// getFloor returns the oldest version that block may have.
func (w *world) getFloor(block uint64) version {
	return w.getFloorAfterTruncate(block, w.log.durable.truncateEpochs[block])
}

// getFloorAfterTruncate is getFloor for a block whose latest truncate has truncateEpoch.
func (w *world) getFloorAfterTruncate(block uint64, truncateEpoch object.Epoch) version {
	if truncatedVersion := (version{epoch: truncateEpoch}); w.oracle.saved[block].isBefore(truncatedVersion) {
		return truncatedVersion
	}
	return w.oracle.saved[block]
}

// getVersion returns the version of a block's content. Zeros stem from the latest durable truncate.
func (w *world) getVersion(block uint64, id writeID) version {
	if id == 0 {
		return version{epoch: w.log.durable.truncateEpochs[block]}
	}
	return w.oracle.getWrite(id).version
}

// checkRead verifies that a read returns no stale data, and no zeros in place of saved data.
func (w *world) checkRead(read observedRead, location recovery.Location, id writeID) {
	w.count("checked reads")
	actual := w.getVersion(read.block, id)
	w.trace("client: reads write %d from block %d on store %d under change %d", id, read.block, location.Store, read.change)
	if actual.isBefore(read.floor) {
		invariant := "no stale read"
		if id == 0 {
			invariant = "no false zeros"
		}
		w.fail(invariant, "block %d on store %d has version %v, expected at least %v", read.block, location.Store, actual, read.floor)
	}
	// A delayed request can follow a late write to a mirror that the metadata server cannot reach.
	if !read.hasEnded {
		w.checkNotLate(id)
	}
	cached := &w.oracle.cached[read.block]
	if id != 0 && (read.change > cached.change || read.change == cached.change && cached.isBefore(actual)) {
		*cached = cachedBlock{actual, read.change}
	}
}
