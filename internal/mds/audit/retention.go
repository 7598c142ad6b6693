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
}

func (r *retentionRecord) CodeXDR(c *xdr.Codec) {
	xdr.Int64(c, &r.duration)
	xdr.Uint64(c, &r.expiredPosition)
	xdr.Int64(c, &r.expiredTime)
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

// MaintainEntries deletes the entries that have expired at now, and with hasSpace marks the end of an omission; see RecordAccess.
func (l *Log) MaintainEntries(ctx context.Context, now time.Time, hasSpace bool) error {
	if hasSpace {
		l.endOmission()
	}
	for {
		if count, err := l.deleteExpiredEntries(now); count < maxExpiryCount || err != nil {
			return err
		}
		if err := l.leader.WaitDurable(ctx); err != nil {
			return err
		}
	}
}

func (l *Log) deleteExpiredEntries(now time.Time) (count int, err error) {
	l.retentionMutex.Lock()
	defer l.retentionMutex.Unlock()
	var batch metastore.Batch
	_, err = l.scanEntries(l.retention.expiredPosition, l.getLastPosition(), func(position auditlog.Position, entry *auditlog.Entry, _ int) bool {
		if now.Sub(time.Unix(0, entry.Time)) < l.retention.duration {
			return false
		}
		batch.Delete(makeEntryKey(position))
		l.retention.expiredPosition, l.retention.expiredTime = position, entry.Time
		count++
		return count < maxExpiryCount
	})
	if count > 0 {
		l.submitRetention(&batch)
	}
	return count, err
}
