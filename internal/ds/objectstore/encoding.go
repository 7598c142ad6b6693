package objectstore

import (
	"encoding/binary"
	"fmt"
)

// appendIntegers appends each value as an unsigned varint.
func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// decoder reads varints and fixed-width words. After its first error it returns zeros.
type decoder struct {
	remaining []byte
	err       error
}

func (d *decoder) fail(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), ErrCorrupt)
	}
	d.remaining = nil
}

func (d *decoder) readInteger() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		d.fail("invalid varint with %d bytes remaining", len(d.remaining))
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

func (d *decoder) readBoundedInteger(limit uint64) uint64 {
	value := d.readInteger()
	if value > limit {
		d.fail("value %d exceeds limit %d", value, limit)
		return 0
	}
	return value
}

func (d *decoder) readBool() bool { return d.readBoundedInteger(1) == 1 }

// readBytes returns a slice of the input.
func (d *decoder) readBytes(count uint64) []byte {
	if count > uint64(len(d.remaining)) {
		d.fail("field of %d bytes with %d bytes remaining", count, len(d.remaining))
		return nil
	}
	field := d.remaining[:count]
	d.remaining = d.remaining[count:]
	return field
}

func (d *decoder) readWord() uint64 {
	if field := d.readBytes(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

// decodeAll applies decode to input, which it must consume completely.
func decodeAll[V any](input []byte, decode func(*decoder) V) (V, error) {
	d := decoder{remaining: input}
	value := decode(&d)
	if len(d.remaining) > 0 {
		d.fail("%d trailing bytes", len(d.remaining))
	}
	return value, d.err
}
