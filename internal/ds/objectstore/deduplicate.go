package objectstore

import (
	"bytes"
	"math"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A repair copies each member of a family by itself. The target store restores their sharing: a copied block
// that equals one at the same offset in the family becomes a link. The bytes decide that, not the checksums.
// Members have different writers, who could otherwise change each other's files with colliding blocks.

// JoinFamily makes an empty object, the target of a copy, a member of the family with the given
// Info.Origin. It does nothing if origin is zero, or if the object has data or a family.
func (s *Store) JoinFamily(id object.ID, epoch object.Epoch, origin object.FileID) error {
	if origin == 0 {
		return nil
	}
	root, err := s.findRoot(origin)
	if err != nil {
		return err
	}
	o, err := s.admitCopy(id, epoch, lockExclusive)
	if err != nil {
		return err
	}
	defer o.unlock()
	if o.entry.header.hasFamily() || o.entry.header.Length > 0 {
		return nil
	}
	return o.setFamily(root)
}

// findRoot returns the root of the family that the copies with the given origin join.
func (s *Store) findRoot(origin object.FileID) (object.ID, error) {
	// No mirror has the serial 0, so this root is only a name.
	root := object.ID{File: origin}
	err := scanValues(s.index, makeKey(versionTable, root, 0), makeKey(versionTable, object.ID{File: origin, Serial: math.MaxUint64}, 0), decodeVersionList,
		func(key indexKey, _ versionList) bool {
			root = key.getObject()
			return false
		})
	return root, err
}

// writeDeduplicated is writeChunk for a copy to a member of a family.
func (o *lockedObject) writeDeduplicated(r record, chunk span, data []byte) error {
	length := o.entry.header.Length
	if chunk.start%blockSize != 0 || chunk.end%blockSize != 0 && chunk.end < length || !r.writtenBytes.isEmpty() {
		return o.writeChunk(r, chunk, data)
	}
	blocks := chunk.scaleDown(blockSize)
	data = append(slices.Clip(data), make([]byte, blocks.end*blockSize-chunk.end)...)
	checksums := make([]uint64, len(data)/blockSize)
	for index := range checksums {
		checksums[index] = computeChecksum(getBlockAt(data, index))
	}
	for !blocks.isEmpty() {
		run, err := o.findBlockRun(blocks.intersect(getPageSpan(blocks.start/pageBlocks)), checksums, data)
		if err != nil {
			return err
		}
		count := run.span.end - run.span.start
		r.header.Length = max(length, min(chunk.end, run.span.end*blockSize))
		if run.kind == linkBlocks {
			_, err = o.commitRecord(record{header: r.header, link: run})
		} else {
			_, err = o.commitRecord(record{header: r.header, firstBlock: blocks.start, checksums: checksums[:count]}, data[:count*blockSize])
		}
		if err != nil {
			return err
		}
		blocks.start, checksums, data = run.span.end, checksums[count:], data[count*blockSize:]
	}
	return nil
}

// findBlockRun returns a link for the longest prefix of blocks that one of the possible holders has. If none has
// the first block, the result has linkNone and the span of the blocks that must be written.
func (o *lockedObject) findBlockRun(blocks span, checksums []uint64, data []byte) (link, error) {
	group, err := o.store.loadPageGroup(pageReference{o.entry.header.family, blocks.start / pageBlocks})
	if err != nil {
		return link{}, err
	}
	versions, err := group.listPossibleHolders(o.id, blocks, checksums)
	if err != nil {
		return link{}, err
	}
	var longest link
	unmatched := blocks
	for _, version := range versions {
		candidate, err := group.getPage(version)
		if err != nil {
			return link{}, err
		}
		run := candidate.findMatchingRun(blocks, checksums)
		if run.start > blocks.start {
			unmatched.end = min(unmatched.end, run.start)
		} else if run.end > longest.span.end {
			stored := make([]byte, (run.end-run.start)*blockSize)
			failures, err := o.store.readPageBlocks(candidate, run.start, stored, o.store.files.readDirect)
			if err != nil {
				return link{}, err
			}
			if len(failures) == 0 && bytes.HasPrefix(data, stored) {
				longest = link{kind: linkBlocks, version: version, span: run}
			}
		}
	}
	if longest.kind == linkNone {
		longest.span = unmatched
	}
	return longest, nil
}

// findMatchingRun returns the first run of stored blocks that have checksums, or the empty span at the end of blocks.
func (p *page) findMatchingRun(blocks span, checksums []uint64) span {
	isMatch := func(block uint64) bool {
		return p.getPointer(block).isStored() && p.getPointer(block).checksum == checksums[block-blocks.start]
	}
	run := blocks
	for run.start < blocks.end && !isMatch(run.start) {
		run.start++
	}
	for run.end = run.start; run.end < blocks.end && isMatch(run.end); {
		run.end++
	}
	return run
}
