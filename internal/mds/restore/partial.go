package restore

import (
	"context"
	"slices"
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
		if staysComplete || found.status.Length == 0 {
			continue
		}
		if f.objects[index].wasPartial, err = hasWrittenRanges(found); err != nil {
			return err
		}
	}
	return nil
}

// mayBeUnfinished reports whether found was a partial mirror, and nothing shows that its repair has ended.
// Its last write and its length prove nothing, because it receives the writes of the complete mirrors.
func (f *backupFile) mayBeUnfinished(found foundObject) bool {
	if !found.wasPartial {
		return false
	}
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
	case len(identical) > 0:
		return false
	}
	// Every layout has a complete mirror, and an unfinished copy lacks blocks or has outdated ones.
	return len(differing) == 0 ||
		slices.ContainsFunc(differing, func(other foundObject) bool { return other.status.DataBlockCount >= found.status.DataBlockCount })
}
