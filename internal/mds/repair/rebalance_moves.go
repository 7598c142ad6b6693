package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// rebalancePageLength is the number of files whose families one call asks for.
const rebalancePageLength = 256

// movableMirror is a mirror on the source of a rebalance.
type movableMirror struct {
	id object.ID
	// byteCount is the space of the file as if it shared no block, and length the bytes that its move copies.
	byteCount, length uint64
	// peers are the stores of the file's other mirrors.
	peers []object.StoreID
	// isVerified is false for a file that is being written or repaired, which cannot move.
	isVerified bool
}

// excessMover moves mirrors off one server. A family, that is a file with its clones and its versions in
// snapshots, frees its shared blocks only when its last member leaves. It therefore moves to one server, in as few parts as possible.
type excessMover struct {
	*Scheduler
	source *serverLoad
	loads  []*serverLoad
	// checkedVersion is the argument of hasUnqueuedFilesAtRisk.
	checkedVersion  uint64
	membersByOrigin map[object.FileID][]movableMirror
}

// moveExcess relocates files of source until it is at its share, those without a family first. It yields to other repairs.
func (s *Scheduler) moveExcess(ctx context.Context, source *serverLoad, loads []*serverLoad) (err error) {
	m := excessMover{Scheduler: s, source: source, loads: loads, membersByOrigin: map[object.FileID][]movableMirror{}}
	var page []object.FileID
	scanErr := s.Files.ScanStore(source.store, func(id object.FileID) bool {
		if page = append(page, id); len(page) == rebalancePageLength {
			page, err = nil, m.moveSingleFiles(ctx, page)
		}
		return err == nil && m.awaitTurn(ctx)
	})
	if err = cmp.Or(scanErr, err); err == nil {
		err = m.moveSingleFiles(ctx, page)
	}
	for _, origin := range slices.Sorted(maps.Keys(m.membersByOrigin)) {
		for members := range slices.Chunk(m.membersByOrigin[origin], control.MaxReleaseCount) {
			if err == nil && m.awaitTurn(ctx) {
				err = m.moveMembers(ctx, members, members)
			}
		}
	}
	return err
}

// awaitTurn waits for the repairs that have priority, and reports whether another move may be needed.
func (m *excessMover) awaitTurn(ctx context.Context) bool {
	return m.source.excessBytes > 0 && m.awaitShortBacklog(ctx)
}

func (m *excessMover) awaitShortBacklog(ctx context.Context) (isRunning bool) {
	for ctx.Err() == nil && (m.isBacklogLong() || m.hasUnqueuedFilesAtRisk(&m.checkedVersion)) {
		m.waitForCheck(nil)
	}
	return ctx.Err() == nil
}

// moveSingleFiles adds the other files to membersByOrigin.
func (m *excessMover) moveSingleFiles(ctx context.Context, files []object.FileID) error {
	var mirrors []movableMirror
	for _, id := range files {
		if err := m.updateFile(id, func(entry *filestate.Entry) { mirrors = m.appendMirror(mirrors, entry.File) }); err != nil {
			return err
		}
	}
	for index, release := range m.estimateReleases(ctx, mirrors) {
		mirror := mirrors[index]
		if release.Origin != 0 {
			m.membersByOrigin[release.Origin] = append(m.membersByOrigin[release.Origin], mirror)
			continue
		}
		if !m.awaitTurn(ctx) {
			break
		}
		change := usageChange{freedBytes: mirror.byteCount, addedBytes: mirror.byteCount}
		for _, target := range m.listTargets() {
			if !m.canTakeMove(target, change) {
				break
			} else if movedCount, err := m.moveMirrors(ctx, mirrors[index:][:1], target, change); err != nil {
				return err
			} else if movedCount > 0 {
				break
			}
		}
	}
	return nil
}

func (m *excessMover) appendMirror(mirrors []movableMirror, file *recovery.File) []movableMirror {
	// The loads count no holes.
	inode, err := m.Namespace.GetInode(file.ID)
	found := movableMirror{byteCount: inode.GetSpaceUsed(), length: min(file.Length, inode.GetSpaceUsed()), isVerified: file.IsVerified()}
	for _, mirror := range file.Mirrors {
		if mirror.Store == m.source.store {
			found.id = object.ID{File: file.ID, Serial: mirror.Serial}
		} else {
			found.peers = append(found.peers, mirror.Store)
		}
	}
	if err != nil || found.id.Serial == 0 || found.length == 0 {
		return mirrors
	}
	return append(mirrors, found)
}

// estimateReleases returns nil if the source does not answer. Its return causes another pass.
func (m *excessMover) estimateReleases(ctx context.Context, mirrors []movableMirror) []object.Release {
	var ids []object.ID
	for _, mirror := range mirrors {
		ids = append(ids, mirror.id)
	}
	estimate, err := m.Registry.EstimateRelease(ctx, m.source.store, ids)
	if err != nil {
		if ctx.Err() == nil {
			m.Logger.Warn("a rebalance cannot find the shared blocks of a data server", "server", m.Registry.GetView(m.source.store).Name, "error", err)
		}
		return nil
	}
	return estimate.Releases
}

// usageChange is what a move frees on its source, and at most adds to its target.
type usageChange struct{ freedBytes, addedBytes uint64 }

// measureMove takes some members of family. Deleted after all the others, they would free every block that they have.
func (m *excessMover) measureMove(ctx context.Context, family, members []movableMirror) (change usageChange) {
	for _, release := range m.estimateReleases(ctx, members) {
		change.freedBytes += release.Bytes
	}
	if len(members) == len(family) {
		return usageChange{change.freedBytes, change.freedBytes}
	}
	isMoved := map[object.ID]bool{}
	for _, member := range members {
		isMoved[member.id] = true
	}
	others := slices.DeleteFunc(slices.Clone(family), func(member movableMirror) bool { return isMoved[member.id] })
	releases := m.estimateReleases(ctx, append(others, members...))
	if releases == nil {
		return usageChange{}
	}
	for _, release := range releases[len(others):] {
		change.addedBytes += release.Bytes
	}
	return change
}

// moveMembers moves those of members that one target can take, unless the rest of family
// would keep half of their blocks on the source. If they are too large for that, it tries each half of them.
func (m *excessMover) moveMembers(ctx context.Context, family, members []movableMirror) error {
	var measured []movableMirror
	var change usageChange
	isTooLarge := false
	for _, target := range m.listTargets() {
		movable := slices.DeleteFunc(slices.Clone(members), func(member movableMirror) bool {
			return !member.isVerified || slices.ContainsFunc(member.peers, func(peer object.StoreID) bool {
				return peer == target.store || m.Registry.GetView(peer).SharesDomain(m.Registry.GetView(target.store).Server)
			})
		})
		if len(movable) == 0 {
			continue
		}
		if !slices.EqualFunc(movable, measured, func(a, b movableMirror) bool { return a.id == b.id }) {
			measured, change = movable, m.measureMove(ctx, family, movable)
		}
		if 2*change.freedBytes <= change.addedBytes {
			continue
		} else if !m.canTakeMove(target, change) {
			isTooLarge = true
		} else if movedCount, err := m.moveMirrors(ctx, movable, target, change); err != nil || movedCount > 0 {
			return err
		}
	}
	for half := range slices.Chunk(members, (len(members)+1)/2) {
		if isTooLarge && len(members) > 1 && m.awaitTurn(ctx) {
			if err := m.moveMembers(ctx, family, half); err != nil {
				return err
			}
		}
	}
	return nil
}

// listTargets returns the servers below their share, the emptiest first.
func (m *excessMover) listTargets() []*serverLoad {
	targets := slices.DeleteFunc(slices.Clone(m.loads), func(target *serverLoad) bool { return target.excessBytes >= 0 })
	slices.SortFunc(targets, func(a, b *serverLoad) int { return cmp.Compare(a.excessBytes, b.excessBytes) })
	return targets
}

// canTakeMove reports whether target ends up with no more excess than the source, so that no move is undone.
func (m *excessMover) canTakeMove(target *serverLoad, change usageChange) bool {
	return target.excessBytes+float64(change.addedBytes) <= m.source.excessBytes-float64(change.freedBytes)
}

func (m *excessMover) moveMirrors(ctx context.Context, mirrors []movableMirror, target *serverLoad, change usageChange) (movedCount uint64, err error) {
	var avoided []object.StoreID
	var movedLength uint64
	for _, view := range m.Registry.ListViews() {
		if view.Store != target.store {
			avoided = append(avoided, view.Store)
		}
	}
	for ; len(mirrors) > 0 && err == nil && m.awaitShortBacklog(ctx); mirrors = mirrors[1:] {
		err = m.updateFile(mirrors[0].id.File, func(entry *filestate.Entry) {
			if entry.File.RelocateVerified(m.source.store, avoided) {
				m.Schedule(entry)
				movedCount, movedLength = movedCount+1, movedLength+mirrors[0].length
			}
		})
	}
	if movedCount > 0 {
		m.source.excessBytes, target.excessBytes = m.source.excessBytes-float64(change.freedBytes), target.excessBytes+float64(change.addedBytes)
		m.rebalancer.mutex.Lock()
		defer m.rebalancer.mutex.Unlock()
		m.rebalancer.status.MovedCount += movedCount
		m.rebalancer.status.MovedBytes += min(change.addedBytes, movedLength)
	}
	return movedCount, err
}
