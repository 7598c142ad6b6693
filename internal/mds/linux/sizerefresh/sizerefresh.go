// Package sizerefresh decides, without I/O, when a Linux host must fetch the size of a file before it gets a lock.
//
// A lock invalidates the host's cached size, but does not fetch it. A truncate or a write then uses the old
// size, and so does an append whose GETATTR the host discards. No reply to a LOCK has attributes. But after
// NFS4ERR_BAD_STATEID the host opens the file again with a GETATTR, and repeats the LOCK. That is a reopen.
//
// Invariant: a lock is granted only after the host has accepted a size that is no older than
// the end of the last conflicting lock. See journal/linux-size-refresh.md.
package sizerefresh

import "time"

// ReplyTimeout exceeds the time from a reply until the host's calling thread has processed it.
const ReplyTimeout = 2 * time.Second

// Version is the size that a file has at the change attribute Change.
type Version struct{ Size, Change uint64 }

// Barriers describes the attribute barriers that one host may set on one file.
//
// Linux sets one after its RENAME, REMOVE, SETXATTR or REMOVEXATTR, and discards the attributes
// in the reply to every request that it began earlier. It holds the inode's lock from the request
// until then, so at most one such barrier is outstanding. It discards at most one of two reopens.
type Barriers struct {
	// OperationTime is the latest time at which such an operation was running.
	OperationTime time.Time
	// MayHaveTemporaryLink means that the host may also close a silly-renamed link, which sets a barrier without a request.
	MayHaveTemporaryLink bool
}

// MayDiscard reports whether the host may discard the size in the reply to a request that arrived at arrivalTime.
func (b Barriers) MayDiscard(arrivalTime time.Time) bool {
	return b.OperationTime.After(arrivalTime.Add(-ReplyTimeout))
}

// CachedSize is what the server knows about the size in the cache behind one open. Its zero value knows nothing.
//
// Invariant: once the host has accepted version, its size is that of version, or a later one of the file.
type CachedSize struct {
	version Version
	// openTime is the arrival of the OPEN that revealed version, or zero if the host cannot have discarded that reply.
	openTime time.Time
}

// NewAcceptedSize returns the CachedSize of a host that has version.
func NewAcceptedSize(version Version) CachedSize { return CachedSize{version: version} }

// RecordOpen records the size in the reply to an OPEN for a system call. It keeps the oldest
// one, because a process can get a lock before another has processed the reply to its later OPEN.
func (s *CachedSize) RecordOpen(arrivalTime time.Time, version Version) {
	if s.version.Change == 0 || version.Change < s.version.Change {
		*s = CachedSize{version, arrivalTime}
	}
}

// MayBeDiscarded reports whether the host may have kept a size from before its OPEN.
func (s CachedSize) MayBeDiscarded(barriers Barriers) bool {
	return !s.openTime.IsZero() && barriers.MayDiscard(s.openTime)
}

// Refresh describes a lock that is reserved for a host whose size may be outdated.
type Refresh struct {
	Cached CachedSize
	// TruncateChange is the change attribute before the latest truncate that shortened the file, or zero.
	TruncateChange uint64
	// Reopens lists the reopens with a size since the lock was reserved, oldest first.
	Reopens []Reopen
	// HasPendingBound is UpperBound.IsPending. The first read under the lock would then cause a recovery of its own, which delays other hosts for longer.
	HasPendingBound bool
}

// Reopen is an OPEN of a state recovery, whose reply has Version.
type Reopen struct {
	ArrivalTime time.Time
	Version     Version
}

// IsUnnecessary reports whether the host already has the size of current.
// isOwnSize reports whether the host's own write has given the file that size.
func (r *Refresh) IsUnnecessary(barriers Barriers, current Version, isOwnSize func() bool) bool {
	hasOnlyGrown := r.Cached.version.Change > r.TruncateChange
	return hasOnlyGrown && !r.Cached.MayBeDiscarded(barriers) && (r.Cached.version.Size == current.Size || isOwnSize())
}

// FindAcceptedVersion returns a size that the host has accepted or replaced by a later one. isFound is false if it needs another reopen.
func (r *Refresh) FindAcceptedVersion(barriers Barriers) (version Version, isFound bool) {
	reopens := r.Reopens
	for len(reopens) > 0 && !reopens[0].ArrivalTime.After(barriers.OperationTime) {
		reopens = reopens[1:]
	}
	discardedCount := 0
	if len(reopens) > 0 && barriers.MayDiscard(reopens[0].ArrivalTime) {
		discardedCount++
	}
	if barriers.MayHaveTemporaryLink {
		discardedCount++
	}
	if len(reopens) <= discardedCount || r.HasPendingBound {
		return Version{}, false
	}
	return reopens[0].Version, true
}
