// Package layoutrecords stores the layouts of Linux hosts, and recalls those from before a restart.
//
// Linux waits for a hung data server until the layout is recalled. A reclaim discards the layout
// but not its calls, which no recall can cancel afterwards. So the layouts of Linux hosts have records.
//
// Invariant: before a host is told of a restart, each server of its inherited layouts
// has answered a query, or those layouts have been recalled on the lost session.
package layoutrecords

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layoutstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// probeTimeout is the time after which a data server counts as hung.
const probeTimeout = 3 * time.Second

// Sessions is what the Table needs to know about clients.
type Sessions interface {
	HasClient(clientstate.Key) bool
	GetLeasePeriod() time.Duration
}

// Config holds the dependencies of a Table.
type Config struct {
	Leader   *metastore.Leader
	Registry *serverregistry.Registry
	Sessions Sessions
	// MarkWriter precedes the recall of a write layout, which can interrupt a flush.
	MarkWriter func(clientstate.Key, object.FileID)
}

// Table holds the records of one leadership term. It is safe for concurrent use.
type Table struct {
	Config
	ctx context.Context
	// hosts maps a clientstate.Key to its *host.
	hosts sync.Map
}

// NewTable returns a Table whose probes end with ctx.
func NewTable(ctx context.Context, config Config) *Table { return &Table{Config: config, ctx: ctx} }

type host struct {
	// layoutRecords maps the object.FileID of each layout of this term to its layoutRecord.
	layoutRecords    sync.Map
	inherited        inheritedLayouts
	inheritedRecalls singleflight.Group
}

func (t *Table) getHost(client clientstate.Key) *host {
	value, isFound := t.hosts.Load(client)
	if !isFound {
		value, _ = t.hosts.LoadOrStore(client, new(host))
	}
	return value.(*host)
}

// RemoveHost follows the end of all current layouts of a client that is gone.
func (t *Table) RemoveHost(client clientstate.Key) {
	t.DiscardInheritedLayouts(client)
	t.hosts.Delete(client)
}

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

func (t *Table) getLayoutRecord(client clientstate.Key, file object.FileID) layoutRecord {
	value, _ := t.getHost(client).layoutRecords.Load(file)
	record, _ := value.(layoutRecord)
	return record
}

// StoreLayout adds a grant with body to the record of the layout with id.
func (t *Table) StoreLayout(client clientstate.Key, file object.FileID, id uint64, mode nfs4.IOMode, body *nfs4.FlexFilesLayout) {
	previous := t.getLayoutRecord(client, file)
	record := layoutRecord{id, previous.hasWrite || mode == nfs4.IOModeReadWrite, previous.stores}
	for _, mirror := range body.Mirrors {
		if store, _ := layoutstate.ParseDeviceID(mirror.DataServers[0].DeviceID); store != 0 && !slices.Contains(record.stores, store) {
			record.stores = append(record.stores, store)
		}
	}
	if record.hasWrite != previous.hasWrite || len(record.stores) != len(previous.stores) {
		t.getHost(client).layoutRecords.Store(file, record)
		var batch metastore.Batch
		records.SetValue(&batch, makeLayoutKey(client, file), &record)
		t.Leader.Submit(&batch)
	}
}

// DeleteLayout follows the end of the layout that client has of file.
func (t *Table) DeleteLayout(client clientstate.Key, file object.FileID) {
	if _, isStored := t.getHost(client).layoutRecords.LoadAndDelete(file); isStored {
		records.Delete(t.Leader, makeLayoutKey(client, file))
	}
}

// LoadInheritedLayouts reads the records of earlier terms.
func (t *Table) LoadInheritedLayouts() error {
	recordsByClient := map[clientstate.Key]map[object.FileID]layoutRecord{}
	err := records.ScanValues(t.Leader, records.MakeKey(records.PrefixLinuxLayout), func(key []byte, record *layoutRecord) {
		client := clientstate.Key(records.GetKeyField(key, 0))
		if recordsByClient[client] == nil {
			recordsByClient[client] = map[object.FileID]layoutRecord{}
		}
		recordsByClient[client][object.FileID(records.GetKeyField(key, 1))] = *record
	})
	for client, byFile := range recordsByClient {
		t.getHost(client).inherited.byFile = byFile
		t.getHost(client).inherited.pendingRecalls = map[object.FileID]bool{}
		if !t.Sessions.HasClient(client) {
			t.DiscardInheritedLayouts(client)
		}
	}
	return err
}

// HasInheritedWriteLayout reports whether client may still use a write layout of file from an earlier term.
func (t *Table) HasInheritedWriteLayout(client clientstate.Key, file object.FileID) bool {
	inherited := &t.getHost(client).inherited
	inherited.mutex.Lock()
	defer inherited.mutex.Unlock()
	return inherited.byFile[file].hasWrite
}

// DiscardInheritedLayouts follows the reclaim or the loss of client.
func (t *Table) DiscardInheritedLayouts(client clientstate.Key) {
	inherited := &t.getHost(client).inherited
	inherited.mutex.Lock()
	defer inherited.mutex.Unlock()
	for file := range inherited.byFile {
		records.Delete(t.Leader, makeLayoutKey(client, file))
	}
	inherited.byFile, inherited.pendingRecalls = nil, nil
}
