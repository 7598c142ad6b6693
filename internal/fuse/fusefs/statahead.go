package fusefs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/client"
)

const (
	// statAheadLifetime bounds the age of prefetched attributes, and the time for
	// which the kernel keeps them.
	statAheadLifetime = 50 * time.Millisecond
	// statAheadThreshold is the number of consecutive lookups in listing order that start a prefetch.
	statAheadThreshold = 8
	// maxStatAheadDepth bounds the directories between the root and the listed one.
	maxStatAheadDepth = 64
)

// statAhead prefetches attributes for a thread that lists a directory and then
// looks its entries up in order, as "ls -l" does; see journal/fuse-speed.md.
//
// Invariant: a prefetched entry is served once, in the order in which the server
// read the entries, and only if the mount has answered no other request since the
// fetch began. The host therefore never sees an older state after a newer one.
type statAhead struct {
	threadID  uint32
	directory *node

	mutex sync.Mutex
	// page holds the entries that follow cookie. After expiresAt only their names are used.
	page      []client.DirectoryEntry
	cookie    uint64
	expiresAt time.Time
	// lastName is the entry before page.
	lastName string
	// streakLength counts the lookups since fileSystem.replyCount became replyCount.
	streakLength int
	replyCount   uint64
	// ancestorByName holds the path to directory. It changes only while page is not fresh.
	ancestorByName map[entryName]cachedAncestor
	// servedID is the node that the thread's latest lookup got from page, or 0.
	servedID atomic.Uint64
}

type entryName struct {
	parentID uint64
	name     string
}

type cachedAncestor struct {
	attributes client.Attributes
	expiresAt  time.Time
}

// beginStatAhead replaces the mount's previous listing. page holds the first entries of directory.
func (fs *fileSystem) beginStatAhead(threadID uint32, directory *node, page []client.DirectoryEntry) {
	if len(page) > statAheadThreshold && fs.nameCacheTimeout == 0 {
		fs.statAhead.Store(&statAhead{threadID: threadID, directory: directory, page: page, ancestorByName: make(map[entryName]cachedAncestor)})
	}
}

// lookupAhead answers a lookup by the listing thread. If it returns false, the caller must.
func (fs *fileSystem) lookupAhead(interrupted <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) bool {
	s := fs.statAhead.Load()
	// Threads outside this PID namespace share one ID, and must not wait for each other.
	if s == nil || s.threadID != header.Pid || !s.mutex.TryLock() {
		return false
	}
	defer s.mutex.Unlock()
	if replyCount := fs.replyCount.Load(); replyCount != s.replyCount {
		s.replyCount, s.streakLength, s.expiresAt = replyCount, 0, time.Time{}
		clear(s.ancestorByName)
	}
	s.servedID.Store(0)
	key := entryName{header.NodeId, name}
	if key == (entryName{s.directory.id, s.lastName}) {
		// A repeated lookup may be a poll, and does not end the listing.
		return false
	}
	attributes, isPrefetched := s.takePrefetched(key)
	if attributes == nil {
		ctx, end := fs.beginUncountedRequest(interrupted, header)
		defer end()
		if attributes, isPrefetched = fs.fetchAhead(ctx, s, key); attributes == nil {
			return false
		}
	}
	fs.fillEntry(out, header, name, attributes)
	if isPrefetched {
		out.SetAttrTimeout(statAheadLifetime)
	}
	return true
}

// takePrefetched returns nil unless key is the name of a fresh entry or ancestor.
func (s *statAhead) takePrefetched(key entryName) (attributes *client.Attributes, isPrefetched bool) {
	now := time.Now()
	switch {
	case len(s.page) == 0 || !now.Before(s.expiresAt):
	case key.parentID == s.directory.id:
		if attributes = s.takeEntry(key.name); attributes != nil {
			s.servedID.Store(attributes.FileID)
		}
	default:
		if ancestor, found := s.ancestorByName[key]; found && now.Before(ancestor.expiresAt) {
			attributes = &ancestor.attributes
		}
	}
	return attributes, attributes != nil
}

// takeEntry drops the entries of the page through name. It returns nil if name is elsewhere.
func (s *statAhead) takeEntry(name string) *client.Attributes {
	index := slices.IndexFunc(s.page, func(entry client.DirectoryEntry) bool { return entry.Name == name })
	if index < 0 {
		return nil
	}
	entry := &s.page[index]
	s.page, s.cookie, s.lastName = s.page[index+1:], entry.Cookie, name
	return &entry.Attributes
}

// fetchAhead asks the server for key, alone or with the following entries. It returns
// nil after an error, and if the lookup is not part of the listing.
func (fs *fileSystem) fetchAhead(ctx context.Context, s *statAhead, key entryName) (attributes *client.Attributes, isPrefetched bool) {
	s.expiresAt = time.Time{}
	expiresAt := time.Now().Add(statAheadLifetime)
	if key.parentID != s.directory.id {
		ancestorID := fs.findChildOnPath(key.parentID, s.directory)
		if ancestorID == 0 {
			return nil, false
		}
		found, err := fs.client.Lookup(ctx, fs.getHandle(key.parentID), key.name)
		if err != nil || found.FileID != ancestorID || len(s.ancestorByName) > maxStatAheadDepth {
			// The thread has moved on, and each further attempt would cost a round trip.
			fs.statAhead.CompareAndSwap(s, nil)
			return nil, false
		}
		s.ancestorByName[key] = cachedAncestor{found, expiresAt}
		return &found, false
	}
	if s.streakLength++; s.streakLength <= statAheadThreshold && s.takeEntry(key.name) != nil {
		if found, err := fs.client.Lookup(ctx, s.directory.handle, key.name); err == nil {
			return &found, false
		}
		return nil, false
	}
	s.page, _, _ = fs.client.ReadDirPage(ctx, s.directory.handle, s.cookie) // The caller's own lookup reports an error.
	if attributes = s.takeEntry(key.name); attributes == nil {
		fs.statAhead.CompareAndSwap(s, nil)
		return nil, false
	}
	if time.Now().After(expiresAt) {
		// The page has expired in transit, and fetching one for each entry would be slower than lookups.
		s.streakLength = -len(s.page)
	}
	if s.streakLength > statAheadThreshold && fs.replyCount.Load() == s.replyCount {
		s.expiresAt = expiresAt
		s.servedID.Store(attributes.FileID)
		return attributes, true
	}
	// The page only supplies names, because a reply during the fetch may be newer.
	return nil, false
}

// findChildOnPath returns the child of parentID that leads to descendant, or 0.
func (fs *fileSystem) findChildOnPath(parentID uint64, descendant *node) uint64 {
	for depth := 0; descendant != nil && depth < maxStatAheadDepth; depth++ {
		if descendant.parentID.Load() == parentID {
			return descendant.id
		}
		descendant = fs.nodes.get(descendant.parentID.Load())
	}
	return 0
}

// endStatAheadAtOpen reports whether the open follows a prefetched lookup. The name
// may have been replaced since the fetch, so the kernel must walk the path again.
func (fs *fileSystem) endStatAheadAtOpen(header *fuse.InHeader) bool {
	s := fs.statAhead.Load()
	if s == nil || s.threadID != header.Pid || !s.servedID.CompareAndSwap(header.NodeId, 0) {
		return false
	}
	fs.statAhead.CompareAndSwap(s, nil)
	return true
}
