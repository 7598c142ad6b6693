package cachelease

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var filterSeed = maphash.MakeSeed()

// fileFilter counts the watched subjects and the barriers, by a hash of their file. It is
// readable without the lock of its table, which a layout commit therefore rarely needs.
type fileFilter [1 << 20]atomic.Int32

func (f *fileFilter) getCounter(file object.FileID) *atomic.Int32 {
	return &f[maphash.Comparable(filterSeed, file)%uint64(len(f))]
}

func (f *fileFilter) adjustCounts(files []object.FileID, delta int32) {
	for _, file := range files {
		f.getCounter(file).Add(delta)
	}
}
