package workload

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// content defines the bytes of every version of every block of one file.
type content struct {
	key       uint64
	blockSize int
}

func newContent(seed uint64, path string, blockSize int) content {
	return content{key: xxh3.HashStringSeed(path, seed), blockSize: blockSize}
}

// fillBlock fills block with incompressible bytes, from the wyrand generator.
func (c content) fillBlock(block []byte, index int, version uint32) {
	state := mixWord(c.key^mixWord(uint64(index)+1)) ^ mixWord(^uint64(version))
	const increment = 0xa0761d6478bd642f
	for ; len(block) >= 8; block = block[8:] {
		state += increment
		binary.LittleEndian.PutUint64(block, mixWord(state))
	}
	var tail [8]byte
	binary.LittleEndian.PutUint64(tail[:], mixWord(state+increment))
	copy(block, tail[:])
}

func mixWord(value uint64) uint64 {
	high, low := bits.Mul64(value, value^0xe7037ed1a0b428db)
	return high ^ low
}

// countWrongBytes compares data, which was read at offset, with the file whose
// blocks have the given versions. It ignores bytes after the last block.
func (c content) countWrongBytes(versions []uint32, offset uint64, data []byte) (wrongCount uint64) {
	block := make([]byte, c.blockSize)
	index, start := int(offset/uint64(c.blockSize)), int(offset%uint64(c.blockSize))
	for ; len(data) > 0 && index < len(versions); index, start = index+1, 0 {
		c.fillBlock(block, index, versions[index])
		length := min(len(data), c.blockSize-start)
		wrongCount += countDifferences(block[start:start+length], data[:length])
		data = data[length:]
	}
	return wrongCount
}

// countDifferences counts the bytes of expected that actual lacks or has with another value.
func countDifferences(expected, actual []byte) (count uint64) {
	if bytes.Equal(expected, actual) {
		return 0
	}
	for index, value := range expected {
		if index >= len(actual) || actual[index] != value {
			count++
		}
	}
	return count
}
