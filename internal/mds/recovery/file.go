package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// File is the state machine of one file. It joins the components that the package comment
// lists, and its own methods are the operations that span them.
//
// Everything outside Record is lost in a restart, and whenever the caller evicts an idle
// file. The zero value of each such field is therefore the safe assumption.
type File struct {
	fileState
	mirrorPlacer
	mirrorTrust
	tailTracker
	grantQueue
	repairPlanner
}

// NewFile returns the state machine of a file with the given stored record,
// which is the zero Record if the file has none. The result must not be copied.
func NewFile(id object.FileID, record Record, environment Environment, timing *Timing) *File {
	file := &File{fileState: fileState{ID: id, Record: record, environment: environment, timing: timing, version: 1}}
	state, placer, trust, tail := &file.fileState, &file.mirrorPlacer, &file.mirrorTrust, &file.tailTracker
	file.mirrorPlacer = mirrorPlacer{fileState: state}
	file.mirrorTrust = mirrorTrust{fileState: state, placer: placer}
	file.tailTracker = tailTracker{fileState: state, trust: trust}
	file.grantQueue = grantQueue{fileState: state, trust: trust, tail: tail}
	file.repairPlanner = repairPlanner{fileState: state, placer: placer, trust: trust, tail: tail, grants: &file.grantQueue}
	return file
}

// NeedsWork reports whether a verification or a repair is due, now or after a recall.
func (f *File) NeedsWork() bool {
	return f.Evidence != 0 || f.IsUnverified && (!f.HasIntent() || f.holder.isRevoked())
}

// NeedsPlan reports whether Plan may have anything to do.
func (f *File) NeedsPlan() bool {
	return f.NeedsWork() || f.needsRecall() || f.isReservationUnclaimed() || f.hasIncompleteExtra()
}

// Truncate records size as the truncate length of every mirror. The file must have no intent.
// The caller commits the new size in the same batch.
//
// A size below previousSize needs a fence even if it removes only a hole, because
// a reader's old size could cover a later, uncommitted append; see fencing.TruncateTable.
func (f *File) Truncate(previousSize, size uint64) {
	f.recordTruncate()
	f.ObserveServers()
	// Read layouts carry the size, so they are stale even if no mirror changes.
	f.invalidateReaders()
	f.dataBytes, f.sharedBytesByStore = 0, nil
	f.effects.RemovedBytes += previousSize - min(previousSize, size)
	switch {
	case len(f.Mirrors) == 0 || f.IsVerified() && size >= max(f.Length, previousSize):
	case size == 0:
		f.DropAllMirrors()
	default:
		// Another mirror may have a tail that the source lacks.
		f.truncateMirrors(min(size, f.getSourceLength()))
	}
}

// DropAllMirrors discards the file's data. Deleting an object also fences it.
func (f *File) DropAllMirrors() {
	if f.HasIntent() {
		f.effects.RevokedWriter = f.Intent.Client
	}
	f.dropMirrors(func(*Mirror) bool { return true })
	f.LimitExtras(0)
	f.Record = Record{MirrorCount: f.MirrorCount, Succession: f.Succession, RemovedTails: f.RemovedTails}
	f.holder.state = holderUnreclaimed
	f.resetRound()
	f.markChanged()
}

// DestroyMirrors is DropAllMirrors for a file that has lost its last reference.
func (f *File) DestroyMirrors() {
	if f.OutlivesDeletion {
		f.ReleaseMirrors()
	}
	f.DropAllMirrors()
}

// ReleaseMirrors is DropAllMirrors, except that the objects of the mirrors become orphans.
func (f *File) ReleaseMirrors() {
	f.effects.Released, f.Mirrors = append(f.effects.Released, f.Mirrors...), nil
	f.DropAllMirrors()
}

// HasOnlyLostMirrors reports whether no return of a server can bring back any of the file's data.
func (f *File) HasOnlyLostMirrors() bool {
	return len(f.Mirrors) > 0 && len(f.Extras) == 0 &&
		f.findMirror(func(mirror *Mirror) bool { return mirror.Coverage != CoverageLost && mirror.Coverage != CoverageEmpty }) == nil
}
