package layout

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

const (
	// A writer is checked every quotaTick, and less often by one tick for each
	// headroomPerTick bytes that its quota has left, up to maxQuotaTickCount.
	quotaTick         = 500 * time.Millisecond
	headroomPerTick   = 32 << 30
	maxQuotaTickCount = 20
	// maxQuotaQueryCount limits the concurrent queries, which the fleet batches by server.
	maxQuotaQueryCount = 1024
)

// RunQuotaChecks charges the growth of the files that Linux hosts write under a byte
// limit, until the term ends. Linux may send its only LAYOUTCOMMIT at close.
func (m *Manager) RunQuotaChecks() {
	for tickCount := uint64(0); ; tickCount++ {
		select {
		case <-time.After(quotaTick):
		case <-m.ctx.Done():
			return
		}
		if !m.Namespace.HasByteLimit() {
			continue
		}
		var queries errgroup.Group
		queries.SetLimit(maxQuotaQueryCount)
		for _, file := range m.Files.ListActiveFiles() {
			if m.isQuotaCheckDue(file, tickCount) {
				queries.Go(func() error { return m.chargeGrowth(file) })
			}
		}
		if err := queries.Wait(); err != nil {
			m.Logger.Debug("quota check failed and will be repeated", "error", err)
		}
	}
}

func (m *Manager) isQuotaCheckDue(file object.FileID, tickCount uint64) bool {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return false
	}
	savesWithoutCommit := entry.File.Intent.SavesWithoutCommit
	m.Files.Unlock(entry)
	if !savesWithoutCommit {
		return false
	}
	headroom, isLimited := m.Namespace.GetQuotaHeadroom(file)
	return isLimited && (tickCount+uint64(file))%min(1+headroom/headroomPerTick, maxQuotaTickCount) == 0
}

// chargeGrowth takes the size of file from a mirror, if that is longer.
func (m *Manager) chargeGrowth(file object.FileID) error {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return nil
	}
	defer m.unlock(entry)
	status, found, err := m.queryWriterStatus(m.ctx, entry)
	if !found {
		return err
	}
	if inode, err := m.Namespace.GetInode(file); err != nil || status.Length <= inode.Size {
		return err
	}
	return m.recordWriterStatus(entry, status)
}

// enforceQuota recalls the writer of a file that has grown to its quota's limit.
// The data is stored, so the growth stands. The quota refuses the writer's next layout.
func (m *Manager) enforceQuota(entry *filestate.Entry) {
	writer := entry.File.Intent.Client
	if m.Namespace.CheckWriteQuota(entry.File.ID) != nil && entry.Layouts[writer] != nil {
		m.startRecall(entry, writer, entry.Layouts[writer])
	}
}
