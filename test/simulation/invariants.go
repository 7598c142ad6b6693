package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func (w *world) getDurableObject(mirror *recovery.Mirror) *storedObject {
	return w.getStore(mirror.Store).getDurableDisk().getObject(mirror.Serial)
}

// checkMirrors verifies that every mirror that the durable record calls complete
// durably holds all saved data, and that a partial mirror holds its share.
func (w *world) checkMirrors() {
	mirrors := w.log.durable.record.Mirrors
	for index := range mirrors {
		mirror := &mirrors[index]
		if !mirror.ReceivesWrites() || w.getStore(mirror.Store) == w.loss.store {
			continue
		}
		stored := w.getDurableObject(mirror)
		for block := range min(w.oracle.usedBlockCount, mirror.TruncateLength) {
			floor := w.getFloor(block)
			if mirror.Coverage == recovery.CoveragePartial && (floor.id == 0 || floor.epoch < mirror.From) {
				continue
			}
			if actual := w.getVersion(block, stored.blocks[block]); actual.isBefore(floor) {
				w.fail("no saved byte lost", "block %d on store %d has version %v, expected at least %v; record %v",
					block, mirror.Store, actual, floor, describeRecord(w.log.durable.record))
			}
		}
	}
}

// checkDurableState runs after each sync of the log.
func (w *world) checkDurableState() {
	w.checkMirrors()
	w.checkExtras()
	state := &w.log.durable
	if state.record.Evidence != 0 || state.record.IsUnverified {
		return
	}
	isIntact := true
	var content storedObject
	for index := range state.record.Mirrors {
		mirror := &state.record.Mirrors[index]
		stored := w.getDurableObject(mirror)
		isVerifiedContent := stored.Length == state.record.Length && stored.getStatus().Digest == state.record.Digest
		if s := w.getStore(mirror.Store); s == w.loss.store {
			isIntact = isVerifiedContent && stored.corrupt == 0 && s.isRunning && mirror.Boot == s.boot
		} else if content = *stored; !isVerifiedContent || !mirror.IsComplete() {
			w.fail("identical", "store %d holds %v with length %d; record %v", s.id, stored.blocks, stored.Length, describeRecord(state.record))
		}
	}
	if stores := listMirrorStores(state.record); w.countDomains(stores) < len(stores) {
		w.fail("failure domains", "settled record %v", describeRecord(state.record))
	}
	if isIntact && w.isLossContained() {
		w.loss = dataLoss{}
	}
	if w.Workload != WorkloadBlocks {
		w.checkFileRead(&fileRead{beginTime: w.now, size: state.size, blocks: content.blocks})
	}
	for block := range w.oracle.usedBlockCount {
		actual, cached := w.getVersion(block, content.blocks[block]), w.oracle.cached[block]
		w.checkNotLate(content.blocks[block])
		switch {
		case actual.isBefore(w.getFloor(block)):
			w.fail("no saved byte lost", "block %d has version %v in a settled file, expected at least %v", block, actual, w.getFloor(block))
		case actual.id != 0 && state.size <= block:
			w.fail("size covers the data", "size %d, but block %d holds write %d", state.size, block, actual.id)
		case cached.change == state.change && actual.isBefore(cached.version):
			w.fail("no stale cache", "a reader has version %v of block %d, the file has %v, both under change %d",
				cached.version, block, actual, state.change)
		}
	}
}

func listMirrorStores(record *recovery.Record) (stores []object.StoreID) {
	for _, mirror := range record.Mirrors {
		stores = append(stores, mirror.Store)
	}
	return stores
}

func (w *world) countDomains(stores []object.StoreID) int {
	domains := map[string]bool{}
	for _, id := range stores {
		domains[cmp.Or(w.getStore(id).failureDomain, fmt.Sprint(id))] = true
	}
	return len(domains)
}

// isLossContained reports whether the current loss can affect no object that the durable record does not list.
func (w *world) isLossContained() bool {
	s, m := w.loss.store, w.mds
	if s == nil || m == nil || m.state != w.log.durable {
		return false
	}
	server := m.GetServer(s.id)
	return s.isDestroyed && server.State == recovery.ServerDead || s.isRunning && server.Boot == s.boot
}

// checkRecordChange verifies that only a completed repair or the removal of all objects clears evidence.
func (m *metadataServer) checkRecordChange(previous, current *recovery.Record, effects recovery.Effects) {
	if m.Workload == WorkloadContention && current.Evidence != 0 {
		m.fail("true evidence", "evidence %q without a fault", current.Evidence)
	}
	if effects.IsRepairComplete {
		m.count("completed repairs")
	} else if previous.Evidence&^current.Evidence != 0 && len(current.Mirrors) > 0 {
		m.fail("verdict", "evidence %q became %q without a repair", previous.Evidence, current.Evidence)
	}
	for _, reason := range []recovery.Evidence{recovery.EvidenceDivergence, recovery.EvidenceRecallTimeout} {
		if current.Evidence&^previous.Evidence&reason != 0 {
			m.count("evidence: " + reason.String())
		}
	}
	if holder := previous.Intent.Client; m.grace.HasClient(holder) && !current.IsHeldBy(holder) {
		m.fail("verdict", "client %d lost its intent during its grace period", holder)
	}
}

func (m *metadataServer) checkEvidence(cause string) {
	if m.file.Evidence == 0 && len(m.file.Mirrors) > 0 {
		m.fail("verdict", "no evidence after %s", cause)
	}
}

func (m *metadataServer) checkReclaimVerdict(key clientstate.Key, hasReclaimedOpen bool, earlierEvidence recovery.Evidence) {
	// A closed file has no open to reclaim. The restart may have lost the record of the close.
	isClosed := m.file.Intent.IsClosed && slices.Contains(m.oracle.closedEpochs, m.file.GrantEpoch)
	if !hasReclaimedOpen && !isClosed {
		m.count("missing reclaims")
		m.checkEvidence("a missing reclaim")
		return
	}
	m.count("clean reclaims")
	if m.file.Evidence != earlierEvidence || !m.file.IsHeldBy(key) {
		m.fail("verdict", "a clean reclaim by client %d led to %v", key, describeRecord(&m.file.Record))
	}
}

// checkGrant verifies that a new read-write layout has two copies and a durable intent, and overlaps no repair copy.
func (m *metadataServer) checkGrant(key clientstate.Key, grant recovery.Grant) {
	m.trace("mds: grants epoch %d to client %d", grant.Epoch, key)
	stores := make([]object.StoreID, len(grant.Mirrors))
	for index, location := range grant.Mirrors {
		stores[index] = location.Store
		if location.IsPartial {
			m.count("partial mirrors")
		}
	}
	slices.Sort(stores)
	stores = slices.Compact(stores)
	switch previous := m.state.record.Intent.Client; {
	case len(stores) < 2 || grant.Mirrors[0].IsPartial:
		m.fail("two copies", "layout %+v", grant)
	case m.countDomains(stores) < 2:
		m.fail("failure domains", "layout %+v", grant)
	case previous != 0 && previous != key:
		m.fail("one writer", "grant to client %d during the intent of client %d", key, previous)
	case m.isCopyRunning:
		m.fail("repair order", "grant to client %d during a copy", key)
	case !grant.IsWriteOnly && slices.ContainsFunc(grant.Mirrors, func(location recovery.Location) bool { return location.IsPartial }):
		m.fail("no stale read", "layout %+v permits reads from a partial mirror", grant)
	}
}

func (w *world) checkIntentIsDurable(grant recovery.Grant) {
	if record := w.log.durable.record; len(record.Mirrors) > 0 && record.GrantEpoch != 0 && record.GrantEpoch < grant.Epoch {
		w.fail("intent first", "a client has epoch %d, but the durable record is %v", grant.Epoch, describeRecord(record))
	}
}

// checkFence verifies that a writer is left alone while it may still reclaim, and
// that a truncate length is durable before it is applied.
func (m *metadataServer) checkFence(fence recovery.Fence) {
	durable := m.log.durable.record
	if m.grace.HasClient(durable.Intent.Client) && m.state.clientKeys == m.log.durable.clientKeys {
		m.fail("verdict", "fence during the grace period of client %d", durable.Intent.Client)
	}
	if fence.TruncateLength < blockCount && m.log.durable.truncateEpochs[fence.TruncateLength] == 0 && !m.log.durable.isAppendStart[fence.TruncateLength] {
		m.fail("no saved byte lost", "fence cuts to %d before the truncate is durable", fence.TruncateLength)
	}
}

// checkCopyStart verifies the preconditions of a copy against the disks, not against what recovery believes.
func (m *metadataServer) checkCopyStart(planned recovery.Copy) {
	m.isCopyRunning = true
	m.count("copies: " + planned.Mode.String())
	durable := m.log.durable.record
	if durable.Evidence == 0 && !isCopyToExtra(durable, planned) || durable.HasIntent() || m.state.record.HasIntent() {
		m.fail("repair order", "copy with the durable record %v", describeRecord(durable))
	}
	for _, location := range []recovery.Location{planned.Source, planned.Target} {
		s := m.getStore(location.Store)
		epoch := s.getDurableDisk().getObject(location.Object.Serial).MinimumEpoch
		if s.isRunning && s.boot == location.Boot && epoch <= durable.GrantEpoch {
			m.fail("repair order", "copy with minimum epoch %d on store %d, writer epoch %d", epoch, s.id, durable.GrantEpoch)
		}
	}
	if planned.Mode == object.CopyWrittenRanges && slices.ContainsFunc(durable.Mirrors, func(mirror recovery.Mirror) bool {
		return mirror.Store == planned.Target.Store && mirror.Until != 0
	}) {
		m.count("composite sources")
	}
}

// checkCopyWrite verifies that no copy, however late, writes to a mirror of a newer layout.
func (w *world) checkCopyWrite(running recovery.Copy) {
	record := w.log.durable.record
	if record.GrantEpoch > running.Epoch && slices.ContainsFunc(record.Mirrors, func(mirror recovery.Mirror) bool {
		return mirror.Serial == running.Target.Object.Serial && mirror.ReceivesWrites()
	}) {
		w.fail("repair order", "copy %d writes to store %d under %v", running.Epoch, running.Target.Store, describeRecord(record))
	}
}

// checkFinalState verifies that the file has its full redundancy once nothing happens any more.
func (w *world) checkFinalState() {
	w.checkDurableState()
	record := w.log.durable.record
	isLossListed := slices.ContainsFunc(record.Mirrors, func(mirror recovery.Mirror) bool {
		stored := w.getDurableObject(&mirror)
		return stored.corrupt != 0 || stored.Length != record.Length || stored.getStatus().Digest != record.Digest
	})
	// A file gets its mirrors with the first grant after a truncate to zero.
	lacksMirrors := len(record.Mirrors) != int(record.MirrorCount) && record.GrantEpoch != 0
	if record.Evidence != 0 || record.IsUnverified || lacksMirrors || isLossListed ||
		record.CountCompleteExtras() < len(record.Extras) {
		w.fail("repair converges", "final record %v", describeRecord(record))
	}
}

// recordDescription formats a record only if it is printed.
type recordDescription struct{ *recovery.Record }

func describeRecord(record *recovery.Record) fmt.Stringer { return recordDescription{record} }

func (r recordDescription) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "{intent %d, epoch %d, length %d, unverified %t, evidence %q", r.Intent.Client, r.GrantEpoch, r.Length, r.IsUnverified, r.Evidence)
	if r.PendingAppend.End != 0 {
		fmt.Fprintf(&text, ", pending append %v", r.PendingAppend)
	}
	for _, mirror := range r.Mirrors {
		coverage := [...]string{"full", "partial", "empty", "lost"}[mirror.Coverage]
		fmt.Fprintf(&text, "; store %d %s [%d,%d)", mirror.Store, coverage, mirror.From, mirror.Until)
		if mirror.TruncateLength != object.NoTruncate {
			fmt.Fprintf(&text, " cut %d", mirror.TruncateLength)
		}
		for index, isSet := range []bool{mirror.Serial == r.Source, mirror.IsSuspect, mirror.HasError, mirror.IsLeaving} {
			if isSet {
				text.WriteString([...]string{" source", " suspect", " error", " leaving"}[index])
			}
		}
	}
	for _, extra := range r.Extras {
		fmt.Fprintf(&text, "; store %d extra, complete %t", extra.Store, extra.IsComplete())
	}
	return text.String() + "}"
}
