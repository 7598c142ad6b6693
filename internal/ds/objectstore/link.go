package objectstore

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// linkKind says which existing pages or blocks of a family a record refers to.
type linkKind uint8

const (
	linkNone linkKind = iota
	// linkPages gives the object, which has only holes there, the pages link.span of the member link.source.
	linkPages
	// linkBlocks gives the object the blocks link.span of link.version. They lie in one page.
	linkBlocks
	// linkMovedBlocks replaces the blocks of link.version with the record's data, in every version that points
	// to them. The record's object is the root of the family. No content changes, and the record has no header.
	// If link.span is not empty, no other version points to those blocks, which spares the search.
	linkMovedBlocks
)

// link is the part of a record that concerns other members of its object's family.
type link struct {
	kind    linkKind
	source  object.ID
	version pageVersion
	span    span
}

func (l link) appendEncoding(buffer []byte) []byte {
	return appendIntegers(buffer, uint64(l.kind), uint64(l.source.File), uint64(l.source.Serial), uint64(l.version), l.span.start, l.span.end-l.span.start)
}

func decodeLink(d *decoder) link {
	return link{linkKind(d.readBoundedInteger(uint64(linkMovedBlocks))), decodeObjectID(d), decodePageVersion(d), decodeSpan(d, maxBlockCount)}
}

func decodeObjectID(d *decoder) object.ID {
	return object.ID{File: object.FileID(d.readInteger()), Serial: object.Epoch(d.readInteger())}
}

func (s *Store) applyPageLinks(r *record, total *summary) error {
	pages, root := r.link.span, r.header.family
	// Two scans are several times faster than a lookup for each page.
	listByPage := map[uint64]versionList{}
	err := scanValues(s.index, makeKey(versionTable, root, pages.start), makeKey(versionTable, root, pages.end), decodeVersionList,
		func(key indexKey, list versionList) bool {
			listByPage[key.getPosition()] = list
			return true
		})
	if err != nil {
		return err
	}
	var numbers []uint64
	var entries []pageEntry
	err = s.scanPageEntries(r.link.source, pages, func(number uint64, entry pageEntry) bool {
		numbers, entries = append(numbers, number), append(entries, entry)
		return true
	})
	for index, number := range numbers {
		group := pageGroup{store: s, pageReference: pageReference{root, number}, versionList: listByPage[number]}
		group.addReference(entries[index].version)
		s.replacePageEntry(r.object, number, pageEntry{}, entries[index], total)
	}
	return err
}

func (s *Store) applyBlockLinks(r *record, total *summary) error {
	group, err := s.loadPageGroup(pageReference{r.header.family, r.link.span.start / pageBlocks})
	if err != nil {
		return err
	}
	linked, err := group.getPage(r.link.version)
	if err != nil {
		return err
	}
	// A rebuild without a usable reference can have lost the version, or some of its blocks.
	getPointer := func(block uint64) blockPointer {
		return cmp.Or(linked.getPointer(block), blockPointer{location: damagedLocation})
	}
	if linked != nil {
		group.markShared(linked.pointers...)
	}
	if err := group.setMemberPointers(r.object, r.link.span, total, getPointer); err != nil || linked == nil {
		return err
	}
	current, err := s.getObjectPage(r.object, r.header, group.page)
	if err != nil || !slices.Equal(current.pointers, linked.pointers) {
		return err
	}
	return group.replaceMemberPage(r.object, pageEntry{true, linked.summary, r.link.version}, total)
}

func (s *Store) applySharedMove(r *record, dataStart location) (err error) {
	group := r.group
	if group == nil {
		if group, err = s.loadPageGroup(pageReference{r.object, r.firstBlock / pageBlocks}); err != nil {
			return err
		}
	}
	named, err := group.getPage(r.link.version)
	if err != nil {
		return err
	}
	// After a rebuild without a usable reference, the version can lack the moved blocks. They are then dead.
	originals := make([]blockPointer, len(r.checksums))
	for index, checksum := range r.checksums {
		if pointer := named.getPointer(r.firstBlock + uint64(index)); pointer.isStored() && pointer.checksum == checksum {
			originals[index] = pointer
		}
	}
	versions := group.versions
	if index, isListed := group.findVersion(r.link.version); !isListed {
		return nil
	} else if !r.link.span.isEmpty() {
		versions = versions[index:][:1]
	}
	for index, original := range originals {
		if original.isStored() {
			if err := group.moveBlock(versions, r.firstBlock+uint64(index), original, dataStart+location(index)); err != nil {
				return err
			}
		}
	}
	return nil
}

// moveBlock makes those of versions that have original point to destination. No other version may have its location.
func (g *pageGroup) moveBlock(versions []countedVersion, block uint64, original blockPointer, destination location) error {
	moved := blockPointer{destination, original.checksum}
	holderCount, isStillLive := 0, false
	for _, counted := range versions {
		current, err := g.getPage(counted.version)
		if pointer := current.getPointer(block); err == nil && pointer == original {
			if current, err = g.getMutablePage(counted.version); err == nil {
				current.setPointer(block, moved)
				holderCount++
			}
		} else if pointer.getOccupiedLocation() == original.location {
			isStillLive = true // The member has marked it as unreadable.
		}
		if err != nil {
			return err
		}
	}
	if holderCount > 1 {
		g.markShared(moved)
	}
	g.store.space.addLiveBlocks(destination.getSegment(), 1)
	if !isStillLive {
		g.store.space.addLiveBlocks(original.location.getSegment(), -1)
	}
	return g.store.addSegmentPage(destination.getSegment(), g.pageReference)
}
