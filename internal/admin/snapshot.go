package admin

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// MinSnapshotInterval is the resolution of the names of scheduled snapshots.
const MinSnapshotInterval = time.Second

// Snapshots is the part of Backend for the snapshots of directory trees. Paths and names are byte strings, like request.Path.
type Snapshots interface {
	// StartSnapshot starts or awaits the creation of a snapshot. The result has the ID 0 if the call must be repeated.
	StartSnapshot(ctx context.Context, creation SnapshotCreation) (Snapshot, error)
	// ListSnapshots returns the readable snapshots, oldest first.
	ListSnapshots(ctx context.Context, selection SnapshotSelection) ([]Snapshot, error)
	// DeleteSnapshot deletes snapshot id, if it exists. Its space is freed in the background.
	DeleteSnapshot(ctx context.Context, id uint64) error
	// RenameSnapshot gives the snapshot with the ID of renamed its Name.
	RenameSnapshot(ctx context.Context, renamed Snapshot) error
	// DiffSnapshots visits the paths that differ: each directory before its entries, and those in the order of their names.
	DiffSnapshots(ctx context.Context, pair SnapshotPair, visit func(*SnapshotDifference) error) error
	// RestoreSnapshot applies the differences between two snapshots to their live tree.
	RestoreSnapshot(ctx context.Context, pair SnapshotPair, report func(*RestoreEvent) error) error
	// SetSnapshotSchedule replaces the schedule of a directory. An Interval of 0 removes it.
	SetSnapshotSchedule(ctx context.Context, schedule SnapshotSchedule) error
	// ListSnapshotSchedules returns all schedules, ordered by path.
	ListSnapshotSchedules(ctx context.Context) ([]SnapshotSchedule, error)
}

// SnapshotCreation asks for a snapshot of the tree at Path.
type SnapshotCreation struct {
	Path []byte `json:"path"`
	Name []byte `json:"name"`
	// RequestID is random and nonzero, and the same in each repetition of the call.
	RequestID uint64 `json:"request_id"`
}

// SnapshotSelection selects the snapshots of the tree at Path, or those of all trees if it is empty.
type SnapshotSelection struct {
	Path []byte `json:"path"`
	// NeedsSpace asks for Snapshot.RetainedBytes, whose cost depends on the number of changed files.
	NeedsSpace bool `json:"needs_space"`
}

// Snapshot is a readable snapshot of the tree at Path.
type Snapshot struct {
	ID           uint64    `json:"id"`
	Path         []byte    `json:"path"`
	Name         []byte    `json:"name"`
	CreationTime time.Time `json:"creation_time"`
	IsScheduled  bool      `json:"scheduled"`
	// RetainedBytes is the size of its files that were deleted or written before the tree's next snapshot, or until now.
	RetainedBytes uint64 `json:"retained_bytes"`
}

// SnapshotPair has the IDs of two snapshots of one tree, in any order. An Old of 0 stands for no tree at all.
type SnapshotPair struct {
	Old uint64 `json:"old"`
	New uint64 `json:"new"`
}

// SnapshotFile identifies a file across the snapshots of a tree. It is zero for no file.
type SnapshotFile struct {
	ID   object.FileID `json:"id"`
	Type fs.FileMode   `json:"type"`
}

// SnapshotDifference is a path whose file differs between two snapshots.
type SnapshotDifference struct {
	// Path starts with "/", which stands for the root of the tree. It is empty for that root.
	Path []byte       `json:"path"`
	Old  SnapshotFile `json:"old,omitzero"`
	New  SnapshotFile `json:"new,omitzero"`
	// OldPaths has the names of New in the old snapshot, if it is a regular file that had the same content there, or a special file with several links.
	// Only the first difference of a file has them all. The others have one, which is Path if that is among them.
	OldPaths [][]byte `json:"old_paths,omitzero"`
	// HasOnlyNewTimes means that Old and New are one directory, of which only the entries and the times differ.
	HasOnlyNewTimes bool `json:"only_new_times,omitzero"`
	// IsEquivalent means that Old and New differ at most in their IDs, ctimes and atimes, or in what HasOnlyNewTimes allows.
	IsEquivalent bool `json:"equivalent,omitzero"`
}

// RestoreEvent is the failure of one path, or else the end of a restore.
type RestoreEvent struct {
	Failure     string `json:"failure,omitzero"`
	ChangeCount int    `json:"change_count"`
}

// SnapshotSchedule takes a snapshot of the tree at Path in each Interval, and keeps the latest KeptCount of those.
type SnapshotSchedule struct {
	Path      []byte        `json:"path"`
	Interval  time.Duration `json:"interval"`
	KeptCount uint32        `json:"kept_count"`
	// Failure says why the latest attempt has failed.
	Failure string `json:"failure,omitempty"`
}

const (
	startSnapshotPath         = "/v1/start-snapshot"
	listSnapshotsPath         = "/v1/list-snapshots"
	deleteSnapshotPath        = "/v1/delete-snapshot"
	renameSnapshotPath        = "/v1/rename-snapshot"
	diffSnapshotsPath         = "/v1/diff-snapshots"
	restoreSnapshotPath       = "/v1/restore-snapshot"
	setSnapshotSchedulePath   = "/v1/set-snapshot-schedule"
	listSnapshotSchedulesPath = "/v1/list-snapshot-schedules"
)

func registerSnapshots(mux *http.ServeMux, backend Snapshots) {
	registerCall(mux, startSnapshotPath, func(ctx context.Context, creation SnapshotCreation) (Snapshot, error) {
		return backend.StartSnapshot(ctx, creation)
	})
	registerStream(mux, listSnapshotsPath, func(ctx context.Context, selection SnapshotSelection, send func(*[]Snapshot) error) error {
		snapshots, err := backend.ListSnapshots(ctx, selection)
		if err != nil {
			return err
		}
		return send(&snapshots)
	})
	registerCall(mux, deleteSnapshotPath, func(ctx context.Context, id uint64) (emptyReply, error) {
		return emptyReply{}, backend.DeleteSnapshot(ctx, id)
	})
	registerCall(mux, renameSnapshotPath, func(ctx context.Context, renamed Snapshot) (emptyReply, error) {
		return emptyReply{}, backend.RenameSnapshot(ctx, renamed)
	})
	registerStream(mux, diffSnapshotsPath, func(ctx context.Context, pair SnapshotPair, send func(*SnapshotDifference) error) error {
		return backend.DiffSnapshots(ctx, pair, send)
	})
	registerStream(mux, restoreSnapshotPath, func(ctx context.Context, pair SnapshotPair, send func(*RestoreEvent) error) error {
		return backend.RestoreSnapshot(ctx, pair, send)
	})
	registerCall(mux, setSnapshotSchedulePath, func(ctx context.Context, schedule SnapshotSchedule) (emptyReply, error) {
		return emptyReply{}, backend.SetSnapshotSchedule(ctx, schedule)
	})
	registerCall(mux, listSnapshotSchedulesPath, func(ctx context.Context, _ request) ([]SnapshotSchedule, error) {
		return backend.ListSnapshotSchedules(ctx)
	})
}

// CreateSnapshot returns once the tree at treePath has a new, readable snapshot with name.
func CreateSnapshot(ctx context.Context, backend Snapshots, treePath, name string) (snapshot Snapshot, err error) {
	creation := SnapshotCreation{Path: []byte(treePath), Name: []byte(name), RequestID: rand.Uint64() | 1}
	for snapshot.ID == 0 && err == nil {
		snapshot, err = backend.StartSnapshot(ctx, creation)
	}
	return snapshot, err
}

// FindSnapshot returns the snapshot with name of the tree at treePath, or an ErrNotFound.
func FindSnapshot(ctx context.Context, backend Snapshots, treePath, name string) (Snapshot, error) {
	snapshots, err := backend.ListSnapshots(ctx, SnapshotSelection{Path: []byte(treePath)})
	if err != nil {
		return Snapshot{}, err
	}
	for _, snapshot := range snapshots {
		if string(snapshot.Name) == name {
			return snapshot, nil
		}
	}
	return Snapshot{}, fmt.Errorf("%w: %q has no snapshot %q", ErrNotFound, treePath, name)
}

// StartSnapshot implements Backend.
func (c *Client) StartSnapshot(ctx context.Context, creation SnapshotCreation) (snapshot Snapshot, err error) {
	err = c.call(ctx, startSnapshotPath, creation, &snapshot)
	return snapshot, err
}

// ListSnapshots implements Backend.
func (c *Client) ListSnapshots(ctx context.Context, selection SnapshotSelection) (snapshots []Snapshot, err error) {
	err = callStream(ctx, c, listSnapshotsPath, selection, func(reply *[]Snapshot) error {
		snapshots = *reply
		return nil
	})
	return snapshots, err
}

// DeleteSnapshot implements Backend.
func (c *Client) DeleteSnapshot(ctx context.Context, id uint64) error {
	return c.call(ctx, deleteSnapshotPath, id, &emptyReply{})
}

// RenameSnapshot implements Backend.
func (c *Client) RenameSnapshot(ctx context.Context, renamed Snapshot) error {
	return c.call(ctx, renameSnapshotPath, renamed, &emptyReply{})
}

// DiffSnapshots implements Backend.
func (c *Client) DiffSnapshots(ctx context.Context, pair SnapshotPair, visit func(*SnapshotDifference) error) error {
	return callStream(ctx, c, diffSnapshotsPath, pair, visit)
}

// RestoreSnapshot implements Backend.
func (c *Client) RestoreSnapshot(ctx context.Context, pair SnapshotPair, report func(*RestoreEvent) error) error {
	return callStream(ctx, c, restoreSnapshotPath, pair, report)
}

// SetSnapshotSchedule implements Backend.
func (c *Client) SetSnapshotSchedule(ctx context.Context, schedule SnapshotSchedule) error {
	return c.call(ctx, setSnapshotSchedulePath, schedule, &emptyReply{})
}

// ListSnapshotSchedules implements Backend.
func (c *Client) ListSnapshotSchedules(ctx context.Context) (schedules []SnapshotSchedule, err error) {
	err = c.call(ctx, listSnapshotSchedulesPath, request{}, &schedules)
	return schedules, err
}
