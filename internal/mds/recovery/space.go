package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// writerReserveBytes is about what one writer adds to a file between two pauses.
const writerReserveBytes = 1 << 30

// addStoreOverhead returns the space that dataBytes take with their frame headers and index entries.
func addStoreOverhead(dataBytes uint64) uint64 { return dataBytes + dataBytes/32 }

// getRequiredBytes returns the free space that the server of a new mirror must have. A file
// that leaves a full server needs room to grow by half. Each move is then half larger than
// the previous one, so all moves of a mirror copy at most 3 times the file's final size.
func (p *mirrorPlacer) getRequiredBytes(isLeavingFullServer bool) uint64 {
	switch {
	case p.dataBytes == 0:
		return 0
	case isLeavingFullServer:
		return p.dataBytes + p.dataBytes/2 + minimumDeficitBytes
	}
	return addStoreOverhead(p.dataBytes) + minimumDeficitBytes
}

// lacksRoomForWriter reports whether a writer could fill the server of target before its copy
// ends. The file would then have one complete mirror and no space for another, so the writer waits.
func (p *mirrorPlacer) lacksRoomForWriter(target *Mirror) bool {
	missingBytes := p.countMissingBytes(target, p.dataBytes)
	freeBytes := p.getServer(target).FreeBytes
	return freeBytes != 0 && freeBytes < 2*missingBytes+writerReserveBytes
}

// countMissingBytes returns the space that target has yet to fill. The blocks that it has may be the shared ones.
func (p *mirrorPlacer) countMissingBytes(target *Mirror, dataBytes uint64) uint64 {
	return dataBytes - min(dataBytes, max(target.round.status.DataBlockCount*object.BlockSize, p.sharedBytesByStore[target.Store]))
}

// EstimateTargetSpace returns the space that the copy targets have yet to fill, by server.
// Until a source is known, it assumes a file without holes.
func (p *mirrorPlacer) EstimateTargetSpace() (bytesByStore map[object.StoreID]uint64) {
	for index := range p.Mirrors {
		if target := &p.Mirrors[index]; target.Coverage == CoverageEmpty || target.Coverage == CoveragePartial && target.HasCurrentBlocks {
			if bytesByStore == nil {
				bytesByStore = map[object.StoreID]uint64{}
			}
			bytesByStore[target.Store] = addStoreOverhead(p.countMissingBytes(target, p.estimateDataBytes()))
		}
	}
	return bytesByStore
}

func (p *mirrorPlacer) estimateDataBytes() uint64 {
	if p.dataBytes == 0 && !p.round.hasSource() {
		return p.Length
	}
	return p.dataBytes
}

// dropTargetsOnFullServers frees the space of copies that cannot finish. No client has written to them.
func (p *mirrorPlacer) dropTargetsOnFullServers() {
	p.dropMirrors(func(mirror *Mirror) bool { return mirror.Coverage == CoverageEmpty && p.getServer(mirror).IsFull })
}
