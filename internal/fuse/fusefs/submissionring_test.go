package fusefs

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestRingEntryIsMatchedByItsData(t *testing.T) {
	const content = "first,second"
	buffers := []byteRange{newByteRange(uint64(uintptr(unsafe.Pointer(unsafe.StringData(content)))), len(content))}
	for name, test := range map[string]struct {
		entry    transfer
		offset   uint64
		data     string
		expected bool
	}{
		"equal data":                   {transfer{offset: 100}, 100, content, true},
		"other data":                   {transfer{offset: 100}, 100, "other,record", false},
		"other offset":                 {transfer{offset: 100}, 0, content, false},
		"second part":                  {transfer{offset: 100}, 106, "second", true},
		"second part at file position": {transfer{offset: -1}, 106, "second", true},
		"other data at file position":  {transfer{offset: -1}, 100, "other,record", false},
		"reused vector":                {transfer{offset: 100, hasRingVector: true}, 100, "other", true},
		"append with equal data":       {transfer{flags: unix.RWF_APPEND}, 100, content, true},
		"append with other data":       {transfer{flags: unix.RWF_APPEND}, 0, "other,record", false},
	} {
		test.entry.buffers = buffers
		if actual := test.entry.mayHaveSentWrite(uint32(os.Getpid()), test.offset, []byte(test.data), false); actual != test.expected {
			t.Errorf("%s: mayHaveSentWrite = %t, expected %t", name, actual, test.expected)
		}
	}
}
