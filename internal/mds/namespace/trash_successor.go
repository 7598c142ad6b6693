package namespace

import (
	"cmp"
	"errors"
	"math"
	"sort"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A successor record maps the ID of a deleted symbolic link or special file to the inode that a restore has
// created for it, so that a later restore links its other names to that. It is stored like a
// tombstone. Its key has the former ID as the deletion time, and its Inode.ID is the new one.
const successorPath = "successor:"

func makeSuccessorKey(formerID object.FileID) TrashKey {
	return TrashKey{Path: successorPath, DeletionTime: int64(formerID)}
}

// findLatestSuccessor returns the newest ID of the file that had the given id. That inode may have been deleted too.
func (n *Namespace) findLatestSuccessor(id object.FileID) (object.FileID, error) {
	for {
		record, err := n.GetTrashEntry(makeSuccessorKey(id))
		if errors.Is(err, ErrNotInTrash) {
			return id, nil
		} else if err != nil {
			return 0, err
		}
		id = record.Inode.ID
	}
}

// setSuccessor keeps the record until all present entries have expired, because another name may have a longer retention than entry.
func (t *transaction) setSuccessor(entry *TrashEntry, newID object.FileID, now int64) error {
	formerID, err := t.namespace.findLatestSuccessor(entry.Inode.ID)
	if err != nil {
		return err
	}
	expiryTime, err := t.namespace.findExpiryBound(now + (entry.ExpiryTime - entry.DeletionTime))
	if err == nil {
		t.setExpiringRecord(&TrashEntry{TrashKey: makeSuccessorKey(formerID), ExpiryTime: expiryTime, Inode: Inode{ID: newID, Type: TypeFIFO}})
	}
	return err
}

// findExpiryBound returns minTime if no record of the trash expires later, and otherwise the
// latest expiry time, rounded up to an hour. It uses a binary search, because Scan only ascends.
func (n *Namespace) findExpiryBound(minTime int64) (int64, error) {
	var err error
	isBound := func(timestamp int64) bool {
		isEmpty := true
		start, end := makeTrashIndexKey(trashExpiryKeyPrefix, timestamp+1), makeTrashIndexKey(trashExpiryKeyPrefix, math.MaxInt64)
		err = cmp.Or(err, n.leader.Scan(start, end, func(_, _ []byte) bool {
			isEmpty = false
			return false
		}))
		return isEmpty
	}
	if isBound(minTime) {
		return minTime, err
	}
	const hour = int64(time.Hour)
	hourCount := sort.Search(int(math.MaxInt64/hour), func(index int) bool { return isBound(int64(index) * hour) })
	return max(minTime, int64(hourCount)*hour), err
}
