package records

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/formatversion"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Prefix is the first byte of a key whose other fields are big-endian 64-bit integers.
type Prefix byte

// The records of mirrors and data servers, with their key fields.
const (
	PrefixCluster           Prefix = 'g' // no field: the cluster's identity; 0: the cluster is new
	PrefixRestore           Prefix = 'b' // no field: the term of the latest restore from a backup; 0: the dedicated witnesses for the next
	PrefixClockHistory      Prefix = 'T' // no field: the periods of the leaders' wall clocks
	PrefixExports           Prefix = 'E' // no field: the export rules, and the epoch of their latest change
	PrefixExportRule        Prefix = 'X' // both halves of an address, prefix length: an added or removed export rule
	PrefixEnforcedRule      Prefix = 'R' // as PrefixExportRule: a rule under which the recorded clients hold their state
	PrefixPolicyVersion     Prefix = 'P' // no field: the version of the added and removed rules and of the certificates
	PrefixHostCertificate   Prefix = 'C' // serial: an issued host certificate
	PrefixTerm              Prefix = 'h' // term: the start of a leadership term
	PrefixServer            Prefix = 'v' // store: a data server
	PrefixReceipt           Prefix = 'V' // store: a metastore.Counter with its highest sequence number in a layout commit
	PrefixDeletion          Prefix = 'q' // store, file, serial: an object to delete
	PrefixFile              Prefix = 'f' // file: its mirrors, intent and evidence
	PrefixIntent            Prefix = 'w' // file, client: index of write intents
	PrefixPending           Prefix = 'r' // priority, file: index of repairs and verifications
	PrefixInterruptedCreate Prefix = 'j' // client identity hash, request hash, file: a creating OPEN that must be resumed
	PrefixStoreMirror       Prefix = 'x' // store, file: index of the mirrors on each store
	PrefixExtras            Prefix = 'a' // file: index of the files with extra mirrors
	PrefixSizeLimit         Prefix = 'Q' // file: index of the files that have a quota reservation but no intent
	PrefixInterruptedFlush  Prefix = 'F' // file, client: a Linux host must repeat a flush
	PrefixUndeliveredGrant  Prefix = 'U' // client, file: the client never received the layout of its intent
	PrefixLostFlush         Prefix = 'G' // file: a Linux host could not repeat a flush
	PrefixWriteGuard        Prefix = 'W' // file, client: what a Linux host's late write-back must not undo
	PrefixLinuxLayout       Prefix = 'Y' // client, file: a layout of a Linux host
	PrefixHiddenTail        Prefix = 'H' // file: a Linux host's flush through the metadata server has left holes
	PrefixExpiredOpens      Prefix = 'O' // client: the files that it had open when its lease expired
	PrefixReleasedReceiver  Prefix = 'Z' // client: the rest of the push lease of a mount whose opens were released
)

// The records of the audit log.
const (
	PrefixAuditEntry     Prefix = 'A' // position: an entry
	PrefixAuditCommand   Prefix = 'B' // start of the term, serial, index: an entry of an operator command in progress
	PrefixAuditRetention Prefix = 'D' // no field: the retention, and the latest expired entry
)

// The records of NFS clients, whose packages define their keys.
const (
	PrefixClient      Prefix = 'c' // a client that may reclaim
	PrefixReclaimable Prefix = 'l' // a client's locks or share denials on a file
	PrefixReplay      Prefix = 's' // the latest namespace change of a session slot
)

const fieldSize = 8

// MakeKey returns the key, or the start of the keys, with the given fields.
func MakeKey(prefix Prefix, fields ...uint64) []byte {
	key := append(make([]byte, 0, 1+fieldSize*len(fields)), byte(prefix))
	for _, field := range fields {
		key = binary.BigEndian.AppendUint64(key, field)
	}
	return key
}

// GetKeyField returns the field of key at index.
func GetKeyField(key []byte, index int) uint64 {
	return binary.BigEndian.Uint64(key[1+fieldSize*index:])
}

func withVersion(value xdr.Value) xdr.Value {
	return xdr.Func(func(c *xdr.Codec) {
		CodeVersion(c, formatversion.Keyed)
		value.CodeXDR(c)
	})
}

// SetValue adds a versioned record to batch.
func SetValue(batch *metastore.Batch, key []byte, value xdr.Value) {
	batch.Set(key, EncodeValue(value))
}

// EncodeValue returns what SetValue stores.
func EncodeValue(value xdr.Value) []byte {
	// This holds the record of a file with two mirrors.
	const initialCapacity = 320
	return xdr.Append(make([]byte, 0, initialCapacity), withVersion(value))
}

// GetValue decodes the record that SetValue stored under key.
func GetValue(leader *metastore.Leader, key []byte, value xdr.Value) (found bool, err error) {
	encoded, found, err := leader.Get(key)
	if !found || err != nil {
		return false, err
	}
	return true, DecodeValue(key, encoded, value)
}

// DecodeValue decodes encoded, which SetValue stored under key, into value.
func DecodeValue(key, encoded []byte, value xdr.Value) error {
	if err := xdr.Unmarshal(encoded, withVersion(value)); err != nil {
		return fmt.Errorf("record %x: %w", key, err)
	}
	return nil
}

// ScanKeys visits the records whose keys start with prefix and follow after,
// which may be nil, until visit returns false.
func ScanKeys(leader *metastore.Leader, prefix, after []byte, visit func(key, value []byte) bool) error {
	// No key has more than three fields, so every key with the prefix is below upper.
	upper := slices.Concat(prefix, slices.Repeat([]byte{0xff}, 3*fieldSize+1))
	if after != nil {
		prefix = slices.Concat(after, []byte{0})
	}
	return leader.Scan(prefix, upper, visit)
}

// ScanValues decodes and visits every record whose key starts with prefix.
func ScanValues[T any, P xdr.Pointer[T]](leader *metastore.Leader, prefix []byte, visit func(key []byte, value *T)) error {
	var decodeErr error
	scanErr := ScanKeys(leader, prefix, nil, func(key, encoded []byte) bool {
		var value T
		if decodeErr = DecodeValue(key, encoded, P(&value)); decodeErr == nil {
			visit(key, &value)
		}
		return decodeErr == nil
	})
	return errors.Join(scanErr, decodeErr)
}
