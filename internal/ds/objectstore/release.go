package objectstore

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// releaseEstimator finds the blocks that a list of deletions frees.
type releaseEstimator struct {
	store *Store
	// releases has one element for each object of the list.
	releases []object.Release
	// membersByRoot has the members of families in the list.
	membersByRoot map[object.ID][]listedMember
}

type listedMember struct {
	id object.ID
	// index is that in releases.
	index int
}

// listedVersion describes the listed members that refer to one version of a page.
type listedVersion struct {
	referenceCount uint64
	lastIndex      int
	// isNeeded means that the list frees a block of the version.
	isNeeded bool
}

// EstimateRelease describes the deletion of candidates, in order, after that of pending and of the objects whose space
// is still being returned. An object that occurs twice in candidates has the same result at both indexes.
func (s *Store) EstimateRelease(ctx context.Context, pending, candidates []object.ID) (estimate object.ReleaseEstimate, _ error) {
	garbage, err := s.listMarkedObjects(indexKey{table: garbageTable}, getTableEnd(garbageTable), math.MaxInt)
	if err != nil {
		return estimate, err
	}
	e := releaseEstimator{store: s, membersByRoot: map[object.ID][]listedMember{}}
	indexByID := map[object.ID]int{}
	addObjects := func(ids []object.ID, isPending bool) {
		for ; len(ids) > 0 && err == nil; ids = ids[1:] {
			if _, isListed := indexByID[ids[0]]; !isListed {
				indexByID[ids[0]] = len(e.releases)
				err = e.addObject(ids[0], isPending)
			}
		}
	}
	addObjects(slices.Concat(garbage, pending), true)
	pendingCount := len(e.releases)
	addObjects(candidates, false)
	for root, members := range e.membersByRoot {
		if err == nil {
			err = e.measureMembers(ctx, root, members)
		}
	}
	if err != nil {
		return estimate, err
	}
	for _, release := range e.releases[:pendingCount] {
		estimate.PendingBytes += release.Bytes
	}
	for _, id := range candidates {
		estimate.Releases = append(estimate.Releases, e.releases[indexByID[id]])
	}
	// The totals are read last, so blocks that were freed meanwhile count twice rather than not at all.
	estimate.FreeBytes = s.GetStatistics().FreeBytes
	if totals := s.space.getTotals(); estimate.PendingBytes > 0 {
		totals.liveBytes = subtractSaturating(totals.liveBytes, estimate.PendingBytes)
		estimate.FreeBytes = totals.getWritableBytes()
	}
	return estimate, nil
}

// addObject measures an object without a family only if isPending.
func (e *releaseEstimator) addObject(id object.ID, isPending bool) error {
	o, err := e.store.lockEntry(id, lockShared)
	if err != nil {
		return err
	}
	defer o.unlock()
	release := object.Release{Origin: o.entry.header.family.File}
	if root := o.entry.header.family; o.entry.header.hasFamily() {
		e.membersByRoot[root] = append(e.membersByRoot[root], listedMember{id, len(e.releases)})
	} else if isPending {
		release.Bytes, err = o.measureBlocks()
	}
	e.releases = append(e.releases, release)
	return err
}

// measureBlocks returns the space of an object without a family. A summary omits stored zeros, so it suffices only for a page that it fills.
func (o *lockedObject) measureBlocks() (byteCount uint64, _ error) {
	var partialPages []uint64
	err := o.store.scanSummaries(o.id, span{0, maxBlockCount}, func(number uint64, pageSummary summary) bool {
		if pageSummary.dataCount-pageSummary.damagedCount == pageBlocks {
			byteCount += pageBytes
		} else {
			partialPages = append(partialPages, number)
		}
		return true
	})
	for ; len(partialPages) > 0 && err == nil; partialPages = partialPages[1:] {
		var current *page
		current, err = o.getPage(partialPages[0])
		for range current.iterateLocations {
			byteCount += blockSize
		}
	}
	return byteCount, err
}

// measureMembers holds the family's lock for one page group at a time, so the result is exact only if the family does not change.
func (e *releaseEstimator) measureMembers(ctx context.Context, root object.ID, members []listedMember) error {
	versionsByPage := map[uint64]map[pageVersion]listedVersion{}
	allPages := span{0, maxBlockCount}
	for _, member := range members {
		err := e.store.scanPageEntries(member.id, allPages, func(number uint64, entry pageEntry) bool {
			if versionsByPage[number] == nil {
				versionsByPage[number] = map[pageVersion]listedVersion{}
			}
			versions := versionsByPage[number]
			versions[entry.version] = listedVersion{referenceCount: versions[entry.version].referenceCount + 1, lastIndex: member.index}
			return true
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	for number, versions := range versionsByPage {
		if err := cmp.Or(e.measurePageGroup(pageReference{root, number}, versions), ctx.Err()); err != nil {
			return err
		}
	}
	for _, member := range members {
		release := &e.releases[member.index]
		err := e.store.scanPageEntries(member.id, allPages, func(number uint64, entry pageEntry) bool {
			release.IsNeeded = versionsByPage[number][entry.version].isNeeded
			return !release.IsNeeded
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// measurePageGroup adds each block that only the listed members have to the last of them.
func (e *releaseEstimator) measurePageGroup(reference pageReference, listed map[pageVersion]listedVersion) error {
	o, err := e.store.lockRoot(reference.object, lockShared)
	if err != nil {
		return err
	}
	defer o.unlock()
	group, err := e.store.loadPageGroup(reference)
	if err != nil {
		return err
	}
	isReleased := func(version pageVersion) bool {
		return listed[version].referenceCount >= group.getReferenceCount(version)
	}
	versions := group.listVersions()
	if !slices.ContainsFunc(versions, isReleased) {
		return nil
	}
	const retainedIndex = math.MaxInt
	lastIndexByBlock := map[location]int{}
	for _, version := range versions {
		current, err := group.getPage(version)
		if err != nil {
			return err
		}
		index := retainedIndex
		if isReleased(version) {
			index = listed[version].lastIndex
		}
		for block := range current.iterateLocations {
			lastIndexByBlock[block] = max(lastIndexByBlock[block], index)
		}
	}
	for _, index := range lastIndexByBlock {
		if index != retainedIndex {
			e.releases[index].Bytes += blockSize
		}
	}
	for version, members := range listed {
		for block := range group.pageByVersion[version].iterateLocations {
			members.isNeeded = members.isNeeded || lastIndexByBlock[block] != retainedIndex
		}
		listed[version] = members
	}
	return nil
}
