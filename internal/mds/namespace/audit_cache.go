package namespace

import (
	"sync"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/lru"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// minCachedLinkCount is the link count from which the search for a file's audited link is cached.
	minCachedLinkCount   = 8
	maxCachedSearchCount = 1 << 16
	linkGenerationCount  = 1024
)

// auditSearch is the search of all links of one file for an audited one.
type auditSearch struct {
	version auditVersion
	// nameRemovalCount is that of the file before the search. A later removal can take the link that it has found.
	nameRemovalCount uint32
	getResult        func() auditResult
}

type auditResult struct {
	link      linkPosition
	isAudited bool
	err       error
}

// auditVersion differs after each change that can make a file audited, and after each change of the audited trees.
type auditVersion struct{ treeGeneration, linkGeneration uint64 }

// auditCache keeps each request for a file with many links from reading all their ancestors.
//
// Invariant: a generation grows after its change has been submitted, and before that change returns.
type auditCache struct {
	linkGenerations [linkGenerationCount]atomic.Uint64
	// mutex is a leaf lock. searchByFile has version IDs too.
	mutex        sync.Mutex
	searchByFile *lru.Map[object.FileID, *auditSearch]
}

func (c *auditCache) getLinkGeneration(id object.FileID) *atomic.Uint64 {
	return &c.linkGenerations[id%linkGenerationCount]
}

// joinSearch returns the search of id if it has the version of next and is not outdated. Otherwise it stores next.
func (c *auditCache) joinSearch(id object.FileID, next, outdated *auditSearch) *auditSearch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current, found := c.searchByFile.Get(id); found && current != outdated && current.version == next.version {
		return current
	}
	c.searchByFile.Put(id, next, 1)
	if oldest, found := c.searchByFile.FindExcess(); found {
		c.searchByFile.Remove(oldest)
	}
	return next
}

// searchLinksOnce returns the result of search for the live or version ID id, whose inode is given. Concurrent callers share one search.
func (n *Namespace) searchLinksOnce(id object.FileID, inode *Inode, search func() auditResult) auditResult {
	if inode.Type == TypeDirectory || inode.LinkCount < minCachedLinkCount {
		return search()
	}
	cache := &n.audit.cache
	next := &auditSearch{
		version:          auditVersion{n.audit.treeGeneration.Load(), cache.getLinkGeneration(id).Load()},
		nameRemovalCount: inode.NameRemovalCount, getResult: sync.OnceValue(search),
	}
	for joined := cache.joinSearch(id, next, nil); ; joined = cache.joinSearch(id, next, joined) {
		result := joined.getResult()
		if joined == next || result.err == nil && (!result.isAudited || joined.nameRemovalCount >= inode.NameRemovalCount) {
			return result
		}
	}
}

// invalidateAuditSearches follows the submission of t, which may have given a file a name in one of its directories.
func (t *transaction) invalidateAuditSearches() {
	n := t.namespace
	if len(n.GetAuditRoots()) == 0 {
		return
	}
	for fileIndex := range t.members {
		file := &t.members[fileIndex]
		if !file.isChanged || file.inode.Type == TypeDirectory || file.inode.LinkCount < minCachedLinkCount {
			continue
		}
		for index := range t.members {
			directory := &t.members[index].inode
			if directory.Type != TypeDirectory {
				continue
			}
			// The changes of a file with fewer links have invalidated nothing.
			isAudited, err := n.hasAuditedAncestor(directory.ID, nil)
			if isAudited || err != nil || file.inode.LinkCount == minCachedLinkCount {
				n.audit.cache.getLinkGeneration(file.inode.ID).Add(1)
			}
		}
	}
}
