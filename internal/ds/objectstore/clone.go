package objectstore

import (
	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// maxLinkedPages limits the pages of one record, and so the time for which it can delay a checkpoint.
	maxLinkedPages = 1024
	// linkedPageBytes exceeds what one cloned page adds to the index and its backup.
	linkedPageBytes = 256
)

// applyCloneFence applies a fence with a CloneSource, or changes nothing. It reads and writes no data, except a last block that the
// fence truncates. Only its last record makes the prefix whole, so a crash cannot leave a part of the source that passes for a clone.
func (s *Store) applyCloneFence(fence Fence) (Info, error) {
	source, target, unlock, err := s.lockClonePair(fence.CloneSource, fence.Object)
	defer unlock()
	if err != nil {
		return Info{}, err
	}
	header := target.entry.header
	isNewTarget := header.Presence == fencing.Absent && !header.hasFamily() && source.id != target.id
	isCurrent := fence.Epoch > header.MinimumEpoch && fence.Epoch >= s.getWatermark()
	// A full store still clones, because a deletion or a truncate can depend on it.
	hasRoom := source.entry.summary.dataCount/pageBlocks*linkedPageBytes < s.space.getTotals().undoBytes
	if isNewTarget && isCurrent && hasRoom && source.entry.header.Presence != fencing.Deleted {
		if fence.GetSyncedLength != nil {
			fence.TruncateLength = max(fence.TruncateLength, fence.GetSyncedLength())
		}
		if err = target.linkAllPages(&source); err == nil {
			err = target.applyFence(fence)
		}
	}
	return target.getInfo(), err
}

// lockClonePair locks two objects and the family of the first exclusively. The caller calls unlock, also after an error.
func (s *Store) lockClonePair(sourceID, targetID object.ID) (source, target lockedObject, unlock func(), err error) {
	source = lockedObject{store: s, id: sourceID, lock: s.getObjectLock(sourceID), mode: lockExclusive}
	target = lockedObject{store: s, id: targetID, lock: s.getObjectLock(targetID), mode: lockExclusive}
	first, second := source.lock, target.lock
	if hashObject(targetID) < hashObject(sourceID) {
		first, second = second, first
	}
	if first.Lock(); second != first {
		second.Lock()
	}
	if err = source.loadEntry(); err == nil {
		err = target.loadEntry()
	}
	source.lockFamily(source.entry.header.getRoot(sourceID))
	return source, target, func() {
		if source.unlock(); target.lock != source.lock {
			target.unlock()
		}
	}, err
}

// linkAllPages makes an absent object a member of the family of source, with the same content.
func (o *lockedObject) linkAllPages(source *lockedObject) error {
	header, length := o.entry.header, source.entry.header.Length
	header.Presence = fencing.Present
	if length == 0 {
		return o.replaceHeader(header)
	}
	header.family = source.entry.header.getRoot(source.id)
	if err := source.setFamily(header.family); err != nil {
		return err
	}
	for blocks := (span{0, countBlocks(length)}); !blocks.isEmpty(); {
		step, err := source.limitPageCount(blocks, maxLinkedPages)
		if err != nil {
			return err
		}
		header.Length = min(length, step.end*blockSize)
		if _, err := o.commitRecord(record{header: header, link: link{kind: linkPages, source: source.id, span: step.scaleDown(pageBlocks)}}); err != nil {
			return err
		}
		blocks.start = step.end
	}
	return nil
}

func (o *lockedObject) setFamily(root object.ID) error {
	header := o.entry.header
	header.family = root
	return o.replaceHeader(header)
}

// listFamilies returns the members of the selected families, without their roots. It searches all objects, because only damage leads here.
func (s *Store) listFamilies(isSelected func(root object.ID) bool) (map[object.ID][]object.ID, error) {
	membersByRoot := map[object.ID][]object.ID{}
	return membersByRoot, scanTable(s.index, objectTable, decodeObjectEntry, func(key indexKey, entry objectEntry) bool {
		if root := entry.header.getRoot(key.getObject()); root != key.getObject() && isSelected(root) {
			membersByRoot[root] = append(membersByRoot[root], key.getObject())
		}
		return true
	})
}
