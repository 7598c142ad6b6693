// Package records holds what the formats of durable metadata records share.
package records

import (
	"errors"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// CodeVersion codes a record's format version and stores it in c.FormatVersion. Decoding a
// version above supported fails with metastore.ErrUnsupportedVersion. An earlier record keeps
// its version until it is written again, so an upgrade does not scan the store.
func CodeVersion(c *xdr.Codec, supported uint32) {
	c.FormatVersion = supported
	if xdr.Uint32(c, &c.FormatVersion); c.FormatVersion > supported {
		c.Fail(fmt.Errorf("record version %d, supported version %d: %w", c.FormatVersion, supported, metastore.ErrUnsupportedVersion))
	}
}

// Scan calls visit for each record whose key starts with prefix, until visit
// fails. Every such key must be keyLength bytes long.
func Scan(leader *metastore.Leader, prefix byte, keyLength int, visit func(key, value []byte) error) error {
	var visitErr error
	scanErr := leader.Scan([]byte{prefix}, []byte{prefix + 1}, func(key, value []byte) bool {
		if len(key) != keyLength {
			visitErr = fmt.Errorf("key %x has length %d, expected %d: %w", key, len(key), keyLength, metastore.ErrCorrupt)
		} else if err := visit(key, value); err != nil {
			visitErr = fmt.Errorf("record %x: %w", key, err)
		}
		return visitErr == nil
	})
	return errors.Join(scanErr, visitErr)
}

// Set submits a batch that stores one record.
func Set(leader *metastore.Leader, key []byte, value xdr.Value) {
	var batch metastore.Batch
	batch.Set(key, xdr.Marshal(value))
	leader.Submit(&batch)
}

// Delete submits a batch that deletes one record.
func Delete(leader *metastore.Leader, key []byte) {
	var batch metastore.Batch
	batch.Delete(key)
	leader.Submit(&batch)
}
