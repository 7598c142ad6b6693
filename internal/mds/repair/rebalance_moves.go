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
// snapshots, frees its shared blocks only when its last member leaves. It therefore moves as a whole, to one server.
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
				err = m.moveFamily(ctx, members)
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
		for _, target := range m.listTargets(mirror.byteCount) {
			if movedCount, err := m.moveMirrors(ctx, mirrors[index:][:1], target, mirror.byteCount); err != nil {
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

func (m *excessMover) measureFreedBytes(ctx context.Context, members []movableMirror) (byteCount uint64) {
	for _, release := range m.estimateReleases(ctx, members) {
		byteCount += release.Bytes
	}
	return byteCount
}

// moveFamily moves the members that one target can take, unless the others would keep most of their blocks on the source.
func (m *excessMover) moveFamily(ctx context.Context, members []movableMirror) error {
	familyBytes := m.measureFreedBytes(ctx, members)
	for _, target := range m.listTargets(familyBytes) {
		movable := slices.DeleteFunc(slices.Clone(members), func(member movableMirror) bool {
			return !member.isVerified || slices.ContainsFunc(member.peers, func(peer object.StoreID) bool {
				return peer == target.store || m.Registry.GetView(peer).SharesDomain(m.Registry.GetView(target.store).Server)
			})
		})
		freedBytes := familyBytes
		if len(movable) > 0 && len(movable) < len(members) {
			freedBytes = m.measureFreedBytes(ctx, movable)
		}
		if 2*freedBytes > familyBytes {
			if movedCount, err := m.moveMirrors(ctx, movable, target, freedBytes); err != nil || movedCount > 0 {
				return err
			}
		}
	}
	return nil
}

// listTargets returns the servers that can take byteCount, the emptiest first. A target never ends up with more excess than the source, so no move is undone.
func (m *excessMover) listTargets(byteCount uint64) []*serverLoad {
	targets := slices.DeleteFunc(slices.Clone(m.loads), func(target *serverLoad) bool {
		return target.excessBytes >= 0 || target.excessBytes+float64(byteCount) > m.source.excessBytes-float64(byteCount)
	})
	slices.SortFunc(targets, func(a, b *serverLoad) int { return cmp.Compare(a.excessBytes, b.excessBytes) })
	return targets
}

// moveMirrors starts the moves of mirrors, which together have byteCount.
func (m *excessMover) moveMirrors(ctx context.Context, mirrors []movableMirror, target *serverLoad, byteCount uint64) (movedCount uint64, err error) {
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
		m.source.excessBytes, target.excessBytes = m.source.excessBytes-float64(byteCount), target.excessBytes+float64(byteCount)
		m.rebalancer.mutex.Lock()
		defer m.rebalancer.mutex.Unlock()
		m.rebalancer.status.MovedCount += movedCount
		m.rebalancer.status.MovedBytes += min(byteCount, movedLength)
	}
	return movedCount, err
}
