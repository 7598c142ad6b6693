package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// PlanStatusQuery returns a call that reports the durable status of a mirror
// with all saved data, the source if possible. The file must have an intent. The
// call is a fence at the writer's own epoch, so it refuses none of its writes.
func (f *File) PlanStatusQuery() (query Fence, found bool) {
	locations := f.locateAll(f.selectMirrors(func(mirror *Mirror) bool {
		return mirror.IsComplete() && !mirror.hasTruncate() && f.getServer(mirror).State == ServerUp
	}))
	if len(locations) == 0 {
		return Fence{}, false
	}
	location := locations[0]
	return Fence{
		Fence: object.Fence{Object: location.Object, Epoch: f.GrantEpoch, Purpose: object.FenceToVerify, TruncateLength: object.NoTruncate},
		Store: location.Store, Boot: location.Boot,
	}, true
}
