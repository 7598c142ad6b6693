package namespace

import (
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// bucketCache is a direct-mapped cache of the buckets that were last read or written. Its versions
// also let a transaction validate a bucket that was read without a lock, without reading it again.
// Buckets share slots, which can cause a needless read or retry but never a wrong result.
type bucketCache [1 << 19]bucketSlot

// bucketSlot is the state that the buckets with one index share.
//
// Invariant: a writer increments version after its submission and before it unlocks the directory.
// So a bucket is current if, under that lock, its version equals that of the slot.
type bucketSlot struct {
	version atomic.Uint64
	// cached is never modified, and is obsolete unless it has the slot's version.
	cached atomic.Pointer[bucket]
}

func (c *bucketCache) getSlot(directory object.FileID, nameHash uint64) *bucketSlot {
	return &c[(uint64(directory)+nameHash)%uint64(len(c))]
}

func (c *bucketCache) isCurrent(b *bucket) bool {
	return c.getSlot(b.directory, b.nameHash).version.Load() == b.version
}

// publishWrite follows the submission of b, under the lock of its directory.
func (c *bucketCache) publishWrite(b *bucket) {
	slot := c.getSlot(b.directory, b.nameHash)
	cached := b.clone()
	cached.version = slot.version.Add(1)
	slot.cached.Store(cached)
}
