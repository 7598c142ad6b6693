package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// writerReserveBytes is about what one writer adds to a file between two pauses.
const writerReserveBytes = 1 << 30

// addStoreOverhead returns the space that dataBytes take with their frame headers and index entries.
func addStoreOverhead(dataBytes uint64) uint64 { return dataBytes + dataBytes/32 }

// getRequiredBytes returns the free space that the server of a new mirror must have. A file
// that leaves a full server needs room to grow by half. Each move is then half larger than
// the previous one, so all moves of a mirror copy at most 3 times the file's final size.
func (f *File) getRequiredBytes(isLeavingFullServer bool) uint64 {
	switch {
	case f.dataBytes == 0:
		return 0
	case isLeavingFullServer:
		return f.dataBytes + f.dataBytes/2 + minimumDeficitBytes
	}
	return addStoreOverhead(f.dataBytes) + minimumDeficitBytes
}

// lacksRoomForWriter reports whether a writer could fill the server of target before its copy
// ends. The file would then have one complete mirror and no space for another, so the writer waits.
func (f *File) lacksRoomForWriter(target *Mirror) bool {
	missingBytes := target.countMissingBytes(f.dataBytes)
	freeBytes := f.getServer(target).FreeBytes
	return freeBytes != 0 && freeBytes < 2*missingBytes+writerReserveBytes
}

func (m *Mirror) countMissingBytes(dataBytes uint64) uint64 {
	return dataBytes - min(dataBytes, m.round.status.DataBlockCount*object.BlockSize)
}

// EstimateTargetSpace returns the space that the copy targets have yet to fill, by server.
// Until a source is known, it assumes a file without holes.
func (f *File) EstimateTargetSpace() (bytesByStore map[object.StoreID]uint64) {
	for index := range f.Mirrors {
		if target := &f.Mirrors[index]; target.Coverage == CoverageEmpty || target.Coverage == CoveragePartial && target.HasCurrentBlocks {
			if bytesByStore == nil {
				bytesByStore = map[object.StoreID]uint64{}
			}
			bytesByStore[target.Store] = addStoreOverhead(target.countMissingBytes(f.estimateDataBytes()))
		}
	}
	return bytesByStore
}

func (f *File) estimateDataBytes() uint64 {
	if f.dataBytes == 0 && !f.round.hasSource {
		return f.Length
	}
	return f.dataBytes
}

// dropTargetsOnFullServers frees the space of copies that cannot finish. No client has written to them.
func (f *File) dropTargetsOnFullServers() {
	f.dropMirrors(func(mirror *Mirror) bool { return mirror.Coverage == CoverageEmpty && f.getServer(mirror).IsFull })
}
