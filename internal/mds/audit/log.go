// Package audit stores the audit log in the metastore, so that an entry can share the batch of
// its change, and survives a failover exactly if that change does. See journal/audit-log.md.
package audit

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/lru"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Log is the audit log during one leadership term. It is safe for concurrent use.
//
// Invariant: the positions of this term follow termStart without a hole, and the entry of each is submitted
// eventually. Batches can be submitted out of that order, so a reader stops at the first absent position.
type Log struct {
	// ReadClock gives the times of the entries. It can be replaced before the first use of the Log.
	ReadClock func() time.Time

	leader       *metastore.Leader
	termStart    auditlog.Position
	commandCount atomic.Uint64

	// appendMutex precedes only the lock of ReadClock. It makes storedEntry.highestTime ascend with the positions.
	appendMutex  sync.Mutex
	lastPosition auditlog.Position
	highestTime  int64

	// retentionMutex keeps the expiry from deleting entries during a read.
	retentionMutex sync.RWMutex
	retention      retentionRecord

	// omissionMutex orders the two gap entries of a period without space, in which omittedCount is positive.
	omissionMutex sync.Mutex
	omittedCount  uint64

	// gapMutex guards the time of the latest BeginUserGap of each user.
	gapMutex      sync.Mutex
	gapTimeByUser *lru.Map[clientUser, time.Time]
}

// Open returns the log of leader's term, and completes the entries of commands that an earlier term has interrupted.
func Open(leader *metastore.Leader) (*Log, error) { return OpenInTerm(leader, leader.Term()) }

// OpenInTerm is Open for a restore, whose entries must follow every position that a reader has seen in the lost terms.
func OpenInTerm(leader *metastore.Leader, term uint64) (*Log, error) {
	termStart := auditlog.Position(metastore.GetFirstID(term))
	l := &Log{ReadClock: time.Now, leader: leader, termStart: termStart, lastPosition: termStart, retention: retentionRecord{duration: auditlog.DefaultRetention}}
	l.gapTimeByUser = lru.NewMap[clientUser, time.Time](maxGapUserCount)
	if _, err := records.GetValue(leader, retentionKey, &l.retention); err != nil {
		return nil, err
	}
	if err := l.loadHighestTime(); err != nil {
		return nil, err
	}
	return l, l.finishInterruptedCommands()
}

// storedEntry is the record of an entry.
type storedEntry struct {
	auditlog.Entry
	// highestTime is at least the Time of this entry and all earlier ones, whatever the wall clock has done. It is 0 in a record of an earlier release.
	highestTime int64
}

func (e *storedEntry) CodeXDR(c *xdr.Codec) {
	if e.Entry.CodeXDR(c); c.HasMoreFields() {
		xdr.Int64(c, &e.highestTime)
	}
	if len(e.OtherPaths) > 0 || e.HasUnlistedPaths || c.IsDecoding() && c.HasMoreFields() {
		e.CodeOtherPaths(c)
	}
}

// loadHighestTime continues from the last entry of the earlier terms.
func (l *Log) loadHighestTime() error {
	var last *storedEntry
	_, err := l.skipEntries(l.retention.expiredPosition, l.termStart, func(entry *storedEntry) bool {
		last = entry
		return true
	})
	if err != nil || last == nil {
		return err
	}
	if last.highestTime == 0 && l.retention.unorderedTime == 0 {
		l.retention.unorderedTime = max(last.Time, time.Now().UnixNano())
		l.submitRetention(new(metastore.Batch))
	}
	l.highestTime = l.getHighestTime(last)
	return nil
}

func (l *Log) getHighestTime(entry *storedEntry) int64 {
	return cmp.Or(entry.highestTime, l.retention.unorderedTime)
}

func makeEntryKey(position auditlog.Position) []byte {
	return records.MakeKey(records.PrefixAuditEntry, uint64(position))
}

// AddEntry adds entry to batch, with the present time. The caller must submit batch without a wait for another request.
func (l *Log) AddEntry(batch *metastore.Batch, entry auditlog.Entry) {
	l.appendMutex.Lock()
	l.lastPosition++
	position := l.lastPosition
	entry.Time = l.ReadClock().UnixNano()
	l.highestTime = max(l.highestTime, entry.Time)
	stored := storedEntry{entry, l.highestTime}
	l.appendMutex.Unlock()
	records.SetValue(batch, makeEntryKey(position), &stored)
}

func (l *Log) getLastPosition() auditlog.Position {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	return l.lastPosition
}

func (l *Log) submitEntry(entry auditlog.Entry) {
	var batch metastore.Batch
	l.AddEntry(&batch, entry)
	l.leader.Submit(&batch)
}

func newGap(reason string) auditlog.Entry {
	return auditlog.Entry{Operation: auditlog.Gap, Result: auditlog.Unknown, Detail: reason}
}

// RecordGap submits an entry which states that others are missing for reason.
func (l *Log) RecordGap(reason string) { l.submitEntry(newGap(reason)) }

// RecordAccess submits the entry of an operation that has changed nothing. Such entries have no bound,
// so without hasSpace they are only counted, and reads cannot fill the last of the disk.
func (l *Log) RecordAccess(entry auditlog.Entry, hasSpace bool) {
	if hasSpace {
		l.endOmission()
		l.submitEntry(entry)
		return
	}
	l.omissionMutex.Lock()
	defer l.omissionMutex.Unlock()
	if l.omittedCount++; l.omittedCount == 1 {
		l.RecordGap("opens and denials are omitted from now on, because the metadata disk is full")
	}
}

func (l *Log) endOmission() {
	l.omissionMutex.Lock()
	defer l.omissionMutex.Unlock()
	if l.omittedCount > 0 {
		l.RecordGap(fmt.Sprintf("opens and denials are recorded again; omitted count: %d", l.omittedCount))
		l.omittedCount = 0
	}
}
