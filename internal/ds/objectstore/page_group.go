package objectstore

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A family is an object, its root, together with its clones and theirs. A clone keeps every block at
// its offset, so only the pages with one number in one family can have blocks in common: a page group.
//
// Sharing has two levels. Members with equal pages refer to one version of the page, which has a reference
// count. A change forks that version, and both then point to the same blocks. A block has no count: it is live
// while any version of its group points to it. A read thus needs two lookups, however many clones precede it.
// See journal/shared-blocks.md.

// pageVersion tells apart the pages of a group.
type pageVersion uint32

// rootVersion has the key of a page outside a family, so the first clone of an object rewrites none of its pages.
const rootVersion pageVersion = 0

// pageEntry is one page of one object. The zero pageEntry is a page with only holes.
type pageEntry struct {
	isMapped bool
	summary  summary
	version  pageVersion
}

func (e pageEntry) appendEncoding(buffer []byte) []byte {
	if buffer = e.summary.appendEncoding(buffer); e.version != rootVersion {
		buffer = appendIntegers(buffer, uint64(e.version))
	}
	return buffer
}

func decodePageEntry(d *decoder) pageEntry {
	entry := pageEntry{isMapped: true, summary: decodeSummary(d)}
	if len(d.remaining) > 0 {
		entry.version = decodePageVersion(d)
	}
	return entry
}

func decodePageVersion(d *decoder) pageVersion { return pageVersion(d.readBoundedInteger(1<<32 - 1)) }

type countedVersion struct {
	version        pageVersion
	referenceCount uint64
}

// versionList is the stored state of a page group. It is immutable.
type versionList struct {
	// versions is in ascending order. It omits a rootVersion that has been neither
	// cloned nor changed in the family, and so belongs to the root alone.
	versions []countedVersion
	// No two versions point to a location from sharedEnd on, so releasing such a block needs no search.
	sharedEnd location
}

func (l versionList) appendEncoding(buffer []byte) []byte {
	buffer = appendIntegers(buffer, uint64(l.sharedEnd))
	for _, counted := range l.versions {
		buffer = appendIntegers(buffer, uint64(counted.version), counted.referenceCount)
	}
	return buffer
}

func decodeVersionList(d *decoder) versionList {
	list := versionList{sharedEnd: location(d.readInteger())}
	for len(d.remaining) > 0 {
		list.versions = append(list.versions, countedVersion{decodePageVersion(d), d.readInteger()})
	}
	return list
}

func (l versionList) findVersion(version pageVersion) (index int, isListed bool) {
	return slices.BinarySearchFunc(l.versions, version, func(counted countedVersion, version pageVersion) int {
		return int(counted.version) - int(version)
	})
}

// getReferenceCount takes the version of an existing page.
func (l versionList) getReferenceCount(version pageVersion) uint64 {
	if index, isListed := l.findVersion(version); isListed {
		return l.versions[index].referenceCount
	}
	return 1
}

// listVersions returns every version that may exist, newest first.
func (l versionList) listVersions() (versions []pageVersion) {
	for _, counted := range slices.Backward(l.versions) {
		versions = append(versions, counted.version)
	}
	return slices.Compact(append(versions, rootVersion))
}

// pageGroup is a page group during one hold of its family's lock. Its changes also need Store.changeGate.
type pageGroup struct {
	store *Store
	// pageReference names the root of the family.
	pageReference
	versionList
	pageByVersion map[pageVersion]*page
	// counts is nil until isLive needs it. It then covers the listed versions outside isChanging.
	counts *blockCounts
	// isChanging has the versions that this pageGroup has made mutable or removed.
	isChanging map[pageVersion]bool
}

// versionShift leaves room for every page number in the position of a key.
const versionShift = 32

func makeVersionKey(group pageReference, version pageVersion) indexKey {
	return makeKey(pageTable, group.object, uint64(version)<<versionShift|group.page)
}

func (s *Store) loadPageGroup(reference pageReference) (*pageGroup, error) {
	list, _, err := getValue(s.index, makeKey(versionTable, reference.object, reference.page), decodeVersionList)
	return &pageGroup{store: s, pageReference: reference, versionList: list}, err
}

func (s *Store) getPageEntry(id object.ID, number uint64) (pageEntry, error) {
	entry, _, err := getValue(s.index, makeKey(summaryTable, id, number), decodePageEntry)
	return entry, err
}

func (s *Store) getPageVersion(group pageReference, version pageVersion) (*page, error) {
	found, _, err := getValue(s.index, makeVersionKey(group, version), decodePage)
	return found, err
}

// getObjectPage returns a page of the object id, which has header.
func (s *Store) getObjectPage(id object.ID, header objectHeader, number uint64) (*page, error) {
	if !header.hasFamily() {
		return s.getPage(id, number)
	}
	entry, err := s.getPageEntry(id, number)
	if !entry.isMapped {
		return nil, err
	}
	return s.getPageVersion(pageReference{header.family, number}, entry.version)
}

func (g *pageGroup) getPage(version pageVersion) (*page, error) {
	if found, isCached := g.pageByVersion[version]; isCached {
		return found, nil
	}
	found, err := g.store.getPageVersion(g.pageReference, version)
	g.cachePage(version, found)
	return found, err
}

func (g *pageGroup) cachePage(version pageVersion, current *page) {
	if g.pageByVersion == nil {
		g.pageByVersion = map[pageVersion]*page{}
	}
	g.pageByVersion[version] = current
}

// storeCopy makes version a mutable copy of original, which may be nil.
func (g *pageGroup) storeCopy(version pageVersion, original *page) *page {
	copied := &page{}
	if original != nil {
		copied = original.clone()
	}
	copied.needsBackup = true
	g.store.index.setValue(makeVersionKey(g.pageReference, version), copied)
	g.store.index.changedBytes.Add(pageBlocks * blockPointerBytes)
	g.cachePage(version, copied)
	return copied
}

func (g *pageGroup) getMutablePage(version pageVersion) (*page, error) {
	current, isMutable, err := getValue(g.store.index, makeVersionKey(g.pageReference, version), decodePage)
	if err != nil {
		return nil, err
	}
	if g.uncountVersion(version, current); isMutable && current.needsBackup {
		return current, nil
	}
	return g.storeCopy(version, current), nil
}

func (g *pageGroup) storeList() {
	if key := makeKey(versionTable, g.object, g.page); len(g.versions) == 0 {
		g.store.index.setValue(key, nil)
	} else {
		g.store.index.setValue(key, g.versionList)
	}
}

func (g *pageGroup) setReferenceCount(version pageVersion, count uint64) {
	index, isListed := g.findVersion(version)
	if isListed && g.versions[index].referenceCount == count {
		return
	}
	if !isListed && !g.isChanging[version] {
		g.counts = nil
	}
	g.versions = slices.Concat(g.versions[:index], []countedVersion{{version, count}}, g.versions[index+int(encodeBool(isListed)):])
	g.storeList()
}

// markShared records that two versions may have each of pointers.
func (g *pageGroup) markShared(pointers ...blockPointer) {
	for _, pointer := range pointers {
		g.sharedEnd = max(g.sharedEnd, pointer.getOccupiedLocation()+1)
	}
	g.storeList()
}

// releaseBlock follows the removal of pointer from a version.
func (g *pageGroup) releaseBlock(block uint64, pointer blockPointer) error {
	if !pointer.occupiesSpace() {
		return nil
	}
	isLive, err := g.isLive(block, pointer)
	if !isLive {
		g.store.space.addLiveBlocks(pointer.getOccupiedLocation().getSegment(), -1)
	}
	return err
}

// setPointer changes a result of getMutablePage. The space map must already count the location of next.
func (g *pageGroup) setPointer(current *page, block uint64, next blockPointer) error {
	if next.isStored() && !current.hasBlockInSegment(next.location.getSegment()) {
		if err := g.store.addSegmentPage(next.location.getSegment(), g.pageReference); err != nil {
			return err
		}
	}
	previous := current.setPointer(block, next)
	if previous.getOccupiedLocation() == next.getOccupiedLocation() {
		return nil
	}
	return g.releaseBlock(block, previous)
}

// removeReference removes a version with its last reference.
func (g *pageGroup) removeReference(version pageVersion) error {
	if count := g.getReferenceCount(version); count > 1 {
		g.setReferenceCount(version, count-1)
		return nil
	}
	removed, err := g.getPage(version)
	g.uncountVersion(version, removed)
	g.versions = slices.DeleteFunc(slices.Clone(g.versions), func(counted countedVersion) bool { return counted.version == version })
	g.storeList()
	g.store.index.setValue(makeVersionKey(g.pageReference, version), nil)
	for block := g.page * pageBlocks; block < getPageSpan(g.page).end && err == nil; block++ {
		err = g.releaseBlock(block, removed.getPointer(block))
	}
	return err
}

// acquirePrivatePage returns a mutable version with the content of entry, to which no other member refers. It takes over the reference of entry.
func (g *pageGroup) acquirePrivatePage(entry pageEntry) (_ pageVersion, current *page, err error) {
	if entry.isMapped {
		count := g.getReferenceCount(entry.version)
		if g.setReferenceCount(entry.version, max(1, count-1)); count == 1 {
			current, err = g.getMutablePage(entry.version)
			return entry.version, current, err
		}
		if current, err = g.getPage(entry.version); err != nil {
			return 0, nil, err
		}
	}
	version := rootVersion + 1
	if len(g.versions) > 0 {
		version = g.versions[len(g.versions)-1].version + 1
	}
	g.uncountVersion(version, nil)
	current = g.storeCopy(version, current)
	g.setReferenceCount(version, 1)
	g.markShared(current.pointers...)
	return version, current, nil
}

// replacePageEntry changes a page of the object id, and its total. The caller maintains the reference counts.
func (s *Store) replacePageEntry(id object.ID, number uint64, previous, next pageEntry, total *summary) {
	*total = total.subtract(previous.summary).add(next.summary)
	if next.isMapped {
		s.index.setValue(makeKey(summaryTable, id, number), next)
	} else if previous.isMapped {
		s.index.setValue(makeKey(summaryTable, id, number), nil)
		s.index.setValue(makeKey(fragmentedTable, id, number), nil)
	}
}

// setMemberPointers is Store.setPointers for the blocks of the member id in the group.
func (g *pageGroup) setMemberPointers(id object.ID, blocks span, total *summary, getPointer func(block uint64) blockPointer) error {
	previous, err := g.store.getPageEntry(id, g.page)
	if err != nil {
		return err
	}
	version, current, err := g.acquirePrivatePage(previous)
	for block := blocks.start; block < blocks.end && err == nil; block++ {
		err = g.setPointer(current, block, getPointer(block))
	}
	if err != nil {
		return err
	}
	g.store.replacePageEntry(id, g.page, previous, pageEntry{true, current.summary, version}, total)
	if len(current.pointers) == 0 {
		return g.replaceMemberPage(id, pageEntry{}, total)
	}
	if current.isFragmented() {
		g.store.index.setValue(makeKey(fragmentedTable, id, g.page), marker{})
	}
	return nil
}

// replaceMemberPage makes the member id refer to another existing version, or to none.
func (g *pageGroup) replaceMemberPage(id object.ID, next pageEntry, total *summary) error {
	previous, err := g.store.getPageEntry(id, g.page)
	if err != nil {
		return err
	}
	g.store.replacePageEntry(id, g.page, previous, next, total)
	if next.isMapped {
		g.addReference(next.version)
	}
	if previous.isMapped {
		return g.removeReference(previous.version)
	}
	return nil
}

func (g *pageGroup) addReference(version pageVersion) {
	g.setReferenceCount(version, g.getReferenceCount(version)+1)
}

// hasPageGroups reports whether any page of the family with the given root is listed.
func (s *Store) hasPageGroups(root object.ID) (isFound bool, err error) {
	err = scanValues(s.index, makeKey(versionTable, root, 0), makeKey(versionTable, root, maxBlockCount), decodeVersionList,
		func(indexKey, versionList) bool {
			isFound = true
			return false
		})
	return isFound, err
}
