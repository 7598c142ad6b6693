package namespace

import (
	"slices"
	"syscall"

	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// A cookie is firstCookie + (name hash << slotBitCount | slot), which fits a signed 64-bit offset.
const (
	nameHashBitCount = 55
	slotBitCount     = 7
	slotsPerBucket   = 1 << slotBitCount
	// firstCookie follows the values that NFS reserves (RFC 8881 section 18.23.3).
	firstCookie = 3
	lastCookie  = firstCookie + 1<<(nameHashBitCount+slotBitCount) - 1
)

// Entry is a directory entry.
type Entry struct {
	Name string
	// Cookie is the position of the entry in its directory. It is constant while the name exists.
	Cookie uint64
	ID     object.FileID
	Type   FileType
	// createdAfter is the time since which Name refers to the file ID. The later snapshots of the directory contain the entry.
	createdAfter SnapshotID
}

// codeTarget codes all fields but the cookie.
func (e *Entry) codeTarget(c *xdr.Codec) {
	storedType := e.Type
	if e.createdAfter != 0 {
		storedType |= hasHistoryFlag
	}
	xdr.Uint64(c, &e.ID)
	if xdr.Uint32(c, &storedType); c.IsDecoding() {
		e.Type, e.createdAfter = storedType&^hasHistoryFlag, 0
	}
	if storedType&hasHistoryFlag != 0 {
		xdr.Uint64(c, &e.createdAfter)
	}
	xdr.String(c, &e.Name, MaxNameLength)
}

// bucket holds the entries of one directory whose names have the same hash, almost always one.
//
// Invariant: entries are sorted by Cookie, and cookies are distinct. An empty bucket is not stored.
type bucket struct {
	directory object.FileID
	nameHash  uint64
	// version is that of the bucketSlot before the bucket was read.
	version uint64
	entries []Entry
	// entryBuffer lets a bucket with one entry be one allocation.
	entryBuffer [1]Entry
}

func (b *bucket) clone() *bucket {
	result := &bucket{directory: b.directory, nameHash: b.nameHash, version: b.version}
	result.entries = append(result.entryBuffer[:0], b.entries...)
	return result
}

func makeCookie(nameHash uint64, slot uint32) uint64 {
	return firstCookie + (nameHash<<slotBitCount | uint64(slot))
}

func splitCookie(cookie uint64) (nameHash uint64, slot uint32) {
	return (cookie - firstCookie) >> slotBitCount, uint32((cookie - firstCookie) % slotsPerBucket)
}

func (b *bucket) CodeXDR(c *xdr.Codec) {
	xdr.SliceFunc(c, &b.entries, slotsPerBucket, func(c *xdr.Codec, entry *Entry) {
		_, slot := splitCookie(entry.Cookie)
		xdr.Uint32(c, &slot)
		if c.IsDecoding() {
			entry.Cookie = makeCookie(b.nameHash, slot)
		}
		entry.codeTarget(c)
	})
}

func (b *bucket) findIndex(name string) int {
	return slices.IndexFunc(b.entries, func(entry Entry) bool { return entry.Name == name })
}

// findFile returns the ID that name refers to, or 0.
func (b *bucket) findFile(name string) object.FileID {
	if index := b.findIndex(name); index >= 0 {
		return b.entries[index].ID
	}
	return 0
}

// insertEntry adds name in the lowest free slot, and returns its entry, which refers to no file yet.
func (b *bucket) insertEntry(name string) (*Entry, error) {
	if len(b.entries) == slotsPerBucket {
		return nil, syscall.ENOSPC
	}
	index, cookie := 0, makeCookie(b.nameHash, 0)
	for index < len(b.entries) && b.entries[index].Cookie == cookie {
		index++
		cookie++
	}
	b.entries = slices.Insert(b.entries, index, Entry{Name: name, Cookie: cookie})
	return &b.entries[index], nil
}

func (n *Namespace) hashName(name string) uint64 {
	return xxh3.HashStringSeed(name, n.hashSeed) >> (64 - n.hashBitCount)
}

// readBucket returns a bucket that the caller must not modify. The caller must hold no inode lock.
func (n *Namespace) readBucket(directory object.FileID, nameHash uint64) (*bucket, error) {
	slot := n.buckets.getSlot(directory, nameHash)
	version := slot.version.Load()
	isAbsent := n.names.Load().isAbsent(directory, nameHash)
	if !isAbsent {
		if cached := slot.cached.Load(); cached != nil && cached.version == version && cached.directory == directory && cached.nameHash == nameHash {
			return cached, nil
		}
	}
	result := &bucket{directory: directory, nameHash: nameHash, version: version}
	if isAbsent {
		return result, nil
	}
	found, err := readRecord(n.leader, makeBucketKey(directory, nameHash), result)
	if err != nil {
		return nil, err
	}
	slot.cached.Store(result)
	if !found {
		err = n.recordAbsentBucket(directory)
	}
	return result, err
}

// publishBucket follows the submission of b, under the lock of its directory. The filter changes
// first, so a reader that it told "absent" holds an old version.
func (n *Namespace) publishBucket(b *bucket) {
	if len(b.entries) > 0 {
		filter := n.names.Load()
		filter.addBucket(b.directory, b.nameHash)
		n.replaceFullFilter(filter)
	}
	n.buckets.publishWrite(b)
}

func (t *transaction) writeBucket(b *bucket) {
	t.writtenBuckets = append(t.writtenBuckets, b)
	if key := makeBucketKey(b.directory, b.nameHash); len(b.entries) == 0 {
		t.batch.Delete(key)
	} else {
		t.setRecord(key, b)
	}
}
