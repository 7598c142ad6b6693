package layout

import (
	"errors"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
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
// Only a host that uses layouts without sync may grow the file, to repeat an interrupted flush whose error no program would get.
func (m *Manager) isExemptFromQuota(entry *filestate.Entry, client clientstate.Key, size uint64) bool {
	if m.hasSyncMounts(client) || m.Sessions.GetDataPath(client) == clientstate.PathRelayed {
		inode, err := m.Namespace.GetInode(entry.File.ID)
		return err == nil && size <= inode.Size
	}
	mark := entry.Barrier.Marks[client]
	if mark == nil || mark.IsUnconfirmed() {
		return false
	}
	inode, err := m.Namespace.GetInode(entry.File.ID)
	return err == nil && mark.IsExemptFromQuota(inode.Size) && mark.IsExemptFromQuota(size)
}

// recordFlushResult records the consequences of err, the result of a flush's LAYOUTGET.
func (m *Manager) recordFlushResult(entry *filestate.Entry, client clientstate.Key, err error) {
	isDelayed := errors.Is(err, recovery.ErrMustWait) || errors.Is(err, nfs4.ErrRecallConflict)
	m.getClient(client).recordFlushDelay(entry.File.ID, isDelayed)
	if isDelayed && entry.RefusedSize != 0 {
		m.markPossibleInterruption(entry, client) // A confirmed mark would exempt the rest of the failed flush from its quota.
	} else if isDelayed {
		m.recordRefusedFlush(entry, client)
	}
	m.recordWriteResult(entry, client, err)
}

func isWriteImpossible(err error) bool {
	return errors.Is(err, recovery.ErrNoSpace) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, recovery.ErrDataLost)
}

// recordWriteResult records the consequences of err, the result of any request with pages to write.
func (m *Manager) recordWriteResult(entry *filestate.Entry, client clientstate.Key, err error) {
	if mark := entry.Barrier.Marks[client]; mark != nil && isWriteImpossible(err) {
		mark.DirtyRange = nil
		m.recordWriteBack(entry, client)
	}
	if errors.Is(err, recovery.ErrNoSpace) || errors.Is(err, syscall.EDQUOT) && !m.hasSyncMounts(client) {
		m.recordDiscardedPages(entry, client)
	}
}

// recordDiscardedPages records a loss if client is marked, because no program may be left to get the error.
func (m *Manager) recordDiscardedPages(entry *filestate.Entry, client clientstate.Key) {
	if mark := entry.Barrier.Marks[client]; mark != nil && mark.Suspect == nil && !mark.IsUnconfirmed() {
		m.FlushRecords.RecordLoss(entry.File.ID)
	}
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
				if grant := findLinuxGrant(entry, entry.File.Intent.Client); grant != nil && grant.Policy == object.FailNoWrite {
					grant.Policy = object.FailWritesWithoutSpace
					m.queryFlush(entry, grant)
				}
			})
			return nil
		})
	}
	_ = queries.Wait() // No query returns an error.
}
