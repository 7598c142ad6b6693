package objectstore

import (
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/lru"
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
}

func (c *blockCounts) addPage(current *page, delta int32) {
	for block := range current.iterateLocations {
		if c.countByLocation[block] += delta; c.countByLocation[block] == 0 {
			delete(c.countByLocation, block)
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

func (c *blockCountCache) storeCounts(group pageReference, counts *blockCounts) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.countsByGroup == nil {
		c.countsByGroup = lru.NewMap[pageReference, *blockCounts](maxCountedBlockCount)
	}
	c.countsByGroup.Put(group, counts, len(counts.countByLocation)+len(counts.isCounted)+1)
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
	}
	if g.isChanging == nil {
		g.isChanging = map[pageVersion]bool{}
	}
	g.isChanging[version] = true
}

// loadCounts counts all listed versions except those of g.isChanging.
func (g *pageGroup) loadCounts() error {
	counts := g.store.blockCounts.findCounts(g.pageReference)
	if counts == nil {
		counts = &blockCounts{countByLocation: map[location]int32{}, isCounted: map[pageVersion]bool{}}
	}
	for _, listed := range g.versions {
		if !counts.isCounted[listed.version] && !g.isChanging[listed.version] {
			current, err := g.getPage(listed.version)
			if err != nil {
				return err
			}
			counts.isCounted[listed.version] = true
			counts.addPage(current, 1)
		}
	}
	g.counts = counts
	g.store.blockCounts.storeCounts(g.pageReference, counts)
	return nil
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
			if err := g.loadCounts(); err != nil {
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
