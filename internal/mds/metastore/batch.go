package metastore

import (
	"encoding/binary"
	"fmt"
)

// MaxBatchBytes limits the encoded size of one Batch.
const MaxBatchBytes = 32 << 20

// minimumKey is the lowest key that callers may use. Lower keys belong to this package.
const minimumKey = "\x01"

// Batch is a list of writes that take effect atomically and in order. The zero value is an
// empty batch. A Batch is not safe for concurrent use.
//
// Each write is encoded as uvarint(len(key)<<1 | isDelete), the key and, unless it is a delete,
// uvarint(len(value)) and the value. A log entry is a concatenation of encoded batches.
type Batch struct {
	data []byte
}

// Set stores value under key. It copies both. key must not be empty or start with a zero byte.
func (b *Batch) Set(key, value []byte) {
	b.appendKey(key, 0)
	b.data = binary.AppendUvarint(b.data, uint64(len(value)))
	b.data = append(b.data, value...)
}

// Delete removes key, which may be absent. It copies key.
func (b *Batch) Delete(key []byte) {
	b.appendKey(key, 1)
}

// IsEmpty reports whether the batch has no writes. A nil batch is empty.
func (b *Batch) IsEmpty() bool {
	return b == nil || len(b.data) == 0
}

// Reset removes all writes and keeps the buffer.
func (b *Batch) Reset() {
	b.data = b.data[:0]
}

func (b *Batch) appendKey(key []byte, deleteFlag uint64) {
	if string(key) < minimumKey {
		panic(fmt.Sprintf("metastore: key %q is empty or starts with a zero byte", string(key)))
	}
	if b.data == nil {
		const initialCapacity = 256
		b.data = make([]byte, 0, initialCapacity)
	}
	b.data = binary.AppendUvarint(b.data, uint64(len(key))<<1|deleteFlag)
	b.data = append(b.data, key...)
}

// write is one decoded operation of a Batch. Its slices alias the encoded bytes.
type write struct {
	key, value []byte
	isDelete   bool
}

// decodeWrite decodes the first write of data and returns the bytes after it.
func decodeWrite(data []byte) (decoded write, rest []byte, err error) {
	header, headerSize := binary.Uvarint(data)
	if headerSize <= 0 || header>>1 > uint64(len(data)-headerSize) {
		return write{}, nil, fmt.Errorf("%w: key length %d with %d batch bytes left", ErrCorrupt, header>>1, len(data))
	}
	keyEnd := headerSize + int(header>>1)
	key, data := data[headerSize:keyEnd:keyEnd], data[keyEnd:]
	if string(key) < minimumKey {
		return write{}, nil, fmt.Errorf("%w: batch writes reserved key %q", ErrCorrupt, key)
	}
	if header&1 == 1 {
		return write{key: key, isDelete: true}, data, nil
	}
	length, lengthSize := binary.Uvarint(data)
	if lengthSize <= 0 || length > uint64(len(data)-lengthSize) {
		return write{}, nil, fmt.Errorf("%w: value length %d with %d batch bytes left", ErrCorrupt, length, len(data))
	}
	valueEnd := lengthSize + int(length)
	return write{key: key, value: data[lengthSize:valueEnd:valueEnd]}, data[valueEnd:], nil
}

// decodeWrites appends the writes that data encodes to writes.
func decodeWrites(writes []write, data []byte) ([]write, error) {
	for len(data) > 0 {
		decoded, rest, err := decodeWrite(data)
		if err != nil {
			return nil, err
		}
		writes, data = append(writes, decoded), rest
	}
	return writes, nil
}
