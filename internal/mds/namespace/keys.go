package namespace

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// The first byte of a key selects its table. Integers in keys are big-endian.
const (
	inodeTable    = 'i' // file ID -> Inode
	bucketTable   = 'd' // directory ID, name hash -> bucket
	xattrTable    = 'e' // file ID, name -> value
	orphanTable   = 'o' // file ID -> an orphanRecord
	symlinkTable  = 't' // file ID -> target
	hardLinkTable = 'u' // file ID, directory ID, cookie -> nothing, or its creation time as a SnapshotID; omits the link in Inode.Parent

	// The tables of history records, and their index; see snapshot_history.go.
	inodeVersionTable = '1' // file ID, last holder -> inodeVersion
	removedEntryTable = '2' // directory ID, cookie, last holder -> removedEntry
	removedLinkTable  = '3' // file ID, directory ID, cookie, last holder -> holderSet
	contentTable      = '4' // file ID, last holder -> contentRecord
	historyIndexTable = '5' // snapshot ID, key of a history record -> the bytes of its content file, as a varint

	superblockKey      = "ns"
	clockLimitKey      = "nt"
	fileCountKey       = "nc"
	quotaKeyPrefix     = "nq" // quota ID -> quotaRecord
	unsettledKeyPrefix = "nu" // file ID -> nothing; see quotaCharge

	retentionKeyPrefix   = "nR" // directory ID -> retention in nanoseconds
	trashKeyPrefix       = "nT" // path, 0, complement of the deletion time -> trashRecord; see also tombstonePrefix and successorPath
	trashAgeKeyPrefix    = "nA" // deletion time -> path
	trashExpiryKeyPrefix = "nX" // expiry time, deletion time -> path
	trashOriginKeyPrefix = "nO" // directory ID -> TrashOrigin

	snapshotKeyPrefix        = "nS" // snapshot ID -> Snapshot
	scheduleKeyPrefix        = "nH" // directory ID -> SnapshotSchedule
	unfinishedCloneKeyPrefix = "nK" // ID of a content file -> nothing
	versionIDSpaceKey        = "nV"

	auditRootKeyPrefix = "nL" // directory ID -> nothing

	// fileKeyLength is the length of a table byte and a file ID.
	fileKeyLength = 9
)

func makeFileKey(table byte, id object.FileID) []byte {
	const capacity = fileKeyLength + 16
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, capacity), table), uint64(id))
}

func makeBucketKey(directory object.FileID, nameHash uint64) []byte {
	return binary.BigEndian.AppendUint64(makeFileKey(bucketTable, directory), nameHash)
}

func makeXattrKey(id object.FileID, name string) []byte {
	return append(makeFileKey(xattrTable, id), name...)
}

func makeHardLinkKey(id, directory object.FileID, cookie uint64) []byte {
	return makeLinkKey(hardLinkTable, id, directory, cookie)
}

func makeLinkKey(table byte, id, directory object.FileID, cookie uint64) []byte {
	key := binary.BigEndian.AppendUint64(makeFileKey(table, id), uint64(directory))
	return binary.BigEndian.AppendUint64(key, cookie)
}

// scanFileKeys visits the keys of table that start with id, and passes the rest of each key.
func scanFileKeys(leader *metastore.Leader, table byte, id object.FileID, visit func(suffix []byte) bool) error {
	return leader.Scan(makeFileKey(table, id), makeFileKey(table, id+1), func(key, _ []byte) bool {
		return visit(key[fileKeyLength:])
	})
}

// readRecord decodes the value of key into record, which it leaves unchanged if key is absent.
func readRecord(leader *metastore.Leader, key []byte, record xdr.Value) (found bool, err error) {
	value, found, err := leader.Get(key)
	if err != nil || !found {
		return false, err
	}
	return true, decodeRecord(key, value, record)
}

// scanRecords decodes each value in [lower, upper) into a new record, and visits it until visit returns false.
func scanRecords[Record any, Pointer xdr.Pointer[Record]](leader *metastore.Leader, lower, upper []byte, visit func(key []byte, record Pointer) bool) error {
	var decodeError error
	err := leader.Scan(lower, upper, func(key, value []byte) bool {
		record := Pointer(new(Record))
		decodeError = decodeRecord(key, value, record)
		return decodeError == nil && visit(key, record)
	})
	return cmp.Or(err, decodeError)
}

func decodeRecord(key, value []byte, record xdr.Value) error {
	if err := xdr.Unmarshal(value, record); err != nil {
		return fmt.Errorf("decode namespace record %x: %w", key, err)
	}
	return nil
}

// integerRecord is a record that holds one signed integer.
type integerRecord int64

func (r *integerRecord) CodeXDR(c *xdr.Codec) { xdr.Int64(c, r) }
