package layout

import (
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// checkWriteQuota returns EDQUOT if the file's quota is reached, unless client is exempt.
func (m *Manager) checkWriteQuota(entry *filestate.Entry, client clientstate.Key) error {
	if err := m.Namespace.CheckWriteQuota(entry.File.ID); err != nil && !m.isExemptFromQuota(entry, client, 0) {
		return err
	}
	return nil
}

// isExemptFromQuota reports whether client may write up to size although the quota is reached. An overwrite needs no bytes.
// Only a host that uses layouts may grow the file, to repeat an interrupted flush whose error perhaps no program would get.
func (m *Manager) isExemptFromQuota(entry *filestate.Entry, client clientstate.Key, size uint64) bool {
	if m.marks.HasSyncMounts(client) || m.Sessions.GetDataPath(client) == clientstate.PathRelayed {
		inode, err := m.Namespace.GetInode(entry.File.ID)
		return err == nil && size <= inode.Size || entry.Barrier.Repetitions[client].AdmitsSize(size)
	}
	inode, err := m.Namespace.GetInode(entry.File.ID)
	if err == nil && m.isWithdrawn(client) && size > 0 && size <= inode.Size {
		return true
	}
	mark := entry.Barrier.Marks[client]
	if mark == nil || mark.IsUnconfirmed() {
		return false
	}
	return err == nil && mark.IsExemptFromQuota(inode.Size) && mark.IsExemptFromQuota(size)
}

// watchSpareSpace raises the policy of the existing Linux layouts whenever the spare space ends.
func (m *Manager) watchSpareSpace() {
	for hadSpareSpace := true; contexttime.Sleep(m.ctx, quotaTick); {
		hasSpareSpace := m.Registry.HasSpareSpace()
		if hadSpareSpace && !hasSpareSpace {
			m.failWritesWithoutSpace()
		}
		hadSpareSpace = hasSpareSpace
	}
}

func (m *Manager) failWritesWithoutSpace() {
	var queries errgroup.Group
	queries.SetLimit(maxQuotaQueryCount)
	for _, file := range m.Files.ListActiveFiles() {
		queries.Go(func() error {
			m.notifyFile(file, func(entry *filestate.Entry) {
				if grant := flushquery.FindGrant(entry, entry.File.Intent.Client); grant != nil && grant.Policy == object.FailNoWrite {
					grant.Policy = object.FailWritesWithoutSpace
					m.flushes.QueryFlush(entry, grant)
				}
			})
			return nil
		})
	}
	_ = queries.Wait() // No query returns an error.
}
