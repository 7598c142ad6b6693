package object

// Release describes what the deletion of an object frees, as a part of a list of deletions on one store.
type Release struct {
	// Origin is the file from which the object's family descends. If it is zero, the object shares no block, and the other fields are zero.
	Origin FileID
	// IsNeeded means that the object has a block that the whole list frees.
	IsNeeded bool
	// Bytes counts those blocks that no later object of the list has.
	Bytes uint64
}

// ReleaseEstimate describes the space of a store after deletions.
type ReleaseEstimate struct {
	// PendingBytes is what the unfinished deletions will free, and FreeBytes is the free space after them.
	PendingBytes, FreeBytes uint64
	// Releases has one element for each object that might be deleted after those.
	Releases []Release
}
