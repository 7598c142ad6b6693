package objectstore

import (
	"cmp"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/lru"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// A group with at least minCountedVersionCount versions counts the holders of its blocks, instead of searching for them.
	minCountedVersionCount = 32
	// maxCountedBlockCount limits blockCountCache to about 32 MiB, apart from its latest group.
	maxCountedBlockCount = 1 << 20
)

// blockCounts counts the versions of one page group that point to each location. It needs the family's lock exclusively.
//
// Invariant: a counted version is listed, and has not changed since it was counted. pageGroup.uncountVersion precedes each change.
type blockCounts struct {
	countByLocation map[location]int32
	isCounted       map[pageVersion]bool
	// holderByContent has one counted version for each stored content. It is nil until a copy needs it, and after it has lost an entry.
	holderByContent map[blockContent]pageVersion
	// firstCopyTarget is the first object that was copied into the group since the counts entered the cache, or zero.
	firstCopyTarget object.ID
}

// blockContent identifies the blocks of a page group that may be equal.
type blockContent struct{ block, checksum uint64 }

func (c *blockCounts) addPage(current *page, delta int32) {
	for block := range current.iterateLocations {
		if c.countByLocation[block] += delta; c.countByLocation[block] == 0 {
			delete(c.countByLocation, block)
		}
	}
}

// updateHolders follows addPage for version, whose page has blocks.
func (c *blockCounts) updateHolders(version pageVersion, current *page, blocks span) {
	for block := blocks.start; block < blocks.end && c.holderByContent != nil; block++ {
		pointer := current.getPointer(block)
		content := blockContent{block, pointer.checksum}
		switch holder, isHeld := c.holderByContent[content]; {
		case !pointer.isStored():
		case c.isCounted[version] && !isHeld:
			c.holderByContent[content] = version
		case c.isCounted[version] || holder != version:
		case c.countByLocation[pointer.location] > 0:
			c.holderByContent = nil // Only a search can tell which other version has it.
		default:
			delete(c.holderByContent, content)
		}
	}
}

// blockCountCache keeps the counts between records, so that the removal of all versions of a group reads each a constant number of times.
type blockCountCache struct {
	mutex         sync.Mutex
	countsByGroup *lru.Map[pageReference, *blockCounts]
}

// findCounts returns nil if group has none.
func (c *blockCountCache) findCounts(group pageReference) *blockCounts {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.countsByGroup == nil {
		return nil
	}
	return c.countsByGroup.Peek(group)
}

func (c *blockCountCache) storeCounts(group pageReference, counts *blockCounts, versionCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.countsByGroup == nil {
		c.countsByGroup = lru.NewMap[pageReference, *blockCounts](maxCountedBlockCount)
	}
	entryCount := len(counts.countByLocation) + len(counts.holderByContent) + len(counts.isCounted) + 1
	if counts.firstCopyTarget != (object.ID{}) {
		entryCount = max(entryCount, 2*pageBlocks+3*versionCount) // About what holderByContent will make it.
	}
	c.countsByGroup.Put(group, counts, entryCount)
	for excess, isFound := c.countsByGroup.FindExcess(); isFound && excess != group; excess, isFound = c.countsByGroup.FindExcess() {
		c.countsByGroup.Remove(excess)
	}
}

// uncountVersion precedes the change or the removal of version, whose page is current.
func (g *pageGroup) uncountVersion(version pageVersion, current *page) {
	counts := g.counts
	if counts == nil {
		counts = g.store.blockCounts.findCounts(g.pageReference)
	}
	if counts != nil && counts.isCounted[version] {
		delete(counts.isCounted, version)
		counts.addPage(current, -1)
		counts.updateHolders(version, current, getPageSpan(g.page))
	}
	if g.isChanging == nil {
		g.isChanging = map[pageVersion]bool{}
	}
	g.isChanging[version] = true
}

// loadCounts returns the cached counts of the group, or empty ones.
func (g *pageGroup) loadCounts() *blockCounts {
	if counts := g.store.blockCounts.findCounts(g.pageReference); counts != nil {
		return counts
	}
	return &blockCounts{countByLocation: map[location]int32{}, isCounted: map[pageVersion]bool{}}
}

// completeCounts adds to counts all listed versions except those of g.isChanging.
func (g *pageGroup) completeCounts(counts *blockCounts) error {
	for _, listed := range g.versions {
		if !counts.isCounted[listed.version] && !g.isChanging[listed.version] {
			current, err := g.getPage(listed.version)
			if err != nil {
				return err
			}
			counts.isCounted[listed.version] = true
			counts.addPage(current, 1)
			counts.updateHolders(listed.version, current, getPageSpan(g.page))
		}
	}
	g.counts = counts
	g.store.blockCounts.storeCounts(g.pageReference, counts, len(g.versions))
	return nil
}

// prepareHolders returns the counts with holderByContent for a copy to target, or nil. Filling that map costs several times as much as one search of all
// versions, so it waits for a second target. The groups of a file that is too large for the cache have left it by then.
func (g *pageGroup) prepareHolders(target object.ID) *blockCounts {
	counts := g.loadCounts()
	counts.firstCopyTarget = cmp.Or(counts.firstCopyTarget, target)
	if counts.holderByContent == nil && counts.firstCopyTarget != target {
		clear(counts.countByLocation)
		clear(counts.isCounted)
		counts.holderByContent = map[blockContent]pageVersion{}
	}
	if g.store.blockCounts.storeCounts(g.pageReference, counts, len(g.versions)); counts.holderByContent == nil {
		return nil
	}
	return counts
}

// listPossibleHolders returns versions that together have each of blocks whose checksum any version has there, the newest first.
func (g *pageGroup) listPossibleHolders(target object.ID, blocks span, checksums []uint64) (versions []pageVersion, _ error) {
	var counts *blockCounts
	if len(g.versions) >= minCountedVersionCount {
		counts = g.prepareHolders(target)
	}
	if counts == nil {
		for _, counted := range slices.Backward(g.versions) {
			versions = append(versions, counted.version)
		}
		return versions, nil
	}
	if err := g.completeCounts(counts); err != nil {
		return nil, err
	}
	for block := blocks.start; block < blocks.end; block++ {
		if holder, isHeld := counts.holderByContent[blockContent{block, checksums[block-blocks.start]}]; isHeld {
			versions = append(versions, holder)
		}
	}
	slices.Sort(versions)
	slices.Reverse(versions)
	return slices.Compact(versions), nil
}

// isLive reports whether a listed version points to the location of pointer, which one has just lost or is about to gain.
func (g *pageGroup) isLive(block uint64, pointer blockPointer) (bool, error) {
	occupied := pointer.getOccupiedLocation()
	if occupied >= g.sharedEnd {
		return false, nil
	}
	searched := g.versions
	if len(g.versions) >= minCountedVersionCount {
		if g.counts == nil {
			if err := g.completeCounts(g.loadCounts()); err != nil {
				return true, err
			}
		}
		if g.counts.countByLocation[occupied] > 0 {
			return true, nil
		}
		searched = nil
		for version := range g.isChanging {
			if index, isListed := g.findVersion(version); isListed {
				searched = append(searched, g.versions[index])
			}
		}
	}
	for _, counted := range slices.Backward(searched) {
		other, err := g.getPage(counted.version)
		if err != nil || other.getPointer(block).getOccupiedLocation() == occupied {
			return true, err
		}
	}
	return false, nil
}
