package flushrecords

import (
	"errors"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func makeGuardKey(file object.FileID, host clientstate.Key) []byte {
	return records.MakeKey(records.PrefixWriteGuard, uint64(file), uint64(host))
}

// StoreGuard adds or replaces the record of the guard against host on file.
func (t *Table) StoreGuard(file object.FileID, host clientstate.Key, guard *flushbarrier.Guard) {
	t.storeValue(makeGuardKey(file, host), guard)
}

// DeleteGuard undoes StoreGuard.
func (t *Table) DeleteGuard(file object.FileID, host clientstate.Key) {
	records.Delete(t.leader, makeGuardKey(file, host))
}

// LoadGuards is Load for the guards.
func (t *Table) LoadGuards(restoreGuard func(object.FileID, clientstate.Key, *flushbarrier.Guard) error) error {
	guardByKey := map[markKey]*flushbarrier.Guard{}
	if err := records.ScanValues(t.leader, records.MakeKey(records.PrefixWriteGuard), func(key []byte, guard *flushbarrier.Guard) {
		guardByKey[decodeMarkKey(key)] = guard
	}); err != nil {
		return err
	}
	for key, guard := range guardByKey {
		if err := restoreGuard(key.file, key.client, guard); errors.Is(err, syscall.ESTALE) {
			t.DeleteGuard(key.file, key.client)
		} else if err != nil {
			return err
		}
	}
	return nil
}
