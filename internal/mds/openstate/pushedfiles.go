package openstate

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// CollectPushedFiles returns the files that client has open with OpenRequest.ReceivesPushes.
func (t *Table) CollectPushedFiles(client clientstate.Key) map[object.FileID]struct{} {
	index := t.findIndex(client)
	if index == nil {
		return nil
	}
	files := index.collectFiles()
	for id := range files {
		isPushed := false
		t.visitHolder(client, id, func(_ *file, h *holder) { isPushed = h.receivesPushes && len(h.opens) > 0 })
		if !isPushed {
			delete(files, id)
		}
	}
	return files
}
