package metastore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// GetSorted calls visit with the index and the value of each of keys that exists, until
// visit fails. keys must ascend. It sees the same batches as Scan, and the value is
// read-only and valid until visit returns. Neighboring keys cost far less than a Get each.
func (l *Leader) GetSorted(keys [][]byte, visit func(index int, value []byte) error) error {
	if len(keys) == 0 {
		return nil
	}
	if string(keys[0]) < minimumKey || !slices.IsSortedFunc(keys, bytes.Compare) {
		return fmt.Errorf("the %d keys from %q do not ascend from %q", len(keys), keys[0], minimumKey)
	}
	if !l.database.acquire() {
		return ErrNotLeader
	}
	defer l.database.release()
	lower, upper := keys[0], slices.Concat(keys[len(keys)-1], []byte{0})
	iterator, view, err := l.openIterator(lower, upper)
	if err != nil {
		return fmt.Errorf("read from key %q: %w", lower, err)
	}
	if l.queue.isStopped.Load() {
		return errors.Join(ErrNotLeader, iterator.Close())
	}
	return errors.Join(visitSorted(keys, view.collectRange(lower, upper), iterator, visit), l.database.checkReadError(iterator.Close()))
}

// visitSorted looks each key up in pending, and then in iterator.
func visitSorted(keys [][]byte, pending []*overlayNode, iterator *pebble.Iterator, visit func(index int, value []byte) error) error {
	for index, key := range keys {
		var value []byte
		position, found := slices.BinarySearchFunc(pending, key, func(node *overlayNode, key []byte) int { return bytes.Compare(node.key, key) })
		if found {
			value, found = pending[position].value, !pending[position].isDelete
		} else if found = iterator.SeekGE(key) && bytes.Equal(iterator.Key(), key); found {
			value, _ = iterator.ValueAndErr() // Error returns the same error.
		}
		if err := iterator.Error(); err != nil {
			return fmt.Errorf("get key %q: %w", key, err)
		}
		if found {
			if err := visit(index, value); err != nil {
				return err
			}
		}
	}
	return nil
}
