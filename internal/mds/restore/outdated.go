package restore

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A server that was dead or removed can return with objects that the file had dropped before the backup, and an old disk with
// earlier versions of its mirrors. Neither these nor their copies supply a file, unless they have its verified content.

// wasDropped reports whether found had left the file before the backup. A mirror is recorded before its object can exist.
func (f *backupFile) wasDropped(found foundObject) bool {
	_, isListed := f.findMirror(found)
	return found.wasDeletionQueued || !isListed && !f.isNewerThanMirrors(found)
}

// mayFollowBackup reports whether found, for which the backup does not vouch, may have become complete since.
func (f *backupFile) mayFollowBackup(found foundObject) bool {
	return !f.wasDropped(found) && (!found.prefix.IsKnown() || found.prefix.IsWhole() && found.prefix.Epoch > f.record.GrantEpoch)
}

// isUsedAfter reports whether a write or a fence of a complete mirror has followed epoch.
func (f foundObject) isUsedAfter(epoch object.Epoch) bool { return f.prefix.Epoch > epoch }

// markRevivedContent sets hasRevivedContent. Only the restore of an older backup can have made a dropped object a mirror again.
// Its fences and copies are later than those of the current mirrors, but its content is not, until a client changes it.
func (f *backupFile) markRevivedContent() {
	for index, found := range f.objects {
		var isRevived, mayBeCurrent bool
		for _, other := range f.objects {
			if other.status.HasSameContent(found.status) {
				mirror, isListed := f.findMirror(other)
				isRevived = isRevived || f.wasDropped(other) && other.isUsedAfter(f.termEndEpoch)
				mayBeCurrent = mayBeCurrent || isListed && wasComplete(&mirror) || max(other.status.WriteEpoch, other.truncateEpoch) > f.termEndEpoch
			}
		}
		f.objects[index].hasRevivedContent = isRevived && !mayBeCurrent && !f.hasVerifiedContent(found)
	}
}

// isIdenticalSet reports whether the objects are as many identical mirrors as the file needs, and may have its latest content.
func (f *backupFile) isIdenticalSet() bool {
	if !slices.ContainsFunc(f.objects, f.mayFollowBackup) {
		return false
	}
	first := f.objects[0]
	return !first.hasRevivedContent && !f.hasOtherContent(first) && len(f.selectIdentical(first)) >= int(f.inode.MirrorCount)
}
