package writeback

import "slices"

// blockSize is the unit in which databases and the kernel's page cache overwrite a file.
const blockSize = 4096

// isBarrier reports whether other clients must see all earlier records before this one.
//
// A format that is read while it is written, such as HDF5 in SWMR mode, writes data and then
// overwrites the header or index that refers to it. Readers see an overwrite as soon as a mirror
// has it, but new data only after its commit. Overwrites of whole blocks stay parallel,
// because programs that make them order them with locks or fsync.
func (r *record) isBarrier(recordSize int) bool {
	return r.isOverwrite && len(r.data)%min(blockSize, recordSize) != 0
}

// getBarrierWait reports what the next pending record waits for, if it is a barrier.
func (s *State) getBarrierWait() (needsWrites, needsCommit bool) {
	if s.startedCount == len(s.records) || !s.records[s.startedCount].isBarrier(s.getRecordSize()) {
		return false, false
	}
	if s.writtenCount < s.startedCount {
		return true, false
	}
	return false, slices.ContainsFunc(s.records[:s.startedCount], func(r record) bool { return r.isAppend || r.growsFile })
}
