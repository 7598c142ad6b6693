package namespace

import (
	"context"
	"encoding/binary"
	"errors"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// settlementInterval limits the growth that a restart must recount.
	settlementInterval = 10 * time.Second
	// accountingPageLength is the number of inodes that are changed per wait for the commit.
	accountingPageLength = 1024
)

// RunQuotaAccounting settles the growth of files, and charges the existing files of new quotas. It
// resumes the work of an earlier term, and returns when ctx ends or the metastore fails.
func (n *Namespace) RunQuotaAccounting(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	repeat := func(task func(context.Context) error, requests <-chan struct{}) {
		group.Go(func() error {
			for {
				if err := task(ctx); err != nil {
					return err
				}
				select {
				case <-requests:
				case <-time.After(settlementInterval):
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		})
	}
	repeat(n.settleGrowth, nil)
	repeat(n.scanNewQuotas, n.quotas.scanRequests)
	return group.Wait()
}

// settleGrowth settles every inode that has unsettled bytes when it starts.
func (n *Namespace) settleGrowth(ctx context.Context) error {
	for next := object.FileID(0); ; {
		var page []object.FileID
		err := n.leader.Scan(makeUnsettledKey(next), makeUnsettledKey(^object.FileID(0)), func(key, _ []byte) bool {
			page = append(page, object.FileID(binary.BigEndian.Uint64(key[len(unsettledKeyPrefix):])))
			return len(page) < accountingPageLength
		})
		if err != nil {
			return err
		}
		for _, id := range page {
			t, inode, err := n.lockInode(id)
			if errors.Is(err, syscall.ESTALE) {
				continue
			} else if err != nil {
				return err
			}
			t.assignQuota(inode, inode.quota.id)
			t.commit(nil, id)
			t.release()
		}
		if len(page) < accountingPageLength {
			n.quotas.hasSettled.Store(true)
			return nil
		}
		next = page[len(page)-1] + 1
		if err := n.leader.WaitDurable(ctx); err != nil {
			return err
		}
	}
}

func (n *Namespace) scanNewQuotas(ctx context.Context) error {
	for _, q := range n.quotas.getAll() {
		if !q.isScanning() {
			continue
		}
		if err := n.scanTree(ctx, q); err != nil {
			return err
		}
		if err := n.chargeOrphans(q); err != nil {
			return err
		}
		n.updateQuota(q.record.Load().directory, func(record *quotaRecord) {
			// The directory may have got another quota during the scan.
			record.isScanning = record.isScanning && n.quotas.find(q.id) != q
		})
	}
	return nil
}

// scanTree charges every inode in the tree of q. A directory is charged before it is listed, so a
// name that the listing misses was added by an operation that charged its file.
func (n *Namespace) scanTree(ctx context.Context, q *quota) error {
	type cursor struct {
		directory object.FileID
		cookie    uint64
	}
	unsyncedCount := 0
	for stack := []cursor{{directory: q.record.Load().directory}}; len(stack) > 0 && n.quotas.find(q.id) == q; {
		current := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		entries, isEnd, err := n.ReadDirectory(Credentials{}, current.directory, current.cookie, accountingPageLength)
		if errors.Is(err, syscall.ESTALE) {
			continue
		} else if err != nil {
			return err
		}
		if !isEnd {
			stack = append(stack, cursor{current.directory, entries[len(entries)-1].Cookie})
		}
		for _, entry := range entries {
			subdirectory, err := n.chargeEntry(Location{current.directory, entry.Name}, q)
			if err != nil && !errors.Is(err, syscall.ESTALE) {
				return err
			}
			if subdirectory != 0 {
				stack = append(stack, cursor{directory: subdirectory})
			}
		}
		if unsyncedCount += len(entries); unsyncedCount >= accountingPageLength {
			unsyncedCount = 0
			if err := n.leader.WaitDurable(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// chargeOrphans follows scanTree, and charges the open files that lost their last name in the tree of q before the scan reached it.
func (n *Namespace) chargeOrphans(q *quota) (chargeErr error) {
	scanErr := n.ScanOrphans(func(id object.FileID) bool {
		chargeErr = n.changeOrphanQuota(id, func(orphan *Inode, record orphanRecord) quotaID {
			// An orphan whose directory is unknown or gone belongs to no tree.
			if record.directory != 0 && n.quotas.find(orphan.quota.id) == nil {
				if directory, err := n.ReadUnlockedInode(record.directory); err == nil && n.quotas.find(directory.quota.id) == q {
					return q.id
				}
			}
			return orphan.quota.id
		})
		return chargeErr == nil
	})
	return errors.Join(scanErr, chargeErr)
}

// chargeEntry charges the file at location to q, and returns its ID if it is a directory.
func (n *Namespace) chargeEntry(location Location, q *quota) (subdirectory object.FileID, err error) {
	entry := resolution{Location: location}
	t, err := n.lockLocations(Credentials{}, 0, 0, &entry)
	if err != nil {
		return 0, err
	}
	defer t.release()
	if entry.file == nil || n.quotas.find(q.id) != q {
		return 0, nil
	}
	// A file with a hard link in another quota stays there.
	if n.quotas.find(entry.file.quota.id) == nil {
		t.assignQuota(entry.file, q.id)
		t.commit(nil, entry.fileID)
	}
	if entry.file.Type != TypeDirectory {
		return 0, nil
	}
	return entry.fileID, nil
}
