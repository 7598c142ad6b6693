package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxUncomparedSourceCount bounds Record.UncomparedSources. The oldest one matters only to a
// writer that was cut off from its commit while the file fell back on that many other servers alone.
const maxUncomparedSourceCount = 16

// UncomparedSource is a restarted mirror that became the source without a comparison with another
// mirror. The file may therefore lack uncommitted writes that the runs of Store before Boot acknowledged.
type UncomparedSource struct {
	Store object.StoreID
	// Boot is zero if it is unknown.
	Boot object.BootID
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
// been the only source since, so that no mirror is known to have the writes.
func (f *File) RecordUnconfirmedReceipt(store object.StoreID, boot object.BootID) bool {
	if slices.ContainsFunc(f.UncomparedSources, func(source UncomparedSource) bool {
		return source.Store == store && source.mayFollowRun(boot, f.environment.GetServer(store))
	}) {
		// The client may discard its writes, so a fence must recover the size before the next grant.
		f.AbandonIntent(f.Intent.Client)
		return false
	}
	if mirror := f.findMirrorOnStore(store); mirror != nil {
		f.markUnwitnessed(mirror)
	}
	return true
}
