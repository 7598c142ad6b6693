package admin

import (
	"context"
	"io/fs"
	"net/http"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	readTreePagePath     = "/v1/read-tree-page"
	deleteFoundFilesPath = "/v1/delete-found-files"

	// MaxTreeCursorCount limits TreeQuery.Cursors.
	MaxTreeCursorCount = 512
	// DefaultRetention applies to a file that DeleteFoundFiles deletes outside every tree with a retention.
	DefaultRetention = 7 * 24 * time.Hour
)

// Space is the part of Backend for du and find. The caller holds the whole state of a walk, so that it continues on another leader.
type Space interface {
	// ReadTreePage examines a bounded number of files.
	ReadTreePage(ctx context.Context, query TreeQuery) (TreePage, error)
	// DeleteFoundFiles moves files to the trash, and returns the results of a prefix of them. That prefix
	// ends after a time limit, or at a file that a client may still reclaim in the grace period.
	DeleteFoundFiles(ctx context.Context, files []FoundFile) ([]DeletionResult, error)
}

// TreeQuery selects the entries that follow Cursors or, if there is no cursor, the one file at Path.
type TreeQuery struct {
	Path    []byte       `json:"path,omitempty"`
	Cursors []TreeCursor `json:"cursors,omitempty"`
	// Filter is nil in a query for the usage.
	Filter *FileFilter `json:"filter,omitempty"`
	// AcceptsQuotaUsage permits TreePage.QuotaUsage as the reply for Path.
	AcceptsQuotaUsage bool `json:"accepts_quota_usage,omitempty"`
}

// TreeCursor is a position in a directory. Cookie is 0, or that of the previous entry.
type TreeCursor struct {
	Directory object.FileID `json:"directory_id"`
	Cookie    uint64        `json:"cookie,omitempty"`
}

// FileFilter matches the files that meet all its conditions. An empty field is no condition. Ages refer to the clock of the MDS.
type FileFilter struct {
	// NamePattern has the syntax of path.Match.
	NamePattern   []byte         `json:"name_pattern,omitempty"`
	Type          *fs.FileMode   `json:"type,omitempty"`
	UID           *uint32        `json:"uid,omitempty"`
	LargerThan    *uint64        `json:"larger_than,omitempty"`
	UnmodifiedFor *time.Duration `json:"unmodified_for_ns,omitempty"`
	UnaccessedFor *time.Duration `json:"unaccessed_for_ns,omitempty"`
}

// TreePage is the reply to a TreeQuery.
type TreePage struct {
	// Entries has each directory, and also the matches of a filter or, without one, the files with several links.
	Entries []TreeEntry `json:"entries,omitempty"`
	// UsageByUID sums the files that are not in Entries, if there is no filter.
	UsageByUID map[uint32]QuotaAmount `json:"usage_by_uid,omitempty"`
	// Cursors has the next position in each directory of the query that may have more entries.
	Cursors []TreeCursor `json:"cursors,omitempty"`
	// QuotaUsage is the usage of the whole tree. It excludes the other fields.
	QuotaUsage *QuotaAmount `json:"quota_usage,omitempty"`
}

// TreeEntry is one name of a file.
type TreeEntry struct {
	FileVersion
	// Directory is 0 for TreeQuery.Path.
	Directory object.FileID `json:"directory_id,omitempty"`
	Name      []byte        `json:"name,omitempty"`
	Type      fs.FileMode   `json:"type,omitempty"`
	UID       uint32        `json:"uid,omitempty"`
	// Size is 0 unless the file is regular.
	Size       uint64 `json:"size,omitempty"`
	ModifyTime int64  `json:"mtime,omitempty"`
	IsMatch    bool   `json:"match,omitempty"`
	// IsRecent means that the ctime is within FileFilter.UnaccessedFor, as for a new copy that has kept an old atime.
	// For a directory, it means that of its latest move, which has staged all its files.
	IsRecent bool `json:"recent,omitempty"`
	// HasOtherLinks is set only with FileFilter.UnaccessedFor.
	HasOtherLinks bool `json:"linked,omitempty"`
}

// FileVersion differs after each change of a file, except the removal of one of its links.
type FileVersion struct {
	ID         object.FileID `json:"id"`
	Revision   uint64        `json:"revision,omitempty"`
	AccessTime int64         `json:"atime,omitempty"`
}

// FoundFile is a match of a FileFilter. Path is absolute and clean.
type FoundFile struct {
	FileVersion
	Path []byte `json:"path"`
}

// DeletionOutcome says what DeleteFoundFiles has done with a file.
type DeletionOutcome string

// The outcomes. Only FileDeleted means a change.
const (
	FileDeleted DeletionOutcome = "deleted"
	// FileOpen includes a file whose client has lost its lease and may return.
	FileOpen DeletionOutcome = "open"
	// FileChanged includes a path that now leads to another file.
	FileChanged DeletionOutcome = "changed"
	// FileRecent is the outcome for TreeEntry.IsRecent, which needs no call.
	FileRecent DeletionOutcome = "recent"
	// FileMissing is also the outcome for a deleted file in a call that is repeated after a lost reply.
	FileMissing    DeletionOutcome = "missing"
	DeletionFailed DeletionOutcome = "failed"
)

// DeletionResult is the result for one FoundFile.
type DeletionResult struct {
	Outcome DeletionOutcome `json:"result,omitempty"`
	// Failure is the cause of DeletionFailed.
	Failure string `json:"error,omitempty"`
}

func registerSpace(mux *http.ServeMux, backend Space) {
	registerCall(mux, readTreePagePath, func(ctx context.Context, query TreeQuery) (TreePage, error) {
		return backend.ReadTreePage(ctx, query)
	})
	registerCall(mux, deleteFoundFilesPath, func(ctx context.Context, files []FoundFile) ([]DeletionResult, error) {
		return backend.DeleteFoundFiles(ctx, files)
	})
}

// ReadTreePage implements Backend.
func (c *Client) ReadTreePage(ctx context.Context, query TreeQuery) (page TreePage, err error) {
	err = c.call(ctx, readTreePagePath, query, &page)
	return page, err
}

// DeleteFoundFiles implements Backend.
func (c *Client) DeleteFoundFiles(ctx context.Context, files []FoundFile) (results []DeletionResult, err error) {
	err = c.call(ctx, deleteFoundFilesPath, files, &results)
	return results, err
}

// Add returns the sum of a and other. Bytes saturates, because the sizes of sparse files can exceed 64 bits in sum.
func (a QuotaAmount) Add(other QuotaAmount) QuotaAmount {
	return QuotaAmount{Bytes: a.Bytes + min(other.Bytes, ^a.Bytes), FileCount: a.FileCount + other.FileCount}
}
