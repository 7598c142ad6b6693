package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxUncomparedSourceCount bounds Record.UncomparedSources. The oldest one matters only to a
// writer that was cut off from its commit while the file fell back on that many other servers alone.
const maxUncomparedSourceCount = 16

// UncomparedSource is a restarted mirror that supplied data although no other mirror had the same
// content. The file may therefore lack uncommitted writes that the runs of Store before Boot acknowledged.
type UncomparedSource struct {
	Store object.StoreID
	// Boot is zero if it is unknown.
	Boot object.BootID
}

// hasIdenticalMirror reports whether another complete mirror has the content of source. Only one of
// the two disks can be old, so source then has every write that both acknowledged.
func (f *File) hasIdenticalMirror(source *Mirror) bool {
	return f.findMirror(func(other *Mirror) bool {
		return other != source && other.canSupplyData() && other.IsComplete() && other.round.status.HasSameContent(source.round.status)
	}) != nil
}

func (f *File) recordUncomparedSource(source *Mirror) {
	added := UncomparedSource{Store: source.Store, Boot: source.Boot}
	if slices.Contains(f.UncomparedSources, added) {
		return
	}
	sources := slices.DeleteFunc(slices.Clone(f.UncomparedSources), func(earlier UncomparedSource) bool { return earlier.Store == added.Store })
	sources = append(sources, added)
	f.UncomparedSources = sources[max(0, len(sources)-maxUncomparedSourceCount):]
	f.markChanged()
}

// mayFollowRun reports whether the choice of s may have followed the end of the run boot of its server.
func (s UncomparedSource) mayFollowRun(boot object.BootID, server Server) bool {
	// Boot IDs are random, so only the order of the last two runs is known.
	hasRestartedSince := s.Boot != 0 && s.Boot != server.Boot
	return boot != s.Boot && (boot != server.PreviousBoot || !hasRestartedSince)
}

// RecordUnconfirmedReceipt records a commit of writes that the run boot of store acknowledged, and that
// its admitted run may lack. It returns false if the commit must be refused, because that store has
// been an uncompared source since, or can still become one. Write counts do not prevent that choice:
// with concurrent writes, unsaved ones can offset the acknowledged ones that an old disk lacks.
func (f *File) RecordUnconfirmedReceipt(store object.StoreID, boot object.BootID) bool {
	f.ObserveServers()
	mirror := f.findMirrorOnStore(store)
	mayBecomeSource := mirror != nil && mirror.IsSuspect && mirror.ReceivesWrites()
	if mayBecomeSource || slices.ContainsFunc(f.UncomparedSources, func(source UncomparedSource) bool {
		return source.Store == store && source.mayFollowRun(boot, f.environment.GetServer(store))
	}) {
		// The client may discard its writes, so a fence must recover the size before the next grant.
		// That fence can end the intent before the client's layout return asks for the next grant.
		if f.HasIntent() {
			f.reserveNextGrant(f.Intent.Client)
			f.AbandonIntent(f.Intent.Client)
		}
		return false
	}
	if mirror != nil {
		f.markUnwitnessed(mirror)
	}
	return true
}
