package recovery

import "slices"

// GrantRead returns the mirrors that a reader may use; the file must have
// mirrors. While they may differ, that is the source alone, so that a reader
// does not cache bytes that a repair then overwrites.
func (t *mirrorTrust) GrantRead() ([]Location, error) {
	t.ObserveServers()
	t.checkMirrorCount()
	locations, err := t.locateReadableMirrors()
	if extras := t.locateReadableExtras(); len(extras) > 0 {
		return append(locations, extras...), nil
	}
	return locations, err
}

func (t *mirrorTrust) locateReadableMirrors() ([]Location, error) {
	readable := t.selectMirrors(func(mirror *Mirror) bool {
		return isCertainlyComplete(mirror) && !mirror.hasTruncate() && t.getServer(mirror).State == ServerUp
	})
	if len(readable) == 0 {
		readable = t.selectWitnessedMirrors()
	}
	if fast := slices.DeleteFunc(slices.Clone(readable), func(mirror *Mirror) bool { return t.getServer(mirror).IsSlow }); len(fast) > 0 {
		readable = fast
	}
	if len(readable) == 0 {
		return nil, t.explainUnreadable()
	}
	if t.IsVerified() {
		return t.locateAll(readable), nil
	}
	source := t.findMirrorBySerial(t.Source)
	if !slices.Contains(readable, source) {
		if t.round.hasSource() || t.getServer(source).State == ServerConnecting {
			return t.locateSourceIfReadable(source)
		}
		source = readable[0]
		t.designateSource(source)
	}
	return []Location{t.Locate(source)}, nil
}

// locateSourceIfReadable serves a reader when the source must not change.
func (t *mirrorTrust) locateSourceIfReadable(source *Mirror) ([]Location, error) {
	if t.getServer(source).State != ServerUp {
		return nil, ErrMustWait
	}
	return []Location{t.Locate(source)}, nil
}
