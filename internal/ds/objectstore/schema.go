package objectstore

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// table is the first byte of an index key, and a lowercase letter.
type table byte

const (
	// checkpointTable: no key fields -> checkpointState.
	checkpointTable table = 'c'
	// damagedTable: object -> marker, for present objects with damaged blocks.
	damagedTable table = 'd'
	// fragmentedTable: object, page number -> marker, for the pages that became fragmented.
	fragmentedTable table = 'f'
	// garbageTable: object -> marker, for deleted objects that still have pages.
	garbageTable table = 'g'
	// holeTable: segment -> holeCount.
	holeTable table = 'h'
	// listAuditTable: no key fields -> auditedHead.
	listAuditTable table = 'k'
	// pageListTable: segment -> pageList.
	pageListTable table = 'l'
	// objectTable: object -> objectEntry.
	objectTable table = 'o'
	// pageTable: object, page number -> page. For a family, see makeVersionKey.
	pageTable table = 'p'
	// versionTable: root of a family, page number -> versionList.
	versionTable table = 'r'
	// summaryTable: object, page number -> pageEntry. It repeats the summary of
	// each page densely, so that a scan of a large object reads little.
	summaryTable table = 's'
	// tombstoneTable: minimum epoch, object -> marker, for entries that can expire.
	tombstoneTable table = 't'
	// usageTable: segment -> segmentUsage.
	usageTable table = 'u'
	// undoTable: object, location of a write -> undoEntry.
	undoTable table = 'v'
	// writtenTable: object, end offset -> rangeStart. Ranges neither overlap nor touch.
	writtenTable table = 'w'
)

// indexKey sorts by table, then by fields.
type indexKey struct {
	table  table
	fields [3]uint64
}

const indexKeyBytes = 1 + 3*8

func makeKey(t table, id object.ID, position uint64) indexKey {
	return indexKey{t, [3]uint64{uint64(id.File), uint64(id.Serial), position}}
}

func makeUsageKey(segment segmentID) indexKey {
	return indexKey{usageTable, [3]uint64{uint64(segment)}}
}

func makeHoleKey(segment segmentID) indexKey {
	return indexKey{holeTable, [3]uint64{uint64(segment)}}
}

func makePageListKey(segment segmentID) indexKey {
	return indexKey{pageListTable, [3]uint64{uint64(segment)}}
}

// getTableEnd returns a key above all keys of t.
func getTableEnd(t table) indexKey { return indexKey{table: t + 1} }

func (k indexKey) getObject() object.ID {
	fields := k.fields[:]
	if k.table == tombstoneTable {
		fields = fields[1:]
	}
	return object.ID{File: object.FileID(fields[0]), Serial: object.Epoch(fields[1])}
}

func (k indexKey) getPosition() uint64 { return k.fields[2] }

func (k indexKey) isLess(other indexKey) bool {
	switch {
	case k.table != other.table:
		return k.table < other.table
	case k.fields[0] != other.fields[0]:
		return k.fields[0] < other.fields[0]
	case k.fields[1] != other.fields[1]:
		return k.fields[1] < other.fields[1]
	}
	return k.fields[2] < other.fields[2]
}

func (k indexKey) encode() []byte {
	buffer := append(make([]byte, 0, indexKeyBytes), byte(k.table))
	for _, field := range k.fields {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	return buffer
}

func decodeKey(encoded [indexKeyBytes]byte) indexKey {
	key := indexKey{table: table(encoded[0])}
	for i := range key.fields {
		key.fields[i] = binary.BigEndian.Uint64(encoded[1+8*i:])
	}
	return key
}

// marker is the value of a key that only has to exist.
type marker struct{}

func (marker) appendEncoding(buffer []byte) []byte { return buffer }

func decodeMarker(*decoder) marker { return marker{} }

// rangeStart is the offset of the first byte of a written range.
type rangeStart uint64

func (s rangeStart) appendEncoding(buffer []byte) []byte { return appendIntegers(buffer, uint64(s)) }

func decodeRangeStart(d *decoder) rangeStart {
	return rangeStart(d.readBoundedInteger(object.MaxLength))
}

// objectHeader is the part of an object that each record restates. All stored
// bytes of a present object at or after its length are zero.
type objectHeader struct {
	fencing.State
	writeEpoch       object.Epoch
	writeCount       uint64
	writeTime        int64
	hasWrittenRanges bool
	// hasGarbage is true from the deletion of an object until its last page is removed.
	hasGarbage bool
	prefix     object.CurrentPrefix
	// truncateEpoch is that of the latest fence with a truncate, even if it removed no byte.
	truncateEpoch object.Epoch
	// family is the root of the object's family, or zero; see page_group.go. Once set, it never changes.
	family object.ID
}

func (h objectHeader) hasFamily() bool { return h.family != object.ID{} }

// getRoot returns the object under whose ID the index has the pages of id, which has the header h.
func (h objectHeader) getRoot(id object.ID) object.ID { return cmp.Or(h.family, id) }

// The flags of an encoded header. Formats before 5 have only garbageFlag.
const (
	garbageFlag = 1 << iota
	// wholePrefixFlag stands for a prefix that is whole at the minimum epoch, as in nearly all objects.
	wholePrefixFlag
	// These flags announce fields that follow.
	explicitPrefixFlag
	truncateEpochFlag
	familyFlag
	maxHeaderFlags = 1<<iota - 1
)

func (h objectHeader) appendEncoding(buffer []byte) []byte {
	flags := encodeBool(h.hasGarbage)*garbageFlag | encodeBool(h.truncateEpoch != 0)*truncateEpochFlag | encodeBool(h.hasFamily())*familyFlag
	if h.prefix == object.NewWholePrefix(h.MinimumEpoch) {
		flags |= wholePrefixFlag
	} else if h.prefix != (object.CurrentPrefix{}) {
		flags |= explicitPrefixFlag
	}
	buffer = appendIntegers(buffer, uint64(h.MinimumEpoch), uint64(h.Presence), h.Length,
		uint64(h.writeEpoch), h.writeCount, uint64(h.writeTime), encodeBool(h.hasWrittenRanges), flags)
	if flags&explicitPrefixFlag != 0 {
		buffer = appendIntegers(buffer, uint64(h.prefix.Epoch), h.prefix.Length)
	}
	if flags&truncateEpochFlag != 0 {
		buffer = appendIntegers(buffer, uint64(h.truncateEpoch))
	}
	if flags&familyFlag != 0 {
		buffer = appendIntegers(buffer, uint64(h.family.File), uint64(h.family.Serial))
	}
	return buffer
}

func decodeObjectHeader(d *decoder) objectHeader {
	header := objectHeader{
		State: fencing.State{
			MinimumEpoch: object.Epoch(d.readInteger()),
			Presence:     fencing.Presence(d.readBoundedInteger(uint64(fencing.Deleted))),
			Length:       d.readBoundedInteger(object.MaxLength),
		},
		writeEpoch:       object.Epoch(d.readInteger()),
		writeCount:       d.readInteger(),
		writeTime:        int64(d.readInteger()),
		hasWrittenRanges: d.readBool(),
	}
	flags := d.readBoundedInteger(maxHeaderFlags)
	header.hasGarbage = flags&garbageFlag != 0
	if flags&wholePrefixFlag != 0 {
		header.prefix = object.NewWholePrefix(header.MinimumEpoch)
	}
	if flags&explicitPrefixFlag != 0 {
		header.prefix = object.CurrentPrefix{Epoch: object.Epoch(d.readInteger()), Length: d.readBoundedInteger(object.MaxLength)}
	}
	if flags&truncateEpochFlag != 0 {
		header.truncateEpoch = object.Epoch(d.readInteger())
	}
	if flags&familyFlag != 0 {
		header.family = decodeObjectID(d)
	}
	return header
}

// objectEntry is an object's header and the sum of the summaries of its pages.
type objectEntry struct {
	header  objectHeader
	summary summary
}

func (e objectEntry) appendEncoding(buffer []byte) []byte {
	return e.summary.appendEncoding(e.header.appendEncoding(buffer))
}

func decodeObjectEntry(d *decoder) objectEntry {
	return objectEntry{header: decodeObjectHeader(d), summary: decodeSummary(d)}
}

// getMarkerKey returns the key that lists the object for background work, or the zero key.
func (e objectEntry) getMarkerKey(id object.ID) indexKey {
	switch {
	case e.header.hasGarbage:
		return makeKey(garbageTable, id, 0)
	case e.summary.damagedCount > 0:
		return makeKey(damagedTable, id, 0)
	case e.header.Presence != fencing.Present && e.header != objectHeader{family: e.header.family}:
		return indexKey{tombstoneTable, [3]uint64{uint64(e.header.MinimumEpoch), uint64(id.File), uint64(id.Serial)}}
	}
	return indexKey{}
}

// checkpointState is the store-wide state at the log position that the index covers.
type checkpointState struct {
	store object.StoreID
	// head is the location of the frame after sequence, unless that frame starts a later segment.
	head         location
	sequence     uint64
	objectCount  uint64
	watermark    object.Epoch
	serviceState []byte
}

func (c checkpointState) appendEncoding(buffer []byte) []byte {
	buffer = appendIntegers(buffer, uint64(c.store), uint64(c.head), c.sequence, c.objectCount,
		uint64(c.watermark), uint64(len(c.serviceState)))
	return append(buffer, c.serviceState...)
}

func decodeCheckpointState(d *decoder) checkpointState {
	return checkpointState{
		store:        object.StoreID(d.readInteger()),
		head:         location(d.readInteger()),
		sequence:     d.readInteger(),
		objectCount:  d.readBoundedInteger(math.MaxInt64),
		watermark:    object.Epoch(d.readInteger()),
		serviceState: append([]byte(nil), d.readBytes(d.readBoundedInteger(MaxServiceStateBytes))...),
	}
}
