// Package treewalk sums, searches and purges a directory tree through pages that the metadata server (MDS) reads.
//
// A walk sees each name that exists throughout it exactly once. A file that moves during it can be missed or seen twice.
package treewalk

import (
	"context"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/linkedpath"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// parallelPageCount is the number of pages that one walk requests at a time.
const parallelPageCount = 8

// walkPages passes each page of the tree to visit, and each directory before its entries. It removes
// a directory from a page if an earlier one had it, so that moves cannot make the walk endless.
func walkPages(ctx context.Context, backend admin.Space, query admin.TreeQuery, visit func(*admin.TreePage) error) error {
	var pending []admin.TreeCursor
	seenDirectories := map[object.FileID]struct{}{}
	for groups := [][]admin.TreeCursor{nil}; len(groups) > 0; groups, pending = takeCursorGroups(pending) {
		pages, err := readPages(ctx, backend, query, groups)
		if err != nil {
			return err
		}
		for index := range pages {
			page := &pages[index]
			pending = append(pending, page.Cursors...)
			page.Entries = slices.DeleteFunc(page.Entries, func(entry admin.TreeEntry) bool {
				_, isSeen := seenDirectories[entry.ID]
				if entry.Type.IsDir() && !isSeen {
					seenDirectories[entry.ID] = struct{}{}
					pending = append(pending, admin.TreeCursor{Directory: entry.ID})
				}
				return isSeen
			})
			if err := visit(page); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeCursorGroups divides the newest cursors among the next requests, which keeps pending short.
func takeCursorGroups(pending []admin.TreeCursor) (groups [][]admin.TreeCursor, rest []admin.TreeCursor) {
	start := max(0, len(pending)-parallelPageCount*admin.MaxTreeCursorCount)
	groupLength := max(1, (len(pending)-start+parallelPageCount-1)/parallelPageCount)
	return slices.Collect(slices.Chunk(slices.Clone(pending[start:]), groupLength)), pending[:start]
}

func readPages(ctx context.Context, backend admin.Space, query admin.TreeQuery, groups [][]admin.TreeCursor) ([]admin.TreePage, error) {
	pages := make([]admin.TreePage, len(groups))
	readers, ctx := errgroup.WithContext(ctx)
	for index, cursors := range groups {
		pageQuery := query
		pageQuery.Cursors = cursors
		readers.Go(func() (err error) {
			pages[index], err = backend.ReadTreePage(ctx, pageQuery)
			return err
		})
	}
	return pages, readers.Wait()
}

// Usage counts a file with several links once.
type Usage struct {
	Total admin.QuotaAmount
	// ByUID is nil if Total is from the counters of a quota.
	ByUID map[uint32]admin.QuotaAmount
}

// SumUsage returns the usage of the tree at treePath. With acceptsQuotaUsage, a tree that has a quota needs no walk.
func SumUsage(ctx context.Context, backend admin.Space, treePath string, acceptsQuotaUsage bool) (Usage, error) {
	usage := Usage{ByUID: map[uint32]admin.QuotaAmount{}}
	addAmount := func(uid uint32, amount admin.QuotaAmount) {
		usage.Total, usage.ByUID[uid] = usage.Total.Add(amount), usage.ByUID[uid].Add(amount)
	}
	countedFiles := map[object.FileID]struct{}{}
	err := walkPages(ctx, backend, admin.TreeQuery{Path: []byte(treePath), AcceptsQuotaUsage: acceptsQuotaUsage}, func(page *admin.TreePage) error {
		if page.QuotaUsage != nil {
			usage = Usage{Total: *page.QuotaUsage}
		}
		for uid, amount := range page.UsageByUID {
			addAmount(uid, amount)
		}
		for _, entry := range page.Entries {
			if _, isCounted := countedFiles[entry.ID]; !isCounted {
				countedFiles[entry.ID] = struct{}{}
				addAmount(entry.UID, admin.QuotaAmount{Bytes: entry.Size, FileCount: 1})
			}
		}
		return nil
	})
	return usage, err
}

// Match is a name that a filter has matched.
type Match struct {
	admin.TreeEntry
	admin.DeletionResult
	Path string
}

// FindFiles passes the matches at or below treePath to visit, in groups. A directory precedes its entries.
func FindFiles(ctx context.Context, backend admin.Space, treePath string, filter admin.FileFilter, visit func([]Match) error) error {
	pathByDirectory := map[object.FileID]*linkedpath.Path{0: linkedpath.New(path.Dir(path.Clean(treePath)))}
	var matches []Match
	isRecentByDirectory := map[object.FileID]bool{}
	// The deletion of one link by visit renews the ctime, which must not make the other links recent.
	oldLinkedFiles := map[admin.FileVersion]struct{}{}
	return walkPages(ctx, backend, admin.TreeQuery{Path: []byte(treePath), Filter: &filter}, func(page *admin.TreePage) error {
		matches = matches[:0]
		for _, entry := range page.Entries {
			entryPath := pathByDirectory[entry.Directory].Join(string(entry.Name))
			if entry.Type.IsDir() {
				pathByDirectory[entry.ID] = entryPath
			}
			if _, isOld := oldLinkedFiles[entry.FileVersion]; isOld {
				entry.IsRecent = false
			} else if entry.HasOtherLinks && !entry.IsRecent {
				oldLinkedFiles[entry.FileVersion] = struct{}{}
			}
			if entry.IsRecent = entry.IsRecent || isRecentByDirectory[entry.Directory]; entry.IsRecent && entry.Type.IsDir() {
				isRecentByDirectory[entry.ID] = true
			}
			if entry.IsMatch {
				matches = append(matches, Match{TreeEntry: entry, Path: path.Clean(entryPath.String())})
			}
		}
		return visit(matches)
	})
}
