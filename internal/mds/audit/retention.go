package audit

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	// MaintenanceInterval is the time between two calls of MaintainEntries.
	MaintenanceInterval = time.Second
	// maxExpiryCount limits the deletions of one batch.
	maxExpiryCount = 4096
)

var retentionKey = records.MakeKey(records.PrefixAuditRetention)

// retentionRecord holds the retention, and the position and the time of the latest entry that has expired.
type retentionRecord struct {
	duration        time.Duration
	expiredPosition auditlog.Position
	expiredTime     int64
	// unorderedTime is the storedEntry.highestTime of the entries of earlier releases: the time of the upgrade.
	unorderedTime int64
}

func (r *retentionRecord) CodeXDR(c *xdr.Codec) {
	xdr.Int64(c, &r.duration)
	xdr.Uint64(c, &r.expiredPosition)
	xdr.Int64(c, &r.expiredTime)
	if c.HasMoreFields() {
		xdr.Int64(c, &r.unorderedTime)
	}
}

func (r *retentionRecord) describeGap() auditlog.Entry {
	gap := newGap("the entries up to this time have expired")
	gap.Time = r.expiredTime
	return gap
}

// GetRetention returns the age at which an entry is deleted.
func (l *Log) GetRetention() time.Duration {
	l.retentionMutex.RLock()
	defer l.retentionMutex.RUnlock()
	return l.retention.duration
}

// SetRetention applies to existing entries too.
func (l *Log) SetRetention(duration time.Duration) {
	l.retentionMutex.Lock()
	defer l.retentionMutex.Unlock()
	l.retention.duration = duration
	l.submitRetention(new(metastore.Batch))
}

func (l *Log) submitRetention(batch *metastore.Batch) {
	records.SetValue(batch, retentionKey, &l.retention)
	l.leader.Submit(batch)
}

// MaintainEntries deletes the entries that have expired by getAge, which takes their Time, and with hasSpace marks the end of an omission; see RecordAccess.
func (l *Log) MaintainEntries(ctx context.Context, getAge func(int64) time.Duration, hasSpace bool) error {
	if hasSpace {
		l.endOmission()
	}
	for {
		if count, err := l.deleteExpiredEntries(getAge); count < maxExpiryCount || err != nil {
			return err
		}
		if err := l.leader.WaitDurable(ctx); err != nil {
			return err
		}
	}
}

func (l *Log) deleteExpiredEntries(getAge func(int64) time.Duration) (count int, err error) {
	l.retentionMutex.Lock()
	defer l.retentionMutex.Unlock()
	var batch metastore.Batch
	_, err = l.scanEntries(l.retention.expiredPosition, l.getLastPosition(), func(position auditlog.Position, entry *storedEntry, _ int) bool {
		if getAge(entry.Time) < l.retention.duration {
			return false
		}
		batch.Delete(makeEntryKey(position))
		l.retention.expiredPosition, l.retention.expiredTime = position, max(l.retention.expiredTime, entry.Time)
		count++
		return count < maxExpiryCount
	})
	if count > 0 {
		l.submitRetention(&batch)
	}
	return count, err
}
