package layout

import (
	"context"
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// RecallInheritedLayouts implements nfsserver.Layouts.
func (m *Manager) RecallInheritedLayouts(client clientstate.Key, request nfs4.SequenceArgs, recall func(context.Context, nfs4.FileHandle, nfs4.StateID) error) (hasRecalled, needsRetry bool) {
	return m.layoutRecords.RecallInheritedLayouts(client, request, func(file object.FileID, id uint64) bool {
		return m.recallInheritedLayout(file, id, recall)
	})
}

// recallInheritedLayout reports whether the host has answered. It accepts only the successor of its own seqid, which is not stored.
func (m *Manager) recallInheritedLayout(file object.FileID, id uint64, recall func(context.Context, nfs4.FileHandle, nfs4.StateID) error) bool {
	ctx, cancel := context.WithTimeout(m.ctx, callbackTimeout)
	defer cancel()
	var layout filestate.Layout
	layout.ID = id
	var err error = nfs4.ErrOldStateID
	for layout.Sequence = 2; errors.Is(err, nfs4.ErrOldStateID); layout.Sequence++ {
		err = recall(ctx, m.Namespace.Handles.Encode(file), makeStateID(&layout))
	}
	return isCallbackAnswered(err)
}
