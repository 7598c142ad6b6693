package namespace

import (
	"encoding/binary"
	"errors"
	"math"
	"strings"
	"time"
)

// timeLength is the length of a time in a key.
const timeLength = 8

// After a long outage or a step of the clock, every scan for expired entries skips the same ones. A pause then limits its share of a core.
const (
	maxUnpacedSkipCount   = 1024
	expiryScanPauseFactor = 100
)

// ListTrash returns up to limit entries at treePath or below it that follow after, which may be the
// zero key. A directory precedes its contents, and the entries of one path start with the newest.
func (n *Namespace) ListTrash(treePath string, after TrashKey, limit int) (entries []TrashEntry, err error) {
	prefix := trashKeyPrefix + strings.TrimSuffix(treePath, "/")
	// The keys of a sibling such as "name.old" lie between the two ranges.
	for _, separator := range []rune{0, '/'} {
		lower := max(prefix+string(separator), string(makeTrashKey(after))+"\x00")
		upper := prefix + string(separator+1)
		if lower >= upper || len(entries) == limit {
			continue
		}
		scanErr := n.leader.Scan([]byte(lower), []byte(upper), func(key, value []byte) bool {
			timeOffset := len(key) - timeLength
			entry := TrashEntry{TrashKey: TrashKey{
				Path: string(key[len(trashKeyPrefix) : timeOffset-1]), DeletionTime: int64(^binary.BigEndian.Uint64(key[timeOffset:])),
			}}
			err = decodeRecord(key, value, (*trashRecord)(&entry))
			entry.xattrs, entry.Ancestors = nil, nil // They can take 1 MiB, and a restore reads the entry again.
			entries = append(entries, entry)
			return err == nil && len(entries) < limit
		})
		if err = errors.Join(scanErr, err); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// ListOldestTrash returns up to limit entries that were deleted after afterTime, the oldest first.
func (n *Namespace) ListOldestTrash(afterTime int64, limit int) (keys []TrashKey, err error) {
	err = n.leader.Scan(makeTrashIndexKey(trashAgeKeyPrefix, afterTime+1), makeTrashIndexKey(trashAgeKeyPrefix, math.MaxInt64), func(key, value []byte) bool {
		keys = append(keys, TrashKey{Path: string(value), DeletionTime: getIndexedDeletionTime(key)})
		return len(keys) < limit
	})
	return keys, err
}

// ListExpiredTrash returns up to limit entries whose retention ended before now, and has also elapsed by GetAge.
func (n *Namespace) ListExpiredTrash(now int64, limit int) (keys []TrashKey, err error) {
	// This call of the collector also keeps the stored history of an idle cluster current.
	n.ReadClock()
	startTime, skippedCount := time.Now(), 0
	if scanTime := n.trash.expiryScanTime.Load(); scanTime != nil && startTime.Before(*scanTime) {
		return nil, nil
	}
	err = n.leader.Scan(makeTrashIndexKey(trashExpiryKeyPrefix, 0), makeTrashIndexKey(trashExpiryKeyPrefix, now), func(key, value []byte) bool {
		found := TrashKey{Path: string(value), DeletionTime: getIndexedDeletionTime(key)}
		expiryTime, retentionStart := int64(binary.BigEndian.Uint64(key[len(trashExpiryKeyPrefix):])), found.DeletionTime
		if found.Path == successorPath {
			retentionStart = expiryTime // Its DeletionTime is a file ID.
		}
		if n.GetAge(retentionStart) >= time.Duration(expiryTime-retentionStart) {
			keys = append(keys, found)
		} else {
			skippedCount++
		}
		return len(keys) < limit
	})
	if skippedCount > maxUnpacedSkipCount && len(keys) < limit {
		n.trash.expiryScanTime.Store(new(time.Now().Add(expiryScanPauseFactor * time.Since(startTime))))
	}
	return keys, err
}

// GetAddedTrashBytes returns a sum that grows by the space of each file that loses its last name and has an entry.
// It starts above the capacity of any server if the trash is not empty at the start of the term, and otherwise at 0.
func (n *Namespace) GetAddedTrashBytes() uint64 { return n.trash.addedBytes.Load() }
