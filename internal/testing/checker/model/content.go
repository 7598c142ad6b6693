package model

import "encoding/binary"

// FillContent sets buffer to the bytes of the write with the given seed, starting
// at index start of that write. No byte is zero, so a false zero never matches.
func FillContent(buffer []byte, seed uint64, start int64) {
	var word [8]byte
	for len(buffer) > 0 {
		binary.LittleEndian.PutUint64(word[:], computeWord(seed, uint64(start/8)))
		count := copy(buffer, word[start%8:])
		buffer, start = buffer[count:], start+int64(count)
	}
}

// computeWord is SplitMix64 with the lowest bit of every byte set.
func computeWord(seed, index uint64) uint64 {
	value := seed + (index+1)*0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31 | 0x0101010101010101
}
