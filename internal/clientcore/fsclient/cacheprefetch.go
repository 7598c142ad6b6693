package fsclient

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// A page of a listing costs about as much as the lookups of 32 of its entries, so a prefetch that turns
// out to be useless at most doubles the cost. The first page comes earlier, because most directories are small.
const (
	firstPageMissCount = 8
	nextPageMissCount  = 32
)

// listingPrefetch is part of a directory's attributes, so each change of the directory resets it.
type listingPrefetch struct {
	missCount  int
	nextCookie uint64
	// isBlocked is true during a fetch, after the last page, and after an error.
	isBlocked bool
}

// prefetchListing follows a lookup of name that the cache could not answer. After several in one
// directory, it lists the next page and returns true. rsync and git look up every file without a listing.
func (m *metadataCache) prefetchListing(ctx context.Context, directory Handle, name string) bool {
	prefetch := m.countMiss(directory, name)
	if prefetch == nil {
		return false
	}
	// The lookup itself reports a persistent error, and needs no permission to list.
	entries, isEnd, err := m.client.ReadDirPage(ctx, directory, prefetch.nextCookie)
	if err == nil && !isEnd {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		*prefetch = listingPrefetch{nextCookie: entries[len(entries)-1].Cookie}
	}
	return err == nil
}

// countMiss returns nil unless the caller must fetch a page.
func (m *metadataCache) countMiss(directory Handle, name string) *listingPrefetch {
	if !isCacheableName(name) || !m.lockIfUsable() {
		return nil
	}
	defer m.mutex.Unlock()
	record := m.getAttributesByHandle(directory)
	// A known entry means that only its file has changed, and that says nothing about the other entries.
	if record == nil || record.prefetch.isBlocked || m.getEntry(coherence.NewEntrySubject(directory.getFileID(), name)) != nil {
		return nil
	}
	prefetch := &record.prefetch
	prefetch.missCount++
	if prefetch.missCount < firstPageMissCount || (prefetch.nextCookie != 0 && prefetch.missCount < nextPageMissCount) {
		return nil
	}
	prefetch.isBlocked = true
	return prefetch
}
