package filestate

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// QueuedRepair is a file that awaits repair.
type QueuedRepair struct {
	ID object.FileID
	// IsAtRisk means that the file has had at most one reachable complete mirror.
	IsAtRisk bool
}

// ListRepairs returns the first limit files of the repair queue. It locks no file.
func (t *Table) ListRepairs(limit int) (repairs []QueuedRepair, err error) {
	for _, class := range []Priority{PriorityLastCopy, PriorityRepair} {
		if err != nil || len(repairs) >= limit || t.counts.pending[class].Load() <= 0 {
			continue
		}
		err = records.ScanKeys(t.leader, records.MakeKey(records.PrefixPending, uint64(class)), nil, func(key, _ []byte) bool {
			repairs = append(repairs, QueuedRepair{ID: object.FileID(records.GetKeyField(key, 1)), IsAtRisk: class == PriorityLastCopy})
			return len(repairs) < limit
		})
	}
	return repairs, err
}
