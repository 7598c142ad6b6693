package admin

import (
	"context"
	"iter"
	"net/http"
	"time"
)

// MaxRetention limits the time for which the trash keeps a file.
const MaxRetention = 3650 * 24 * time.Hour

// Trash is the part of Backend for deleted files. Paths are byte strings, like request.Path.
type Trash interface {
	// SetRetention sets the retention of the directory at retention.Path. A zero Duration removes it.
	SetRetention(ctx context.Context, retention Retention) error
	// ListRetentions returns the directories that have their own retention, ordered by path.
	ListRetentions(ctx context.Context) ([]Retention, error)
	// ListTrash returns the next entries, and none at the end. A directory precedes its
	// contents, and the entries of one path start with the newest.
	ListTrash(ctx context.Context, position TrashPosition) ([]TrashEntry, error)
	// RestoreTrash returns one result for each restoration.
	RestoreTrash(ctx context.Context, restorations []Restoration) ([]RestorationResult, error)
	// ListDirectory returns the next entries of an existing directory, and none at its end or if there is no such directory.
	ListDirectory(ctx context.Context, position ListingPosition) ([]DirectoryEntry, error)
	// PurgeTrash permanently deletes some of the entries at or below path, and returns their number.
	PurgeTrash(ctx context.Context, path []byte) (int, error)
}

// Retention is how long the trash keeps the files that are deleted below Path.
type Retention struct {
	Path     []byte        `json:"path"`
	Duration time.Duration `json:"duration_ns"`
}

// TrashKey identifies one deletion. Times are nanoseconds since the Unix epoch.
type TrashKey struct {
	Path         []byte `json:"path"`
	DeletionTime int64  `json:"deletion_time"`
}

// TrashPosition is a position in the entries at or below Path.
type TrashPosition struct {
	Path  []byte   `json:"path"`
	After TrashKey `json:"after"`
	// Target is only for TrashEntry.IsSuperseded.
	Target []byte `json:"target,omitempty"`
	// ListsTombstones lists the deletions whose entries have been restored or purged, until those would have
	// expired. A purge leaves only some for each second, as deletions of a directory above them.
	ListsTombstones bool `json:"tombstones,omitempty"`
}

// TrashEntry is a deleted file or directory.
type TrashEntry struct {
	TrashKey
	ExpiryTime  int64  `json:"expiry_time"`
	IsDirectory bool   `json:"directory"`
	Size        uint64 `json:"size"`
	UID         uint32 `json:"uid"`
	DeleterUID  uint32 `json:"deleter_uid"`
	// FileID is the inode number at the deletion. A file that was created later has a higher one.
	FileID     uint64 `json:"file_id"`
	ModifyTime int64  `json:"modify_time"`
	// HasSpecialLinks marks a symbolic link or a special file that had another name at the deletion.
	HasSpecialLinks bool `json:"special_links,omitempty"`
	// IsSuperseded marks an entry of TrashPosition.Path if a later one has been restored at TrashPosition.Target.
	IsSuperseded bool `json:"superseded,omitempty"`
	// ParentModifyTime is the mtime that the entry's directory had before the deletion.
	ParentModifyTime int64 `json:"parent_modify_time"`
	// RestoreTime and IsSingleFile are set only in the tombstone of a Restoration.
	RestoreTime  int64 `json:"restore_time,omitempty"`
	IsSingleFile bool  `json:"single_file,omitempty"`
}

// ListingPosition is a position in the directory at Path. Cookie is 0, or that of the previous entry.
type ListingPosition struct {
	Path   []byte `json:"path"`
	Cookie uint64 `json:"cookie"`
}

// DirectoryEntry is a file that exists.
type DirectoryEntry struct {
	Name       []byte `json:"name"`
	Cookie     uint64 `json:"cookie"`
	FileID     uint64 `json:"file_id"`
	IsRegular  bool   `json:"regular"`
	ModifyTime int64  `json:"modify_time"`
}

// Restoration puts one entry at Target.
type Restoration struct {
	TrashKey
	Target []byte `json:"target"`
	// KeepsParentTime leaves the mtime of Target's directory. ModifyTime, unless it is nil, is that of a restored directory.
	KeepsParentTime bool   `json:"keeps_parent_time,omitempty"`
	ModifyTime      *int64 `json:"modify_time,omitempty"`
	// ParentCount is the number of directories above Target that are created if they are missing.
	// Each gets the owner and the mode of its counterpart above Path.
	ParentCount int `json:"parent_count,omitempty"`
	// LinkedPath is where another name of the same symbolic link or special file has been restored.
	LinkedPath []byte `json:"linked_path,omitempty"`
	// SharesInode marks the names of one such file within a call. The first that is restored is the default LinkedPath of the others.
	SharesInode bool `json:"shares_inode,omitempty"`
	// IsSingleFile means that the restore has selected no file beside this one.
	IsSingleFile bool `json:"single_file,omitempty"`
}

// RestorationResult is the outcome of a Restoration.
type RestorationResult struct {
	// Failure is empty after a success.
	Failure string `json:"failure,omitempty"`
	// IsMerged means that a directory exists that has the same owner and grants no more, and takes the contents.
	IsMerged bool `json:"merged,omitempty"`
}

const (
	setRetentionPath   = "/v1/set-retention"
	listRetentionsPath = "/v1/list-retentions"
	listTrashPath      = "/v1/list-trash"
	restoreTrashPath   = "/v1/restore-trash"
	listDirectoryPath  = "/v1/list-directory"
	purgeTrashPath     = "/v1/purge-trash"
)

func registerTrash(mux *http.ServeMux, backend Backend) {
	registerCall(mux, setRetentionPath, func(ctx context.Context, retention Retention) (emptyReply, error) {
		return emptyReply{}, backend.SetRetention(ctx, retention)
	})
	registerCall(mux, listRetentionsPath, func(ctx context.Context, _ request) ([]Retention, error) {
		return backend.ListRetentions(ctx)
	})
	registerCall(mux, listTrashPath, backend.ListTrash)
	registerCall(mux, restoreTrashPath, backend.RestoreTrash)
	registerCall(mux, listDirectoryPath, backend.ListDirectory)
	registerCall(mux, purgeTrashPath, backend.PurgeTrash)
}

// SetRetention implements Backend.
func (c *Client) SetRetention(ctx context.Context, retention Retention) error {
	return c.call(ctx, setRetentionPath, retention, &emptyReply{})
}

// ListRetentions implements Backend.
func (c *Client) ListRetentions(ctx context.Context) (retentions []Retention, err error) {
	err = c.call(ctx, listRetentionsPath, request{}, &retentions)
	return retentions, err
}

// ListTrash implements Backend.
func (c *Client) ListTrash(ctx context.Context, position TrashPosition) (entries []TrashEntry, err error) {
	err = c.call(ctx, listTrashPath, position, &entries)
	return entries, err
}

// RestoreTrash implements Backend.
func (c *Client) RestoreTrash(ctx context.Context, restorations []Restoration) (results []RestorationResult, err error) {
	err = c.call(ctx, restoreTrashPath, restorations, &results)
	return results, err
}

// ListDirectory implements Backend.
func (c *Client) ListDirectory(ctx context.Context, position ListingPosition) (entries []DirectoryEntry, err error) {
	err = c.call(ctx, listDirectoryPath, position, &entries)
	return entries, err
}

// PurgeTrash implements Backend.
func (c *Client) PurgeTrash(ctx context.Context, path []byte) (count int, err error) {
	err = c.call(ctx, purgeTrashPath, path, &count)
	return count, err
}

// ScanTrash yields all entries at or below path in the order of ListTrash. It ends after an error.
func ScanTrash(ctx context.Context, trash Trash, path string) iter.Seq2[TrashEntry, error] {
	return scanEntries(ctx, trash, TrashPosition{Path: []byte(path)})
}

// ScanTombstones is ScanTrash with TrashPosition.ListsTombstones.
func ScanTombstones(ctx context.Context, trash Trash, path string) iter.Seq2[TrashEntry, error] {
	return scanEntries(ctx, trash, TrashPosition{Path: []byte(path), ListsTombstones: true})
}

func scanEntries(ctx context.Context, trash Trash, start TrashPosition) iter.Seq2[TrashEntry, error] {
	return func(yield func(TrashEntry, error) bool) {
		for position := start; ; {
			entries, err := trash.ListTrash(ctx, position)
			if err != nil {
				yield(TrashEntry{}, err)
			}
			if err != nil || len(entries) == 0 {
				return
			}
			for _, entry := range entries {
				if !yield(entry, nil) {
					return
				}
				position.After = entry.TrashKey
			}
		}
	}
}
