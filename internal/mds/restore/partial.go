package restore

import (
	"context"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

func (f foundObject) hasWrittenRanges(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return f.server.client.HasWrittenRanges(ctx, f.makeCopySource(), f.status.Length)
}

// markPartialObjects sets wasPartial, and precedes reconcile. hasWrittenRanges is the method of foundObject.
func (f *backupFile) markPartialObjects(hasWrittenRanges func(foundObject) (bool, error)) (err error) {
	if len(f.objects) > 1 && !f.hasOtherContent(f.objects[0]) {
		return nil
	}
	for index, found := range f.objects {
		mirror, isListed := f.findMirror(found)
		staysComplete := isListed && wasComplete(&mirror) && !mirror.MayHaveBecomePartial(found.status, f.record.GrantEpoch)
		if found.prefix.IsKnown() || staysComplete || found.status.Length == 0 {
			continue
		}
		if f.objects[index].wasPartial, err = hasWrittenRanges(found); err != nil {
			return err
		}
	}
	return nil
}

// mayBeUnfinished reports whether found has been under repair since the backup, and nothing shows that this has ended.
// Its last write and its length prove nothing, because it receives the writes of the complete mirrors.
func (f *backupFile) mayBeUnfinished(found foundObject) bool {
	if !found.wasPartial {
		return recovery.HasBecomeIncomplete(found.status, found.prefix, f.record.GrantEpoch)
	}
	// An earlier release has left no prefix, so only an identical object can vouch for this one.
	var identical, differing []foundObject // differing has only the mirrors of the same layout.
	for _, other := range f.objects {
		switch {
		case other.id == found.id:
		case f.canMirror(found, other) || f.canMirror(other, found):
			identical = append(identical, other)
		case other.status.WriteEpoch == found.status.WriteEpoch && !other.isRolledBack:
			differing = append(differing, other)
		}
	}
	wasNeverPartial := func(other foundObject) bool { return !other.wasPartial }
	switch {
	case slices.ContainsFunc(identical, wasNeverPartial):
		return false
	case slices.ContainsFunc(differing, wasNeverPartial):
		return true // That mirror has every write that was saved under the layout or before it.
	}
	return len(identical) == 0
}
