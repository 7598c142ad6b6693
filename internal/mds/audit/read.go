package audit

import (
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/auditlog"
)

// The limits of one page: the bytes that it examines, and those of its entries.
const (
	maxExaminedBytes = 16 << 20
	maxPageBytes     = 1 << 20
)

// ReadPage returns the next entries that query selects. The caller must wait for their durability.
func (l *Log) ReadPage(query auditlog.Query) (page auditlog.Page, err error) {
	if page.End = l.getLastPosition(); query.End != 0 {
		page.End = min(page.End, query.End)
	}
	l.retentionMutex.RLock()
	defer l.retentionMutex.RUnlock()
	start := max(query.After, l.retention.expiredPosition)
	if gap := l.retention.describeGap(); query.After < start && query.Selects(&gap) {
		page.Entries = append(page.Entries, gap)
	}
	if query.After == 0 && query.Since != 0 {
		if start, err = l.skipEntries(start, page.End, func(entry *storedEntry) bool { return l.getHighestTime(entry) < query.Since }); err != nil {
			return page, err
		}
	}
	var examinedBytes, pageBytes int
	page.Last, err = l.scanEntries(start, page.End, func(_ auditlog.Position, entry *storedEntry, size int) bool {
		if examinedBytes += size; query.Selects(&entry.Entry) {
			page.Entries, pageBytes = append(page.Entries, entry.Entry), pageBytes+size
		}
		return examinedBytes < maxExaminedBytes && pageBytes < maxPageBytes
	})
	return page, err
}

// scanEntries visits the entries in (after, end] until visit returns false or one has not been submitted
// yet. No entry can appear later at or below last.
func (l *Log) scanEntries(
	after, end auditlog.Position, visit func(position auditlog.Position, entry *storedEntry, size int) bool,
) (last auditlog.Position, err error) {
	last = after
	var decodeErr error
	isStopped := false
	err = l.leader.Scan(makeEntryKey(after+1), makeEntryKey(end+1), func(key, value []byte) bool {
		position := auditlog.Position(records.GetKeyField(key, 0))
		if position > max(last, l.termStart)+1 {
			return false
		}
		var entry storedEntry
		if decodeErr = records.DecodeValue(key, value, &entry); decodeErr != nil {
			return false
		}
		last, isStopped = position, !visit(position, &entry, len(value))
		return !isStopped
	})
	if !isStopped {
		last = max(last, min(l.termStart, end))
	}
	return last, errors.Join(err, decodeErr)
}

// skipEntries returns the position in [low, high] up to which isSkipped holds, by bisection.
func (l *Log) skipEntries(low, high auditlog.Position, isSkipped func(*storedEntry) bool) (auditlog.Position, error) {
	for low < high {
		middle, isEarlier := low+(high-low)/2, false
		next, err := l.scanEntries(middle, high, func(_ auditlog.Position, entry *storedEntry, _ int) bool {
			isEarlier = isSkipped(entry)
			return false
		})
		switch {
		case err != nil:
			return 0, err
		case isEarlier:
			low = next
		default:
			high = middle
		}
	}
	return low, nil
}
