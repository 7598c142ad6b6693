package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// fileState is what all components of a File share: the record, the effects of its changes, and
// what the current round has learned about the mirrors. It makes no decision.
//
// Invariant: each change of Record calls markChanged. The caller then stores the record, and no
// fence or copy is planned until it is durable. After a restart, no data server is therefore
// ahead of the stored record.
type fileState struct {
	ID object.FileID
	Record

	environment Environment
	timing      *Timing
	effects     Effects
	// version counts changes of Record; the changes up to durableVersion are durable.
	version, durableVersion uint64
	round                   repairRound
}

// TakeEffects returns and clears the effects of the calls since the last TakeEffects.
func (s *fileState) TakeEffects() Effects {
	effects := s.effects
	s.effects = Effects{}
	return effects
}

// GetVersion returns a number that grows with every change of the Record.
func (s *fileState) GetVersion() uint64 { return s.version }

// IsVerified reports whether the mirrors are known to be identical and nobody writes to them.
func (s *fileState) IsVerified() bool { return s.Evidence == 0 && !s.IsUnverified }

func (s *fileState) markChanged() {
	s.version++
	s.effects.IsRecordChanged = true
}

func (s *fileState) invalidateReaders() { s.effects.AreReadersStale = true }

// resetRound discards what fences and copies have learned. Results of calls that
// are still in flight are ignored, because their epoch no longer matches.
func (s *fileState) resetRound() {
	s.round.reset()
	for index := range s.Mirrors {
		s.Mirrors[index].round = mirrorRound{}
	}
	for index := range s.Extras {
		s.Extras[index].round = mirrorRound{}
	}
}

func (s *fileState) getServer(mirror *Mirror) Server { return s.environment.GetServer(mirror.Store) }

func (s *fileState) findMirror(isMatch func(*Mirror) bool) *Mirror {
	for index := range s.Mirrors {
		if isMatch(&s.Mirrors[index]) {
			return &s.Mirrors[index]
		}
	}
	return nil
}

func (s *fileState) findMirrorOnStore(store object.StoreID) *Mirror {
	return s.findMirror(func(mirror *Mirror) bool { return mirror.Store == store })
}

// findMirrorBySerial also finds an extra mirror.
func (s *fileState) findMirrorBySerial(serial object.Epoch) *Mirror {
	isMatch := func(mirror *Mirror) bool { return mirror.Serial == serial }
	return cmp.Or(s.findMirror(isMatch), s.findExtra(isMatch))
}

func (s *fileState) findExtra(isMatch func(*Mirror) bool) *Mirror {
	for index := range s.Extras {
		if isMatch(&s.Extras[index]) {
			return &s.Extras[index]
		}
	}
	return nil
}

// selectMirrors returns pointers that are valid until a mirror is added or dropped.
func (s *fileState) selectMirrors(isMatch func(*Mirror) bool) []*Mirror {
	var selected []*Mirror
	for index := range s.Mirrors {
		if isMatch(&s.Mirrors[index]) {
			selected = append(selected, &s.Mirrors[index])
		}
	}
	return selected
}

// wasGranted reports whether the latest layout listed mirror, which may have lost data since.
func (s *fileState) wasGranted(mirror *Mirror) bool {
	return mirror.Until == 0 && mirror.Coverage != CoverageEmpty && mirror.Serial < s.GrantEpoch
}

func (s *fileState) hasDamagedSource() bool {
	return s.round.hasSource() && s.findMirrorBySerial(s.Source).isDamaged()
}

// makeMirror returns a new mirror, which the caller adds to the record.
func (s *fileState) makeMirror(store object.StoreID, coverage Coverage) Mirror {
	server := s.environment.GetServer(store)
	mirror := Mirror{
		Store: store, Serial: s.environment.AllocateEpoch(), Coverage: coverage,
		TruncateLength: object.NoTruncate, Boot: server.Boot, RollbackEpoch: server.RollbackEpoch,
	}
	s.effects.Added = append(s.effects.Added, mirror)
	s.markChanged()
	return mirror
}

func (s *fileState) dropMirrors(isDropped func(*Mirror) bool) {
	s.Mirrors = slices.DeleteFunc(s.Mirrors, func(mirror Mirror) bool {
		if !isDropped(&mirror) {
			return false
		}
		s.effects.Dropped = append(s.effects.Dropped, mirror)
		s.invalidateReaders()
		s.markChanged()
		return true
	})
}

// dropExtras reports whether it dropped any. Later writes omit a dropped mirror,
// so the layouts that may list it are stale.
func (s *fileState) dropExtras(isDropped func(*Mirror) bool) bool {
	earlierCount := len(s.Extras)
	s.Extras = slices.DeleteFunc(s.Extras, func(extra Mirror) bool {
		if !isDropped(&extra) {
			return false
		}
		s.effects.Dropped = append(s.effects.Dropped, extra)
		if extra.IsComplete() {
			s.invalidateReaders()
		}
		s.markChanged()
		return true
	})
	return len(s.Extras) < earlierCount
}

// LimitExtras withdraws the newest extra mirrors until at most count remain.
func (s *fileState) LimitExtras(count int) {
	if len(s.Extras) > count {
		firstSerial := s.Extras[count].Serial
		s.dropExtras(func(extra *Mirror) bool { return extra.Serial >= firstSerial })
	}
}

// truncateMirrors makes the next fence of each mirror shorten it to size.
func (s *fileState) truncateMirrors(size uint64) {
	for index := range s.Mirrors {
		s.Mirrors[index].TruncateLength = min(s.Mirrors[index].TruncateLength, size)
	}
	s.LimitExtras(0)
	s.Length = min(s.Length, size)
	s.IsUnverified = true
	s.round.notBefore = time.Time{}
	s.resetRound()
	s.markChanged()
}

// Locate returns the location of mirror in the run of its server that the file last observed.
func (s *fileState) Locate(mirror *Mirror) Location {
	location := Location{
		Store: mirror.Store, Boot: mirror.Boot, Object: object.ID{File: s.ID, Serial: mirror.Serial},
		IsPartial: mirror.Coverage == CoveragePartial,
	}
	if mirror.Coverage == CoverageFull {
		location.MinimumLength = s.Length
	}
	return location
}

// locateAll returns the locations of mirrors, the source first.
func (s *fileState) locateAll(mirrors []*Mirror) []Location {
	locations := make([]Location, len(mirrors))
	for index, mirror := range mirrors {
		locations[index] = s.Locate(mirror)
		if mirror.Serial == s.Source {
			locations[0], locations[index] = locations[index], locations[0]
		}
	}
	return locations
}
