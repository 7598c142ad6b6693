package usage

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	shardCount           = 64
	maxShardAccountCount = 256
	// maxEntryCount includes the Unattributed entry of each full shard.
	maxEntryCount = shardCount * (maxShardAccountCount + 1)
)

// Counts describes some requests.
type Counts struct {
	OperationCount, BytesRead, BytesWritten uint64
	TotalDuration, MaxDuration              time.Duration
}

// Add includes the requests of other.
func (c *Counts) Add(other Counts) {
	c.OperationCount += other.OperationCount
	c.BytesRead += other.BytesRead
	c.BytesWritten += other.BytesWritten
	c.TotalDuration += other.TotalDuration
	c.MaxDuration = max(c.MaxDuration, other.MaxDuration)
}

// Operation is one request, or one file's part of a batch.
type Operation struct {
	Account                 Account
	BytesRead, BytesWritten int
}

// Table counts the operations since the latest TakeReport. It is safe for concurrent use, and its
// zero value is empty. It needs no eviction: if no report is taken, it merely stops adding accounts.
type Table struct {
	reportTime atomic.Pointer[time.Time]
	shards     [shardCount]struct {
		mutex           sync.Mutex
		countsByAccount map[Account]Counts
		_               [48]byte // Pads the shard to a cache line.
	}
}

// RecordOperation counts an operation that took duration.
func (t *Table) RecordOperation(operation Operation, duration time.Duration) {
	account := operation.Account
	shard := &t.shards[account%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if shard.countsByAccount == nil {
		shard.countsByAccount = map[Account]Counts{}
	}
	counts, found := shard.countsByAccount[account]
	if !found && len(shard.countsByAccount) >= maxShardAccountCount {
		account = Unattributed
		counts = shard.countsByAccount[account]
	}
	counts.Add(Counts{
		OperationCount: 1, BytesRead: uint64(operation.BytesRead), BytesWritten: uint64(operation.BytesWritten),
		TotalDuration: duration, MaxDuration: duration,
	})
	shard.countsByAccount[account] = counts
}

// TakeReport returns the content of the table and empties it.
func (t *Table) TakeReport() (report Report) {
	now := time.Now()
	if previous := t.reportTime.Swap(&now); previous != nil {
		report.Interval = now.Sub(*previous)
	}
	for index := range t.shards {
		shard := &t.shards[index]
		shard.mutex.Lock()
		for account, counts := range shard.countsByAccount {
			report.Entries = append(report.Entries, Entry{account, counts})
		}
		clear(shard.countsByAccount)
		shard.mutex.Unlock()
	}
	return report
}

// Report holds the operations of one server.
type Report struct {
	// Interval is the time since the previous Report, or zero for the first.
	Interval time.Duration
	Entries  []Entry
}

// CodeXDR implements xdr.Value.
func (r *Report) CodeXDR(c *xdr.Codec) {
	xdr.Int64(c, &r.Interval)
	xdr.Slice(c, &r.Entries, maxEntryCount)
}

// Entry is a part of a Report. Only Unattributed can have several.
type Entry struct {
	Account Account
	Counts
}

// CodeXDR implements xdr.Value.
func (e *Entry) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &e.Account)
	xdr.Uint64(c, &e.OperationCount)
	xdr.Uint64(c, &e.BytesRead)
	xdr.Uint64(c, &e.BytesWritten)
	xdr.Int64(c, &e.TotalDuration)
	xdr.Int64(c, &e.MaxDuration)
}
