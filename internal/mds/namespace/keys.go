package namespace

import (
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
	orphanTable   = 'o' // file ID -> the directory of its last name, or nothing
	symlinkTable  = 't' // file ID -> target
	hardLinkTable = 'u' // file ID, directory ID, cookie -> nothing; omits the link in Inode.Parent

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
	key := binary.BigEndian.AppendUint64(makeFileKey(hardLinkTable, id), uint64(directory))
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

func decodeRecord(key, value []byte, record xdr.Value) error {
	if err := xdr.Unmarshal(value, record); err != nil {
		return fmt.Errorf("decode namespace record %x: %w", key, err)
	}
	return nil
}

// integerRecord is a record that holds one signed integer.
type integerRecord int64

func (r *integerRecord) CodeXDR(c *xdr.Codec) { xdr.Int64(c, r) }
