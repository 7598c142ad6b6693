package objectstore

import (
	"fmt"
	"math"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	objectLockBits  = 10
	objectLockCount = 1 << objectLockBits
)

// objectLock protects the index keys of the objects that hash to it. It is
// held during reads of their blocks, which keeps those segments from being freed.
type objectLock struct {
	sync.RWMutex
	// tailBlock caches the block at tailLocation, the last one that a write
	// filled partly, so that an unaligned append does not read the disk.
	tailBlock    *[blockSize]byte
	tailLocation location
}

type lockMode bool

const (
	lockShared    lockMode = false
	lockExclusive lockMode = true
)

func (mode lockMode) acquireLock(lock *sync.RWMutex) {
	if mode == lockExclusive {
		lock.Lock()
	} else {
		lock.RLock()
	}
}

func (mode lockMode) releaseLock(lock *sync.RWMutex) {
	if mode == lockExclusive {
		lock.Unlock()
	} else {
		lock.RUnlock()
	}
}

// lockedObject is an object whose lock is held, with its current entry.
type lockedObject struct {
	store *Store
	id    object.ID
	lock  *objectLock
	mode  lockMode
	// familyLock is held in the same mode, or is nil.
	familyLock *sync.RWMutex
	entry      objectEntry
	// isImmediate makes operations return ErrWouldWait instead of waiting.
	isImmediate bool
	// prewritten has data of the current write.
	prewritten []*extent
}

// hashObject uses Fibonacci hashing, so callers take the high bits.
func hashObject(id object.ID) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	return (uint64(id.File)*multiplier + uint64(id.Serial)) * multiplier
}

func (s *Store) getObjectLock(id object.ID) *objectLock {
	return &s.objectLocks[hashObject(id)>>(64-objectLockBits)]
}

// lockObject also locks the object's family.
func (s *Store) lockObject(id object.ID, mode lockMode) (lockedObject, error) {
	o, err := s.lockEntry(id, mode)
	if err == nil && o.entry.header.hasFamily() {
		o.lockFamily(o.entry.header.family)
	}
	return o, err
}

// lockRoot locks an object and all pages that the index has under its ID, whichever objects refer to them.
func (s *Store) lockRoot(id object.ID, mode lockMode) (lockedObject, error) {
	o, err := s.lockEntry(id, mode)
	if err == nil {
		o.lockFamily(id)
	}
	return o, err
}

func (s *Store) lockEntry(id object.ID, mode lockMode) (lockedObject, error) {
	o := lockedObject{store: s, id: id, lock: s.getObjectLock(id), mode: mode}
	mode.acquireLock(&o.lock.RWMutex)
	err := o.loadEntry()
	if err != nil {
		o.unlock()
	}
	return o, err
}

func (o *lockedObject) loadEntry() (err error) {
	if err = o.store.Err(); err == nil {
		o.entry, _, err = getValue(o.store.index, makeKey(objectTable, o.id, 0), decodeObjectEntry)
	}
	return err
}

func (o *lockedObject) lockFamily(root object.ID) {
	o.familyLock = &o.store.familyLocks[hashObject(root)>>(64-objectLockBits)]
	o.mode.acquireLock(o.familyLock)
}

// admitAccess is lockObject for an object that admits access.
func (s *Store) admitAccess(id object.ID, access fencing.Access, mode lockMode) (lockedObject, error) {
	o, err := s.lockObject(id, mode)
	if err != nil {
		return o, err
	}
	if err := o.entry.header.CheckAccess(access, s.getWatermark()); err != nil {
		o.unlock()
		return o, fmt.Errorf("object %v: %w", id, err)
	}
	return o, nil
}

func (o *lockedObject) unlock() {
	if o.familyLock != nil {
		o.mode.releaseLock(o.familyLock)
	}
	o.mode.releaseLock(&o.lock.RWMutex)
}

// commitRecord logs and applies r, and returns the location of its data blocks.
func (o *lockedObject) commitRecord(r record, parts ...[]byte) (location, error) {
	if o.store.isHybrid() && len(r.getFrameChecksums()) > 0 {
		return o.commitHybridRecord(r, parts)
	}
	return o.appendRecord(r, parts)
}

func (o *lockedObject) appendRecord(r record, parts [][]byte) (dataStart location, err error) {
	r.object = o.id
	if o.isImmediate {
		o.entry, dataStart, err = o.store.tryCommitRecord(o.entry, &r, parts...)
	} else {
		o.entry, dataStart, err = o.store.commitRecord(o.entry, &r, parts...)
	}
	return dataStart, err
}

// Info describes an object. For an absent or deleted one, the fields from Status on are zero.
type Info struct {
	MinimumEpoch object.Epoch
	Presence     fencing.Presence
	Status       object.Status
	Prefix       object.CurrentPrefix
	// TruncateEpoch is that of the latest fence with a truncate, or zero.
	TruncateEpoch object.Epoch
	// Origin is the file from which the object's family descends, or zero if it has none.
	Origin object.FileID
}

func (o *lockedObject) getInfo() Info {
	header := o.entry.header
	info := Info{MinimumEpoch: header.MinimumEpoch, Presence: header.Presence}
	if header.Presence == fencing.Present {
		info.Prefix, info.TruncateEpoch, info.Origin = header.prefix, header.truncateEpoch, header.family.File
		info.Status = object.Status{
			Length:            header.Length,
			Digest:            o.entry.summary.digest,
			DataBlockCount:    o.entry.summary.dataCount,
			DamagedBlockCount: o.entry.summary.damagedCount,
			WriteEpoch:        header.writeEpoch,
			WriteCount:        header.writeCount,
			WriteTime:         header.writeTime,
		}
	}
	return info
}

// GetInfo describes an object in constant time, including changes that are not yet durable.
func (s *Store) GetInfo(id object.ID) (Info, error) {
	o, err := s.lockObject(id, lockShared)
	if err != nil {
		return Info{}, err
	}
	defer o.unlock()
	return o.getInfo(), nil
}

// CheckAccess is GetInfo for an object that admits access.
func (s *Store) CheckAccess(id object.ID, access fencing.Access) (Info, error) {
	o, err := s.admitAccess(id, access, lockShared)
	if err != nil {
		return Info{}, err
	}
	defer o.unlock()
	return o.getInfo(), nil
}

// ListObjects returns up to limit present objects with IDs above after, in order.
func (s *Store) ListObjects(after object.ID, limit int) ([]object.ID, error) {
	if limit <= 0 {
		return nil, nil
	}
	var ids []object.ID
	err := scanValues(s.index, makeKey(objectTable, after, math.MaxUint64), getTableEnd(objectTable), decodeObjectEntry,
		func(key indexKey, entry objectEntry) bool {
			if entry.header.Presence == fencing.Present {
				ids = append(ids, key.getObject())
			}
			return len(ids) < limit
		})
	return ids, err
}

// listMarkedObjects returns up to limit objects that have a marker key in [lower, upper).
func (s *Store) listMarkedObjects(lower, upper indexKey, limit int) ([]object.ID, error) {
	var ids []object.ID
	err := scanValues(s.index, lower, upper, decodeMarker, func(key indexKey, _ marker) bool {
		ids = append(ids, key.getObject())
		return len(ids) < limit
	})
	return ids, err
}

// checkRange returns the span of a byte range that fits in an object.
func checkRange(offset, length uint64) (span, error) {
	if offset > object.MaxLength || length > object.MaxLength-offset {
		return span{}, fmt.Errorf("offset %d, length %d, limit %d: %w", offset, length, object.MaxLength, ErrTooLarge)
	}
	return span{offset, offset + length}, nil
}
