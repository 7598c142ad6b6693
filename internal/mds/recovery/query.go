package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// PlanStatusQuery returns a call that reports the durable status of a mirror
// with all saved data, the source if possible. The file must have an intent. The
// call is a fence at the writer's own epoch, so it refuses none of its writes.
func (f *File) PlanStatusQuery() (query Fence, found bool) {
	locations := f.locateAll(f.selectWitnessedMirrors())
	if len(locations) == 0 {
		return Fence{}, false
	}
	location := locations[0]
	return Fence{
		Fence: object.Fence{Object: location.Object, Epoch: f.GrantEpoch, Purpose: object.FenceToVerify, TruncateLength: object.NoTruncate},
		Store: location.Store, Boot: location.Boot,
	}, true
}

// IsSavedSizeUnknown reports whether a Linux host may have saved data beyond the recorded size, and the
// mirrors that could tell are only expected back. A reader with the recorded size would later miss that data.
func (f *File) IsSavedSizeUnknown() bool {
	if !f.Intent.SavesWithoutCommit && !f.HasUndecidedWrites {
		return false
	}
	f.ObserveServers()
	// During the intent a status query tells the size, and afterwards only the choice of a source.
	if f.HasIntent() && len(f.selectWitnessedMirrors()) > 0 {
		return false
	}
	return f.findMirror(func(mirror *Mirror) bool {
		return mirror.IsComplete() && mirror.LinuxWriteBoot != 0 && !mirror.isQuarantined() && f.getServer(mirror).State != ServerDead
	}) != nil
}
