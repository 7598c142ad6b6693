package operator

import (
	"context"
	"errors"
	"fmt"
	"path"
	"runtime"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/namepattern"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// deletionTimeLimit ends a DeleteFoundFiles call long before the caller repeats it.
const deletionTimeLimit = 500 * time.Millisecond

// treePageSlots limits all walks of this process to a quarter of its cores.
var treePageSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// ReadTreePage implements admin.Backend.
func (b *Backend) ReadTreePage(ctx context.Context, query admin.TreeQuery) (admin.TreePage, error) {
	if len(query.Cursors) > admin.MaxTreeCursorCount {
		return admin.TreePage{}, fmt.Errorf("%w: %d cursors, expected at most %d", admin.ErrBadRequest, len(query.Cursors), admin.MaxTreeCursorCount)
	}
	builder := treePageBuilder{filter: query.Filter, now: time.Now(), getAge: b.Namespace.GetAge, page: admin.TreePage{UsageByUID: map[uint32]admin.QuotaAmount{}}}
	if query.Filter != nil {
		builder.namePattern, _ = namepattern.Parse(string(query.Filter.NamePattern)) // A malformed pattern matches nothing.
	}
	select {
	case treePageSlots <- struct{}{}:
	case <-ctx.Done():
		return admin.TreePage{}, fmt.Errorf("%w: %w", admin.ErrUnavailable, ctx.Err())
	}
	var err error
	if len(query.Cursors) == 0 {
		err = b.readTreeRoot(&query, &builder)
	} else {
		err = b.readTreeEntries(query.Cursors, &builder)
	}
	<-treePageSlots
	if err != nil {
		err = fmt.Errorf("%q: %w", query.Path, err)
	}
	return builder.page, b.finishCall(ctx, err)
}

func (b *Backend) readTreeRoot(query *admin.TreeQuery, builder *treePageBuilder) error {
	root, err := b.Namespace.ResolvePath(string(query.Path))
	if err != nil {
		return err
	}
	if query.AcceptsQuotaUsage {
		if usage, isKnown, err := b.Namespace.GetLinkedQuotaUsage(root.ID); isKnown || err != nil {
			builder.page.QuotaUsage = new(admin.QuotaAmount(usage))
			return err
		}
	}
	builder.addFile(namespace.Location{Name: path.Base(path.Clean(string(query.Path)))}, &root)
	if query.Filter == nil || query.Filter.UnaccessedFor == nil || len(builder.page.Entries) == 0 {
		return nil
	}
	// The walk visits no directory above its root.
	parent, err := b.Namespace.ResolvePath(path.Dir(path.Clean(string(query.Path))))
	for ; err == nil && parent.ID != namespace.RootID && !namespace.IsInSnapshot(parent.ID); parent, err = b.Namespace.GetInode(parent.Parent) {
		if builder.wasMovedRecently(&parent) {
			builder.page.Entries[0].IsRecent = true
			break
		}
	}
	return err
}

func (b *Backend) readTreeEntries(cursors []admin.TreeCursor, builder *treePageBuilder) error {
	converted := make([]namespace.TreeCursor, len(cursors))
	for index, cursor := range cursors {
		converted[index] = namespace.TreeCursor(cursor)
	}
	remaining, err := b.Namespace.VisitTreePage(converted, builder.addFile)
	for _, cursor := range remaining {
		builder.page.Cursors = append(builder.page.Cursors, admin.TreeCursor(cursor))
	}
	return err
}

// treePageBuilder sums or filters the files of one page.
type treePageBuilder struct {
	filter      *admin.FileFilter
	namePattern namepattern.Pattern
	now         time.Time
	getAge      func(timestamp int64) time.Duration
	page        admin.TreePage
}

func (p *treePageBuilder) addFile(location namespace.Location, inode *namespace.Inode) {
	entry := admin.TreeEntry{FileVersion: admin.FileVersion{ID: inode.ID}, Type: modeByFileType[inode.Type], UID: inode.UID}
	if inode.Type == namespace.TypeRegular {
		entry.Size = inode.Size
	}
	switch isDirectory := inode.Type == namespace.TypeDirectory; {
	case p.filter != nil:
		if entry.IsMatch = p.matchesFile(location.Name, inode); !entry.IsMatch && !isDirectory {
			return
		}
		entry.Directory, entry.Name = location.Directory, []byte(location.Name)
		entry.FileVersion, entry.ModifyTime = admin.FileVersion(inode.GetVersion()), inode.ModifyTime
		if p.filter.UnaccessedFor != nil && !isDirectory {
			entry.IsRecent, entry.HasOtherLinks = p.getLeastAge(inode.ChangeTime) < *p.filter.UnaccessedFor, inode.LinkCount > 1
		} else if p.filter.UnaccessedFor != nil {
			entry.IsRecent = p.wasMovedRecently(inode)
		}
	case !isDirectory && inode.LinkCount == 1:
		p.page.UsageByUID[inode.UID] = p.page.UsageByUID[inode.UID].Add(admin.QuotaAmount{Bytes: entry.Size, FileCount: 1})
		return
	}
	p.page.Entries = append(p.page.Entries, entry)
}

// wasMovedRecently requires FileFilter.UnaccessedFor.
func (p *treePageBuilder) wasMovedRecently(directory *namespace.Inode) bool {
	return directory.MoveTime != 0 && p.getLeastAge(directory.MoveTime) < *p.filter.UnaccessedFor
}

// getLeastAge keeps a wall clock that is ahead from making a file look old.
func (p *treePageBuilder) getLeastAge(timestamp int64) time.Duration {
	return min(p.now.Sub(time.Unix(0, timestamp)), p.getAge(timestamp))
}

func (p *treePageBuilder) matchesFile(name string, inode *namespace.Inode) bool {
	switch filter := p.filter; {
	case filter.Type != nil && modeByFileType[inode.Type] != *filter.Type,
		filter.UID != nil && inode.UID != *filter.UID,
		filter.LargerThan != nil && (inode.Type != namespace.TypeRegular || inode.Size <= *filter.LargerThan),
		filter.UnmodifiedFor != nil && p.getLeastAge(inode.ModifyTime) <= *filter.UnmodifiedFor,
		// A kernel follows a cached symbolic link, and opens a FIFO or a socket, without a request.
		filter.UnaccessedFor != nil && inode.Type != namespace.TypeRegular && inode.Type != namespace.TypeDirectory,
		filter.UnaccessedFor != nil && inode.GetLeastIdleTime(p.getLeastAge) <= *filter.UnaccessedFor:
		return false
	}
	return p.namePattern == nil || p.namePattern.Matches(name)
}

// DeleteFoundFiles implements admin.Backend.
func (b *Backend) DeleteFoundFiles(ctx context.Context, files []admin.FoundFile) (results []admin.DeletionResult, err error) {
	for deadline := time.Now().Add(deletionTimeLimit); len(results) < len(files) && ctx.Err() == nil && (results == nil || time.Now().Before(deadline)); {
		file := files[len(results)]
		err := b.RemoveClosedFile(string(file.Path), namespace.FileVersion(file.FileVersion), admin.DefaultRetention)
		if errors.Is(err, nfs4.ErrGrace) {
			break
		}
		results = append(results, toDeletionResult(err))
	}
	b.AwaitInvalidations()
	return results, b.finishChange(ctx, nil)
}

func toDeletionResult(err error) admin.DeletionResult {
	switch {
	case err == nil:
		return admin.DeletionResult{Outcome: admin.FileDeleted}
	case errors.Is(err, nfs4.ErrFileOpen):
		return admin.DeletionResult{Outcome: admin.FileOpen}
	case errors.Is(err, namespace.ErrVersionMismatch):
		return admin.DeletionResult{Outcome: admin.FileChanged}
	case errors.Is(err, syscall.ENOENT), errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.ESTALE):
		return admin.DeletionResult{Outcome: admin.FileMissing}
	}
	return admin.DeletionResult{Outcome: admin.DeletionFailed, Failure: err.Error()}
}
