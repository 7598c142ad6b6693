package namespace

import (
	"encoding/binary"
	"maps"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// quotaCharge is the part of an inode that concerns its quota.
//
// The growth of a non-empty file changes no quota record. It is "unsettled": counted in the inode
// and in memory, until RunQuotaAccounting or another change of the charge settles it.
//
// Invariant: the key of makeUnsettledKey exists if and only if unsettledBytes is not 0.
type quotaCharge struct {
	id             quotaID
	unsettledBytes uint64
	// unsettledTerm is the term whose quota.usedBytes includes unsettledBytes.
	unsettledTerm uint64
}

func (q *quotaCharge) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &q.id)
	xdr.Uint64(c, &q.unsettledBytes)
	xdr.Uint64(c, &q.unsettledTerm)
}

func makeUnsettledKey(id object.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte(unsettledKeyPrefix), uint64(id))
}

// getChargedSize returns the bytes that inode uses of a quota.
func (inode *Inode) getChargedSize() uint64 {
	if inode.Type != TypeRegular {
		return 0
	}
	return inode.Size
}

// getSettledCharge returns the share of inode in quotaRecord.settled.
func (inode *Inode) getSettledCharge() QuotaAmount {
	return QuotaAmount{Bytes: inode.getChargedSize() - inode.quota.unsettledBytes, FileCount: 1}
}

// getCountedBytes returns the share of inode in the quota.usedBytes of term.
func (inode *Inode) getCountedBytes(term uint64) uint64 {
	if inode.quota.unsettledTerm == term {
		return inode.getChargedSize()
	}
	return inode.getSettledCharge().Bytes
}

// assignQuota moves the charge of a working copy to the quota id and settles it. No client sees a change.
func (t *transaction) assignQuota(inode *Inode, id quotaID) {
	inode.quota = quotaCharge{id: id}
	t.getMember(inode.ID).isChanged = true
}

// chargeQuotas accounts for the changed members, before they are encoded. If it returns true, it
// has locked quotaTable.mutex, which the caller unlocks after the submission.
func (t *transaction) chargeQuotas() (isLocked bool) {
	table := &t.namespace.quotas
	for i := range t.members {
		m := &t.members[i]
		before, after := &m.node.inode, &m.inode
		if !m.isChanged || before.quota.id == 0 && after.quota.id == 0 {
			continue
		}
		if m.exists && m.node.exists && before.quota == after.quota {
			if after.getChargedSize() == before.getChargedSize() || t.deferGrowth(before, after) {
				continue
			}
		}
		if !isLocked {
			table.mutex.Lock()
			isLocked = true
		}
		if t.createdQuota != nil {
			byID := maps.Clone(table.getAll())
			byID[t.createdQuota.id], t.createdQuota = t.createdQuota, nil
			table.byID.Store(&byID)
		}
		t.settleCharge(m)
	}
	for i := range t.members {
		table.trackOrphan(&t.members[i])
	}
	return isLocked
}

// deferGrowth reports whether it has counted the change of size as unsettled. The first growth is
// settled at once, because most small files have no other.
func (t *transaction) deferGrowth(before, after *Inode) bool {
	q := t.namespace.quotas.find(after.quota.id)
	if q == nil || before.Size == 0 || after.Size < before.Size {
		return false
	}
	if before.quota.unsettledBytes == 0 {
		t.batch.Set(makeUnsettledKey(after.ID), nil)
	}
	term := t.namespace.leader.Term()
	after.quota.unsettledBytes += after.Size - before.Size
	after.quota.unsettledTerm = term
	q.usedBytes.Add(after.Size - before.getCountedBytes(term))
	return true
}

// settleCharge replaces the stored charge of m by its whole new charge. It needs quotaTable.mutex.
// Negative changes rely on the wraparound of unsigned addition.
func (t *transaction) settleCharge(m *member) {
	table, before, after := &t.namespace.quotas, &m.node.inode, &m.inode
	if before.quota.unsettledBytes != 0 {
		t.batch.Delete(makeUnsettledKey(before.ID))
	}
	oldQuota, newQuota := table.find(before.quota.id), table.find(after.quota.id)
	var settled QuotaAmount
	var usedBytes uint64
	if oldQuota != nil {
		charge := before.getSettledCharge()
		settled = QuotaAmount{Bytes: -charge.Bytes, FileCount: -charge.FileCount}
		usedBytes = -before.getCountedBytes(t.namespace.leader.Term())
	}
	switch {
	case oldQuota != nil && !m.exists && oldQuota.record.Load().directory == before.ID:
		table.remove(t.batch, oldQuota.id)
		return
	case oldQuota != nil && (oldQuota != newQuota || !m.exists):
		t.addUsage(oldQuota, settled, usedBytes)
		settled, usedBytes = QuotaAmount{}, 0
	}
	after.quota = quotaCharge{}
	if newQuota != nil && m.exists {
		after.quota.id = newQuota.id
		size := after.getChargedSize()
		t.addUsage(newQuota, QuotaAmount{Bytes: settled.Bytes + size, FileCount: settled.FileCount + 1}, usedBytes+size)
	}
}

func (t *transaction) addUsage(q *quota, settled QuotaAmount, usedBytes uint64) {
	q.usedBytes.Add(usedBytes)
	q.changeRecord(t.batch, func(record *quotaRecord) {
		sum := record.getSettledBytes()
		sum.add(settled.Bytes)
		record.settled.Bytes, record.settledHigh = sum.low, sum.high
		record.settled.FileCount += settled.FileCount
	})
}
