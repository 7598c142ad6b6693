package kernelcache

import "slices"

// Name identifies an entry.
type Name struct {
	DirectoryID uint64
	Name        string
}

// entry is a name that the kernel may cache. A rename adds one that shares the grants of the old name.
//
// Invariant: while it is stale and usable, it is in directory.staleEntries.
type entry struct {
	*grants
	directory, target *node
	isStale           bool
	// removal is the reply to this host's change that makes the kernel drop the entry, or nil.
	removal *reply
}

// isUsable accepts a nil receiver.
func (e *entry) isUsable(now Time) bool {
	return e != nil && e.isLive(now) && (e.removal == nil || !e.removal.isConfirmed)
}

func (n *node) mayUseStaleEntry(now Time) bool {
	n.staleEntries = slices.DeleteFunc(n.staleEntries, func(e *entry) bool { return !e.isUsable(now) })
	return len(n.staleEntries) > 0
}

func (n *node) addEntry(name string, target *node, timeouts *grants) *entry {
	added := &entry{grants: timeouts, directory: n, target: target}
	if n.entryByName == nil {
		n.entryByName = make(map[string]*entry)
	}
	n.entryByName[name] = added
	target.names = append(target.names, added)
	return added
}

// findEntry returns nil unless the kernel may use the entry.
func (t *Tracker) findEntry(now Time, name Name) *entry {
	if directory := t.nodeByID[name.DirectoryID]; directory != nil && directory.entryByName[name.Name].isUsable(now) {
		return directory.entryByName[name.Name]
	}
	return nil
}

// GrantEntry reports whether the reply to request may give the Timeout to name, which refers to targetID.
func (t *Tracker) GrantEntry(moment Moment, request Request, name Name, targetID uint64) bool {
	if !t.PrepareEntryGrants(moment, request, name.DirectoryID) {
		return false
	}
	directory := t.nodeByID[name.DirectoryID]
	target := t.getOrAddNode(targetID)
	if target.mayUseStaleAttributes(moment.Now) {
		return false
	}
	granted := t.findEntry(moment.Now, name)
	if granted == nil {
		granted = directory.addEntry(name.Name, target, new(grants))
	}
	t.addGrant(moment, request, granted.grants)
	t.addGrant(moment, request, &directory.allEntries)
	return true
}

// PrepareEntryGrants is the part of GrantEntry that is the same for all entries of a directory.
func (t *Tracker) PrepareEntryGrants(moment Moment, request Request, directoryID uint64) bool {
	now := moment.Now
	directory := t.nodeByID[directoryID]
	if directory == nil || !t.canGrant(moment, request) || now < directory.entryBackoffEnd {
		return false
	}
	if !directory.isPublic || directory.mayUseStaleAttributes(now) || directory.mayUseStaleEntry(now) {
		return false
	}
	// To refuse instead would starve a directory that many threads look up.
	return !directory.attributes.isLive(moment.LeaseEnd) || t.revokeGrants(now, directory)
}

// InvalidateEntry ends the kernel's use of name.
func (t *Tracker) InvalidateEntry(now Time, name Name) { t.withdrawEntry(now, t.findEntry(now, name)) }

func (t *Tracker) withdrawEntry(now Time, e *entry) {
	if !e.isUsable(now) || e.isStale {
		return
	}
	e.isStale = true
	e.directory.staleEntries = append(e.directory.staleEntries, e)
	// In the other cases a lease has ended since the last grant, and with it one of the two timeouts.
	if now < t.leaseEnd && !e.directory.hasStaleAttributes {
		t.revokeGrants(now, e.directory)
	}
}

// CanReplyToGetAttr reports whether a GETATTR of a directory may be answered now, after which its
// caller uses the directory's cached entries. isPrivate is that of GrantAttributes.
func (t *Tracker) CanReplyToGetAttr(moment Moment, directoryID uint64, isPrivate bool) bool {
	directory := t.nodeByID[directoryID]
	if directory == nil {
		return true
	}
	if isPrivate {
		directory.isPublic = false
	}
	hasEntries := directory.allEntries.isLive(moment.Now)
	if directory.mayUseStaleEntry(moment.Now) || (isPrivate && hasEntries) {
		directory.entryBackoffEnd = moment.Now + entryBackoff
		return false
	}
	return moment.hasLease() || !hasEntries
}

// RecordRemoval precedes the reply to a request that has removed or replaced name. The kernel then
// drops the entry itself, so no path walk has to wait for its expiry.
func (t *Tracker) RecordRemoval(now Time, request Request, name Name) {
	if removed := t.findEntry(now, name); removed != nil && request.ThreadID != 0 {
		removed.removal = t.getOrAddReply(request)
	}
}

// RecordRename precedes the reply to a successful RENAME. The kernel moves the entry with its
// timeout to newName, which the server may not watch.
func (t *Tracker) RecordRename(now Time, request Request, oldName, newName Name) {
	t.RecordRemoval(now, request, newName)
	t.RecordRemoval(now, request, oldName)
	if moved := t.findEntry(now, oldName); moved != nil {
		directory := t.getOrAddNode(newName.DirectoryID)
		t.revokeGrants(now, directory)
		t.withdrawEntry(now, directory.addEntry(newName.Name, moved.target, moved.grants))
		moved.directory.entryBackoffEnd = now + entryBackoff
	}
}
