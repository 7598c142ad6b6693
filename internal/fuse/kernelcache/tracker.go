// Package kernelcache decides which entries and attributes the kernel may cache, without I/O.
//
// A grant is a positive timeout in a FUSE reply. The kernel starts it only when the caller runs
// again, which can be at any later time. A grant is therefore pending, with an unknown expiry, until
// its caller is confirmed to have consumed the reply. One timeout alone could outlast the lease.
//
// But the kernel uses a cached entry only after a permission check, which needs the cached attributes
// of the entry's directory. So two timeouts must run, and the Tracker keeps this invariant:
//
//	In each directory, either the grants of its attributes or those of all its entries are known
//	to expire within the lease.
//
// The same check withdraws an entry: the Tracker revokes the directory's attributes, and their next
// GETATTR waits until the entry has expired. FUSE_NOTIFY_INVAL_ENTRY would need a lock that the
// host's own changes hold while they wait for the server. See journal/kernel-cache.md.
package kernelcache

import (
	"maps"
	"slices"
	"time"
)

const (
	// Timeout is the value of every grant, and a multiple of each tick that Linux offers. It also
	// bounds the wait of a path walk for a withdrawn entry.
	Timeout = 20 * time.Millisecond
	// entryBackoff is the time without entry grants in a directory in which a path walk had to wait.
	entryBackoff = time.Second
)

// Time is a reading of the clock with which the kernel ends a timeout. It advances once in a tick.
type Time = time.Duration

// Moment is the time of a decision, and the end of the lease of the client's cache at that time.
type Moment struct{ Now, LeaseEnd Time }

func (m Moment) hasLease() bool { return m.Now < m.LeaseEnd }

// Tracker records the grants that the kernel may still hold. It is not safe for concurrent use.
//
// Its user grants only values that the client's cache holds at that moment, and passes each
// invalidation of that cache on before the server gets the acknowledgment.
type Tracker struct {
	// notifyKernel makes the kernel drop the attributes of a node, and ignore those in the replies to
	// earlier requests. It returns false if the kernel has no such inode.
	notifyKernel  func(nodeID uint64) bool
	tick          time.Duration
	nodeByID      map[uint64]*node
	replyByThread map[uint32]*reply
	// leaseEnd belongs to the latest grant.
	leaseEnd Time
}

// node holds the grants of one inode. The package's invariant relates attributes to allEntries.
type node struct {
	id uint64
	// attributes is nil after a revocation.
	attributes *grants
	// hasStaleAttributes means that attributes were invalidated but not revoked.
	hasStaleAttributes bool
	// isPublic is false as long as the kernel may hold attributes of this directory that are private.
	isPublic bool
	// names holds the entries that refer to this node.
	names []*entry

	// allEntries covers the grants of entryByName.
	allEntries   grants
	entryByName  map[string]*entry
	staleEntries []*entry

	attributesBackoffEnd, entryBackoffEnd Time
}

// NewTracker returns a Tracker for a kernel with this tick.
func NewTracker(tick time.Duration, notifyKernel func(nodeID uint64) bool) *Tracker {
	return &Tracker{
		notifyKernel:  notifyKernel,
		tick:          tick,
		nodeByID:      make(map[uint64]*node),
		replyByThread: make(map[uint32]*reply),
	}
}

// getLifetime bounds the use of a grant after its confirmation. The kernel includes the last tick of
// a timeout, and counts a tick shortly before the clock shows it.
func (t *Tracker) getLifetime() time.Duration { return Timeout + 2*t.tick }

// GetRequiredLease returns the lease that must remain when a reply with a grant is sent.
func (t *Tracker) GetRequiredLease() time.Duration { return t.getLifetime() + t.tick }

func (t *Tracker) getOrAddNode(id uint64) *node {
	n := t.nodeByID[id]
	if n == nil {
		n = &node{id: id}
		t.nodeByID[id] = n
	}
	return n
}

// GrantAttributes reports whether the reply to request may give the attributes of a node the Timeout.
// isPrivate means that the server must check each lookup in this directory.
func (t *Tracker) GrantAttributes(moment Moment, request Request, nodeID uint64, isPrivate bool) bool {
	if !t.canGrant(moment, request) {
		return false
	}
	now := moment.Now
	n := t.getOrAddNode(nodeID)
	if now < n.attributesBackoffEnd || n.mayUseStaleAttributes(now) || n.mayUseStaleEntry(now) {
		return false
	}
	if n.allEntries.isLive(moment.LeaseEnd) || (isPrivate && n.allEntries.isLive(now)) {
		return false
	}
	if n.attributes == nil {
		n.attributes = new(grants)
	}
	n.hasStaleAttributes = false
	n.isPublic = !isPrivate
	granting := t.addGrant(moment, request, n.attributes)
	granting.nodes = append(granting.nodes, n)
	return true
}

// canGrant excludes the threads outside this PID namespace, which share the ID 0.
func (t *Tracker) canGrant(moment Moment, request Request) bool {
	return request.ThreadID != 0 && moment.LeaseEnd-moment.Now > t.GetRequiredLease()
}

func (n *node) mayUseStaleAttributes(now Time) bool {
	return n.hasStaleAttributes && n.attributes.isLive(now)
}

// InvalidateAttributes returns false if it must be repeated, because a pending reply may yet create the inode.
func (t *Tracker) InvalidateAttributes(now Time, nodeID uint64) (isDone bool) {
	n := t.nodeByID[nodeID]
	if n == nil || !n.attributes.isLive(now) || n.hasStaleAttributes {
		return true
	}
	if now < t.leaseEnd {
		return t.revokeGrants(now, n)
	}
	// The change may have returned already. A revocation would also discard the reply to a GETATTR
	// that began after it, and that permission check would then use the old mode.
	n.hasStaleAttributes = true
	for _, name := range n.names {
		t.withdrawEntry(now, name)
	}
	return true
}

// RevokeAttributes ends the grants of the attributes of a node whose inode exists.
func (t *Tracker) RevokeAttributes(now Time, nodeID uint64) {
	if n := t.nodeByID[nodeID]; n != nil {
		t.revokeGrants(now, n)
	}
}

// revokeGrants reports whether the grants of the attributes of n have ended.
func (t *Tracker) revokeGrants(now Time, n *node) bool {
	if !n.attributes.isLive(now) {
		return true
	}
	hasInode := t.notifyKernel(n.id)
	if n.attributes.isPending() && !hasInode {
		// A new inode whose first attributes are discarded has no permission bits. Without a grant,
		// no revocation can discard the GETATTR that sets them.
		n.attributesBackoffEnd = now + Timeout
		return false
	}
	n.attributes = nil
	return true
}

// CanReplyToLookup reports whether a LOOKUP that found this node may be answered now. The kernel
// ignores the attributes in that reply if it consumes an earlier reply about the node meanwhile.
func (t *Tracker) CanReplyToLookup(moment Moment, nodeID uint64) bool {
	n := t.nodeByID[nodeID]
	if n == nil {
		return true
	}
	// The kernel moves a directory's entry to its new name, so a pending grant of the old one would apply to that.
	if slices.ContainsFunc(n.names, func(name *entry) bool { return name.isStale && name.isPending() }) {
		return false
	}
	return !n.attributes.isLive(moment.Now) || (moment.hasLease() && !n.hasStaleAttributes)
}

// RemoveExpired frees the memory of the grants that have ended, and reports whether any state remains.
func (t *Tracker) RemoveExpired(now Time) (hasState bool) {
	isExpired := func(e *entry) bool { return !e.isUsable(now) }
	for id, n := range t.nodeByID {
		n.names = slices.DeleteFunc(n.names, isExpired)
		maps.DeleteFunc(n.entryByName, func(_ string, e *entry) bool { return isExpired(e) })
		isInBackoff := now < max(n.attributesBackoffEnd, n.entryBackoffEnd)
		if len(n.names) == 0 && len(n.entryByName) == 0 && !n.attributes.isLive(now) && !n.mayUseStaleEntry(now) && !isInBackoff {
			delete(t.nodeByID, id)
		}
	}
	return len(t.nodeByID) > 0 || len(t.replyByThread) > 0
}
