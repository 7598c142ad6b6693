package namespace

import (
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// checkSpace returns EDQUOT if the quota, which may be nil, cannot take addition after the release of released.
func (q *quota) checkSpace(addition, released QuotaAmount) error {
	if q == nil {
		return nil
	}
	exceeds := func(used, added, limit uint64) bool {
		return limit != 0 && added != 0 && added > limit-min(used, limit)
	}
	record := q.record.Load()
	if exceeds(subtractSaturating(q.usedBytes.Load(), released.Bytes), addition.Bytes, record.limit.Bytes) ||
		exceeds(subtractSaturating(record.settled.FileCount, released.FileCount), addition.FileCount, record.limit.FileCount) {
		return syscall.EDQUOT
	}
	return nil
}

// checkAdmission is checkSpaceAfterCloses, and also returns EAGAIN if addition needs reserved bytes. It needs q.admissionMutex.
func (table *quotaTable) checkAdmission(q *quota, addition QuotaAmount) error {
	err := q.checkSpaceAfterCloses(addition)
	if err == nil && q.hasByteLimit() {
		_, err = table.checkUnreserved(q, &q.reservedBytes, addition.Bytes, 0)
	}
	return err
}

// admitFile is checkAdmission for a file that t adds to q. It excludes other additions until t is
// released, because they would not see this one.
func (t *transaction) admitFile(q *quota, addition QuotaAmount) error {
	if q != nil {
		q.admissionMutex.Lock()
		t.admittingQuota = q
	}
	return t.namespace.quotas.checkAdmission(q, addition)
}

func (q *quota) hasByteLimit() bool { return q != nil && q.record.Load().limit.Bytes != 0 }

func (q *quota) isScanning() bool { return q != nil && q.record.Load().isScanning }

// IsInQuota reports whether inode id exists and counts in a quota.
func (n *Namespace) IsInQuota(id object.FileID) bool {
	inode, err := n.GetInode(id)
	return err == nil && n.quotas.find(inode.quota.id) != nil
}

// CheckQuotaGrowth returns EDQUOT if the quota of inode does not let it grow to size. The change
// function of Update may call it.
func (n *Namespace) CheckQuotaGrowth(inode *Inode, size uint64) error {
	return n.quotas.find(inode.quota.id).checkSpace(QuotaAmount{Bytes: size - min(size, inode.Size)}, QuotaAmount{})
}

// CheckWriteQuota returns EDQUOT if the quota of file id has reached its byte limit.
func (n *Namespace) CheckWriteQuota(id object.FileID) error {
	if len(n.quotas.getAll()) == 0 {
		return nil
	}
	inode, err := n.GetInode(id)
	if err != nil {
		return err
	}
	return n.CheckQuotaGrowth(&inode, inode.Size+1)
}

// HasByteLimit reports whether any quota limits bytes.
func (n *Namespace) HasByteLimit() bool {
	for _, q := range n.quotas.getAll() {
		if q.hasByteLimit() {
			return true
		}
	}
	return false
}

// findByteLimit returns the inode and the quota of file id, or a nil quota unless that limits
// bytes. A file that cannot be read has no limit.
func (n *Namespace) findByteLimit(id object.FileID) (Inode, *quota) {
	if len(n.quotas.getAll()) == 0 {
		return Inode{}, nil
	}
	inode, err := n.GetInode(id)
	if q := n.quotas.find(inode.quota.id); err == nil && q.hasByteLimit() {
		return inode, q
	}
	return Inode{}, nil
}

// GetQuotaHeadroom returns the bytes that the quota of file id has left.
func (n *Namespace) GetQuotaHeadroom(id object.FileID) (byteCount uint64, isLimited bool) {
	_, q := n.findByteLimit(id)
	if q == nil {
		return 0, false
	}
	return subtractSaturating(q.record.Load().limit.Bytes, q.usedBytes.Load()), true
}

// checkLinkQuota refuses a hard link in another quota than that of file.
func (n *Namespace) checkLinkQuota(file, directory *Inode) error {
	fileQuota, directoryQuota := n.quotas.find(file.quota.id), n.quotas.find(directory.quota.id)
	switch {
	case fileQuota == directoryQuota:
		return nil
	case fileQuota.isScanning() || directoryQuota.isScanning():
		// Both may be in the tree, which the scan has only partly charged.
		return syscall.EAGAIN
	}
	return syscall.EXDEV
}

// moveCharge applies the quotas to a rename. A file with one link takes its charge along. Other
// moves between quotas give EXDEV, which makes mv copy. targetAncestors is nil unless a directory
// changes its parent.
func (t *transaction) moveCharge(source, target *resolution, targetAncestors []object.FileID, mode renameMode) error {
	table, file := &t.namespace.quotas, source.file
	current, from, to := table.find(file.quota.id), table.find(source.directory.quota.id), table.find(target.directory.quota.id)
	switch {
	case file.Type == TypeDirectory:
		return table.checkDirectoryMove(from, to, targetAncestors)
	case current == to:
		return nil
	case file.LinkCount > 1 && from != to:
		return t.namespace.checkLinkQuota(file, target.directory)
	case file.LinkCount > 1 && !to.isScanning():
		// The file had links in two trees before one of them got its quota.
		return nil
	}
	// A partly charged tree is not over its limit by a rename within it.
	if !to.isScanning() {
		addition := QuotaAmount{Bytes: file.getChargedSize(), FileCount: 1}
		if replaced := target.file; replaced != nil && replaced.LinkCount == 1 && mode == replaceClosedFile {
			addition = QuotaAmount{Bytes: addition.Bytes - min(addition.Bytes, replaced.getChargedSize())}
		}
		if err := t.admitFile(to, addition); err != nil {
			return err
		}
	}
	t.assignQuota(file, target.directory.quota.id)
	return nil
}

// chargeRemainingLink follows the loss of the name that file had in directory. A restore or a new quota can leave two names in
// different quotas, so a file with one name left then counts where that name is. No limit refuses this, because the file is there already.
func (t *transaction) chargeRemainingLink(file *Inode, directory object.FileID) error {
	n, stored := t.namespace, &t.getMember(file.ID).node.inode
	if file.LinkCount != 1 || len(n.quotas.getAll()) == 0 {
		return nil
	}
	links, err := n.listLiveLinks(stored)
	if err != nil || len(links) != 2 {
		return err
	}
	remaining := links[0].directory
	if remaining == directory {
		remaining = links[1].directory
	}
	parent, err := n.ReadUnlockedInode(remaining)
	if err == nil && n.quotas.find(parent.quota.id) != n.quotas.find(file.quota.id) {
		t.assignQuota(file, parent.quota.id)
	}
	return err
}

// checkDirectoryMove takes the quotas of the two parents. It delays a move in a tree that is being
// scanned, because the scan could miss the directory.
func (table *quotaTable) checkDirectoryMove(from, to *quota, targetAncestors []object.FileID) error {
	if from.isScanning() || to.isScanning() {
		return syscall.EAGAIN
	}
	if targetAncestors != nil {
		for _, q := range table.getAll() {
			if record := q.record.Load(); record.isScanning && slices.Contains(targetAncestors, record.directory) {
				return syscall.EAGAIN
			}
		}
	}
	if from != to {
		return syscall.EXDEV
	}
	return nil
}
