package objectstore

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// BenchmarkReadOfClonedObject reads an object that has had 100 rounds of overwrites, with or without a clone before each.
func BenchmarkReadOfClonedObject(b *testing.B) {
	const pageCount = 256
	for _, cloneCount := range []int{0, 100} {
		store, random := openStore(b, Config{Directory: b.TempDir()}), rand.New(rand.NewPCG(1, 1))
		stopBackgroundTasks(store)
		for number := range uint64(pageCount) {
			writeStable(b, store, objectA, number*pageBytes, generateData(number, pageBytes))
		}
		for round := range 100 {
			if round < cloneCount {
				cloneObject(b, store, objectA, object.ID{File: object.FileID(100 + round), Serial: 1}, noTruncate)
			}
			for range 10 {
				writeStable(b, store, objectA, random.Uint64N(pageCount*pageBlocks)*blockSize, generateData(random.Uint64(), blockSize))
			}
		}
		require.NoError(b, store.writeCheckpoint())
		for _, length := range []uint64{pageBytes, blockSize} {
			b.Run(fmt.Sprintf("clones=%d/length=%d", cloneCount, length), func(b *testing.B) {
				for buffer := make([]byte, length); b.Loop(); {
					_, _, err := store.Read(objectA, readAccess, random.Uint64N(pageCount*pageBytes/length)*length, buffer)
					require.NoError(b, err)
				}
			})
		}
	}
}
