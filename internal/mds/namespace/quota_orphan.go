package namespace

import (
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A removed file counts in its quota until its last close, which clients send after close(2) has returned.
const (
	// closeTimeout is how long the requests that need the space of a removed file wait for its close.
	closeTimeout = time.Second
	// closeWaitInterval is the time after which they wait for the same file again.
	closeWaitInterval = 10 * time.Second
)

// orphanSet holds the files without a link that count in one quota, as far as this term has changed them.
type orphanSet struct {
	mutex sync.Mutex
	byID  map[object.FileID]chargedOrphan
}

type chargedOrphan struct {
	size uint64
	// waitStart is zero until a request needs the space.
	waitStart time.Time
}

// trackOrphan follows the change of the charge of m, so an orphan leaves its set only after its space is free.
func (table *quotaTable) trackOrphan(m *member) {
	before, after := &m.node.inode, &m.inode
	if !m.isChanged || !m.node.exists || before.quota.id == 0 {
		return
	}
	isCharged := m.exists && after.LinkCount == 0 && after.quota.id == before.quota.id
	q := table.find(before.quota.id)
	if q == nil || before.LinkCount > 0 && !isCharged {
		return
	}
	q.orphans.mutex.Lock()
	defer q.orphans.mutex.Unlock()
	if !isCharged {
		delete(q.orphans.byID, before.ID)
		return
	}
	if q.orphans.byID == nil {
		q.orphans.byID = map[object.FileID]chargedOrphan{}
	}
	q.orphans.byID[before.ID] = chargedOrphan{size: after.Size, waitStart: q.orphans.byID[before.ID].waitStart}
}

// sumAwaited returns the charge of the orphans whose close may be in transit, and starts the wait for them.
func (s *orphanSet) sumAwaited() (total QuotaAmount) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for id, orphan := range s.byID {
		if now.Sub(orphan.waitStart) > closeWaitInterval {
			orphan.waitStart = now
			s.byID[id] = orphan
		}
		if now.Sub(orphan.waitStart) < closeTimeout {
			total = QuotaAmount{Bytes: total.Bytes + orphan.size, FileCount: total.FileCount + 1}
		}
	}
	return total
}

// checkSpaceAfterCloses is checkSpace, but returns EAGAIN while the close of removed files may yet make room.
func (q *quota) checkSpaceAfterCloses(addition QuotaAmount) error {
	if q.checkSpace(addition, QuotaAmount{}) == nil {
		return nil
	}
	if err := q.checkSpace(addition, q.orphans.sumAwaited()); err != nil {
		return err
	}
	return syscall.EAGAIN
}

// UnchargeOrphan takes a file without a link out of its quota. It is for a file
// that nobody is known to have open, and that is kept only for a possible reclaim.
func (n *Namespace) UnchargeOrphan(id object.FileID) error {
	return n.changeOrphanQuota(id, func(orphan *Inode, _ orphanRecord) quotaID {
		if !orphan.isReferenced() {
			n.quotas.unclaimedOrphanBytes.Add(orphan.GetSpaceUsed())
		}
		return 0
	})
}

// GetUnclaimedOrphanBytes returns an upper bound of the space of the files of UnchargeOrphan that are not in the trash.
func (n *Namespace) GetUnclaimedOrphanBytes() uint64 { return n.quotas.unclaimedOrphanBytes.Load() }

// RechargeOrphan reverses UnchargeOrphan. It does nothing for any other file.
func (n *Namespace) RechargeOrphan(id object.FileID) error {
	if len(n.quotas.getAll()) == 0 {
		return nil
	}
	return n.changeOrphanQuota(id, func(orphan *Inode, record orphanRecord) quotaID {
		if n.quotas.find(record.formerQuota) == nil {
			return orphan.quota.id
		}
		return record.formerQuota
	})
}

func (n *Namespace) changeOrphanQuota(id object.FileID, chooseQuota func(orphan *Inode, record orphanRecord) quotaID) error {
	t, inode, err := n.lockInode(id)
	if errors.Is(err, syscall.ESTALE) {
		return nil
	} else if err != nil {
		return err
	}
	defer t.release()
	if inode.LinkCount > 0 {
		return nil
	}
	record, hasRecord, err := n.readOrphanRecord(id)
	if err != nil {
		return err
	}
	if chosen := chooseQuota(inode, record); chosen != inode.quota.id {
		if record.formerQuota = 0; chosen == 0 {
			record.formerQuota = inode.quota.id
		}
		if hasRecord {
			t.batch.Set(makeFileKey(orphanTable, id), record.encodeValue())
		}
		t.assignQuota(inode, chosen)
		t.commit(nil, id)
	}
	return nil
}
