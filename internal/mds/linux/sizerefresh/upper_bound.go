package sizerefresh

// UpperBound limits the size in the cache behind one open. Linux fills a short read with zeros up to that size.
//
// Every reply can raise the bound. Only a reply that the host applies before it completes another
// read lowers it. That excludes a GETATTR, whose thread can run after those of any number of reads.
type UpperBound struct {
	// IsRestored means that the host may have a size from an earlier term of the server.
	IsRestored bool
	// appliedChange is the change attribute of the newest size that the host is known to have applied.
	appliedChange uint64
	// maxSize is the largest size that the host has received since, that one included.
	maxSize uint64
	// maxPendingSize is the largest of those sizes that a thread may have yet to apply.
	maxPendingSize uint64
	// reopens follow the applied size.
	reopens []Reopen
}

// RecordReply records a size that the host applies at an unknown time, or never.
func (b *UpperBound) RecordReply(version Version) {
	b.maxSize, b.maxPendingSize = max(b.maxSize, version.Size), max(b.maxPendingSize, version.Size)
}

// RecordApplied records a size that the host applies before it completes another read.
func (b *UpperBound) RecordApplied(version Version) {
	if version.Change >= b.appliedChange {
		*b = UpperBound{appliedChange: version.Change, maxSize: version.Size}
	}
}

// RecordOpen records the size in the reply to an OPEN for a system call. No read precedes the first one.
func (b *UpperBound) RecordOpen(version Version) {
	if b.appliedChange == 0 && !b.IsRestored {
		b.RecordApplied(version)
	}
}

// RecordReopen records the size in the reply to a reopen, during which the host has no read outstanding.
func (b *UpperBound) RecordReopen(barriers Barriers, reopen Reopen) {
	// A thread that applies an earlier, larger size just now sets a barrier. That one discards all other such replies.
	mayBeDiscarded := b.maxPendingSize > reopen.Version.Size
	b.maxSize = max(b.maxSize, reopen.Version.Size)
	if mayBeDiscarded && len(b.reopens) == 0 {
		b.reopens = []Reopen{reopen}
		return
	}
	// FindAcceptedVersion needs at most three reopens.
	b.reopens = append(b.reopens[max(len(b.reopens)-2, 0):], reopen)
	refresh := Refresh{Reopens: b.reopens}
	if version, isFound := refresh.FindAcceptedVersion(barriers); isFound {
		b.RecordApplied(version)
		for _, later := range refresh.Reopens {
			b.maxSize = max(b.maxSize, later.Version.Size)
		}
	}
}

// IsPending reports whether a reopen has been recorded that lowers the bound only together with a further one.
func (b *UpperBound) IsPending() bool { return len(b.reopens) > 0 }

// MayExceed reports whether the cached size may be above size because of the truncate that followed beforeTruncate.
// isWriter means that the host can have raised its size by itself.
func (b *UpperBound) MayExceed(size uint64, beforeTruncate Version, isWriter bool) bool {
	return Version{Size: b.maxSize, Change: b.appliedChange}.MayExceed(size, beforeTruncate, isWriter)
}

// MayExceed is UpperBound.MayExceed for a host that has applied v. A listing can have told it beforeTruncate.Size since.
func (v Version) MayExceed(size uint64, beforeTruncate Version, isWriter bool) bool {
	return v.Change <= beforeTruncate.Change && (isWriter || size < max(v.Size, beforeTruncate.Size))
}
