package layoutrecords

import (
	"context"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// RecallFunc recalls the layout of file with id on a lost session, and reports whether the host has answered.
type RecallFunc func(file object.FileID, id uint64) bool

// RecallInheritedLayouts calls recall for each inherited layout of client that names a hung server, and reports whether there was one.
// needsRetry means that a recall awaits a request on another connection than that of request. Concurrent requests of client share one call.
func (t *Table) RecallInheritedLayouts(client clientstate.Key, request nfs4.SequenceArgs, recall RecallFunc) (hasRecalled, needsRetry bool) {
	result, err, _ := t.getHost(client).inheritedRecalls.Do("", func() (any, error) { return t.recallAtHungServers(client, request, recall) })
	return result.(bool), err != nil
}

// recallAtHungServers returns recovery.ErrMustWait if the recalls should be repeated on another connection.
func (t *Table) recallAtHungServers(client clientstate.Key, request nfs4.SequenceArgs, recall RecallFunc) (hasRecalled bool, err error) {
	inherited := &t.getHost(client).inherited
	inherited.mutex.Lock()
	defer inherited.mutex.Unlock()
	t.queueRecalls(client, inherited)
	for file := range inherited.pendingRecalls {
		if !inherited.search.allowsRecall(request) || !recall(file, inherited.byFile[file].id) {
			return true, inherited.search.recordFailure(request, t.Sessions.GetLeasePeriod())
		}
		hasRecalled = true
		delete(inherited.pendingRecalls, file)
	}
	return hasRecalled, nil
}

// queueRecalls adds each layout with a server that does not answer to inherited.pendingRecalls.
func (t *Table) queueRecalls(client clientstate.Key, inherited *inheritedLayouts) {
	probes := map[object.StoreID]func() bool{}
	for _, record := range inherited.byFile {
		for _, store := range record.stores {
			if probes[store] == nil {
				probes[store] = sync.OnceValue(func() bool { return t.probeServer(store) })
				go probes[store]()
			}
		}
	}
	for file, record := range inherited.byFile {
		if !slices.ContainsFunc(record.stores, func(store object.StoreID) bool { return !probes[store]() }) {
			continue
		}
		if record.hasWrite {
			t.MarkWriter(client, file)
		}
		inherited.pendingRecalls[file] = true
		record.stores = nil
		inherited.byFile[file] = record
	}
}

// probeServer reports whether the server of store answers a query within probeTimeout.
func (t *Table) probeServer(store object.StoreID) bool {
	ctx, cancel := context.WithTimeout(t.ctx, probeTimeout)
	defer cancel()
	for changed := t.Registry.Changed(); t.Registry.GetServer(store).State == recovery.ServerConnecting; changed = t.Registry.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
	_, err := t.Registry.QueryFlush(ctx, recovery.Location{Store: store, Boot: t.Registry.GetServer(store).Boot}, control.FlushQuery{})
	return err == nil
}
