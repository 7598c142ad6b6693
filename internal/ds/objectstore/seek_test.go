package objectstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestSeekFindsEveryBoundaryAndCountsDamageAsData(t *testing.T) {
	const blockCount = 9 * pageBlocks
	fileSystem := vfs.NewMem()
	store := openStore(t, makeConfig(fileSystem))
	id := object.ID{File: 1, Serial: 1}
	var isData [blockCount]bool
	writeStable(t, store, id, 6*pageBytes, make([]byte, pageBytes))
	for _, blocks := range []span{{3, 4}, {200, 3 * pageBlocks}, {4 * pageBlocks, 5*pageBlocks + 9}, {8*pageBlocks - 1, 8 * pageBlocks}} {
		for block := blocks.start; block < blocks.end; block++ {
			writeStable(t, store, id, block*blockSize, generateData(block, blockSize))
			isData[block] = true
		}
	}
	access := fencing.Access{Mode: fencing.Read, Epoch: 1}
	corruptBlock(t, fileSystem, store, getBlockLocation(t, store, id, 3))
	_, _, err := store.Read(id, access, 3*blockSize, make([]byte, blockSize))
	require.ErrorIs(t, err, ErrDamaged)

	for _, seeksHole := range []bool{false, true} {
		nextMatch := object.MaxLength
		for block := blockCount - 1; block >= 0; block-- {
			offset := uint64(block)*blockSize + 7
			expected := nextMatch
			if isData[block] != seeksHole {
				expected = offset
				nextMatch = uint64(block) * blockSize
			}
			actual, err := store.SeekContent(id, access, offset, seeksHole)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "offset %d, seeksHole %t", offset, seeksHole)
		}
	}

	access.MinimumLength = blockCount * blockSize
	_, err = store.SeekContent(id, access, 0, false)
	require.ErrorIs(t, err, fencing.ErrShort)
}
