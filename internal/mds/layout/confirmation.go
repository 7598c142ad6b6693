package layout

import (
	"context"
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ConfirmWrites answers query. Under an intent, a write is confirmed once every other mirror has
// as many writes of that grant, because any of them can supply the baseline of an undo.
func (m *Manager) ConfirmWrites(ctx context.Context, query object.WriteQuery) (object.WritePosition, error) {
	entry, err := m.Files.Lock(query.Object.File)
	if errors.Is(err, syscall.ESTALE) {
		return query.LastWrite, nil
	} else if err != nil {
		return object.WritePosition{}, err
	}
	isConfirmed, statusQueries := entry.File.PlanWriteConfirmation(query)
	m.Files.Unlock(entry)
	if isConfirmed {
		return query.LastWrite, nil
	}
	inode, err := m.Namespace.GetInode(query.Object.File)
	if err != nil || len(statusQueries) == 0 {
		return object.WritePosition{}, err
	}
	confirmed := query.LastWrite
	if committed := inode.CommittedWrite; committed.Epoch == confirmed.Epoch && committed.Count >= confirmed.Count {
		return committed, nil
	}
	// A mirror that does not answer leaves its status out.
	writes, _ := m.queryStatuses(ctx, statusQueries)
	if len(writes.statuses) < len(statusQueries) {
		confirmed.Count = 0
	}
	for _, status := range writes.statuses {
		if status.WriteEpoch != confirmed.Epoch {
			confirmed.Count = 0
		}
		confirmed.Count = min(confirmed.Count, status.WriteCount)
	}
	return confirmed, nil
}
