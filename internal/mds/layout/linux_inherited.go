package layout

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Linux waits for a hung data server until the layout is recalled. A reclaim discards the layout
// but not its calls, which no recall can cancel afterwards. So the layouts of Linux hosts have records.
//
// Invariant: before a host is told of a restart, each server of its inherited layouts
// has answered a query, or those layouts have been recalled on the lost session.

// layoutRecord is the stored description of a Linux host's layout.
type layoutRecord struct {
	id       uint64
	hasWrite bool
	stores   []object.StoreID
}

func (r *layoutRecord) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &r.id)
	xdr.Bool(c, &r.hasWrite)
	xdr.SliceFunc(c, &r.stores, math.MaxUint16, xdr.Uint64)
}

func makeLayoutKey(client clientstate.Key, file object.FileID) []byte {
	return records.MakeKey(records.PrefixLinuxLayout, uint64(client), uint64(file))
}

// inheritedLayouts holds the layouts that one host has from earlier terms, until it discards them.
type inheritedLayouts struct {
	// mutex is held during the recalls. It precedes the lock of an entry.
	mutex  sync.Mutex
	byFile map[object.FileID]layoutRecord
	// pendingRecalls is the set of the files whose recall the host has yet to answer.
	pendingRecalls map[object.FileID]bool
	search         backchannelSearch
}

func (m *Manager) getLayoutRecord(client clientstate.Key, file object.FileID) layoutRecord {
	value, _ := m.getClient(client).layoutRecords.Load(file)
	record, _ := value.(layoutRecord)
	return record
}

// storeLayout adds a grant with body to the record of the layout with id.
func (m *Manager) storeLayout(client clientstate.Key, file object.FileID, id uint64, mode nfs4.IOMode, body *nfs4.FlexFilesLayout) {
	previous := m.getLayoutRecord(client, file)
	record := layoutRecord{id, previous.hasWrite || mode == nfs4.IOModeReadWrite, previous.stores}
	for _, mirror := range body.Mirrors {
		if store, _ := parseDeviceID(mirror.DataServers[0].DeviceID); store != 0 && !slices.Contains(record.stores, store) {
			record.stores = append(record.stores, store)
		}
	}
	if record.hasWrite != previous.hasWrite || len(record.stores) != len(previous.stores) {
		m.getClient(client).layoutRecords.Store(file, record)
		var batch metastore.Batch
		records.SetValue(&batch, makeLayoutKey(client, file), &record)
		m.Leader.Submit(&batch)
	}
}

func (m *Manager) deleteLayoutRecord(client clientstate.Key, file object.FileID) {
	if _, isStored := m.getClient(client).layoutRecords.LoadAndDelete(file); isStored {
		records.Delete(m.Leader, makeLayoutKey(client, file))
	}
}

func (m *Manager) loadInheritedLayouts() error {
	recordsByClient := map[clientstate.Key]map[object.FileID]layoutRecord{}
	err := records.ScanValues(m.Leader, records.MakeKey(records.PrefixLinuxLayout), func(key []byte, record *layoutRecord) {
		client := clientstate.Key(records.GetKeyField(key, 0))
		if recordsByClient[client] == nil {
			recordsByClient[client] = map[object.FileID]layoutRecord{}
		}
		recordsByClient[client][object.FileID(records.GetKeyField(key, 1))] = *record
	})
	for client, byFile := range recordsByClient {
		m.getClient(client).inherited.byFile = byFile
		m.getClient(client).inherited.pendingRecalls = map[object.FileID]bool{}
		if !m.Sessions.HasClient(client) {
			m.discardInheritedLayouts(client)
		}
	}
	return err
}

func (m *Manager) hasInheritedWriteLayout(client clientstate.Key, file object.FileID) bool {
	inherited := &m.getClient(client).inherited
	inherited.mutex.Lock()
	defer inherited.mutex.Unlock()
	return inherited.byFile[file].hasWrite
}

// discardInheritedLayouts follows the reclaim or the loss of client.
func (m *Manager) discardInheritedLayouts(client clientstate.Key) {
	inherited := &m.getClient(client).inherited
	inherited.mutex.Lock()
	defer inherited.mutex.Unlock()
	for file := range inherited.byFile {
		records.Delete(m.Leader, makeLayoutKey(client, file))
	}
	inherited.byFile, inherited.pendingRecalls = nil, nil
	m.getClient(client).replayedCreates.Clear()
}

// RecallInheritedLayouts implements nfsserver.Layouts. Concurrent requests of client share one call.
func (m *Manager) RecallInheritedLayouts(client clientstate.Key, request nfs4.SequenceArgs, recall func(context.Context, nfs4.FileHandle, nfs4.StateID) error) (hasRecalled, needsRetry bool) {
	state := m.getClient(client)
	result, err, _ := state.inheritedRecalls.Do("", func() (any, error) { return m.recallAtHungServers(client, request, recall) })
	return result.(bool), err != nil
}

// recallAtHungServers returns recovery.ErrMustWait if the recalls should be repeated on another connection.
func (m *Manager) recallAtHungServers(client clientstate.Key, request nfs4.SequenceArgs, recall func(context.Context, nfs4.FileHandle, nfs4.StateID) error) (hasRecalled bool, err error) {
	inherited := &m.getClient(client).inherited
	inherited.mutex.Lock()
	defer inherited.mutex.Unlock()
	m.queueRecalls(client, inherited)
	for file := range inherited.pendingRecalls {
		if !inherited.search.allowsRecall(request) || !m.recallInheritedLayout(file, inherited.byFile[file].id, recall) {
			return true, inherited.search.recordFailure(request, m.Sessions.GetLeasePeriod())
		}
		hasRecalled = true
		delete(inherited.pendingRecalls, file)
	}
	return hasRecalled, nil
}

// queueRecalls adds each layout with a server that does not answer to inherited.pendingRecalls.
func (m *Manager) queueRecalls(client clientstate.Key, inherited *inheritedLayouts) {
	probes := map[object.StoreID]func() bool{}
	for _, record := range inherited.byFile {
		for _, store := range record.stores {
			if probes[store] == nil {
				probes[store] = sync.OnceValue(func() bool { return m.probeServer(store) })
				go probes[store]()
			}
		}
	}
	for file, record := range inherited.byFile {
		if !slices.ContainsFunc(record.stores, func(store object.StoreID) bool { return !probes[store]() }) {
			continue
		}
		if record.hasWrite {
			m.notifyFile(file, func(entry *filestate.Entry) { m.markPossibleInterruption(entry, client) })
		}
		inherited.pendingRecalls[file] = true
		record.stores = nil
		inherited.byFile[file] = record
	}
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

// probeServer reports whether the server of store answers a query within holdTimeout.
func (m *Manager) probeServer(store object.StoreID) bool {
	ctx, cancel := context.WithTimeout(m.ctx, holdTimeout)
	defer cancel()
	for changed := m.Registry.Changed(); m.Registry.GetServer(store).State == recovery.ServerConnecting; changed = m.Registry.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
	_, err := m.Registry.QueryFlush(ctx, recovery.Location{Store: store, Boot: m.Registry.GetServer(store).Boot}, control.FlushQuery{})
	return err == nil
}
