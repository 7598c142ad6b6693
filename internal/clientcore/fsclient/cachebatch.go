package fsclient

import (
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// refreshOperationCount is the number of operations that extendBatch adds for a fileUpdate.
const refreshOperationCount = 2

// extendBatch is nfs4client.Config.ExtendBatch. It ends a batch of commits and closes with a
// renewal if the reply would otherwise wait for a callback to this same client. That happens if:
//
//   - a commit changes cached attributes. The renewal carries that invalidation.
//   - an earlier reply carried invalidations, as that of a create does. The renewal acknowledges them.
//
// It also fetches the attributes that the application is likely to ask for next. A file that is
// only written and synced needs none of this after its second commit.
func (m *metadataCache) extendBatch(compound *nfs4client.Compound, tasks []nfs4client.Task) (apply func(*nfs4client.Compound)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	needsRenewal := m.records.HasUnacknowledged()
	var refreshed []Handle
	for _, task := range tasks {
		update, isUpdate := task.(*fileUpdate)
		switch {
		case !isUpdate || update.committed.Count == 0:
		case update.needsRefresh:
			refreshed = append(refreshed, update.state.handle)
		case m.getAttributesByHandle(update.state.handle) != nil:
			needsRenewal = true
		}
	}
	if !needsRenewal && len(refreshed) == 0 {
		return nil
	}
	r := &cacheRequest{cache: m, firstIndex: len(compound.Operations)}
	r.beginRenewal()
	compound.Add(&r.args, &r.first)
	for _, handle := range refreshed {
		location{base: handle}.appendTo(compound)
		compound.Add(getAttributesArgs, new(nfs4.GetAttrResult))
	}
	r.appendLastRenewal(compound)
	return r.applyReply
}
