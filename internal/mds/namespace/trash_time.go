package namespace

import (
	"encoding/binary"
	"math"
	"sync"
	"time"
)

// maxDeletionLead is the largest backward step of the wall clock across which all deletions stay in order. After a
// larger one only those of each path do, because a clock that was a year ahead must not postdate every later deletion.
const maxDeletionLead = time.Hour

// deletionClock issues the DeletionTime of trash entries.
type deletionClock struct {
	mutex sync.Mutex
	// last is the latest result of getNext, which was called at lastCallTime.
	last         int64
	lastCallTime time.Time
	// highest is at least the DeletionTime of every entry.
	highest int64
}

// loadDeletionClock finds the entries that are ahead of this leader's clock.
func (n *Namespace) loadDeletionClock(now int64) error {
	c := &n.trash.clock
	c.lastCallTime = time.Now()
	return n.leader.Scan(makeTrashIndexKey(trashAgeKeyPrefix, now), makeTrashIndexKey(trashAgeKeyPrefix, math.MaxInt64), func(key, _ []byte) bool {
		if c.highest = getIndexedDeletionTime(key); c.highest-now > maxDeletionLead.Nanoseconds() {
			c.highest = math.MaxInt64
			return false
		}
		c.last = c.highest
		return true
	})
}

func getIndexedDeletionTime(indexKey []byte) int64 {
	return int64(binary.BigEndian.Uint64(indexKey[len(indexKey)-timeLength:]))
}

// getNext returns now, unless that would precede the previous result. It then advances at half speed until the wall clock has caught up.
func (c *deletionClock) getNext(now int64) (next int64, isHighest bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	callTime := time.Now()
	if next = now; now <= c.last && c.last-now <= maxDeletionLead.Nanoseconds() {
		next = c.last + 1 + callTime.Sub(c.lastCallTime).Nanoseconds()/2
	}
	isHighest = next > c.highest
	c.last, c.lastCallTime, c.highest = next, callTime, max(c.highest, next)
	return next, isHighest
}

func (c *deletionClock) raiseHighest(deletionTime int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.highest = max(c.highest, deletionTime)
}

// allocateDeletionTime returns a time that no entry has, above those of the entries of path.
func (n *Namespace) allocateDeletionTime(path string, now int64) (int64, error) {
	deletionTime, isHighest := n.trash.clock.getNext(now)
	if isHighest {
		return deletionTime, nil
	}
	newest, err := n.ListTrash(path, TrashKey{}, 1)
	if len(newest) > 0 && newest[0].Path == path {
		deletionTime = max(deletionTime, newest[0].DeletionTime+1)
	}
	for err == nil {
		var isUsed bool
		if _, isUsed, err = n.leader.Get(makeTrashIndexKey(trashAgeKeyPrefix, deletionTime)); !isUsed {
			break
		}
		deletionTime++
	}
	n.trash.clock.raiseHighest(deletionTime)
	return deletionTime, err
}
