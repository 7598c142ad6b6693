package objectstore

import (
	"errors"
	"math"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A record of a family has a meaning only after all earlier ones, so a rebuild replays just its header. The backup
// has each page that such a record has changed. Any other is a rootVersion, which the root's earlier records restore.

// reduceForRebuild removes from r what a replay with gaps must not apply.
func (r *record) reduceForRebuild() {
	// The record that discarded an unreadable block may be gone, and no summary reveals that.
	r.isUnreadable = false
	r.skipsBlocks = r.header.hasFamily() || r.link.kind != linkNone
}

// reconcileFamilies restores those of ids that belong to a family, and removes them from ids.
func (r *rebuilder) reconcileFamilies(ids map[object.ID]indexKey) error {
	rootByMember := map[object.ID]object.ID{}
	for id := range ids {
		entry, _, err := getValue(r.reference, makeKey(objectTable, id, 0), decodeObjectEntry)
		if err != nil {
			if entry, _, err = getValue(r.store.index, makeKey(objectTable, id, 0), decodeObjectEntry); err != nil {
				return err
			}
		}
		if entry.header.hasFamily() {
			rootByMember[id] = entry.header.family
		}
	}
	// The replay may not know that an object with an unreadable entry has become a root.
	for _, root := range rootByMember {
		_, isKnown := ids[root]
		if _, _, err := getValue(r.reference, makeKey(objectTable, root, 0), decodeObjectEntry); err != nil && isKnown {
			rootByMember[root] = root
		}
	}
	var replayedPages pageList
	for id := range rootByMember {
		pages, err := r.detachReplayedPages(id)
		if err != nil {
			return err
		}
		replayedPages = append(replayedPages, pages...)
		delete(ids, id)
	}
	for id, root := range rootByMember {
		if err := r.restoreMember(id, root); err != nil {
			return err
		}
	}
	for _, reference := range replayedPages {
		group, err := r.store.loadPageGroup(reference)
		if err == nil {
			err = errors.Join(group.removeReference(rootVersion), r.store.index.limitChanges())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// detachReplayedPages takes the pages from before its family from an object. Each keeps a reference, which the caller removes.
func (r *rebuilder) detachReplayedPages(id object.ID) (pages pageList, _ error) {
	numbers, err := r.store.listPages(id, span{0, maxBlockCount}, math.MaxInt)
	for _, number := range numbers {
		group := pageGroup{store: r.store, pageReference: pageReference{id, number}}
		group.setReferenceCount(rootVersion, 1)
		r.store.replacePageEntry(id, number, pageEntry{isMapped: true}, pageEntry{}, new(summary))
		pages = append(pages, group.pageReference)
	}
	return pages, errors.Join(err, r.store.index.limitChanges())
}

// restoreMember copies a member from the reference. If that is unreadable the member becomes empty, so reads of it fail.
func (r *rebuilder) restoreMember(id, root object.ID) error {
	s := r.store
	replayed, _, err := getValue(s.index, makeKey(objectTable, id, 0), decodeObjectEntry)
	if err != nil {
		return err
	}
	expected, _, entryError := getValue(r.reference, makeKey(objectTable, id, 0), decodeObjectEntry)
	entry := objectEntry{header: expected.header}
	if entryError != nil {
		entry.header = replayed.header
		entry.header.family = root
	}
	entryByPage := map[uint64]pageEntry{}
	pageError := scanObject(r.reference, summaryTable, id, decodePageEntry, func(number uint64, found pageEntry) { entryByPage[number] = found })
	if entryError != nil || pageError != nil {
		r.isInexact, entryByPage = true, nil
		entry.header.Length, entry.header.prefix = 0, object.CurrentPrefix{Epoch: entry.header.MinimumEpoch}
	}
	for number, expectedPage := range entryByPage {
		restored, err := r.restoreVersion(pageReference{root, number}, expectedPage)
		if err := errors.Join(err, s.index.limitChanges()); err != nil {
			return err
		}
		s.replacePageEntry(id, number, pageEntry{}, pageEntry{true, restored.summary, expectedPage.version}, &entry.summary)
	}
	s.replaceEntry(id, replayed, entry)
	if err := r.restoreWrittenRanges(id); err != nil {
		return err
	}
	return s.removeWrittenRange(id, span{entry.header.Length, object.MaxLength})
}

// restoreVersion adds a reference to the version of expected, which it restores first if no other member has.
func (r *rebuilder) restoreVersion(reference pageReference, expected pageEntry) (*page, error) {
	group, err := r.store.loadPageGroup(reference)
	if err != nil {
		return nil, err
	}
	current, err := group.getMutablePage(expected.version)
	if err != nil {
		return nil, err
	}
	if _, isListed := group.findVersion(expected.version); isListed {
		group.addReference(expected.version)
	} else {
		group.setReferenceCount(expected.version, 1)
	}
	key := makeVersionKey(reference, expected.version)
	restored, _, _ := getValue(r.reference, key, decodePage)
	if restored == nil || !restored.needsBackup {
		restored = r.restorePage(key, current, expected.summary)
	}
	group.markShared(restored.pointers...)
	for block := reference.page * pageBlocks; restored != current && block < getPageSpan(reference.page).end && err == nil; block++ {
		err = r.restoreSharedPointer(group, current, block, restored.getPointer(block).discardIfUnreadable())
	}
	return current, err
}

func (r *rebuilder) restoreSharedPointer(group *pageGroup, current *page, block uint64, pointer blockPointer) error {
	segment := pointer.location.getSegment()
	if usage, _ := r.store.space.getUsage(segment); pointer.isStored() && pointer.location.getBlock() >= uint64(usage.blockCount) {
		pointer = blockPointer{location: damagedLocation}
	}
	if pointer.isStored() {
		if isLive, err := group.isLive(block, pointer); err != nil {
			return err
		} else if !isLive {
			r.store.space.addLiveBlocks(segment, 1)
		}
		r.store.closeOtherPageLists(segment)
	}
	return group.setPointer(current, block, pointer)
}
