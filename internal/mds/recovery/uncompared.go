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
func (t *mirrorTrust) hasIdenticalMirror(source *Mirror) bool {
	return t.findMirror(func(other *Mirror) bool {
		return other != source && other.canSupplyData() && other.IsComplete() && other.round.status.HasSameContent(source.round.status)
	}) != nil
}

func (t *mirrorTrust) recordUncomparedSource(source *Mirror) {
	added := UncomparedSource{Store: source.Store, Boot: source.Boot}
	if slices.Contains(t.UncomparedSources, added) {
		return
	}
	sources := slices.DeleteFunc(slices.Clone(t.UncomparedSources), func(earlier UncomparedSource) bool { return earlier.Store == added.Store })
	sources = append(sources, added)
	t.UncomparedSources = sources[max(0, len(sources)-maxUncomparedSourceCount):]
	t.markChanged()
}

// mayFollowRun reports whether the choice of s may have followed the end of the run boot of its server.
func (s UncomparedSource) mayFollowRun(boot object.BootID, server Server) bool {
	// Boot IDs are random, so only the order of the last two runs is known.
	hasRestartedSince := s.Boot != 0 && s.Boot != server.Boot
	return boot != s.Boot && (boot != server.PreviousBoot || !hasRestartedSince)
}
