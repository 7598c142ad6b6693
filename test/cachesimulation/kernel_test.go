package cachesimulation

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/kernelcache"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

const (
	tick        = 4 * time.Millisecond
	threadCount = 8
	// nodeCount is the number of directories. Each has one entry, which refers to the next one.
	nodeCount = subjectCount / 2
)

func getAttributesIndex(nodeID uint64) int { return int(nodeID-1) * 2 }
func getEntryIndex(nodeID uint64) int      { return getAttributesIndex(nodeID) + 1 }
func getTargetID(nodeID uint64) uint64     { return nodeID%nodeCount + 1 }

// kernelValue is a cached entry or set of attributes. Its value is nil if it has no timeout.
type kernelValue struct {
	value    *versions
	lastTick kernelcache.Time
	// lateSince is the time of the reply, if its thread was not scheduled within a tick. Otherwise it is 0.
	lateSince time.Duration
}

type inode struct {
	exists bool
	// hasFirstAttributes means that they created the inode. Only READDIRPLUS grants those, and it opens nothing.
	hasFirstAttributes bool
	useCount           int
	attributeVersion   int
	attributes, entry  kernelValue
}

// kernel follows fs/fuse/dir.c and inode.c of Linux. Its threads run even while the mount is paused.
type kernel struct {
	*host
	inodes           [nodeCount + 1]inode
	attributeVersion int
	// hasSweeps is false in some runs, because a call with a name must be exact without them.
	hasSweeps bool
	// Threads that are late run at starvationEnd.
	starvationEnd time.Duration
	// lateThreadInterval is the mean number of replies for each late thread.
	lateThreadInterval int
	lastRequestID      uint64
}

// fuseRequest is a GETATTR of nodeID, or a LOOKUP in it.
type fuseRequest struct {
	kernelcache.Request
	nodeID   uint64
	isLookup bool
	// attributes and entry are the granted values of the reply.
	attributes, entry *versions
	wakeThread        func()
	isConsumed        bool
}

func (h *host) readTickClock() kernelcache.Time { return h.readClock().Sub(toTime(0)).Truncate(tick) }

func (k *kernel) invalidateAttributes(nodeID uint64) bool {
	n := &k.inodes[nodeID]
	if n.exists {
		k.setAttributes(n, kernelValue{})
	}
	return n.exists
}

func (k *kernel) setAttributes(n *inode, attributes kernelValue) {
	k.attributeVersion++
	n.attributeVersion = k.attributeVersion
	n.attributes = attributes
	n.hasFirstAttributes = !n.exists
	n.exists = true
}

func (k *kernel) evictInode() {
	directoryID := 1 + k.random.Uint64N(nodeCount)
	if evicted := &k.inodes[getTargetID(directoryID)]; evicted.useCount == 0 {
		// The kernel counts evictions, so it still ignores the replies to earlier requests.
		*evicted = inode{attributeVersion: evicted.attributeVersion}
		k.inodes[directoryID].entry = kernelValue{}
	}
}

func (k *kernel) isValid(cached kernelValue) bool {
	return cached.value != nil && k.readTickClock() <= cached.lastTick
}

func (k *kernel) drawSchedulingDelay() time.Duration {
	if k.drawChance(k.lateThreadInterval) {
		if k.starvationEnd < k.elapsed {
			k.starvationEnd = k.elapsed + k.drawDuration(3*coherence.LeaseDuration)
		}
		return k.starvationEnd - k.elapsed + k.drawDuration(tick)
	}
	return k.drawDuration(tick / 4)
}

// runThread repeats a stat of the entry of a directory that the thread has open.
func (k *kernel) runThread(threadID uint32) {
	k.scheduleEvent(k.drawDuration(10*tick), func() {
		directoryID := 1 + k.random.Uint64N(nodeCount)
		directory := &k.inodes[directoryID]
		directory.exists = true
		directory.useCount++
		k.statEntry(threadID, directoryID, k.revealed, func() {
			directory.useCount--
			k.runThread(threadID)
		})
	})
}

func (k *kernel) statEntry(threadID uint32, directoryID uint64, expected versions, finish func()) {
	directory := &k.inodes[directoryID]
	targetID := getTargetID(directoryID)
	readAttributes := func() {
		k.checkValue(k.inodes[targetID].attributes, getAttributesIndex(targetID), expected)
		finish()
	}
	lookUpEntry := func() {
		if k.checkValue(directory.entry, getEntryIndex(directoryID), expected) {
			k.kernelEntryHitCount++
			readAttributes()
		} else {
			k.sendRequest(threadID, &fuseRequest{nodeID: directoryID, isLookup: true}, readAttributes)
		}
	}
	if k.isValid(directory.attributes) {
		k.scheduleEvent(k.drawDuration(tick/4), lookUpEntry)
	} else {
		k.sendRequest(threadID, &fuseRequest{nodeID: directoryID}, lookUpEntry)
	}
}

// checkCache checks every stat that the kernel could answer now without a request.
func (k *kernel) checkCache() {
	for nodeID := uint64(1); nodeID <= nodeCount; nodeID++ {
		n := &k.inodes[nodeID]
		// A stat of a descriptor has one timeout only. It may be stale if a late thread has coincided with a pause of the mount.
		if lateSince := n.attributes.lateSince; lateSince == 0 || (k.hasSweeps && k.pauseEnd < lateSince && !n.hasFirstAttributes) {
			k.checkValue(n.attributes, getAttributesIndex(nodeID), k.revealed)
		}
		if targetID := getTargetID(nodeID); k.isValid(n.attributes) && k.checkValue(n.entry, getEntryIndex(nodeID), k.revealed) {
			k.checkValue(k.inodes[targetID].attributes, getAttributesIndex(targetID), k.revealed)
		}
	}
}

func (k *kernel) checkValue(cached kernelValue, index int, expected versions) (isValid bool) {
	if k.isValid(cached) && cached.value[index] < expected[index] {
		k.t.Fatalf("seed %d at %v: stale value in the kernel: client %d has version %d of subject %d, expected at least %d",
			k.seed, k.elapsed, k.key, cached.value[index], index, expected[index])
	}
	return k.isValid(cached)
}

func (k *kernel) sendRequest(threadID uint32, r *fuseRequest, proceed func()) {
	k.lastRequestID++
	r.Request = kernelcache.Request{ID: k.lastRequestID, ThreadID: threadID}
	attributeVersion := k.attributeVersion
	r.wakeThread = func() {
		var lateSince time.Duration
		delay := k.drawSchedulingDelay()
		if delay > tick {
			lateSince = k.elapsed
		}
		k.scheduleEvent(delay, func() {
			k.consumeReply(r, attributeVersion, lateSince)
			proceed()
		})
	}
	k.mount.receiveRequest(r)
}

// consumeReply starts the timeouts. attributeVersion is from the time of the request.
func (k *kernel) consumeReply(r *fuseRequest, attributeVersion int, lateSince time.Duration) {
	lastTick := k.readTickClock() + kernelcache.Timeout
	n := &k.inodes[r.nodeID]
	if r.isLookup {
		n.entry = kernelValue{r.entry, lastTick, lateSince}
		n = &k.inodes[getTargetID(r.nodeID)]
	}
	if n.attributeVersion <= attributeVersion {
		k.setAttributes(n, kernelValue{r.attributes, lastTick, lateSince})
	}
	r.isConsumed = true
}
